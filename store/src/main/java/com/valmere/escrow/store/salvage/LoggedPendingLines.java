package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.ArchivedPendingLines;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.StoreState;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * The pending delivery lines in a log's state. They outlast the log's events, and release 0.2.0 may have pruned their deliveries.
 *
 * @param archivedPosition the hubs have archived this log's branch through it
 */
record LoggedPendingLines(long archivedPosition, List<PendingDeliveryLine> lines) {
    static final LoggedPendingLines NONE = new LoggedPendingLines(0, List.of());

    private static final int MAX_PAGE_LINE_COUNT = 500;

    static LoggedPendingLines of(StoreState state) {
        long archivedPosition = state.getDivergence().getLastPosition() > 0
                ? Math.min(state.getArchivedPosition(), state.getDivergence().getAfterPosition())
                : state.getArchivedPosition();
        return new LoggedPendingLines(
                Math.max(archivedPosition, state.getRestartPoint().getPosition()),
                List.copyOf(state.getPendingDeliveries().getLines()));
    }

    /**
     * Returns {@link LogPage}s without operations. Omits the deliveries after {@link #archivedPosition}, because the
     * history may have their retries from a branch that knew the item.
     */
    List<LogPage> encodePages(int store, LogReader reader) throws IOException {
        if (lines.isEmpty()) {
            return List.of();
        }
        Set<Identity> unarchivedIdentities = new HashSet<>();
        reader.forEachRecord(record -> {
            if (record.getPosition() > archivedPosition
                    && record.getOutcome().getRequest().getPendingLinesCount() > 0) {
                unarchivedIdentities.add(
                        RequestCodec.getIdentity(record.getOutcome().getRequest()));
            }
        });
        return lines.stream()
                .filter(line -> !unarchivedIdentities.contains(new Identity(line.getTill(), line.getSequence())))
                .gather(Gatherers.windowFixed(MAX_PAGE_LINE_COUNT))
                .map(pageLines -> RefusedSequences.createEmptyPage(store)
                        .setPendingLines(ArchivedPendingLines.newBuilder()
                                .setPosition(archivedPosition)
                                .addAllLines(pageLines))
                        .build())
                .toList();
    }
}
