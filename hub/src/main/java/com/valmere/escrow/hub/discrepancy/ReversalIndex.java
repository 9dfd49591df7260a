package com.valmere.escrow.hub.discrepancy;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.hub.wire.FinderCheckpoint;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.hub.wire.Reversals;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reversals of this node's sales, on disk, in one file for each {@link Page}. The archive maps a sale's identity to
 * its position, so a lookup reads one small file, however long the history is.
 *
 * <p>Files are append-only. A read verifies the prefix that the index knows against its checksum, and ignores the rest,
 * so writes that follow a checkpoint leave it valid. Blocking, for one thread at a time.
 */
final class ReversalIndex {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReversalIndex.class);
    /**
     * For each level. The first is about one block of the archive: at 0.5% returns, such a page has 160 reversals. A page of the last
     * holds all that {@link ReversalChecker} admits of each of its sales.
     */
    private static final List<Integer> POSITIONS_PER_PAGE = List.of(1 << 15, 1 << 10, 1 << 5);

    /** Bounds the memory of a lookup. */
    static final int MAX_PAGE_SIZE_BYTES = 8 << 20;

    /** A range of positions in the history of {@code store}. It has the reversals that did not fit the page of the previous level. */
    record Page(int store, int level, long number) {
        static Page ofPosition(int store, int level, long position) {
            return new Page(store, level, position / POSITIONS_PER_PAGE.get(level));
        }

        boolean isLastLevel() {
            return level == POSITIONS_PER_PAGE.size() - 1;
        }

        String getFileName() {
            return store + "-" + number + (level == 0 ? "" : "-" + level) + ".reversals";
        }
    }

    private record Fingerprint(int sizeBytes, int checksum) {
        static Fingerprint of(ByteString content) {
            return new Fingerprint(content.size(), computeChecksum(content));
        }
    }

    private final Disk directory;
    private final NavigableMap<Page, Fingerprint> fingerprintByPage = new TreeMap<>(
            Comparator.comparingInt(Page::store).thenComparingInt(Page::level).thenComparingLong(Page::number));
    private final Set<Page> unsyncedPages = new LinkedHashSet<>();
    private boolean hasDeletedOldFiles;
    private boolean isCorrupt;

    ReversalIndex(Disk directory, FinderCheckpoint checkpoint) {
        this.directory = directory;
        checkpoint
                .getPagesList()
                .forEach(page -> fingerprintByPage.put(
                        new Page(page.getStore(), page.getLevel(), page.getNumber()),
                        new Fingerprint(page.getSizeBytes(), page.getChecksum())));
    }

    /** Makes the files durable, and adds their fingerprints to {@code checkpoint}. */
    void saveTo(FinderCheckpoint.Builder checkpoint) throws IOException {
        for (Page page : unsyncedPages) {
            try (DiskFile file = directory.openFile(page.getFileName())) {
                file.sync();
            }
        }
        directory.syncDirectory();
        unsyncedPages.clear();
        checkpoint.setHasPageLevels(true);
        fingerprintByPage.forEach((page, fingerprint) -> checkpoint.addPages(FinderCheckpoint.IndexPage.newBuilder()
                .setStore(page.store())
                .setLevel(page.level())
                .setNumber(page.number())
                .setSizeBytes(fingerprint.sizeBytes())
                .setChecksum(fingerprint.checksum())));
    }

    /** Returns whether a read has found a file lost or changed. The index must then be replaced. */
    boolean isCorrupt() {
        return isCorrupt;
    }

    boolean hasPage(Page page) {
        return fingerprintByPage.containsKey(page);
    }

    List<Reversal> readPage(Page page) throws IOException {
        Fingerprint expected = fingerprintByPage.get(page);
        if (expected == null) {
            return List.of();
        }
        try (DiskFile file = directory.openFile(page.getFileName())) {
            return readVerified(file, page, expected);
        }
    }

    /** Returns the reversals of the pages of every level that cover one of {@code positions}. */
    List<Reversal> readPages(int store, List<Long> positions) throws IOException {
        List<Reversal> reversals = new ArrayList<>();
        for (int level = 0; level < POSITIONS_PER_PAGE.size(); level++) {
            for (Page page : groupByPage(store, level, positions).keySet()) {
                reversals.addAll(readPage(page));
            }
        }
        return reversals;
    }

    /** Adds the reversals of the sale at each position to the first level that has room for them. A failed write leaves the earlier ones intact. */
    void addReversals(int store, int level, Map<Long, List<Reversal>> reversalsByPosition) throws IOException {
        for (Map.Entry<Page, List<Long>> entry :
                groupByPage(store, level, reversalsByPosition.keySet()).entrySet()) {
            Map<Long, List<Reversal>> added = new TreeMap<>(reversalsByPosition);
            added.keySet().retainAll(Set.copyOf(entry.getValue()));
            List<Reversal> reversals = new ArrayList<>(readPage(entry.getKey()));
            added.values().forEach(reversals::addAll);
            if (entry.getKey().isLastLevel() || countFittingReversals(reversals) == reversals.size()) {
                writePage(entry.getKey(), reversals);
            } else {
                addReversals(store, level + 1, added);
            }
        }
    }

    private static Map<Page, List<Long>> groupByPage(int store, int level, Collection<Long> positions) {
        return positions.stream()
                .collect(Collectors.groupingBy(
                        position -> Page.ofPosition(store, level, position), LinkedHashMap::new, Collectors.toList()));
    }

    /** Writes as many of {@code reversals} as fit, and returns that number. They must start with those that the page has. */
    int writePrefix(Page page, List<Reversal> reversals) throws IOException {
        int count = Math.max(1, countFittingReversals(reversals));
        writePage(page, reversals.subList(0, count));
        return count;
    }

    private static int countFittingReversals(List<Reversal> reversals) {
        long sizeBytes = 0;
        for (int i = 0; i < reversals.size(); i++) {
            sizeBytes += CodedOutputStream.computeMessageSize(Reversals.REVERSALS_FIELD_NUMBER, reversals.get(i));
            if (sizeBytes > MAX_PAGE_SIZE_BYTES) {
                return i;
            }
        }
        return reversals.size();
    }

    private void writePage(Page page, List<Reversal> reversals) throws IOException {
        deleteOldFilesOnce();
        ByteString content =
                Reversals.newBuilder().addAllReversals(reversals).build().toByteString();
        int offset = fingerprintByPage
                .getOrDefault(page, Fingerprint.of(ByteString.EMPTY))
                .sizeBytes();
        try (DiskFile file = directory.openFile(page.getFileName())) {
            file.write(offset, content.substring(offset).asReadOnlyByteBuffer());
        }
        fingerprintByPage.put(page, Fingerprint.of(content));
        unsyncedPages.add(page);
    }

    /** Deletes the pages of {@code store} that have no position above {@code lastPosition}. */
    void deletePagesThrough(int store, long lastPosition) throws IOException {
        for (int level = 0; level < POSITIONS_PER_PAGE.size(); level++) {
            Map<Page, Fingerprint> pages = fingerprintByPage.subMap(
                    Page.ofPosition(store, level, 0), Page.ofPosition(store, level, lastPosition + 1));
            for (Page page : List.copyOf(pages.keySet())) {
                directory.delete(page.getFileName());
                pages.remove(page);
                unsyncedPages.remove(page);
            }
        }
    }

    private List<Reversal> readVerified(DiskFile file, Page page, Fingerprint expected) throws IOException {
        try {
            ByteString content = ByteString.copyFrom(DiskFiles.readPrefix(file, expected.sizeBytes()));
            if (!Fingerprint.of(content).equals(expected)) {
                throw new IOException("the content has " + Fingerprint.of(content) + ", expected " + expected);
            }
            return Reversals.parseFrom(content).getReversalsList();
        } catch (IOException e) {
            LOGGER.warn("The reversal index will be rebuilt, because of {}: {}", page.getFileName(), e.getMessage());
            isCorrupt = true;
            throw e;
        }
    }

    private void deleteOldFilesOnce() throws IOException {
        if (!hasDeletedOldFiles) {
            Set<String> unknownFiles = new LinkedHashSet<>(directory.listFiles());
            fingerprintByPage.keySet().forEach(page -> unknownFiles.remove(page.getFileName()));
            for (String name : unknownFiles) {
                directory.delete(name);
            }
            hasDeletedOldFiles = true;
        }
    }
}
