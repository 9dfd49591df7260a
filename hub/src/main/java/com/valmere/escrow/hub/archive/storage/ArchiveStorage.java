package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.block.BlockMerger;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.HistoryEnd;
import com.valmere.escrow.protocol.wire.OpenOrder;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TaskQueue;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The history that this node holds. A position is visible only once everything up to it is fsynced.
 *
 * <p>A full block goes straight to a file. A small one goes to the {@link Journal}, and a periodic compaction passes
 * each store's small blocks to the {@link Compactor}. Confined to the event loop, except where a method says otherwise.
 */
public final class ArchiveStorage {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveStorage.class);
    private static final long MIN_COMPACTION_THRESHOLD_BYTES = 48 << 20;
    private static final long MAX_COMPACTION_THRESHOLD_BYTES = 512 << 20;

    /** Otherwise a node with more stores would compact shorter tails, and encode their operations more often. */
    private static final long COMPACTION_THRESHOLD_BYTES_PER_STORE = 192 << 10;

    private static final long COMPACTION_INTERVAL_MS = 120_000;
    private static final long COMPACTION_RETRY_DELAY_MS = 5_000;
    private static final int MAX_CONCURRENT_COMPACTIONS = 2;
    private static final int MAX_CONCURRENT_WRITES = 4;

    private interface BlockReader<T> {
        T readFile(int store, long afterPosition) throws IOException;
    }

    private final EventLoop loop;
    private final BlockFiles files;
    private final DeferredFiles deferredFiles;
    private final Journal journal;
    private final Map<Integer, StoreHistory> histories = new ConcurrentHashMap<>();
    private final Compactor compactor = new Compactor(this);
    private final TaskQueue writes = new TaskQueue(MAX_CONCURRENT_WRITES);
    private final List<IntConsumer> positionListeners = new CopyOnWriteArrayList<>();
    private Consumer<Extent> corruptionListener = _ -> {};
    private long journaledSizeBytes;
    private boolean isCompacting;

    public ArchiveStorage(NodeContext context) throws IOException {
        loop = context.loop();
        Disk directory = context.disk().openDirectory("archive");
        files = new BlockFiles(directory.openDirectory("blocks"));
        deferredFiles = new DeferredFiles(directory, files);
        for (Int2ObjectMap.Entry<LongSortedSet> entry : files.recoverIndex().int2ObjectEntrySet()) {
            deferredFiles.recoverManifest(entry.getIntKey(), entry.getValue());
            recoverFiles(getHistory(entry.getIntKey()), entry.getValue());
        }
        journal = new Journal(loop, directory.openDirectory("journal"), this::addTailBlock);
        loop.scheduleRepeatedly(COMPACTION_INTERVAL_MS, this::compactJournal);
    }

    /** Adds a listener that gets the store whose position rose. */
    public void addPositionListener(IntConsumer listener) {
        positionListeners.add(listener);
    }

    /** Sets the listener that gets each file which a read found corrupted or missing. */
    public void setCorruptionListener(Consumer<Extent> listener) {
        corruptionListener = listener;
    }

    public DeferredFiles getDeferredFiles() {
        return deferredFiles;
    }

    public int[] getStores() {
        return histories.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
    }

    public long getPosition(int store) {
        return histories.containsKey(store) ? getHistory(store).getPosition() : 0;
    }

    /** Completes with the store's position once it reaches {@code position}, or after {@code timeoutMs}. */
    public CompletableFuture<Long> awaitPosition(int store, long position, long timeoutMs) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        IntConsumer listener = changedStore -> {
            if (changedStore == store && getPosition(store) >= position) {
                result.complete(getPosition(store));
            }
        };
        EventLoop.Timer timeout = loop.schedule(timeoutMs, () -> result.complete(getPosition(store)));
        positionListeners.add(listener);
        listener.accept(store);
        return result.whenComplete((_, _) -> {
            timeout.cancel();
            positionListeners.remove(listener);
        });
    }

    public StorePositions getPositions(int[] stores) {
        StorePositions.Builder positions = StorePositions.newBuilder();
        for (int store : stores) {
            positions.addStores(store).addPositions(getPosition(store));
        }
        return positions.build();
    }

    public List<Extent> getExtents(int store, long afterPosition, long lastPosition) {
        return afterPosition >= 0 && afterPosition < getPosition(store) && afterPosition < lastPosition
                ? getHistory(store).getExtents(afterPosition, lastPosition)
                : List.of();
    }

    public CompletableFuture<HistoryEnd> readHistoryEnd(int store) {
        HistoryEnd.Builder end = HistoryEnd.newBuilder().setPosition(getPosition(store));
        List<Extent> extents = getExtents(store, 0, end.getPosition());
        return loop.runInBackground(() -> {
            for (int index = extents.size() - 1; index >= 0 && !end.hasLastOperation(); index--) {
                openExtent(extents.get(index), 0)
                        .forEachRemaining(recorded -> end.getLastOperationBuilder()
                                .setPosition(recorded.position())
                                .setRecordedAtMs(recorded.recordedAtMs()));
                if (!end.hasLastOperation() && readHeader(extents.get(index)).getIsPruned()) {
                    return end.setEmptyAfterPosition(extents.get(index).lastPosition())
                            .build();
                }
            }
            return end.setEmptyAfterPosition(end.getLastOperation().getPosition())
                    .build();
        });
    }

    /** Makes {@code block} durable. It must start at its store's position, and the previous append must be over. */
    public CompletableFuture<Void> append(Block block) {
        StoreHistory history = getHistory(block.getStore());
        if (block.getAfterPosition() != history.getPosition()) {
            throw new IllegalArgumentException(block + " does not start at position " + history.getPosition());
        }
        if (block.getHeader().getIsFull()) {
            return compactTail(history)
                    .thenCompose(_ -> history.getFileWrites().submit(() -> mergeRuns(history, true)))
                    .thenCompose(_ -> writeFiles(history, () -> List.of(block)));
        }
        // Small blocks of this total size start a compaction. At twice the size they are refused until it ends.
        long thresholdBytes = Math.clamp(
                histories.size() * COMPACTION_THRESHOLD_BYTES_PER_STORE,
                MIN_COMPACTION_THRESHOLD_BYTES,
                MAX_COMPACTION_THRESHOLD_BYTES);
        if (journaledSizeBytes >= thresholdBytes) {
            compactJournal();
        }
        return journaledSizeBytes < 2 * thresholdBytes
                ? journal.append(block)
                : CompletableFuture.failedFuture(new UnavailableException("the archive journal is full"));
    }

    /** Replaces a corrupted file with the same positions of {@code blocks}, unless compaction has replaced it. */
    public CompletableFuture<Void> repairFile(Extent file, List<Block> blocks) {
        StoreHistory history = getHistory(file.store());
        return history.getFileWrites()
                .submit(() -> hasExtent(file)
                        ? writeMergedFiles(history, file.afterPosition(), file.lastPosition(), blocks)
                        : CompletableFuture.completedFuture(null));
    }

    private boolean hasExtent(Extent extent) {
        return getExtents(extent.store(), extent.afterPosition(), extent.lastPosition())
                .contains(extent);
    }

    /** Replaces the files that end at or before {@code checkpointPosition} with pruned blocks: one, unless they have very many tills. */
    public CompletableFuture<Void> pruneHistory(int store, long checkpointPosition) {
        StoreHistory history = getHistory(store);
        return history.getFileWrites().submit(() -> {
            List<Extent> oldFiles = history.advanceCheckpoint(checkpointPosition);
            // After a restart, the manifest would bring the deleted files back into the index.
            if (oldFiles.isEmpty() || deferredFiles.hasFiles(store)) {
                return CompletableFuture.completedFuture(null);
            }
            long position = oldFiles.getLast().lastPosition();
            List<Extent> extents = getExtents(store, 0, Long.MAX_VALUE);
            return loop.runInBackground(() -> ArchivedOrders.listOpenOrders(this, extents))
                    .thenCompose(openOrders -> replaceByPrunedBlocks(history, oldFiles, openOrders))
                    .thenRun(() -> history.markPruned(position));
        });
    }

    private CompletableFuture<Void> replaceByPrunedBlocks(
            StoreHistory history, List<Extent> oldFiles, List<OpenOrder> openOrders) {
        return loop.runInBackground(() -> PrunedBlocks.partitionFiles(this, oldFiles))
                .thenCompose(runs -> {
                    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
                    ArchivedOrders orders = new ArchivedOrders();
                    for (List<Extent> run : runs) {
                        result = result.thenCompose(_ -> replaceFiles(
                                history, run, () -> PrunedBlocks.createBlock(this, run, orders, openOrders)));
                    }
                    return result;
                });
    }

    public long getCheckpointPosition(int store) {
        return histories.containsKey(store) ? getHistory(store).getCheckpointPosition() : 0;
    }

    /** Returns the position through which this process has pruned the files of {@code store}. */
    public long getPrunedPosition(int store) {
        return histories.containsKey(store) ? getHistory(store).getPrunedFilePosition() : 0;
    }

    /** Returns a block that covers at least {@code extent}. Blocking and thread-safe. */
    public Block readBlock(Extent extent) throws IOException {
        return extent.tailBlock() != null ? extent.tailBlock() : readFile(extent, files::readBlock, Block::getHeader);
    }

    /** Decodes the operations of {@code extent} that follow {@code afterPosition}. Blocking and thread-safe. */
    public BlockDecoder openExtent(Extent extent, long afterPosition) throws IOException {
        return new BlockDecoder(
                readBlock(extent), Math.max(afterPosition, extent.afterPosition()), extent.lastPosition());
    }

    /** Returns the header of {@link #readBlock}'s result. Blocking and thread-safe. */
    public BlockHeader readHeader(Extent extent) throws IOException {
        return extent.tailBlock() != null
                ? extent.tailBlock().getHeader()
                : readFile(extent, files::readHeader, header -> header);
    }

    /** Blocking and thread-safe. */
    public List<BlockHeader> readHeaders(List<Extent> extents) throws IOException {
        List<BlockHeader> headers = new ArrayList<>();
        for (Extent extent : extents) {
            headers.add(readHeader(extent));
        }
        return headers;
    }

    /** Follows the merges that have replaced the file of {@code extent}, also during the read. */
    private <T> T readFile(Extent extent, BlockReader<T> reader, Function<T, BlockHeader> getHeader)
            throws IOException {
        StoreHistory history = getHistory(extent.store());
        Extent file = history.resolveFile(extent);
        T content;
        try {
            deferredFiles.fetchForRead(file);
            content = reader.readFile(file.store(), file.afterPosition());
            long lastPosition = getHeader.apply(content).getLastPosition();
            if (lastPosition < extent.lastPosition()) {
                throw new MalformedBlockException("the file ends at position " + lastPosition);
            }
        } catch (DeferredFiles.BusyException e) {
            throw e;
        } catch (IOException e) {
            if (history.resolveFile(extent).equals(file)) {
                throw reportCorruption(file, e);
            }
            return readFile(extent, reader, getHeader);
        }
        if (file.afterPosition() != extent.blockAfterPosition()
                && getHeader.apply(content).getIsPruned()) {
            throw new IOException(extent + " was pruned during the read");
        }
        return content;
    }

    private IOException reportCorruption(Extent extent, IOException cause) {
        loop.execute(() -> corruptionListener.accept(extent));
        return new IOException("cannot read " + extent + ": " + cause.getMessage(), cause);
    }

    private StoreHistory getHistory(int store) {
        return histories.computeIfAbsent(store, StoreHistory::new);
    }

    private void recoverFiles(StoreHistory history, LongSortedSet starts) {
        history.restoreFiles(starts);
        try {
            BlockHeader header = files.readHeader(history.getStore(), starts.lastLong());
            history.addFile(header.getAfterPosition(), header.getLastPosition());
        } catch (IOException e) {
            LOGGER.warn(
                    "The last archive file of store {} will be fetched again: {}", history.getStore(), e.toString());
        }
    }

    private void addTailBlock(Block block) {
        getHistory(block.getStore()).addTailBlock(block);
        journaledSizeBytes += block.getBytes().size();
        positionListeners.forEach(listener -> listener.accept(block.getStore()));
    }

    private void compactJournal() {
        if (isCompacting || journaledSizeBytes == 0) {
            return;
        }
        isCompacting = true;
        journal.rotateSegment().thenCompose(this::compactSegmentsBefore).whenComplete((_, failure) -> {
            if (failure != null) {
                LOGGER.warn("Archive compaction failed and will be repeated: {}", failure.toString());
            }
            loop.schedule(failure == null ? 0 : COMPACTION_RETRY_DELAY_MS, () -> isCompacting = false);
        });
    }

    private CompletableFuture<Void> compactSegmentsBefore(long segment) {
        long compactedSizeBytes = journaledSizeBytes;
        TaskQueue compactions = new TaskQueue(MAX_CONCURRENT_COMPACTIONS);
        return CompletableFuture.allOf(List.copyOf(histories.values()).stream()
                        .map(history -> compactions.submit(() -> compactTail(history)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> journal.deleteSegmentsBefore(segment))
                .thenRun(() -> journaledSizeBytes -= compactedSizeBytes);
    }

    private CompletableFuture<Void> compactTail(StoreHistory history) {
        return history.getFileWrites().submit(() -> {
            List<Block> tail = history.copyTail();
            Extent lastFile = history.getLastFile();
            long checkpointPosition = history.getCheckpointPosition();
            return tail.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : writeFiles(history, () -> compactor.encodeTail(lastFile, tail, checkpointPosition))
                            .thenCompose(_ -> mergeRuns(history, false));
        });
    }

    /** The future never fails, because the runs stay valid without the merge. */
    private CompletableFuture<Void> mergeRuns(StoreHistory history, boolean isFinal) {
        List<Extent> allFiles = getExtents(history.getStore(), 0, history.getFiledPosition());
        return writes.submit(() -> loop.runInBackground(() -> compactor.mergeRuns(allFiles, isFinal)))
                .thenCompose(merged -> merged.map(block -> replaceFiles(
                                history,
                                history.getExtents(block.getAfterPosition(), block.getLastPosition()),
                                () -> block))
                        .orElseGet(() -> CompletableFuture.completedFuture(null)))
                .exceptionally(failure -> {
                    LOGGER.warn("Cannot merge the files of store {}: {}", history.getStore(), failure.toString());
                    return null;
                });
    }

    /** Overwrites the first of {@code oldFiles} with a block that covers them all, and deletes the others. */
    private CompletableFuture<Void> replaceFiles(
            StoreHistory history, List<Extent> oldFiles, Callable<Block> blockSupplier) {
        return deleteObsoleteFiles(history)
                .thenCompose(_ -> writeFiles(history, () -> List.of(blockSupplier.call())))
                .thenCompose(_ -> {
                    history.setObsoleteFiles(oldFiles.subList(1, oldFiles.size()));
                    return deleteObsoleteFiles(history);
                });
    }

    /** Deletes durably in ascending order, so that after a power loss each remaining file still reaches the next one. */
    private CompletableFuture<Void> deleteObsoleteFiles(StoreHistory history) {
        List<Extent> obsoleteFiles = history.getObsoleteFiles();
        return loop.runInBackground(() -> {
                    for (Extent file : obsoleteFiles) {
                        files.deleteBlock(file.store(), file.afterPosition());
                        files.syncDeletions();
                    }
                    return List.<Extent>of();
                })
                .thenAccept(history::setObsoleteFiles);
    }

    private CompletableFuture<Void> writeMergedFiles(
            StoreHistory history, long afterPosition, long lastPosition, List<Block> blocks) {
        // In reverse order, a crash leaves the corrupted file in place, and the repair is repeated.
        return writeFiles(
                history,
                () -> BlockMerger.merge(blocks, afterPosition, lastPosition).reversed());
    }

    private CompletableFuture<Void> writeFiles(StoreHistory history, Callable<List<Block>> blockSupplier) {
        return writes.submit(() -> loop.runInBackground(() -> {
                    List<Block> blocks = blockSupplier.call();
                    for (Block block : blocks) {
                        deferredFiles.writeBlock(block);
                    }
                    return blocks;
                }))
                .thenAccept(blocks -> {
                    blocks.forEach(block -> history.addFile(block.getAfterPosition(), block.getLastPosition()));
                    positionListeners.forEach(listener -> listener.accept(history.getStore()));
                });
    }
}
