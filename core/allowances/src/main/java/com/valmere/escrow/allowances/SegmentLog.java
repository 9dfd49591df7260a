package com.valmere.escrow.allowances;

import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The files of one shard's allowance table: pages are appended to the newest, and older ones are merged. One thread at
 * a time.
 *
 * <p>Only a sealed file is synced, so a power loss costs the last seconds of changes, which are fetched again. After any
 * damage, {@link #load} keeps the longest intact prefix of the segments.
 */
final class SegmentLog {
    private static final String MERGE_FILE_NAME = "merge.tmp";
    private static final String INCARNATION_PREFIX = "incarnation-";
    private static final int MAX_SEGMENT_COUNT_PER_FILE = 32;
    private static final long MAX_FILE_SIZE_BYTES = 1 << 20;

    /** A merge holds 16 KiB for each segment. */
    private static final int MAX_MERGED_SEGMENT_COUNT = 256;

    /** The nodes that keep up have their cursors in the newest files, so those are never merged. */
    private static final int UNMERGED_FILE_COUNT = 2;

    private final Disk disk;
    private final int shardCount;
    private final MergeSettings settings;
    private final List<SegmentFile> files = new ArrayList<>();
    private final List<DiskFile> retiredFiles = new ArrayList<>();
    private final SupersededFiles supersededFiles;
    private long nextFileNumber;
    private long incarnation;
    private boolean hasNewSealedFile;

    SegmentLog(Disk disk, int shardCount, MergeSettings settings) {
        this.disk = disk;
        this.shardCount = shardCount;
        this.settings = settings;
        this.supersededFiles = new SupersededFiles(settings.maxSupersededFileCount(), retiredFiles::add);
    }

    /** Discards what memory holds, and reads the files again. */
    void load() throws IOException {
        files.forEach(file -> retiredFiles.add(file.getFile()));
        files.clear();
        supersededFiles.trimFiles(0);
        for (String name : disk.listFiles()) {
            if (name.matches("\\d{18}")) {
                nextFileNumber = Long.parseLong(name) + 1;
                loadFile(name);
            } else if (name.matches(INCARNATION_PREFIX + "\\d{1,18}")) {
                incarnation = Math.max(incarnation, Long.parseLong(name.substring(INCARNATION_PREFIX.length())));
            } else {
                disk.delete(name);
            }
        }
        hasNewSealedFile = true;
    }

    /**
     * Appends the pages that continue the cursor, and ignores the others. Returns whether there were any. Pages of a higher
     * incarnation replace the table, because a restored ledger uses the indexes of the lost one again.
     */
    boolean append(long pageIncarnation, List<Page> pages) throws IOException {
        if (pageIncarnation < incarnation) {
            return false;
        }
        if (pageIncarnation > incarnation) {
            beginIncarnation(pageIncarnation);
        }
        boolean hasAdvanced = false;
        for (Page page : pages) {
            if (getCursor().isRestartedBy(page)) {
                files.getLast().discardUnfinishedSegment();
            }
            if (getCursor().isContinuedBy(page)) {
                appendPage(page);
                hasAdvanced = true;
            }
        }
        if (hasAdvanced) {
            files.getLast().flushPages();
        }
        return hasAdvanced;
    }

    boolean isMergeDue() {
        return hasNewSealedFile && files.size() > UNMERGED_FILE_COUNT + 1;
    }

    /** Reads each file at most once, however many were sealed since the last call. */
    void mergeSealedFiles() throws IOException {
        if (!isMergeDue()) {
            return;
        }
        hasNewSealedFile = false;
        long newerSizeBytes = files.get(files.size() - UNMERGED_FILE_COUNT).getSizeBytes();
        for (int lastIndex = files.size() - UNMERGED_FILE_COUNT - 1; lastIndex >= 1; ) {
            int firstIndex = findFirstMergedIndex(lastIndex, settings.maxSizeRatio() * newerSizeBytes);
            if (firstIndex < lastIndex) {
                mergeFiles(firstIndex, lastIndex);
            }
            newerSizeBytes += files.get(firstIndex).getSizeBytes();
            lastIndex = firstIndex - 1;
        }
        supersededFiles.trimFiles(SegmentFile.sumSizes(files));
    }

    void deleteAllFiles() throws IOException {
        supersededFiles.trimFiles(0);
        while (!files.isEmpty()) {
            deleteFile(files.size() - 1);
        }
        disk.syncDirectory();
    }

    ShardView createView() {
        List<Segment> segments = new ArrayList<>();
        for (SegmentFile file : files) {
            for (Segment segment : file.getSegments()) {
                if (segment.isFull()) {
                    segments.clear();
                }
                segments.add(segment);
            }
        }
        return new ShardView(segments, supersededFiles.listSegments(), getCursor(), incarnation);
    }

    /** Returns the handles that only earlier views use. The caller closes them once it has dropped those views. */
    List<DiskFile> drainRetiredFiles() {
        List<DiskFile> result = List.copyOf(retiredFiles);
        retiredFiles.clear();
        return result;
    }

    /** An empty file records the incarnation, once no page of an earlier one can reappear. */
    private void beginIncarnation(long newIncarnation) throws IOException {
        deleteAllFiles();
        disk.openFile(INCARNATION_PREFIX + newIncarnation).close();
        disk.syncDirectory();
        incarnation = newIncarnation;
    }

    private Cursor getCursor() {
        return files.isEmpty() ? Cursor.ofIndex(0) : files.getLast().getCursor();
    }

    private void loadFile(String name) throws IOException {
        Cursor previous = getCursor();
        files.add(new SegmentFile(name, disk.openFile(name), previous.ledgerIndex()));
        files.getLast().load();
        if (files.getLast().getSizeBytes() == 0) {
            deleteFile(files.size() - 1);
        } else if (previous.afterKey() != 0) {
            SegmentFile damaged = files.get(files.size() - 2);
            damaged.discardUnfinishedSegment();
            if (damaged.getSizeBytes() == 0) {
                deleteFile(files.size() - 2);
            }
        }
    }

    private void appendPage(Page page) throws IOException {
        boolean isFull = page.getFromIndex() == 0;
        if (files.isEmpty() || (getCursor().afterKey() == 0 && shouldSeal(files.getLast(), isFull))) {
            startFile();
        }
        files.getLast().append(page);
        if (isFull && getCursor().afterKey() == 0) {
            syncLastFile();
            while (files.size() > 1) {
                deleteFile(0);
            }
        }
    }

    /** A full segment always starts a file, so that finishing it makes all other files obsolete. */
    private static boolean shouldSeal(SegmentFile file, boolean isNextSegmentFull) {
        return file.getSegments().size() >= MAX_SEGMENT_COUNT_PER_FILE
                || file.getSizeBytes() >= MAX_FILE_SIZE_BYTES
                || (isNextSegmentFull && file.getSizeBytes() > 0);
    }

    private void startFile() throws IOException {
        if (!files.isEmpty()) {
            syncLastFile();
            hasNewSealedFile = true;
        }
        String name = String.format(Locale.ROOT, "%018d", nextFileNumber++);
        files.add(new SegmentFile(name, disk.openFile(name), getCursor().ledgerIndex()));
    }

    private void syncLastFile() throws IOException {
        files.getLast().syncPages();
        disk.syncDirectory();
    }

    /** Returns the index of the oldest file that can be merged with those from it to {@code lastIndex}. */
    private int findFirstMergedIndex(int lastIndex, long maxSizeBytes) {
        int index = lastIndex;
        long sizeBytes = files.get(index).getSizeBytes();
        int segmentCount = files.get(index).getSegments().size();
        while (index > 0 && !files.get(index).getSegments().getFirst().isFull()) {
            sizeBytes += files.get(index - 1).getSizeBytes();
            segmentCount += files.get(index - 1).getSegments().size();
            if (sizeBytes > maxSizeBytes || segmentCount > MAX_MERGED_SEGMENT_COUNT) {
                break;
            }
            index--;
        }
        return index;
    }

    /** If a crash leaves the newer files behind, {@link #load} deletes them, as they no longer continue the oldest one. */
    private void mergeFiles(int firstIndex, int lastIndex) throws IOException {
        List<SegmentFile> inputs = List.copyOf(files.subList(firstIndex, lastIndex + 1));
        List<Segment> segments =
                inputs.stream().flatMap(file -> file.getSegments().stream()).toList();
        String name = inputs.getFirst().getName();
        DiskFile output = disk.openFile(MERGE_FILE_NAME);
        SegmentFile merged = new SegmentFile(name, output, segments.getFirst().fromIndex());
        try {
            SegmentMerger.merge(settings.countsShardKeys() ? shardCount : 1, segments, merged::append);
            merged.syncPages();
            disk.move(MERGE_FILE_NAME, disk, name);
            disk.syncDirectory();
        } catch (IOException e) {
            retiredFiles.add(output);
            throw e;
        }
        files.set(firstIndex, merged);
        files.subList(firstIndex + 1, lastIndex + 1).clear();
        inputs.forEach(supersededFiles::addFile);
        for (SegmentFile newer : inputs.subList(1, inputs.size())) {
            disk.delete(newer.getName());
        }
    }

    private void deleteFile(int index) throws IOException {
        SegmentFile file = files.remove(index);
        retiredFiles.add(file.getFile());
        disk.delete(file.getName());
    }
}
