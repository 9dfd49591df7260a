package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.hub.wire.DeferredRanges;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The block files that a restore has left in the repository, so that the node serves before it has its old history. They are in the
 * archive's index from the start, and a read fetches its file first. A store's <em>manifest</em> lists them until the last one is on the
 * disk. Blocking and thread-safe.
 */
public final class DeferredFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeferredFiles.class);
    private static final String DIRECTORY_NAME = "deferred";

    /** A repository that hangs must leave background threads for the journal. */
    private static final int MAX_WAITING_READ_COUNT = 8;

    /** Reads a deferred file's block from the repository. Blocking and thread-safe. */
    public interface BlockFetcher {
        Block fetchBlock(Extent file) throws IOException;
    }

    /** A read that may succeed later, although no file is damaged. */
    static final class BusyException extends IOException {
        private static final long serialVersionUID = 1;

        BusyException(Extent file) {
            super(file + " is still in the backup repository, and " + MAX_WAITING_READ_COUNT + " reads wait for that");
        }
    }

    private final Disk manifests;
    private final BlockFiles files;
    private final AtomicInteger waitingReadCount = new AtomicInteger();

    /** By store and start position. A store's map is the lock for the writes of its files. */
    private final Map<Integer, Map<Long, Extent>> filesByStore = new ConcurrentHashMap<>();

    private volatile BlockFetcher fetcher = file -> {
        throw new IOException(file + " is only in the backup repository");
    };

    DeferredFiles(Disk archiveDirectory, BlockFiles files) throws IOException {
        this.manifests = archiveDirectory.openDirectory(DIRECTORY_NAME);
        this.files = files;
    }

    void writeManifest(int store, DeferredRanges ranges) throws IOException {
        DiskFiles.replaceFile(
                manifests,
                Integer.toString(store),
                store + ".tmp",
                file -> file.write(0, ByteBuffer.wrap(ranges.toByteArray())));
    }

    /** Adds the starts of the store's deferred files to {@code starts}, which has those of its files on the disk. */
    void recoverManifest(int store, LongSortedSet starts) throws IOException {
        if (!manifests.exists(Integer.toString(store))) {
            return;
        }
        Map<Long, Extent> deferred = new ConcurrentHashMap<>();
        try (DiskFile file = manifests.openFile(Integer.toString(store))) {
            for (DeferredRanges.Range range :
                    DeferredRanges.parseFrom(DiskFiles.readAllBytes(file)).getRangesList()) {
                if (range.getAfterPosition() < starts.lastLong() && starts.add(range.getAfterPosition())) {
                    deferred.put(
                            range.getAfterPosition(),
                            new Extent(store, range.getAfterPosition(), range.getLastPosition(), null));
                }
            }
        } catch (IOException e) {
            LOGGER.warn("The deferred files of store {} will be repaired from a peer: {}", store, e.toString());
        }
        filesByStore.put(store, deferred);
        deleteManifestIfDone(store, deferred);
    }

    public void setFetcher(BlockFetcher newFetcher) {
        fetcher = newFetcher;
    }

    boolean hasFiles(int store) {
        return filesByStore.containsKey(store);
    }

    public int countFiles() {
        return filesByStore.values().stream().mapToInt(Map::size).sum();
    }

    public List<Extent> listFiles() {
        List<Extent> extents = new ArrayList<>();
        filesByStore.values().forEach(deferred -> extents.addAll(deferred.values()));
        return extents;
    }

    /** Like {@link #fetchFile}, on a thread of the archive's background pool. */
    void fetchForRead(Extent file) throws IOException {
        if (!filesByStore.getOrDefault(file.store(), Map.of()).containsKey(file.afterPosition())) {
            return;
        }
        try {
            if (waitingReadCount.incrementAndGet() > MAX_WAITING_READ_COUNT) {
                throw new BusyException(file);
            }
            fetchFile(file);
        } finally {
            waitingReadCount.decrementAndGet();
        }
    }

    /** Returns once the file that starts with {@code file} is not deferred. */
    public void fetchFile(Extent file) throws IOException {
        Map<Long, Extent> deferred = filesByStore.getOrDefault(file.store(), Map.of());
        Extent range = deferred.get(file.afterPosition());
        if (range == null) {
            return;
        }
        Block block = fetcher.fetchBlock(range);
        synchronized (deferred) {
            // Another fetch may have won, and a merge may have replaced its file since.
            if (deferred.containsKey(file.afterPosition())) {
                writeBlock(block);
            }
        }
    }

    /** Writes any file of the archive, and so ends its deferral. */
    void writeBlock(Block block) throws IOException {
        Map<Long, Extent> deferred = filesByStore.get(block.getStore());
        if (deferred == null) {
            files.writeBlock(block);
            return;
        }
        synchronized (deferred) {
            files.writeBlock(block);
            if (deferred.remove(block.getAfterPosition()) != null) {
                deleteManifestIfDone(block.getStore(), deferred);
            }
        }
    }

    private void deleteManifestIfDone(int store, Map<Long, Extent> deferred) throws IOException {
        if (deferred.isEmpty()) {
            manifests.delete(Integer.toString(store));
            manifests.syncDirectory();
            filesByStore.remove(store);
        }
    }
}
