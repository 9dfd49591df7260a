package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.ArchiveRequest;
import com.valmere.escrow.protocol.wire.ArchiveResponse;
import com.valmere.escrow.protocol.wire.Fetch;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An emulated store's positions, and its history until two hubs have archived it. Confined to the store's event loop. */
final class EmulatedHistory {
    static final long ANNOUNCE_INTERVAL_MS = 1_000;
    private static final long ANNOUNCE_TIMEOUT_MS = 15_000;
    private static final List<String> TILLS =
            IntStream.rangeClosed(1, 16).mapToObj(till -> "till-" + till).toList();

    private final NodeContext context;
    private final Rpc<ArchiveRequest, ArchiveResponse> rpc;
    private final NavigableMap<Long, Block> blockByAfterPosition = new TreeMap<>();
    private BlockEncoder openBlock;
    private @Nullable NodeId announcedGateway;
    private long openPosition;
    private long announcedPosition;
    private long position;
    private long archivedPosition;
    private long confirmedPosition;
    private long operationCount;

    EmulatedHistory(NodeContext context) {
        this.context = context;
        this.openBlock = new BlockEncoder(context.id().group(), 0);
        this.rpc = new Rpc<>(context, Channel.ARCHIVE, ArchiveRequest.parser(), ArchiveResponse.parser());
        rpc.serve((sender, request) -> serveFetch(sender, request.getFetch()));
    }

    long getPosition() {
        return position;
    }

    long getArchivedPosition() {
        return archivedPosition;
    }

    long getConfirmedPosition() {
        return confirmedPosition;
    }

    long getOperationCount() {
        return operationCount;
    }

    /** Takes a position for an event that is not an operation. */
    void skipPosition() {
        position++;
    }

    void appendOperation(Operation operation, Mode mode, StockOutcome stock) {
        Identity identity =
                new Identity(TILLS.get((int) (operationCount % TILLS.size())), 1 + operationCount / TILLS.size());
        appendOperation(identity, operation, mode, stock);
    }

    void appendOperation(Identity identity, Operation operation, Mode mode, StockOutcome stock) {
        operationCount++;
        position++;
        openBlock.add(new RecordedOperation(
                position,
                context.loop().getWallTimeMs(),
                mode,
                new TillRequest(identity, operation, null, null),
                null,
                List.of(),
                true,
                stock));
        if (openBlock.isFull()) {
            closeBlock();
        }
    }

    /** Announces the blocks that end at or before {@code homeCursor}, the home shard's cursor, and closes the next one. */
    void announcePosition(NodeId gateway, long homeCursor) {
        Long blockEnd =
                homeCursor >= openPosition ? Long.valueOf(openPosition) : blockByAfterPosition.floorKey(homeCursor);
        if (blockEnd != null && blockEnd > confirmedPosition) {
            announcedGateway = gateway;
            announcedPosition = blockEnd;
            rpc.call(
                            gateway,
                            ArchiveRequest.newBuilder()
                                    .setAnnounceStore(blockEnd)
                                    .build(),
                            ANNOUNCE_TIMEOUT_MS)
                    .thenAccept(this::handleArchived);
        }
        if (position > openPosition) {
            closeBlock();
        }
    }

    /** Refuses fetches until the next announcement. */
    void stopServing() {
        announcedGateway = null;
    }

    private void handleArchived(ArchiveResponse response) {
        archivedPosition = Math.max(archivedPosition, response.getArchivedPosition());
        confirmedPosition = Math.max(
                confirmedPosition, response.getIsBackupStalled() ? archivedPosition : response.getBackedUpPosition());
    }

    private void closeBlock() {
        blockByAfterPosition.put(openPosition, openBlock.finish(position));
        openBlock = new BlockEncoder(context.id().group(), position);
        openPosition = position;
    }

    private CompletableFuture<ArchiveResponse> serveFetch(NodeId sender, Fetch fetch) {
        Block block = sender.equals(announcedGateway) ? findBlock(fetch.getAfterPosition()) : null;
        return block == null
                ? CompletableFuture.failedFuture(
                        new UnavailableException("no block follows position " + fetch.getAfterPosition()))
                : CompletableFuture.completedFuture(ArchiveResponse.newBuilder()
                        .setChunk(block.createChunk(fetch, 0))
                        .build());
    }

    private @Nullable Block findBlock(long afterPosition) {

        blockByAfterPosition.headMap(archivedPosition).clear();
        return afterPosition < announcedPosition ? blockByAfterPosition.get(afterPosition) : null;
    }
}
