package com.valmere.escrow.runtime.actions;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnreadableDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of one origin's log. A segment is a file that one process of the origin appended to, so every copy of it is a
 * prefix of the same bytes. Thread-safe. Only the getters do not block.
 */
public final class SegmentFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);

    /** A smaller segment counts as this size, which bounds the number of files. */
    private static final int MIN_SEGMENT_COST_BYTES = 64 << 10;

    private final Disk dataDirectory;
    private final NodeId origin;
    private final long maxSizeBytes;

    /** The durable size of each segment by generation. Replaced, never changed. */
    private volatile NavigableMap<Long, Integer> sizes = new TreeMap<>();

    private volatile long prunedGeneration;
    private boolean isLoaded;

    /** Opens the log of {@code origin} in the data directory of a stopped node. */
    public SegmentFiles(Disk dataDirectory, NodeId origin) {
        this(dataDirectory, origin, AdminActions.MAX_LOG_SIZE_BYTES);
    }

    SegmentFiles(Disk dataDirectory, NodeId origin, long maxSizeBytes) {
        this.dataDirectory = dataDirectory;
        this.origin = origin;
        this.maxSizeBytes = maxSizeBytes;
    }

    /** Verifies the files at its first call, and drops what follows a torn or damaged line. The peers supply that again. */
    public synchronized NavigableMap<Long, Integer> loadSizes() throws IOException {
        if (!isLoaded && dataDirectory.exists(AdminActions.DIRECTORY)) {
            Pattern pattern = Pattern.compile(origin + "\\.(\\d{1,18})");
            for (String name : openDirectory().listFiles()) {
                Matcher matcher = pattern.matcher(name);
                if (matcher.matches()) {
                    verifySegment(Long.parseLong(matcher.group(1)));
                }
            }
            openDirectory().syncDirectory();
        }
        isLoaded = true;
        return sizes;
    }

    /** Empty until the first call of a blocking method. */
    public Map<Long, Integer> getSizes() {
        return sizes;
    }

    int getSize(long generation) {
        return sizes.getOrDefault(generation, 0);
    }

    long getLatestGeneration() {
        NavigableMap<Long, Integer> current = sizes;
        return current.isEmpty() ? 0 : current.lastKey();
    }

    public boolean isPruned(long generation) {
        return generation <= prunedGeneration;
    }

    /** Durably appends the part of {@code lines} that the segment lacks. Returns false if it ends before {@code offset}, or is pruned. */
    public synchronized boolean appendLines(long generation, int offset, ByteString lines) throws IOException {
        int size = loadSizes().getOrDefault(generation, 0);
        if (size < offset || isPruned(generation)) {
            return false;
        }
        if (size < offset + lines.size()) {
            Disk directory = openDirectory();
            try (DiskFile file = directory.openFile(formatName(generation))) {
                if (file.getSize() < size) {
                    verifySegment(generation);
                    return false;
                }
                file.write(size, lines.substring(size - offset).asReadOnlyByteBuffer());
                file.sync();
            }
            if (size == 0) {
                directory.syncDirectory();
            }
            setSize(generation, offset + lines.size());
        }
        return true;
    }

    /** Returns at least one line, and the whole lines within {@code maxBytes}. */
    public synchronized ByteString readLines(long generation, int offset, int maxBytes) throws IOException {
        int size = loadSizes().getOrDefault(generation, 0);
        if (offset < size) {
            ByteString lines = readValidPrefix(generation, offset, Math.min(size - offset, maxBytes));
            if (!lines.isEmpty()) {
                return lines;
            }
            verifySegment(generation);
        }
        throw new IOException(formatName(generation) + " has no intact line at offset " + offset);
    }

    private ByteString readValidPrefix(long generation, int offset, int maxBytes) throws IOException {
        try (DiskFile file = openDirectory().openFile(formatName(generation))) {
            ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(file.getSize() - offset, 0, maxBytes));
            file.read(offset, buffer);
            return Lines.getValidPrefix(ByteString.copyFrom(buffer.array()));
        } catch (UnreadableDataException _) {
            return ByteString.EMPTY;
        }
    }

    private void verifySegment(long generation) throws IOException {
        int size = readValidPrefix(generation, 0, Integer.MAX_VALUE).size();
        try (DiskFile file = openDirectory().openFile(formatName(generation))) {
            if (file.getSize() > size) {
                LOGGER.warn("dropping the torn or damaged end of {}, from offset {}", formatName(generation), size);
                file.truncate(size);
            }
            file.sync();
        }
        setSize(generation, size);
    }

    /** Also deletes the oldest segments beyond {@code maxSizeBytes}. */
    private void setSize(long generation, int size) throws IOException {
        NavigableMap<Long, Integer> changed = new TreeMap<>(sizes);
        changed.put(generation, size);
        long totalBytes =
                changed.values().stream().mapToLong(SegmentFiles::getCostBytes).sum();
        while (totalBytes > maxSizeBytes && changed.size() > 1) {
            Map.Entry<Long, Integer> oldest = changed.pollFirstEntry();
            totalBytes -= getCostBytes(oldest.getValue());
            prunedGeneration = Math.max(prunedGeneration, oldest.getKey());
            openDirectory().delete(formatName(oldest.getKey()));
        }
        sizes = changed;
    }

    /** Returns false if a log with these segments cannot have deleted any. It deletes one at a time, and each is below half of its limit. */
    boolean mayBeFull(List<Integer> segmentSizes) {
        return segmentSizes.stream().mapToLong(SegmentFiles::getCostBytes).sum() > maxSizeBytes / 2;
    }

    private static long getCostBytes(int sizeBytes) {
        return Math.max(sizeBytes, MIN_SEGMENT_COST_BYTES);
    }

    private Disk openDirectory() throws IOException {
        return dataDirectory.openDirectory(AdminActions.DIRECTORY);
    }

    private String formatName(long generation) {
        return origin + "." + generation;
    }
}
