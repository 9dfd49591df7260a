package com.valmere.escrow.hub.archive.backup;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.archive.backup.HistoryObjects.BlockName;
import com.valmere.escrow.hub.archive.storage.ArchiveWriter;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.backup.BackupRepository;
import com.valmere.escrow.hub.backup.BackupRepository.Results;
import com.valmere.escrow.hub.wire.HistoryCompaction;
import com.valmere.escrow.hub.wire.HistoryPack;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockMerger;
import com.valmere.escrow.runtime.Disk;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads one shard's backed-up history, and checks that it has no hole. Blocking. An exception names the damaged or missing object. */
public final class HistoryRestore {
    /** {@code operationCount} omits pruned operations. It and {@code sizeBytes} omit deferred blocks. */
    public record Summary(Map<Integer, Long> positionByStore, long operationCount, long sizeBytes) {}

    /** A restore reads about this many of a shard's newest block objects, and defers the others. They have at most 500 MB. */
    static final int RECENT_BLOCK_COUNT = 512;

    /** The positions of a block object that a restore takes. */
    private record BlockPart(BlockName name, long afterPosition, long lastPosition, boolean isDeferred) {}

    private final HistoryObjects objects;
    private final @Nullable ArchiveWriter writer;
    private final int recentBlockCount;
    private long operationCount;
    private long sizeBytes;

    private HistoryRestore(HistoryObjects objects, @Nullable ArchiveWriter writer, int recentBlockCount) {
        this.objects = objects;
        this.writer = writer;
        this.recentBlockCount = recentBlockCount;
    }

    /** Fills the archive of a node that has none. The node fetches the old blocks while it runs. */
    public static Summary restoreArchive(BackupRepository repository, int shard, Disk nodeDisk) throws IOException {
        HistoryObjects objects = new HistoryObjects(repository, shard);
        ArchiveWriter writer = new ArchiveWriter(nodeDisk, repository::readAll);
        Summary summary = new HistoryRestore(objects, writer, RECENT_BLOCK_COUNT).readHistory(objects.readHead());
        writer.flushBlocks();
        return summary;
    }

    /** Reads the block of a {@code file} that {@link #restoreArchive} has deferred. */
    public static Block readDeferredBlock(BackupRepository repository, int shard, Extent file) throws IOException {
        return new HistoryObjects(repository, shard)
                .readBlock(new BlockName(file.store(), file.afterPosition(), file.lastPosition(), 0));
    }

    /** Reads the whole history. It starts again if a running leader compacts the objects meanwhile. */
    public static Summary verifyHistory(BackupRepository repository, int shard) throws IOException {
        return verifyHistory(repository, shard, Integer.MAX_VALUE);
    }

    /** Reads what {@link #restoreArchive} would, and checks that the other objects exist. */
    public static Summary verifyRecentHistory(BackupRepository repository, int shard) throws IOException {
        return verifyHistory(repository, shard, RECENT_BLOCK_COUNT);
    }

    private static Summary verifyHistory(BackupRepository repository, int shard, int recentBlockCount)
            throws IOException {
        HistoryObjects objects = new HistoryObjects(repository, shard);
        while (true) {
            HistoryPack head = objects.readHead();
            try {
                return new HistoryRestore(objects, null, recentBlockCount).readHistory(head);
            } catch (IOException e) {
                if (objects.readHead().getCompaction().equals(head.getCompaction())) {
                    throw e;
                }
            }
        }
    }

    /** Returns the index through which the repository had the log when it got its last pack, or 0 if that is unknown. */
    public static long readLogIndex(BackupRepository repository, int shard) throws IOException {
        return new HistoryObjects(repository, shard).readHead().getLogIndex();
    }

    /** Records that the operator has accepted the loss of the log after {@code logIndex}. */
    public static void lowerLogIndex(BackupRepository repository, int shard, long logIndex) throws IOException {
        HistoryObjects objects = new HistoryObjects(repository, shard);
        for (HistoryPack head = objects.readHead(); head.getLogIndex() > logIndex; head = objects.readHead()) {
            objects.createPack(head.toBuilder()
                    .setSequence(head.getSequence() + 1)
                    .setLogIndex(logIndex)
                    .build());
        }
    }

    private Summary readHistory(HistoryPack head) throws IOException {
        List<BlockPart> parts = listBlockParts(head.getCompaction());
        if (writer == null) {
            // Running hubs delete the packs every few hours, and a long history's blocks take longer to read.
            readPacks(head);
            readBlocks(parts);
        } else {
            readBlocks(parts);
            readPacks(head);
        }
        return new Summary(head.getPositionsMap(), operationCount, sizeBytes);
    }

    private void readBlocks(List<BlockPart> parts) throws IOException {
        Results<List<Block>> partBlocks = objects.repository()
                .readAll(
                        parts.stream().filter(part -> !part.isDeferred()).toList(),
                        part -> BlockMerger.merge(
                                List.of(objects.readBlock(part.name())), part.afterPosition(), part.lastPosition()));
        for (BlockPart part : parts) {
            if (!part.isDeferred()) {
                for (Block block : partBlocks.takeNext()) {
                    addBlock(block);
                }
            } else if (writer != null) {
                writer.deferBlock(part.name().store(), part.afterPosition(), part.lastPosition());
            }
        }
    }

    private void readPacks(HistoryPack head) throws IOException {
        Int2LongMap positionByStore =
                new Int2LongOpenHashMap(head.getCompaction().getPositionsMap());
        List<Long> sequences = LongStream.rangeClosed(head.getCompaction().getLastSequence() + 1, head.getSequence())
                .boxed()
                .toList();
        Results<HistoryPack> packs = objects.repository().readAll(sequences, objects::readPack);
        for (long sequence : sequences) {
            for (ByteString bytes : packs.takeNext().getBlocksList()) {
                Block block = Block.parse(bytes);
                if (block.getAfterPosition() != positionByStore.get(block.getStore())) {
                    throw new IOException("history pack " + sequence + " of shard " + objects.shard() + " has " + block
                            + ", but the earlier history ends at position " + positionByStore.get(block.getStore()));
                }
                addBlock(block);
                positionByStore.put(block.getStore(), block.getLastPosition());
            }
        }
        if (!head.getPositionsMap().equals(positionByStore)) {
            throw new IOException("the history packs of shard " + objects.shard()
                    + " do not reach the positions of pack " + head.getSequence());
        }
    }

    /** Finds a missing block before any is read. */
    private List<BlockPart> listBlockParts(HistoryCompaction compaction) throws IOException {
        List<Integer> stores =
                compaction.getPositionsMap().keySet().stream().sorted().toList();
        Results<List<BlockName>> listings = objects.repository().readAll(stores, objects::listBlocks);
        List<BlockPart> parts = new ArrayList<>();
        for (int store : stores) {
            List<BlockName> names = listings.takeNext();
            long prunedPosition = compaction.getPrunedPositionsOrDefault(store, 0);
            parts.addAll(coverRange(new BlockName(store, 0, prunedPosition, prunedPosition), names));
            parts.addAll(deferOldParts(
                    coverRange(new BlockName(store, prunedPosition, compaction.getPositionsOrThrow(store), 0), names),
                    Math.max(1, recentBlockCount / stores.size())));
        }
        return parts;
    }

    /** Only a whole object is deferred, because it becomes a file as it is. */
    private static List<BlockPart> deferOldParts(List<BlockPart> parts, int recentCount) {
        List<BlockPart> result = new ArrayList<>(parts);
        for (int i = 0; i < parts.size() - recentCount; i++) {
            BlockName name = parts.get(i).name();
            if (parts.get(i).equals(new BlockPart(name, name.afterPosition(), name.lastPosition(), false))) {
                result.set(i, new BlockPart(name, name.afterPosition(), name.lastPosition(), true));
            }
        }
        return result;
    }

    /** Returns consecutive parts of those {@code names} that have the pruned position of {@code range}. */
    private List<BlockPart> coverRange(BlockName range, List<BlockName> names) throws IOException {
        List<BlockPart> parts = new ArrayList<>();
        long position = range.afterPosition();
        for (BlockName name : names) {
            long end = Math.min(name.lastPosition(), range.lastPosition());
            if (name.prunedPosition() == range.prunedPosition() && name.afterPosition() <= position && position < end) {
                parts.add(new BlockPart(name, position, end, false));
                position = end;
            }
        }
        if (position < range.lastPosition()) {
            throw new IOException("the object in " + objects.formatBlockPrefix(range.store())
                    + " that follows position " + position + " is missing");
        }
        return parts;
    }

    private void addBlock(Block block) throws IOException {
        if (writer != null) {
            writer.addBlock(block);
        }
        operationCount += block.getHeader().getOperationCount();
        sizeBytes += block.getBytes().size();
    }
}
