package com.valmere.escrow.store.cache;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.protocol.Checksums;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of values that can be computed again. Its files have checksums, and are never synced. They outlive the
 * process, so their owner validates them by their {@link CachedRange}. Reads and writes block, and may run on any thread.
 */
public final class FileCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileCache.class);

    private final NodeContext context;
    private final String directoryName;

    public FileCache(NodeContext context, String directoryName) {
        this.context = context;
        this.directoryName = directoryName;
    }

    public void writeFile(String name, ByteString value) throws IOException {
        try (DiskFile file = openDirectory().openFile(name)) {
            file.truncate(0);
            file.write(0, ByteBuffer.allocate(Integer.BYTES).putInt(0, Checksums.computeChecksum(value)));
            file.write(Integer.BYTES, value.asReadOnlyByteBuffer());
        } catch (IOException e) {
            openDirectory().delete(name);
            throw e;
        }
    }

    /** @throws IOException also if the file is absent or damaged */
    public ByteString readFile(String name) throws IOException {
        try (DiskFile file = openDirectory().openFile(name)) {
            byte[] bytes = DiskFiles.readAllBytes(file);
            int valueSizeBytes = bytes.length - Integer.BYTES;
            if (valueSizeBytes <= 0
                    || ByteBuffer.wrap(bytes).getInt()
                            != Checksums.computeChecksum(bytes, Integer.BYTES, valueSizeBytes)) {
                throw new IOException(directoryName + "/" + name + " is absent or damaged");
            }
            return UnsafeByteOperations.unsafeWrap(bytes, Integer.BYTES, valueSizeBytes);
        }
    }

    public List<String> listFiles() throws IOException {
        return openDirectory().listFiles();
    }

    /** Deletes every file that is not in {@code names}. */
    public void retainFiles(Collection<String> names) throws IOException {
        for (String name : listFiles()) {
            if (!names.contains(name)) {
                openDirectory().delete(name);
            }
        }
    }

    /** Deletes in the background. Call it on the event loop. */
    public void deleteFiles(List<String> names) {
        if (names.isEmpty()) {
            return;
        }
        context.loop()
                .runInBackground(() -> {
                    Disk directory = openDirectory();
                    for (String name : names) {
                        directory.delete(name);
                    }
                    return true;
                })
                .exceptionally(failure -> {
                    LOGGER.warn("Cannot delete files in {}: {}", directoryName, failure.toString());
                    return false;
                });
    }

    private Disk openDirectory() throws IOException {
        return context.disk().openDirectory(directoryName);
    }
}
