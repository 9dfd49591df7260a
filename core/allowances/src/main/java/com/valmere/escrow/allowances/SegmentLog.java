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

    /**
     * Two files are merged once they are at most this many times larger than all newer ones together. A node that lags
     * beyond the {@link SupersededFiles} must fetch a whole merged file, so this ratio bounds what it fetches in excess.
     */
    private static final int MAX_MERGE_RATIO = 4;

    private final Disk disk;
    private final int shardCount;
    private final List<SegmentFile> files = new ArrayList<>();
    private final List<DiskFile> retiredFiles = new ArrayList<>();
    private final SupersededFiles supersededFiles;
    private long nextFileNumber;
    private long incarnation;

    SegmentLog(Disk disk, int shardCount, int maxSupersededFileCount) {
        this.disk = disk;
        this.shardCount = shardCount;
        this.supersededFiles = new SupersededFiles(maxSupersededFileCount, retiredFiles::add);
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
        return hasAdvanced;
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
            mergeSealedFiles();
            supersededFiles.trimFiles(SegmentFile.sumSizes(files));
        }
        String name = String.format(Locale.ROOT, "%018d", nextFileNumber++);
        files.add(new SegmentFile(name, disk.openFile(name), getCursor().ledgerIndex()));
    }

    private void syncLastFile() throws IOException {
        files.getLast().getFile().sync();
        disk.syncDirectory();
    }

    /** Never merges the last file, in which the nodes that keep up have their cursors. */
    private void mergeSealedFiles() throws IOException {
        long newerSizeBytes = files.getLast().getSizeBytes();
        for (int newer = files.size() - 2; newer >= 1; newer--) {
            long pairSizeBytes =
                    files.get(newer - 1).getSizeBytes() + files.get(newer).getSizeBytes();
            boolean startsWithFullSegment =
                    files.get(newer).getSegments().getFirst().isFull();
            if (pairSizeBytes <= MAX_MERGE_RATIO * newerSizeBytes && !startsWithFullSegment) {
                mergePair(newer - 1);
            } else {
                newerSizeBytes += files.get(newer).getSizeBytes();
            }
        }
    }

    /** If a crash leaves the newer file behind, {@link #load} deletes it, as it no longer continues the older one. */
    private void mergePair(int olderIndex) throws IOException {
        SegmentFile older = files.get(olderIndex);
        List<Segment> segments = new ArrayList<>(older.getSegments());
        segments.addAll(files.get(olderIndex + 1).getSegments());
        DiskFile output = disk.openFile(MERGE_FILE_NAME);
        SegmentFile merged =
                new SegmentFile(older.getName(), output, segments.getFirst().fromIndex());
        try {
            SegmentMerger.merge(shardCount, segments, merged::append);
            output.sync();
            disk.move(MERGE_FILE_NAME, disk, older.getName());
            disk.syncDirectory();
        } catch (IOException e) {
            retiredFiles.add(output);
            throw e;
        }
        files.set(olderIndex, merged);
        SegmentFile newer = files.remove(olderIndex + 1);
        supersededFiles.addFile(older);
        supersededFiles.addFile(newer);
        disk.delete(newer.getName());
    }

    private void deleteFile(int index) throws IOException {
        SegmentFile file = files.remove(index);
        retiredFiles.add(file.getFile());
        disk.delete(file.getName());
    }
}
