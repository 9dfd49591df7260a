package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.TillRange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/** The highest sequence of each till that a store's logs have refused. A refusal is final, but is in no history. */
public final class RefusedSequences {
    private static final int MAX_PAGE_TILL_COUNT = 1_000;

    private final Map<String, Long> sequenceByTill = new TreeMap<>();

    public void addLog(SurvivingLog log) throws IOException {
        log.forEachRefusal(identity -> sequenceByTill.merge(identity.till(), identity.sequence(), Math::max));
    }

    /** Returns {@link LogPage}s without operations. */
    public List<LogPage> encodePages(int store) {
        return sequenceByTill.entrySet().stream()
                .map(entry -> TillRange.newBuilder()
                        .setTill(entry.getKey())
                        .setMaxSequence(entry.getValue())
                        .build())
                .gather(Gatherers.windowFixed(MAX_PAGE_TILL_COUNT))
                .map(tills -> createEmptyPage(store).addAllRefusedTills(tills).build())
                .toList();
    }

    public static LogPage.Builder createEmptyPage(int store) {
        return LogPage.newBuilder()
                .setBlock(new BlockEncoder(store, 0).finish(1).getBytes())
                .setIsInDoubt(true);
    }
}
