package com.valmere.escrow.hub.archive.transfer;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.transfer.SourcePositions.Source;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.wire.ArchiveRequest;
import com.valmere.escrow.protocol.wire.ArchiveResponse;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.TaskQueue;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the history that follows this node's position, from whichever node has it, and appends it to the storage.
 *
 * <p>Every block starts exactly where the previous one ended, which is why each operation is stored once. After a
 * failure, the source's next announcement restarts the download. Confined to the event loop.
 */
public final class Downloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(Downloader.class);
    /** One block is written, one is received, and the source encodes the third. */
    private static final int PIPELINE_DEPTH = 3;
    /** Bounds the memory of a backlog at about a megabyte each. Stores are served round-robin, a block at a time. */
    private static final int MAX_BULK_TRANSFER_COUNT = 128;
    /** A smaller transfer is current traffic, which never waits for a backlog. */
    private static final long MIN_BULK_SIZE_BYTES = 64 << 10;

    private static final long EXPECTED_BYTES_PER_POSITION = 32;
    private static final long MAX_EXPECTED_POSITION_COUNT = 32_768;
    private static final long RESUME_TIMEOUT_MS = 60_000;
    private static final long DEFERRAL_POLL_INTERVAL_MS = 100;

    private final EventLoop loop;
    private final Rpc<ArchiveRequest, ArchiveResponse> rpc;
    private final ArchiveStorage storage;
    private final SourcePositions sources;
    private final HistoryFence fence;
    private final LongConsumer receivedBytes;
    private final Map<NodeId, FetchWindow> windowBySource = new HashMap<>();
    private final Int2ObjectOpenHashMap<Pipeline> pipelineByStore = new Int2ObjectOpenHashMap<>();
    private final TaskQueue bulkTransfers = new TaskQueue(MAX_BULK_TRANSFER_COUNT);

    Downloader(
            NodeContext context,
            Rpc<ArchiveRequest, ArchiveResponse> rpc,
            ArchiveStorage storage,
            SourcePositions sources,
            HistoryFence fence) {
        this.loop = context.loop();
        this.rpc = rpc;
        this.storage = storage;
        this.sources = sources;
        this.fence = fence;
        this.receivedBytes = context.metrics()
                .createCounter("escrow_archive_received_bytes_total", "Size of the history blocks that were stored.");
    }

    /** Starts or continues the download of {@code store}, if a source is ahead of this node. */
    void downloadStore(int store) {
        pipelineByStore.computeIfAbsent(store, Pipeline::new).extendPipeline();
    }

    /** Returns whether a block from one of the nodes of {@code store} is in transfer, or the fence would admit one. */
    public boolean mayFetchFromStore(int store) {
        return fence.acceptsHistory(store, Long.MAX_VALUE)
                || pipelineByStore.computeIfAbsent(store, Pipeline::new).stages.stream()
                        .anyMatch(stage -> stage.transfer().getSource().role() == NodeId.Role.STORE);
    }

    /** Fetches one block without storing it. */
    public CompletableFuture<Block> fetchBlock(Source source, int store, long afterPosition) {
        BlockTransfer transfer = createTransfer(source.node(), store, afterPosition);
        transfer.start(estimateSizeBytes(source, afterPosition));
        return transfer.getBlock();
    }

    private BlockTransfer createTransfer(NodeId source, int store, long afterPosition) {
        FetchWindow window =
                windowBySource.computeIfAbsent(source, _ -> new FetchWindow(loop, rpc, source, fence::getIncarnation));
        return new BlockTransfer(loop, window, source, store, afterPosition);
    }

    private void startBulkTransfer(BlockTransfer transfer, long expectedSizeBytes) {
        if (fence.defersBulkTransfers()) {
            loop.schedule(DEFERRAL_POLL_INTERVAL_MS, () -> startBulkTransfer(transfer, expectedSizeBytes));
        } else {
            transfer.start(expectedSizeBytes);
        }
    }

    private static long estimateSizeBytes(Source source, long afterPosition) {
        return Math.min(source.position() - afterPosition, MAX_EXPECTED_POSITION_COUNT) * EXPECTED_BYTES_PER_POSITION;
    }

    /** A transfer, and a future that completes when its block has left memory. */
    private record Stage(BlockTransfer transfer, CompletableFuture<Void> release) {}

    /** The consecutive blocks of one store that are being fetched or written. */
    private final class Pipeline {
        private final int store;
        private final Deque<Stage> stages = new ArrayDeque<>();
        private boolean isWriting;
        private @Nullable BlockTransfer interrupted;

        Pipeline(int store) {
            this.store = store;
        }

        void extendPipeline() {
            Long afterPosition = stages.isEmpty()
                    ? Long.valueOf(storage.getPosition(store))
                    : stages.getLast().transfer().getLastPosition().getNow(null);
            if (afterPosition == null || stages.size() == PIPELINE_DEPTH) {
                return;
            }
            sources.getSources(store, afterPosition).stream()
                    .filter(source ->
                            source.node().role() == NodeId.Role.HUB || fence.acceptsHistory(store, source.position()))
                    .findFirst()
                    .ifPresent(source -> startStage(source, afterPosition));
        }

        private void startStage(Source source, long afterPosition) {
            BlockTransfer transfer = createTransfer(source.node(), store, afterPosition);
            if (interrupted != null && stages.isEmpty()) {
                transfer.resumeFrom(interrupted);
                interrupted = null;
            }
            Stage stage = new Stage(transfer, new CompletableFuture<>());
            stages.addLast(stage);
            transfer.getLastPosition().thenRun(this::extendPipeline);
            transfer.getBlock().whenComplete((_, failure) -> {
                if (failure == null) {
                    writeFirstBlock();
                } else if (stages.contains(stage)) {
                    abandonTransfer(stage, failure);
                }
            });
            long expectedSizeBytes = estimateSizeBytes(source, afterPosition);
            if (expectedSizeBytes < MIN_BULK_SIZE_BYTES) {
                transfer.start(expectedSizeBytes);
                return;
            }
            bulkTransfers.submit(() -> {
                startBulkTransfer(transfer, expectedSizeBytes);
                return stage.release();
            });
        }

        private void abandonTransfer(Stage stage, Throwable failure) {
            BlockTransfer transfer = stage.transfer();
            LOGGER.debug("Fetching the history of store {} from {} failed", store, transfer.getSource(), failure);
            removeStagesFrom(stage);
            sources.removeSource(store, transfer.getSource());
            interrupted = transfer;
            loop.schedule(RESUME_TIMEOUT_MS, this::discardInterruptedIfIdle);
            loop.execute(this::extendPipeline);
        }

        private void discardInterruptedIfIdle() {
            if (sources.getSources(store, storage.getPosition(store)).isEmpty()) {
                interrupted = null;
            }
        }

        private void writeFirstBlock() {
            Stage stage = stages.peekFirst();
            if (isWriting || stage == null || stage.transfer().getBlock().state() != Future.State.SUCCESS) {
                return;
            }
            isWriting = true;
            Block block = stage.transfer().getBlock().resultNow();
            // The append throws if a stalled step of a salvage has meanwhile written these positions.
            CompletableFuture.completedFuture(block)
                    .thenCompose(storage::append)
                    .whenComplete((_, failure) -> {
                        isWriting = false;
                        if (failure != null) {
                            LOGGER.warn("Cannot store {}: {}", block, failure.toString());
                            removeStagesFrom(stage);
                            return;
                        }
                        receivedBytes.accept(block.getBytes().size());
                        stages.removeFirst().release().complete(null);
                        writeFirstBlock();
                        extendPipeline();
                    });
        }

        private void removeStagesFrom(Stage first) {
            while (stages.contains(first)) {
                Stage last = stages.removeLast();
                last.transfer().getBlock().cancel(false);
                last.release().complete(null);
            }
        }
    }
}
