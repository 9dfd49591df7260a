package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.SalvagedRange;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations that one page appends to a store's history, and their {@link SalvagedRange}s. Immutable. */
final class Appendix {
    private final DecodedPage page;
    private final ArchivedHistory history;
    private final long predecessorPosition;
    private final boolean isLatestBranch;
    private final long anchor;
    private final long afterPosition;
    private final List<RecordedOperation> loggedOperations;

    /** The derived voids that belong at a till's void of a later anchor, with its position. They follow the other operations. */
    private final Map<RecordedOperation, Long> voidPositionByDerived = new LinkedHashMap<>();

    /** Blocking. */
    Appendix(
            VoidMatcher.Result operations,
            DecodedPage page,
            long logPredecessorPosition,
            MergedBranches homeShard,
            ArchivedHistory history)
            throws IOException {
        this.page = page;
        this.history = history;
        OperationOrder order = new OperationOrder(homeShard.getMergedHistory());
        boolean lacksPosition = page.lacksOutcome() && !operations.operations().isEmpty();
        predecessorPosition = lacksPosition
                ? ConfirmedRequest.findPredecessorPosition(page.operations().getFirst(), history, order)
                : logPredecessorPosition;
        isLatestBranch = page.source().getIsLatestBranch() && !lacksPosition;
        afterPosition =
                Math.max(Generations.getSalvageStart(homeShard.getSession().getCursor()), history.getPosition());
        long predecessorAnchor = order.getAnchor(predecessorPosition);
        anchor = isLatestBranch ? OperationOrder.getGenerationEnd(predecessorAnchor) : predecessorAnchor;
        operations.voidPositionByDerived().forEach((derived, position) -> {
            if (order.getAnchor(position) > anchor) {
                voidPositionByDerived.put(derived, position);
            }
        });
        loggedOperations = operations.operations().stream()
                .filter(recorded -> !voidPositionByDerived.containsKey(recorded))
                .toList();
    }

    /** Returns null without operations. */
    @Nullable
    Block encodeBlock() {
        if (loggedOperations.isEmpty()) {
            return null;
        }
        BlockEncoder encoder = new BlockEncoder(page.header().getStore(), history.getPosition());
        listOperations().forEach(encoder::add);
        return encoder.finish(encoder.getLastPosition());
    }

    /** Returns the operations with their positions in the history. */
    List<RecordedOperation> listOperations() {
        List<RecordedOperation> operations = new ArrayList<>();
        Stream.concat(loggedOperations.stream(), voidPositionByDerived.keySet().stream())
                .forEach(recorded -> operations.add(recorded.withPosition(afterPosition + operations.size() + 1)));
        return operations;
    }

    /** Returns the anchor of the operations that the page has logged. */
    long getAnchor() {
        return anchor;
    }

    /** Returns the position that the log's next page follows in the history. */
    long getLastLoggedPosition() {
        return afterPosition + loggedOperations.size();
    }

    List<SalvagedRange> createRanges(MergedBranches shard) {
        if (loggedOperations.isEmpty()) {
            return List.of();
        }
        SalvagedRange.Builder first = SalvagedRange.newBuilder()
                .setAfterPosition(afterPosition)
                .setLastPosition(getLastLoggedPosition())
                .setPredecessorPosition(predecessorPosition)
                .setIsLatestBranch(isLatestBranch);
        long provenPosition = MergedRanges.findProvenPosition(shard, page);
        for (int index = 0; index < loggedOperations.size(); index++) {
            long logPosition = loggedOperations.get(index).position();
            if (logPosition <= provenPosition && MergedRanges.isInSealedGap(shard, logPosition)) {
                first.setMergedPosition(afterPosition + index + 1);
            }
        }
        List<SalvagedRange> ranges = new ArrayList<>(List.of(first.build()));
        for (long voidPosition : voidPositionByDerived.values()) {
            long position = ranges.getLast().getLastPosition();
            ranges.add(SalvagedRange.newBuilder()
                    .setAfterPosition(position)
                    .setLastPosition(position + 1)
                    .setPredecessorPosition(voidPosition)
                    .build());
        }
        return ranges;
    }
}
