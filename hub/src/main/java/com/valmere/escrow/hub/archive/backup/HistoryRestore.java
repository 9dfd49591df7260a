package com.valmere.escrow.hub.archive.backup;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.archive.backup.HistoryObjects.BlockName;
import com.valmere.escrow.hub.archive.storage.ArchiveWriter;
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

/** Reads one shard's backed-up history, and checks that it has no hole. Blocking. An exception names the damaged or missing object. */
public final class HistoryRestore {
    /** {@code operationCount} omits pruned operations. */
    public record Summary(Map<Integer, Long> positionByStore, long operationCount, long sizeBytes) {}

    /** The positions of a block object that a restore takes. */
    private record BlockPart(BlockName name, long afterPosition, long lastPosition) {}

    private interface BlockSink {
        void addBlock(Block block) throws IOException;
    }

    private final HistoryObjects objects;
    private final BlockSink sink;
    private final Int2LongMap positionByStore = new Int2LongOpenHashMap();
    private long operationCount;
    private long sizeBytes;

    private HistoryRestore(HistoryObjects objects, BlockSink sink) {
        this.objects = objects;
        this.sink = sink;
    }

    /** Fills the archive of a node that has none. */
    public static Summary restoreArchive(BackupRepository repository, int shard, Disk nodeDisk) throws IOException {
        HistoryObjects objects = new HistoryObjects(repository, shard);
        ArchiveWriter writer = new ArchiveWriter(nodeDisk, repository::readAll);
        Summary summary = new HistoryRestore(objects, writer::addBlock).readHistory(objects.readHead());
        writer.flushBlocks();
        return summary;
    }

    /** Reads all that {@link #restoreArchive} would. It starts again if a running leader compacts the objects meanwhile. */
    public static Summary verifyHistory(BackupRepository repository, int shard) throws IOException {
        HistoryObjects objects = new HistoryObjects(repository, shard);
        while (true) {
            HistoryPack head = objects.readHead();
            try {
                return new HistoryRestore(objects, _ -> {}).readHistory(head);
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
        Results<List<Block>> partBlocks = objects.repository()
                .readAll(
                        parts,
                        part -> BlockMerger.merge(
                                List.of(objects.readBlock(part.name())), part.afterPosition(), part.lastPosition()));
        for (int i = 0; i < parts.size(); i++) {
            for (Block block : partBlocks.takeNext()) {
                addBlock(block);
            }
        }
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
            }
        }
        if (!head.getPositionsMap().equals(positionByStore)) {
            throw new IOException("the history packs of shard " + objects.shard()
                    + " do not reach the positions of pack " + head.getSequence());
        }
        return new Summary(head.getPositionsMap(), operationCount, sizeBytes);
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
            parts.addAll(
                    coverRange(new BlockName(store, prunedPosition, compaction.getPositionsOrThrow(store), 0), names));
        }
        return parts;
    }

    /** Returns consecutive parts of those {@code names} that have the pruned position of {@code range}. */
    private List<BlockPart> coverRange(BlockName range, List<BlockName> names) throws IOException {
        List<BlockPart> parts = new ArrayList<>();
        long position = range.afterPosition();
        for (BlockName name : names) {
            long end = Math.min(name.lastPosition(), range.lastPosition());
            if (name.prunedPosition() == range.prunedPosition() && name.afterPosition() <= position && position < end) {
                parts.add(new BlockPart(name, position, end));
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
        sink.addBlock(block);
        positionByStore.put(block.getStore(), block.getLastPosition());
        operationCount += block.getHeader().getOperationCount();
        sizeBytes += block.getBytes().size();
    }
}
