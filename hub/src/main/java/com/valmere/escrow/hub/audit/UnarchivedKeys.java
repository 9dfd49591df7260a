package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.wire.CompareOptions;
import com.valmere.escrow.hub.wire.UnconfirmedReport;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/** Finds the keys that a store has changed in reports whose operations the archive lacks, as it does after most cuts. */
final class UnarchivedKeys {
    private UnarchivedKeys() {}

    /** @throws UnavailableException if the shard's undo log lacks one of those reports */
    static LongSet findKeys(LedgerView ledger, CompareOptions options) {
        LongSet keys = new LongOpenHashSet();
        if (!options.hasArchivedPositions()) {
            return keys;
        }
        long[] mergedPositions = ledger.getMergedPositions();
        for (int store = 1; store < mergedPositions.length; store++) {
            long archivedPosition = options.getArchivedPositions().getPositions(store);
            long mergedPosition = mergedPositions[store];
            if (archivedPosition >= mergedPosition) {
                continue;
            }
            List<UnconfirmedReport> reports = ledger.getUnconfirmedReports(store);
            if (reports.isEmpty() || reports.getFirst().getStartPosition() > archivedPosition) {
                throw new UnavailableException(ArchiveSummer.describeLag(store, archivedPosition, mergedPosition)
                        + ", and the ledger does not know the keys of the later operations");
            }
            reports.stream()
                    .filter(report ->
                            report.getEndPosition() > archivedPosition && report.getEndPosition() <= mergedPosition)
                    .forEach(report -> KeySumsReader.forEach(report.getSums(), sum -> keys.add(sum.key)));
        }
        return keys;
    }
}
