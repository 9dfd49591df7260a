package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.transfer.Downloader;
import com.valmere.escrow.hub.archive.transfer.SourcePositions;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.OperationPositions;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes the hubs' histories of one store equal. No branch wins, because a hub may have joined two, and may then list an
 * operation twice. Instead, every hub's operations at the conflicting positions are salvaged like a log, into the history
 * without those positions, and only then deleted. An interrupted repair therefore loses nothing, and the next one finds the
 * rest. The history must be closed by a merge. Confined to the event loop.
 */
record ForkRepairer(
        NodeContext context,
        ArchiveStorage storage,
        Downloader downloader,
        ArchiveComparer comparer,
        StoreSessions sessions,
        PageSalvager salvager) {
    private static final long POLL_INTERVAL_MS = 100;
    private static final int MAX_POLL_COUNT = 100;

    /** Bisects {@code (afterPosition, lastPosition]} by digest, so it transfers only the blocks that differ. */
    CompletableFuture<Void> repairRange(int store, long afterPosition, long lastPosition) {
        return comparer.compareRange(store, afterPosition, lastPosition).thenCompose(comparison -> {
            if (!comparison.isForked()) {
                return CompletableFuture.completedFuture(null);
            }
            List<Extent> extents = storage.getExtents(store, comparison.afterPosition(), lastPosition);
            if (extents.size() == 1) {
                return readBranches(extents.getFirst().clipToRange(comparison.afterPosition(), lastPosition))
                        .thenCompose(range -> resolveConflicts(store, range)
                                .thenCompose(_ -> repairRange(store, range.getLastPosition(), lastPosition)));
            }
            long middlePosition = extents.get(extents.size() / 2).afterPosition();
            return repairRange(store, comparison.afterPosition(), middlePosition)
                    .thenCompose(_ -> repairRange(store, middlePosition, lastPosition));
        });
    }

    /**
     * Treats {@code logBlock} as a further hub's history around the ascending {@code positions}. All three hubs may have joined the same
     * two branches, and a till may have repeated a request on both.
     */
    CompletableFuture<?> repairJoin(Block logBlock, List<Long> positions) {
        if (positions.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        long afterPosition = positions.getFirst() - 1;
        // The deletion must not take an operation that only a peer has.
        return repairRange(logBlock.getStore(), afterPosition, positions.getLast())
                .thenCompose(_ -> repairJoinAfter(logBlock, afterPosition, positions.getLast()));
    }

    /** Records which operations the shards have not merged because all hubs have archived a branch that was rolled back. */
    CompletableFuture<?> recordRollbacks(int store) {
        ArchivedHistory history = new ArchivedHistory(storage, storage.getExtents(store, 0, Long.MAX_VALUE));
        return sessions.readBranches(store)
                .thenCompose(shards -> Futures.awaitAll(IntStream.range(0, shards.size())
                        .mapToObj(index -> recordShardRollbacks(index + 1, shards.get(index), history))));
    }

    private CompletableFuture<Void> recordShardRollbacks(int shard, MergedBranches branches, ArchivedHistory history) {
        return sessions.readRecords(shard, branches)
                .thenCompose(records -> context.loop()
                        .runInBackground(
                                () -> ReportedTerms.createAssumptions(branches, new MergeExceptions(records), history)))
                .thenCompose(assumptions -> sessions.appendRecords(
                        shard, branches, assumptions.stream().map(List::of).toList()));
    }

    private CompletableFuture<Void> repairJoinAfter(Block logBlock, long afterPosition, long lastPosition) {
        if (afterPosition >= lastPosition) {
            return CompletableFuture.completedFuture(null);
        }
        Extent extent = storage.getExtents(logBlock.getStore(), afterPosition, lastPosition)
                .getFirst()
                .clipToRange(afterPosition, lastPosition);
        return context.loop()
                .runInBackground(() -> new ForkedRange(
                        List.of(storage.readBlock(extent), logBlock), afterPosition, extent.lastPosition()))
                .thenCompose(range -> resolveConflicts(extent.store(), range))
                .thenCompose(_ -> repairJoinAfter(logBlock, extent.lastPosition(), lastPosition));
    }

    /** The result ends with the shortest of the three blocks. */
    private CompletableFuture<ForkedRange> readBranches(Extent extent) {
        Stream<CompletableFuture<Block>> peerBlocks = context.id().getGroupMembers().stream()
                .filter(node -> !node.equals(context.id()))
                .map(node -> downloader.fetchBlock(
                        new SourcePositions.Source(node, extent.lastPosition()),
                        extent.store(),
                        extent.afterPosition()));
        return Futures.awaitAll(Stream.concat(
                        Stream.of(context.loop().runInBackground(() -> storage.readBlock(extent))), peerBlocks))
                .thenCompose(blocks -> context.loop()
                        .runInBackground(() -> new ForkedRange(
                                blocks,
                                extent.afterPosition(),
                                blocks.stream()
                                        .mapToLong(Block::getLastPosition)
                                        .reduce(extent.lastPosition(), Math::min))));
    }

    private CompletableFuture<?> resolveConflicts(int store, ForkedRange range) {
        if (range.getConflictPositions().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<?> result = sessions.readBranches(store)
                .thenCompose(shards -> Futures.awaitAll(IntStream.range(0, shards.size())
                        .mapToObj(index -> recordConflicts(index + 1, shards.get(index), range))));

        HistoryRequest deletion = HistoryRequest.newBuilder()
                .setDeleteOperations(
                        OperationPositions.newBuilder().setStore(store).addAllPositions(range.getConflictPositions()))
                .build();
        return result.thenCompose(_ -> context.loop().runInBackground(range::createPages))
                .thenCompose(pages -> salvagePages(pages, range))
                .thenCompose(_ -> awaitReplication(store, MAX_POLL_COUNT))
                .thenCompose(_ -> comparer.callAllHubs(deletion));
    }

    private CompletableFuture<?> salvagePages(List<DecodedPage> pages, ForkedRange range) {
        CompletableFuture<?> result = CompletableFuture.completedFuture(null);
        for (DecodedPage page : pages) {
            result = result.thenCompose(_ -> salvager.salvageBranch(page, range));
        }
        return result;
    }

    private CompletableFuture<Void> recordConflicts(int shard, MergedBranches branches, ForkedRange range) {
        ArchivedHistory history = new ArchivedHistory(
                storage, storage.getExtents(branches.getSession().getStore(), 0, Long.MAX_VALUE));
        return context.loop()
                .runInBackground(() -> range.createRecords(branches, history))
                .thenCompose(records -> sessions.appendRecords(shard, branches, List.of(records)));
    }

    /** A hub deletes its copy of an operation only once it has the salvaged one. */
    private CompletableFuture<Void> awaitReplication(int store, int remainingPollCount) {
        return comparer.callAllHubs(
                        HistoryRequest.newBuilder().setGetClosedPosition(store).build())
                .thenCompose(responses -> {
                    if (responses.stream()
                            .allMatch(response -> response.getClosedPosition() >= storage.getPosition(store))) {
                        return CompletableFuture.completedFuture(null);
                    }
                    if (remainingPollCount == 0) {
                        throw new UnavailableException(
                                "a hub is still fetching the salvaged history of store " + store);
                    }
                    return Futures.createTimer(context.loop(), POLL_INTERVAL_MS)
                            .thenCompose(_ -> awaitReplication(store, remainingPollCount - 1));
                });
    }
}
