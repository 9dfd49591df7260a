package com.valmere.escrow.admin.importing;

import com.valmere.escrow.admin.CommandException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * Groups fixed-size records into buckets, with only the last chunk of each bucket in memory. Full chunks go to a
 * temporary file, which is unlinked when it is opened. Filled by one thread, and then read by many.
 */
final class SpillFile implements Closeable {
    private static final int CHUNK_RECORD_COUNT = 1_024;

    private record Bucket(LongList chunkOffsets, ByteBuffer lastChunk) {}

    private final int chunkSizeBytes;
    private final List<Bucket> buckets;
    private final FileChannel file;

    SpillFile(int bucketCount, int recordSizeBytes) throws IOException {
        chunkSizeBytes = CHUNK_RECORD_COUNT * recordSizeBytes;
        buckets = Stream.generate(() -> new Bucket(new LongArrayList(), ByteBuffer.allocate(chunkSizeBytes)))
                .limit(bucketCount)
                .toList();
        file = FileChannel.open(
                Files.createTempFile("escrow-import", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Returns the buffer into which the caller must put one record. */
    ByteBuffer appendRecord(int bucketIndex) {
        Bucket bucket = buckets.get(bucketIndex);
        if (!bucket.lastChunk.hasRemaining()) {
            try {
                bucket.chunkOffsets.add(file.position());
                bucket.lastChunk.flip();
                while (bucket.lastChunk.hasRemaining()) {
                    file.write(bucket.lastChunk);
                }
                bucket.lastChunk.clear();
            } catch (IOException e) {
                throw createFailure(e);
            }
        }
        return bucket.lastChunk;
    }

    /** Returns the records of a bucket, in the order in which they were appended. */
    synchronized ByteBuffer readBucket(int bucketIndex) {
        Bucket bucket = buckets.get(bucketIndex);
        ByteBuffer records = ByteBuffer.allocate((bucket.chunkOffsets.size() + 1) * chunkSizeBytes);
        try {
            for (long offset : bucket.chunkOffsets) {
                records.put(Channels.newInputStream(file.position(offset)).readNBytes(chunkSizeBytes));
            }
        } catch (IOException e) {
            throw createFailure(e);
        }
        return records.put(bucket.lastChunk.duplicate().flip()).flip();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private static CommandException createFailure(IOException cause) {
        return new CommandException(
                "the import's temporary file in " + System.getProperty("java.io.tmpdir") + " failed: "
                        + cause.getMessage()
                        + ". Name another directory with ESCROW_JAVA_OPTIONS=-Djava.io.tmpdir=DIR.",
                cause);
    }
}
