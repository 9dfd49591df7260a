package com.valmere.escrow.hub.recordfile;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.wire.RecordFileImage;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Snapshot.FilePrefix;
import com.valmere.escrow.replication.StateFileVerifier;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.UnreadableDataException;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A hash table in one append-only file, for the records that a shard keeps permanently. Each entry points to the
 * previous one of its bucket, so memory holds only the newest offset of each bucket and a write buffer.
 *
 * <p>The file is replicated state: its bytes depend only on the sequence of puts. It is never synced here, because the
 * replica syncs it with each snapshot, and the Raft log rebuilds the rest. Confined to the event loop.
 */
public final class RecordFile implements StateFileVerifier {
    public static final String FILE_NAME = "records-v1";

    /** 6 MB of memory when all are used. A lookup of an absent key reads one header per this many entries. */
    private static final int BUCKET_COUNT = 1 << 18;

    private static final int BUFFER_SIZE_BYTES = 64 << 10;
    private static final long NO_OFFSET = -1;

    /** Precedes an entry's key and value, and is followed by its own CRC-32C. */
    private record Header(long previousOffset, int keyChecksum, int keySize, int valueSize, int valueChecksum) {
        static final int SIZE_BYTES = Long.BYTES + 5 * Integer.BYTES;

        /** Consumes {@link #SIZE_BYTES} of {@code bytes}, and returns null if they fail their checksum. */
        static @Nullable Header parseHeader(ByteBuffer bytes) {
            int checksum = computeChecksum(bytes.slice(bytes.position(), SIZE_BYTES - Integer.BYTES));
            Header header = new Header(bytes.getLong(), bytes.getInt(), bytes.getInt(), bytes.getInt(), bytes.getInt());
            return bytes.getInt() == checksum ? header : null;
        }

        int getEntrySizeBytes() {
            return SIZE_BYTES + keySize + valueSize;
        }
    }

    private final Disk directory;
    private final Consumer<CorruptStateException> corruptionListener;
    private final Int2LongLinkedOpenHashMap headOffsetByBucket = new Int2LongLinkedOpenHashMap();
    private final ByteArrayList buffer = new ByteArrayList();
    private @Nullable DiskFile file;
    private long writtenSizeBytes;

    /** @param corruptionListener called before {@link #get} throws a {@link CorruptStateException} */
    public RecordFile(Disk directory, Consumer<CorruptStateException> corruptionListener) {
        this.directory = directory;
        this.corruptionListener = corruptionListener;
    }

    public static List<FilePrefix> listFiles(RecordFileImage image) {
        return image.getSizeBytes() == 0 ? List.of() : List.of(new FilePrefix(FILE_NAME, image.getSizeBytes()));
    }

    /** Replaces any earlier value of {@code key}. */
    public void put(ByteString key, ByteString value) {
        int keyChecksum = computeChecksum(key);
        long offset = appendEntry(getHeadOffset(keyChecksum), key, keyChecksum, value);
        headOffsetByBucket.put(Math.floorMod(keyChecksum, BUCKET_COUNT), offset);
    }

    /**
     * Adds {@code value} to a list that is in no bucket, so that its length slows no lookup. Returns the list's new handle.
     *
     * @param handle the previous result for that list, or 0 for an empty one
     */
    public long appendToList(long handle, ByteString value) {
        return appendEntry(handle - 1, ByteString.EMPTY, computeChecksum(ByteString.EMPTY), value) + 1;
    }

    /** Passes a list's values to {@code visitor}, newest first, until it returns false. Returns whether it never did. */
    public boolean scanList(long handle, Predicate<ByteString> visitor) {
        for (long offset = handle - 1; offset != NO_OFFSET; ) {
            Header header = readHeader(offset);
            if (!visitor.test(readVerified(offset + Header.SIZE_BYTES, header.valueSize(), header.valueChecksum()))) {
                return false;
            }
            offset = header.previousOffset();
        }
        return true;
    }

    private long appendEntry(long previousOffset, ByteString key, int keyChecksum, ByteString value) {
        long offset = writtenSizeBytes + buffer.size();
        ByteBuffer entry = ByteBuffer.allocate(Header.SIZE_BYTES + key.size() + value.size())
                .putLong(previousOffset)
                .putInt(keyChecksum)
                .putInt(key.size())
                .putInt(value.size())
                .putInt(computeChecksum(value));
        entry.putInt(computeChecksum(entry.duplicate().flip()));
        key.concat(value).copyTo(entry);
        buffer.addElements(buffer.size(), entry.array());
        if (buffer.size() >= BUFFER_SIZE_BYTES) {
            flushBuffer();
        }
        return offset;
    }

    public @Nullable ByteString get(ByteString key) {
        List<ByteString> values = listVersions(key, 1);
        return values.isEmpty() ? null : values.getFirst();
    }

    /** Returns the last {@code maxCount} values that were put under {@code key}, newest first. */
    List<ByteString> listVersions(ByteString key, int maxCount) {
        List<ByteString> values = new ArrayList<>();
        int keyChecksum = computeChecksum(key);
        for (long offset = getHeadOffset(keyChecksum); offset != NO_OFFSET && values.size() < maxCount; ) {
            Header header = readHeader(offset);
            if (header.keyChecksum() == keyChecksum) {
                long keyOffset = offset + Header.SIZE_BYTES;
                if (readVerified(keyOffset, header.keySize(), keyChecksum).equals(key)) {
                    values.add(readVerified(keyOffset + header.keySize(), header.valueSize(), header.valueChecksum()));
                }
            }
            offset = header.previousOffset();
        }
        return values;
    }

    /** Writes the buffer, so that the file holds the prefix that the image names. */
    public RecordFileImage captureImage() {
        flushBuffer();
        RecordFileImage.Builder image = RecordFileImage.newBuilder().setSizeBytes(writtenSizeBytes);
        headOffsetByBucket
                .int2LongEntrySet()
                .fastForEach(head -> image.addBuckets(head.getIntKey()).addHeadOffsets(head.getLongValue()));
        return image.build();
    }

    /** Opens the file again, which a peer's snapshot may have replaced, and discards what follows the image. */
    public void restoreImage(RecordFileImage image) throws IOException {
        if (file != null) {
            file.close();
            file = null;
        }
        buffer.clear();
        headOffsetByBucket.clear();
        for (int i = 0; i < image.getBucketsCount(); i++) {
            headOffsetByBucket.put(image.getBuckets(i), image.getHeadOffsets(i));
        }
        writtenSizeBytes = image.getSizeBytes();
        if (writtenSizeBytes == 0) {
            directory.delete(FILE_NAME);
        } else if (getFile().getSize() < writtenSizeBytes) {
            throw new CorruptStateException(FILE_NAME + " is shorter than " + writtenSizeBytes + " bytes");
        } else {
            getFile().truncate(writtenSizeBytes);
        }
    }

    /** Thread-safe. */
    @Override
    public void verifyFile(String name, DiskFile source, long startOffset, long endOffset) throws IOException {
        ByteBuffer window = ByteBuffer.allocate(0);
        for (long offset = startOffset; offset < endOffset; ) {
            window = fillWindow(source, window, offset, endOffset, Header.SIZE_BYTES);
            Header header = Header.parseHeader(window.duplicate());
            if (header == null) {
                throw describeCorruption(offset);
            }
            window = fillWindow(source, window, offset, endOffset, header.getEntrySizeBytes());
            int keyStart = window.position() + Header.SIZE_BYTES;
            if (computeChecksum(window.slice(keyStart, header.keySize())) != header.keyChecksum()
                    || computeChecksum(window.slice(keyStart + header.keySize(), header.valueSize()))
                            != header.valueChecksum()) {
                throw describeCorruption(offset);
            }
            window.position(window.position() + header.getEntrySizeBytes());
            offset += header.getEntrySizeBytes();
        }
    }

    /** Returns {@code window}, whose position is the file's {@code offset}, or a new one that has {@code requiredBytes}. */
    private static ByteBuffer fillWindow(
            DiskFile source, ByteBuffer window, long offset, long endOffset, int requiredBytes) throws IOException {
        if (window.remaining() >= requiredBytes) {
            return window;
        }
        if (requiredBytes > endOffset - offset) {
            throw describeCorruption(offset);
        }
        ByteBuffer filled =
                ByteBuffer.allocate(Math.clamp(endOffset - offset, 0, Math.max(requiredBytes, BUFFER_SIZE_BYTES)));
        source.read(offset, filled);
        return filled.flip();
    }

    private long getHeadOffset(int keyChecksum) {
        return headOffsetByBucket.getOrDefault(Math.floorMod(keyChecksum, BUCKET_COUNT), NO_OFFSET);
    }

    private Header readHeader(long offset) {
        Header header = Header.parseHeader(readBytes(offset, Header.SIZE_BYTES));
        if (header == null) {
            throw reportCorruption(offset);
        }
        return header;
    }

    private ByteString readVerified(long offset, int sizeBytes, int expectedChecksum) {
        ByteBuffer bytes = readBytes(offset, sizeBytes);
        if (computeChecksum(bytes) != expectedChecksum) {
            throw reportCorruption(offset);
        }
        return ByteString.copyFrom(bytes);
    }

    /** An entry is either all in the file or all in the buffer. */
    private ByteBuffer readBytes(long offset, int sizeBytes) {
        if (offset >= writtenSizeBytes) {
            return ByteBuffer.wrap(buffer.elements()).slice((int) (offset - writtenSizeBytes), sizeBytes);
        }
        ByteBuffer bytes = ByteBuffer.allocate(sizeBytes);
        try {
            getFile().read(offset, bytes);
        } catch (EOFException | UnreadableDataException _) {
            throw reportCorruption(offset);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + FILE_NAME + " at offset " + offset, e);
        }
        return bytes.flip();
    }

    private void flushBuffer() {
        if (buffer.isEmpty()) {
            return;
        }
        try {
            getFile().write(writtenSizeBytes, ByteBuffer.wrap(buffer.elements(), 0, buffer.size()));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + FILE_NAME + " at offset " + writtenSizeBytes, e);
        }
        writtenSizeBytes += buffer.size();
        buffer.clear();
    }

    private DiskFile getFile() throws IOException {
        if (file == null) {
            file = directory.openFile(FILE_NAME);
        }
        return file;
    }

    private CorruptStateException reportCorruption(long offset) {
        CorruptStateException corruption = describeCorruption(offset);
        corruptionListener.accept(corruption);
        return corruption;
    }

    private static CorruptStateException describeCorruption(long offset) {
        return new CorruptStateException(FILE_NAME + " is corrupt at offset " + offset);
    }
}
