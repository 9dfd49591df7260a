package com.valmere.escrow.replication.log;

import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.io.Directories;
import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.replication.wire.LogRecord;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's durable Raft state: term, vote and entries. Confined to the event loop.
 *
 * <p>Changes are durable after {@link #flush}, which writes them all as one record with one fsync. The heap holds 16
 * bytes per entry and a bounded cache of the newest entries; older ones are read from the disk.
 */
public final class RaftLog implements Closeable {
    public static final String DIRECTORY = "raft-log";

    public static final String QUARANTINE_DIRECTORY = "raft-log-corrupt";
    /** Exceeds the number of records that a lost disk can have written without a peer witnessing them. */
    public static final long RECORD_NUMBER_GAP = 1L << 24;

    /** Few enough that an entry leaves the cache before the garbage collector promotes it. */
    private static final int MAX_CACHED_ENTRY_COUNT = 64;

    private final Lineage lineage = new Lineage();
    private final long maxCacheBytes;
    private final IntArrayList terms = new IntArrayList();
    private final IntArrayList sizes = new IntArrayList();
    /** Has no element for an entry that is not yet flushed. */
    private final LongArrayList locations = new LongArrayList();

    private final Long2ObjectOpenHashMap<Entry> cache = new Long2ObjectOpenHashMap<>();
    private final long[] witnessedNumbers = new long[NodeId.REPLICA_COUNT];
    private SegmentChain segments;
    private long cacheBytes;
    private long baseIndex;
    private int baseTerm;
    /** Volatile, because other threads may call {@link #getTerm}. */
    private volatile int term;

    private int votedFor;
    private long commitIndex;
    private long flushedCommitIndex;
    private long recordNumber;
    private boolean isDirty;
    private boolean isOriginal;
    private LogRecord lastReadRecord = LogRecord.getDefaultInstance();
    private long lastReadLocation;
    private @Nullable RecordWrite runningWrite;
    private long unflushedBytes;
    private long syncTimeMs;

    private RaftLog(SegmentChain segments, long maxCacheBytes) {
        this.segments = segments;
        this.maxCacheBytes = maxCacheBytes;
    }

    /** Opens or creates the log of a data directory. Throws {@link CorruptLogException} if synced data is lost. */
    public static RaftLog open(Disk disk, long maxCacheBytes) throws IOException {
        RaftLog log = new RaftLog(new SegmentChain(disk.openDirectory(DIRECTORY)), maxCacheBytes);
        try {
            log.isOriginal = log.segments.recoverRecords(log::replayRecord);
        } catch (IOException e) {
            log.close();
            throw e;
        }
        return log;
    }

    /** Moves a corrupt log to {@link #QUARANTINE_DIRECTORY}. */
    public static void quarantineFiles(Disk disk) throws IOException {
        Directories.moveFiles(disk.openDirectory(DIRECTORY), disk.openDirectory(QUARANTINE_DIRECTORY));
    }

    public static boolean hasQuarantinedFiles(Disk disk) throws IOException {
        return disk.exists(QUARANTINE_DIRECTORY)
                && !disk.openDirectory(QUARANTINE_DIRECTORY).listFiles().isEmpty();
    }

    /** Returns whether the log was neither empty nor a copy when it was opened. */
    public boolean isOriginal() {
        return isOriginal;
    }

    public int getTerm() {
        return term;
    }

    /** Returns a replica number, or 0. */
    public int getVotedFor() {
        return votedFor;
    }

    public void setTermAndVote(int newTerm, int newVotedFor) {
        term = newTerm;
        votedFor = newVotedFor;
        isDirty = true;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    /** Needs no flush of its own: the durable value is only a lower bound that saves waiting for a leader. */
    public void advanceCommitIndex(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    public boolean hasUnflushedCommitIndex() {
        return commitIndex > flushedCommitIndex;
    }

    public Lineage getLineage() {
        return lineage;
    }

    /** Returns the index before the first entry. Its term is known. */
    public long getBaseIndex() {
        return baseIndex;
    }

    public long getLastIndex() {
        return baseIndex + terms.size();
    }

    public int getEntryTerm(long index) {
        return index == baseIndex ? baseTerm : terms.getInt(toListIndex(index));
    }

    public int getEntrySizeBytes(long index) {
        return sizes.getInt(toListIndex(index));
    }

    public boolean containsEntry(long index, int entryTerm) {
        return index >= baseIndex && index <= getLastIndex() && getEntryTerm(index) == entryTerm;
    }

    public Entry readEntry(long index) throws IOException {
        Entry entry = cache.get(index);
        if (entry != null) {
            return entry;
        }
        long location = locations.getLong(toListIndex(index));
        if (location != lastReadLocation) {
            lastReadRecord = segments.readRecord(location);
            lastReadLocation = location;
        }
        return lastReadRecord.getEntries((int) (index - lastReadRecord.getPreviousIndex() - 1));
    }

    public void appendEntry(Entry entry) {
        addToIndex(entry);
        cache.put(getLastIndex(), entry);
        cacheBytes += entry.getSerializedSize();
        unflushedBytes += entry.getSerializedSize();
        isDirty = true;
    }

    /** Removes the entries after {@code index}. It becomes durable with the entries that replace them. */
    public void truncateAfter(long index) {
        if (index < commitIndex) {
            throw new IllegalStateException("truncation after " + index + " removes committed entry " + commitIndex);
        }
        removeEntriesAfter(index);
    }

    /** Removes every entry, so that the log continues after a snapshot. */
    public void resetTo(long index, int entryTerm) {
        removeEntriesAfter(baseIndex);
        baseIndex = index;
        baseTerm = entryTerm;
        commitIndex = index;
        lineage.resetTo(index, entryTerm);
    }

    /** Makes the log continue the snapshot. Throws {@link CorruptStateException} if entries between them are missing. */
    public void alignWithSnapshot(SnapshotManifest manifest) {
        if (manifest.getIndex() < baseIndex) {
            throw new CorruptStateException("the log starts after index " + baseIndex
                    + ", but the snapshot ends at index " + manifest.getIndex());
        }
        if (containsEntry(manifest.getIndex(), manifest.getTerm())) {
            advanceCommitIndex(manifest.getIndex());
        } else {
            resetTo(manifest.getIndex(), manifest.getTerm());
        }
        lineage.restoreRangesThrough(manifest.getIndex(), manifest.getLineageList());
    }

    /** Continues without entries, after the files have been moved away. Keeps the term, the vote and the record number. */
    public void recreateFiles(Disk disk) throws IOException {
        segments.close();
        segments = new SegmentChain(disk.openDirectory(DIRECTORY));
        segments.recoverRecords(this::replayRecord);
        resetTo(0, 0);
        lastReadLocation = 0;
        flush();
    }

    /** Removes the entries up to {@code index}, which a durable snapshot covers. */
    public void discardThrough(long index) throws IOException {
        // The last durable record, which holds the term, must not be in a released segment.
        finishFlush();
        int count = (int) Math.min(index - baseIndex, locations.size());
        if (count <= 0) {
            return;
        }
        segments.releaseBefore(locations.getLong(count - 1));
        for (int i = 1; i <= count; i++) {
            evictEntry(baseIndex + i);
        }
        baseTerm = terms.getInt(count - 1);
        baseIndex += count;
        lineage.compactThrough(baseIndex);
        terms.removeElements(0, count);
        sizes.removeElements(0, count);
        locations.removeElements(0, count);
    }

    /** Returns whether there are changes that no flush has taken. */
    public boolean isDirty() {
        return isDirty;
    }

    /** Returns the size of the entries that no flush has taken. */
    boolean hasRunningWrite() {
        return runningWrite != null;
    }

    /** Returns an upper bound of the recent fsyncs' durations. */
    long getSyncTimeMs() {
        return syncTimeMs;
    }

    public void setSyncTimeMs(long durationMs) {
        syncTimeMs = durationMs;
    }

    public long getUnflushedBytes() {
        return unflushedBytes;
    }

    public void flush() throws IOException {
        startFlush();
        finishFlush();
    }

    /** Takes all changes into a write that any thread may run. They count as durable after {@link #finishFlush}. */
    public RecordWrite startFlush() throws IOException {
        finishFlush();
        long flushedIndex = baseIndex + locations.size();
        LogRecord.Builder record = LogRecord.newBuilder()
                .setNumber(recordNumber + 1)
                .setTerm(term)
                .setVotedFor(votedFor)
                .setCommitIndex(commitIndex)
                .setPreviousIndex(flushedIndex)
                .setPreviousTerm(getEntryTerm(flushedIndex));
        for (long number : witnessedNumbers) {
            record.addWitnessedNumbers(number);
        }
        for (long index = flushedIndex + 1; index <= getLastIndex(); index++) {
            record.addEntries(Objects.requireNonNull(cache.get(index)));
        }
        RecordWrite write = segments.prepareRecord(record);
        runningWrite = write;
        addLocations(write.getLocation());
        isDirty = false;
        flushedCommitIndex = commitIndex;
        unflushedBytes = 0;
        return write;
    }

    /** Completes the write that was started last, if any, on this thread unless another has begun it. */
    public void finishFlush() throws IOException {
        if (runningWrite == null) {
            return;
        }
        runningWrite.complete();
        runningWrite = null;
        recordNumber++;
        while ((cacheBytes > maxCacheBytes || cache.size() > MAX_CACHED_ENTRY_COUNT)
                && cache.size() > terms.size() - locations.size()) {
            evictEntry(getLastIndex() - cache.size() + 1);
        }
    }

    /** Starts the background creation and deletion of files, if any is due. */
    public void runMaintenance(EventLoop loop, int segmentSizeBytes) {
        segments.runMaintenance(loop, segmentSizeBytes);
    }

    /** Like {@link #runMaintenance}, for a log without an event loop. Blocking. */
    public void createSpareSegment(int segmentSizeBytes) throws IOException {
        segments.createSpareSegment(segmentSizeBytes);
    }

    public boolean isMaintenanceRunning() {
        return segments.isMaintenanceRunning();
    }

    /** Returns the number of the last durable record. */
    public long getRecordNumber() {
        return recordNumber;
    }

    /** Durably moves the record number past any that an earlier disk of this node can have reached. */
    public void skipRecordNumbers(long witnessedNumber) throws IOException {
        finishFlush();
        recordNumber = Math.max(recordNumber, witnessedNumber) + RECORD_NUMBER_GAP;
        flush();
    }

    /** Returns the highest record number that {@code peer} has reported. */
    public long getWitnessedNumber(NodeId peer) {
        return witnessedNumbers[peer.replica() - 1];
    }

    /** Becomes durable with the next flush. */
    public void witnessNumber(NodeId peer, long number) {
        witnessedNumbers[peer.replica() - 1] = Math.max(getWitnessedNumber(peer), number);
    }

    public void forgetWitnessedNumbers() {
        Arrays.fill(witnessedNumbers, 0);
    }

    @Override
    public void close() throws IOException {
        segments.close();
    }

    private void replayRecord(LogRecord record, long location) {
        if (containsEntry(record.getPreviousIndex(), record.getPreviousTerm())) {
            removeEntriesAfter(record.getPreviousIndex());
        } else {
            resetTo(record.getPreviousIndex(), record.getPreviousTerm());
        }
        record.getEntriesList().forEach(this::addToIndex);
        addLocations(location);
        recordNumber = record.getNumber();
        term = record.getTerm();
        votedFor = record.getVotedFor();
        commitIndex = record.getCommitIndex();
        flushedCommitIndex = commitIndex;
        Arrays.setAll(witnessedNumbers, record::getWitnessedNumbers);
    }

    private void addToIndex(Entry entry) {
        terms.add(entry.getTerm());
        sizes.add(entry.getSerializedSize());
        lineage.addEntry(getLastIndex(), entry.getTerm(), entry.getRangeId());
    }

    private void addLocations(long location) {
        while (locations.size() < terms.size()) {
            locations.add(location);
        }
    }

    private void removeEntriesAfter(long index) {
        for (long removedIndex = getLastIndex(); removedIndex > index; removedIndex--) {
            evictEntry(removedIndex);
        }
        int count = (int) (index - baseIndex);
        lineage.truncateAfter(index);
        terms.size(count);
        sizes.size(count);
        locations.size(Math.min(count, locations.size()));
    }

    private void evictEntry(long index) {
        Entry entry = cache.remove(index);
        cacheBytes -= entry == null ? 0 : entry.getSerializedSize();
    }

    private int toListIndex(long index) {
        return Math.toIntExact(index - baseIndex - 1);
    }
}
