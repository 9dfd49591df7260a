package com.valmere.escrow.allowances;

import com.valmere.escrow.runtime.DiskFile;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The files that were last merged and deleted, which stay open for the clients that lag into them. Such a client would
 * otherwise fetch the whole merged file, and on a slow link find its cursor in the next one by then. Not thread-safe.
 */
final class SupersededFiles {
    private final int maxFileCount;
    private final Consumer<DiskFile> retirementListener;
    private final NavigableMap<Long, SegmentFile> fileByLedgerIndex = new TreeMap<>();

    /** @param retirementListener gets each file that is no longer needed */
    SupersededFiles(int maxFileCount, Consumer<DiskFile> retirementListener) {
        this.maxFileCount = maxFileCount;
        this.retirementListener = retirementListener;
    }

    /** Keeps {@code file} unless it is itself a merge of files that are kept. */
    void addFile(SegmentFile file) {
        if (fileByLedgerIndex.putIfAbsent(file.getCursor().ledgerIndex(), file) != null) {
            retirementListener.accept(file.getFile());
        }
    }

    /** Retires the oldest files until the others take at most {@code maxSizeBytes}. */
    void trimFiles(long maxSizeBytes) {
        while (fileByLedgerIndex.size() > maxFileCount
                || SegmentFile.sumSizes(fileByLedgerIndex.values()) > maxSizeBytes) {
            retirementListener.accept(
                    fileByLedgerIndex.pollFirstEntry().getValue().getFile());
        }
    }

    /** Returns the segments of changes, oldest first. */
    List<Segment> listSegments() {
        return fileByLedgerIndex.values().stream()
                .flatMap(file -> file.getSegments().stream())
                .filter(segment -> !segment.isFull())
                .toList();
    }
}
