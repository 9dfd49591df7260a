package com.valmere.escrow.hub.archive.backup;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.archive.backup.HistoryObjects.BlockName;
import com.valmere.escrow.hub.archive.storage.ArchiveWriter;
import com.valmere.escrow.hub.backup.BackupRepository;
import com.valmere.escrow.hub.wire.HistoryCompaction;
import com.valmere.escrow.hub.wire.HistoryPack;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockMerger;
import com.valmere.escrow.runtime.Disk;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.TreeSet;

/** Reads one shard's backed-up history, and checks that it has no hole. Blocking. An exception names the damaged or missing object. */
public final class HistoryRestore {
    /** {@code operationCount} omits pruned operations. */
    public record Summary(int storeCount, long operationCount, long sizeBytes) {}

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
        ArchiveWriter writer = new ArchiveWriter(nodeDisk);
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

    private Summary readHistory(HistoryPack head) throws IOException {
        HistoryCompaction compaction = head.getCompaction();
        for (int store : new TreeSet<>(compaction.getPositionsMap().keySet())) {
            List<BlockName> names = objects.listBlocks(store);
            long prunedPosition = compaction.getPrunedPositionsOrDefault(store, 0);
            readBlocks(store, names, prunedPosition, prunedPosition);
            readBlocks(store, names, 0, compaction.getPositionsOrThrow(store));
        }
        for (long sequence = compaction.getLastSequence() + 1; sequence <= head.getSequence(); sequence++) {
            for (ByteString bytes : objects.readPack(sequence).getBlocksList()) {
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
        return new Summary(positionByStore.size(), operationCount, sizeBytes);
    }

    /** Continues the history of {@code store} through {@code lastPosition}, from the {@code names} that have {@code prunedPosition}. */
    private void readBlocks(int store, List<BlockName> names, long prunedPosition, long lastPosition)
            throws IOException {
        for (BlockName name : names) {
            long position = positionByStore.get(store);
            long end = Math.min(name.lastPosition(), lastPosition);
            if (name.prunedPosition() == prunedPosition && name.afterPosition() <= position && position < end) {
                for (Block part : BlockMerger.merge(List.of(objects.readBlock(name)), position, end)) {
                    addBlock(part);
                }
            }
        }
        if (positionByStore.get(store) < lastPosition) {
            throw new IOException("the object in " + objects.formatBlockPrefix(store) + " that follows position "
                    + positionByStore.get(store) + " is missing");
        }
    }

    private void addBlock(Block block) throws IOException {
        sink.addBlock(block);
        positionByStore.put(block.getStore(), block.getLastPosition());
        operationCount += block.getHeader().getOperationCount();
        sizeBytes += block.getBytes().size();
    }
}
