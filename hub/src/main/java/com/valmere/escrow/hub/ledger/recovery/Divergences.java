package com.valmere.escrow.hub.ledger.recovery;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.wire.StoreDivergence;
import com.valmere.escrow.protocol.wire.Divergence;
import com.valmere.escrow.protocol.wire.Report;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Remembers the operations that an old copy of a store could not merge: one range for each store and generation. */
public final class Divergences {
    private record Origin(int store, long generation) {
        static Origin of(int store, Divergence range) {
            return new Origin(store, Generations.getGeneration(range.getAfterPosition()));
        }
    }

    private final Sessions sessions;
    private final LedgerClock clock;
    private final Map<Origin, StoreDivergence> records = new LinkedHashMap<>();

    public Divergences(Sessions sessions, LedgerClock clock) {
        this.sessions = sessions;
        this.clock = clock;
    }

    public Collection<StoreDivergence> getRecords() {
        return records.values();
    }

    public void restore(List<StoreDivergence> restoredRecords) {
        restoredRecords.forEach(this::putRecord);
    }

    /** Returns whether {@code report} has a valid divergence that reaches further than the recorded one. */
    public boolean hasNewDivergence(Report report) {
        if (!report.hasDivergence()) {
            return false;
        }
        Divergence range = report.getDivergence();
        Session session = sessions.find(report.getStore());
        if (session == null || range.getAfterPosition() < 0 || range.getAfterPosition() > session.getCursor()) {
            return false;
        }
        StoreDivergence recorded = records.get(Origin.of(report.getStore(), range));
        return range.getLastPosition()
                > (recorded == null
                        ? range.getAfterPosition()
                        : recorded.getRange().getLastPosition());
    }

    public void recordDivergence(Report report) {
        if (hasNewDivergence(report)) {
            putRecord(createRecord(report.getStore(), report.getDivergence()).build());
        }
    }

    /** Keeps the record, because the old copy reports its range until it restarts. */
    public void markSalvaged(int store, Divergence range) {
        putRecord(createRecord(store, range).setIsSalvaged(true).build());
    }

    private StoreDivergence.Builder createRecord(int store, Divergence range) {
        return StoreDivergence.newBuilder().setStore(store).setRange(range).setRecordedAtMs(clock.getWallTimeMs());
    }

    private void putRecord(StoreDivergence record) {
        records.put(Origin.of(record.getStore(), record.getRange()), record);
    }
}
