package com.valmere.escrow.hub.archive.backup;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.hub.backup.BackupRepository;
import com.valmere.escrow.hub.wire.HistoryCompaction;
import com.valmere.escrow.hub.wire.HistoryPack;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names, writes and verifies one shard's history objects. Blocking and thread-safe. */
record HistoryObjects(BackupRepository repository, int shard) {
    private static final Pattern PACK_NAME = Pattern.compile("\\d{18}");
    private static final Pattern BLOCK_NAME = Pattern.compile("(\\d{18})-(\\d{18})-(\\d{1,18})");

    /** @param prunedPosition the end of the pruned history of which the block is a part, or 0 for an ordinary block */
    record BlockName(int store, long afterPosition, long lastPosition, long prunedPosition) {}

    /** Returns the last pack without its blocks, or an empty pack of sequence 0. */
    HistoryPack readHead() throws IOException {
        List<Long> sequences = listPacksAfter(0);
        while (!sequences.isEmpty()) {
            try {
                return readPack(sequences.getLast()).toBuilder().clearBlocks().build();
            } catch (IOException e) {
                // A compaction deletes a pack only after it has created a later one.
                sequences = listPacksAfter(sequences.getLast());
                if (sequences.isEmpty()) {
                    throw e;
                }
            }
        }
        return HistoryPack.newBuilder().setShard(shard).build();
    }

    /** Returns whether no pack follows {@code sequence}, and that one exists or is 0. */
    boolean isLastPack(long sequence) throws IOException {
        List<Long> sequences = listPacksAfter(Math.max(0, sequence - 1));
        return sequences.equals(sequence == 0 ? List.of() : List.of(sequence));
    }

    /** Returns whether every pack exists that a restore from {@code head} reads. */
    boolean hasAllPacks(HistoryPack head) throws IOException {
        long compactedSequence = head.getCompaction().getLastSequence();
        return listPacksAfter(compactedSequence).stream()
                        .filter(sequence -> sequence <= head.getSequence())
                        .count()
                == head.getSequence() - compactedSequence;
    }

    /** Returns false if the sequence is taken. */
    boolean createPack(HistoryPack pack) throws IOException {
        ByteString content = pack.toByteString();
        ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + content.size()).putInt(computeChecksum(content));
        content.copyTo(buffer);
        return repository.createIfAbsent(formatPackKey(pack.getSequence()), buffer.array());
    }

    HistoryPack readPack(long sequence) throws IOException {
        String key = formatPackKey(sequence);
        ByteString bytes = readObject(key);
        if (bytes.size() < Integer.BYTES
                || bytes.asReadOnlyByteBuffer().getInt() != computeChecksum(bytes.substring(Integer.BYTES))) {
            throw new IOException("the object " + key + " is damaged: its checksum differs");
        }
        HistoryPack pack = HistoryPack.parseFrom(bytes.substring(Integer.BYTES));
        if (pack.getShard() != shard || pack.getSequence() != sequence) {
            throw new IOException(
                    "the object " + key + " holds pack " + pack.getSequence() + " of shard " + pack.getShard());
        }
        return pack;
    }

    void createBlock(Block block, long prunedPosition) throws IOException {
        BlockName name =
                new BlockName(block.getStore(), block.getAfterPosition(), block.getLastPosition(), prunedPosition);
        repository.createIfAbsent(formatBlockKey(name), block.getBytes().toByteArray());
    }

    Block readBlock(BlockName name) throws IOException {
        String key = formatBlockKey(name);
        Block block;
        try {
            block = Block.parse(readObject(key));
        } catch (MalformedBlockException e) {
            throw new IOException("the object " + key + " is damaged: " + e.getMessage(), e);
        }
        if (!name.equals(new BlockName(
                block.getStore(), block.getAfterPosition(), block.getLastPosition(), name.prunedPosition()))) {
            throw new IOException("the object " + key + " holds " + block);
        }
        return block;
    }

    /** Returns the names in the order of their start. The uploads of two leaders can overlap. */
    List<BlockName> listBlocks(int store) throws IOException {
        return listNames(formatBlockPrefix(store), "", BLOCK_NAME)
                .map(name -> new BlockName(
                        store,
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)),
                        Long.parseLong(name.group(3))))
                .toList();
    }

    /** Deletes what {@code compaction} replaces. A pack must have recorded it. */
    void deleteReplacedObjects(HistoryCompaction compaction) throws IOException {
        for (long sequence : listPacksAfter(0)) {
            if (sequence <= compaction.getLastSequence()) {
                repository.delete(formatPackKey(sequence));
            }
        }
        for (Map.Entry<Integer, Long> pruned :
                compaction.getPrunedPositionsMap().entrySet()) {
            long prunedPosition = pruned.getValue();
            for (BlockName name : listBlocks(pruned.getKey())) {
                if (name.lastPosition() <= prunedPosition && name.prunedPosition() < prunedPosition) {
                    repository.delete(formatBlockKey(name));
                }
            }
        }
    }

    String formatBlockPrefix(int store) {
        return "shard-" + shard + "/history/blocks/" + store + "/";
    }

    private List<Long> listPacksAfter(long sequence) throws IOException {
        return listNames(formatPackPrefix(), formatPackKey(sequence), PACK_NAME)
                .map(name -> Long.valueOf(name.group()))
                .toList();
    }

    private Stream<Matcher> listNames(String prefix, String startAfter, Pattern pattern) throws IOException {
        return repository.list(prefix, startAfter).stream()
                .map(key -> pattern.matcher(key.substring(prefix.length())))
                .filter(Matcher::matches);
    }

    private ByteString readObject(String key) throws IOException {
        byte[] content = repository.read(key);
        if (content == null) {
            throw new IOException("the object " + key + " is missing");
        }
        return UnsafeByteOperations.unsafeWrap(content);
    }

    private String formatPackPrefix() {
        return "shard-" + shard + "/history/packs/";
    }

    private String formatPackKey(long sequence) {
        return formatPackPrefix() + String.format(Locale.ROOT, "%018d", sequence);
    }

    private String formatBlockKey(BlockName name) {
        return formatBlockPrefix(name.store())
                + String.format(
                        Locale.ROOT,
                        "%018d-%018d-%d",
                        name.afterPosition(),
                        name.lastPosition(),
                        name.prunedPosition());
    }
}
