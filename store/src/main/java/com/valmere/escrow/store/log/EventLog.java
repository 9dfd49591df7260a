package com.valmere.escrow.store.log;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.TillRange;
import com.valmere.escrow.protocol.wire.VoidedIdentity;
import com.valmere.escrow.replication.Snapshot.FilePrefix;
import com.valmere.escrow.store.log.Tills.StreamKind;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.LogSnapshot;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.SegmentSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A store's events and outcomes, in append-only segment files with an index by identity. Confined to the event loop.
 *
 * <p>The files are a function of the applied commands alone, so they are equal on every replica and every lookup has
 * the same answer there. Nothing here syncs: a snapshot names the prefixes that the replica syncs, and the Raft log
 * recreates the rest. A failed read or write throws {@link UncheckedIOException}, which halts the node.
 */
public final class EventLog {
    /**
     * The limit of new tills in one retention period; in format version 1, in the store's life. Tills are never
     * forgotten, because an expired identity must never be applied again.
     */
    public static final int MAX_TILL_COUNT = 200_000;

    /** Bounds the memory of all tills from format version 3. It lasts 100 tills with daily names for 27 years. */
    public static final int MAX_LIFETIME_TILL_COUNT = 1_000_000;

    private final LogFiles files;
    private final Tills tills;
    private final RecentConflicts conflicts;
    private final EarlyVoids earlyVoids;
    private final Set<Long> forkedIdentityHashes;
    private final SealedSegments sealedSegments;
    private final HashChain hashChain;
    private ActiveSegment activeSegment;
    private OptionalLong backedUpPosition;
    private long activeSinceMs;
    private long forkedPosition;

    /** Opens the log at the state of {@code snapshot}, and discards every byte that the snapshot does not name. */
    public EventLog(LogFiles files, LogSnapshot snapshot) throws IOException {
        this.files = files;
        this.tills = new Tills(snapshot);
        this.conflicts = new RecentConflicts(snapshot.getConflictHashesList(), snapshot.getRefusalHashesList());
        this.earlyVoids = new EarlyVoids(tills, snapshot.getEarlyVoidsList());
        this.activeSinceMs = snapshot.getActiveSinceMs();
        this.hashChain = new HashChain(snapshot.getChainHash());
        this.backedUpPosition =
                snapshot.hasBackedUpPosition() ? OptionalLong.of(snapshot.getBackedUpPosition()) : OptionalLong.empty();
        this.forkedPosition = snapshot.getForkedPosition();
        this.forkedIdentityHashes = new TreeSet<>(snapshot.getForkedIdentityHashesList());
        files.retainFiles(listFiles(snapshot));
        List<SegmentSummary> segments = new ArrayList<>(snapshot.getSegmentsList());
        SegmentSummary active = segments.isEmpty() ? SegmentSummary.getDefaultInstance() : segments.removeLast();
        this.sealedSegments = new SealedSegments(files, segments);
        this.activeSegment = new ActiveSegment(files, active.getStartPosition());
        if (active.getSizeBytes() > 0) {
            rebuildActiveIndex(active);
        }
    }

    public static List<FilePrefix> listFiles(LogSnapshot snapshot) {
        return snapshot.getSegmentsList().stream()
                .flatMap(segment -> LogFiles.listFiles(segment).stream())
                .toList();
    }

    /** Returns the position of the last record. Positions start at 1. */
    public long getPosition() {
        return activeSegment.getEndPosition();
    }

    /** Returns the position before the first retained record. */
    public long getStartPosition() {
        return sealedSegments.isEmpty()
                ? activeSegment.getStartPosition()
                : sealedSegments.getFirst().getStartPosition();
    }

    public LogRecord appendRecord(LogRecord.Builder builder, long retentionTimeMs) {
        LogRecord record = hashChain.chainRecord(builder.setPosition(getPosition() + 1));
        Outcome outcome = record.getOutcome();
        if (outcome.hasRefusal() && outcome.getFormatVersion() >= FormatVersion.V3) {
            conflicts.addRefusal(RequestCodec.getIdentity(outcome.getRequest()), outcome.getFingerprint());
        }
        try {
            if (activeSegment.isEmpty()) {
                activeSinceMs = retentionTimeMs;
            }
            indexRecord(record, activeSegment.appendRecord(record));
            if (activeSegment.isFull()) {
                sealActiveSegment(retentionTimeMs);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return record;
    }

    public HashChain getHashChain() {
        return hashChain;
    }

    /** Returns the hash of the log through {@code position}, or 0 if the log has no record there. */
    public long readHash(long position) throws IOException {
        long hash = hashChain.findCachedHash(position);
        if (hash == 0) {
            // After a cut, every shard's reply and report need the hash of the same few old records.
            hash = createReader().readRecord(position).map(LogReader::getHash).orElse(0L);
            hashChain.cacheHash(position, hash);
        }
        return hash;
    }

    /** Returns a lower bound of the position that every shard and the archive have backed up. */
    public long getBackedUpPosition() {
        return backedUpPosition.orElse(0);
    }

    /** From the first call on, no event after the backed-up position expires. */
    public void advanceBackedUpPosition(long position) {
        backedUpPosition = OptionalLong.of(Math.max(getBackedUpPosition(), position));
    }

    public void clearBackedUpPosition() {
        backedUpPosition = OptionalLong.of(0);
    }

    public @Nullable LogRecord findOutcome(Identity identity) {
        return findRecord(identity, StreamKind.OUTCOMES);
    }

    /** Like {@link #findOutcome}, but omits an outcome whose voids and returns this log may not all have. */
    public @Nullable LogRecord findOriginal(Identity identity) {
        LogRecord record = findOutcome(identity);
        return record != null
                        && record.getPosition() > forkedPosition
                        && !forkedIdentityHashes.contains(identity.computeHash())
                ? record
                : null;
    }

    /** Returns the latest accepted void or return of {@code original}. */
    public @Nullable LogRecord findLastReversal(Identity original) {
        return findRecord(original, StreamKind.REVERSALS);
    }

    /** Keeps {@code original} voided beyond the retention period, unless it already has an outcome. */
    public void addEarlyVoid(Identity original) {
        if (findOutcome(original) == null) {
            earlyVoids.addIdentity(original);
        }
    }

    public boolean hasEarlyVoid(Identity original) {
        return earlyVoids.hasIdentity(original);
    }

    public RecentConflicts getConflicts() {
        return conflicts;
    }

    /** Returns whether the sequence is at or below the highest one of its till whose outcome has expired. */
    public boolean isExpired(Identity identity) {
        return identity.sequence() <= tills.getExpiredSequence(tills.findStream(identity.till(), StreamKind.OUTCOMES));
    }

    /** Returns the highest sequence that {@code till} has used, or a negative number if it has used none. */
    public long getLastSequence(String till) {
        return tills.getHighestSequence(tills.findStream(till, StreamKind.OUTCOMES));
    }

    /** Counts {@code identity} as used before it has an outcome. */
    public void reserveIdentity(Identity identity) {
        tills.addSequence(identity.till(), StreamKind.OUTCOMES, identity.sequence());
    }

    public boolean canAddTill(String till, int formatVersion) {
        int tillCount = formatVersion > FormatVersion.V1 ? tills.getRecentTillCount() : tills.getTillCount();
        boolean isFull = formatVersion >= FormatVersion.V3 && tills.getTillCount() >= MAX_LIFETIME_TILL_COUNT;
        return (tillCount < MAX_TILL_COUNT && !isFull)
                || tills.findStream(till, StreamKind.OUTCOMES) != Tills.NO_STREAM;
    }

    /** Drops the segments that are older than the retention period, are backed up, and end at or before {@code deletablePosition}. */
    public void expireSegments(long retentionTimeMs, long deletablePosition) {
        if (!activeSegment.isEmpty()
                && retentionTimeMs - activeSinceMs >= files.getSettings().getMaxSegmentAgeMs()) {
            sealActiveSegment(retentionTimeMs);
        }
        while (!sealedSegments.isEmpty()
                && sealedSegments.getFirst().getEndPosition()
                        <= Math.min(deletablePosition, backedUpPosition.orElse(Long.MAX_VALUE))
                && retentionTimeMs - sealedSegments.getFirst().getSealedAtMs()
                        >= files.getSettings().retentionMs()) {
            expireFirstSegment();
        }
    }

    /** Restarts the retention period of the sealed segments that end in {@code (afterPosition, lastPosition]}. */
    public void restartRetention(long retentionTimeMs, long afterPosition, long lastPosition) {
        sealedSegments.restartRetention(retentionTimeMs, afterPosition, lastPosition);
    }

    private void expireFirstSegment() {
        SegmentSummary segment = sealedSegments.expireFirst();
        for (int i = 0; i < segment.getStreamsCount(); i++) {
            tills.expireSequence(segment.getStreams(i), segment.getMaxSequences(i));
        }
        earlyVoids.removeIdentities(this::isExpired);
    }

    /**
     * Moves the log to the restart point's position, and counts the restart point's identities as expired.
     *
     * @param retainsOutcomes whether the records so far stay for their retention period, or expire at once
     * @param hasOtherBranch whether the hubs may have a void or a return, which this log lacks, of one of its sales
     */
    public void restartLog(
            RestartPoint restartPoint, long retentionTimeMs, boolean retainsOutcomes, boolean hasOtherBranch) {
        if (retainsOutcomes && hasOtherBranch) {
            forkedPosition = getPosition();
            forkedIdentityHashes.clear();
        }
        if (!activeSegment.isEmpty()) {
            sealActiveSegment(retentionTimeMs);
        }
        while (!retainsOutcomes && !sealedSegments.isEmpty()) {
            expireFirstSegment();
        }
        activeSegment = new ActiveSegment(files, restartPoint.getPosition());
        expireTills(restartPoint);
    }

    /** Makes {@link #findOriginal} omit the outcomes that {@code restartPoint} names as reversed or shared by another branch. */
    public void addForkedIdentities(RestartPoint restartPoint) {
        forkedIdentityHashes.addAll(RestartPoints.listConflictHashes(restartPoint, readLogId()));
    }

    /** Counts the identities of {@code restartPoint} as expired. */
    public void expireTills(RestartPoint restartPoint) {
        for (TillRange till : restartPoint.getTillsList()) {
            int stream = tills.addSequence(till.getTill(), StreamKind.OUTCOMES, till.getMaxSequence());
            tills.expireSequence(stream, till.getMaxSequence());
        }
    }

    /** Returns a reader of the records since the last restart, whose positions are consecutive. */
    public LogReader createReader() {
        List<SegmentSummary> segments = flushSegments();
        int firstIndex = segments.size() - 1;
        while (firstIndex > 0
                && segments.get(firstIndex - 1).getEndPosition()
                        == segments.get(firstIndex).getStartPosition()) {
            firstIndex--;
        }
        return new LogReader(files, segments.subList(firstIndex, segments.size()));
    }

    /** Returns a reader that also has the retained records from before a restart. */
    public LogReader createSalvageReader() {
        return new LogReader(files, flushSegments());
    }

    /** Returns whether the hubs that offer {@code restartPoint} have salvaged this log through its last record. */
    public boolean isSalvagedBy(RestartPoint restartPoint) {
        return restartPoint.getSalvagedLogIdsList().contains(readLogId());
    }

    /** Returns whether {@code restartPoint} has the salvage's statement about this log that {@code idFormatter} names. */
    public boolean hasSalvageStatement(RestartPoint restartPoint, UnaryOperator<String> idFormatter) {
        return restartPoint.getSalvagedLogIdsList().contains(idFormatter.apply(readLogId()));
    }

    private String readLogId() {
        try {
            return createReader().readLogId();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the encoder of the current state, which may run on any thread. */
    public Supplier<LogSnapshot> captureSnapshot() {
        sealedSegments.markExpiredFilesOmitted();
        LogSnapshot.Builder head = LogSnapshot.newBuilder()
                .addAllSegments(flushSegments())
                .setActiveSinceMs(activeSinceMs)
                .setForkedPosition(forkedPosition)
                .setChainHash(hashChain.getLastHash());
        backedUpPosition.ifPresent(head::setBackedUpPosition);
        List<Long> forkedHashes = List.copyOf(forkedIdentityHashes);
        List<Long> conflictHashes = conflicts.listHashes();
        List<Long> refusalHashes = conflicts.listRefusalHashes();
        List<VoidedIdentity> voidedIdentities = earlyVoids.encodeIdentities();
        Supplier<LogSnapshot.Builder> tillsEncoder = tills.captureSnapshot();
        return () -> tillsEncoder
                .get()
                .mergeFrom(head.build())
                .addAllForkedIdentityHashes(forkedHashes)
                .addAllConflictHashes(conflictHashes)
                .addAllRefusalHashes(refusalHashes)
                .addAllEarlyVoids(voidedIdentities)
                .build();
    }

    /** Deletes the files that had expired at the last {@link #captureSnapshot}. That snapshot must be durable. */
    public void deleteOmittedFiles() throws IOException {
        sealedSegments.deleteOmittedFiles();
    }

    /** Writes the buffered records to their file, without a sync. */
    public void flushRecords() {
        flushSegments();
    }

    /** Abandons the log. Buffered records are not written, because a snapshot may have replaced the files. */
    public void closeLog() throws IOException {
        activeSegment.closeFile();
    }

    private List<SegmentSummary> flushSegments() {
        List<SegmentSummary> segments = sealedSegments.copySummaries();
        try {
            segments.add(activeSegment.flushSegment());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return segments;
    }

    private void sealActiveSegment(long retentionTimeMs) {
        try {
            sealedSegments.addSegment(activeSegment.sealSegment(retentionTimeMs));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        activeSegment = new ActiveSegment(files, getPosition());
    }

    private void rebuildActiveIndex(SegmentSummary active) throws IOException {
        try (SegmentReader reader = SegmentReader.openScan(
                files, active.getStartPosition(), LogFiles.HEADER_SIZE_BYTES, active.getSizeBytes())) {
            while (reader.hasRecord()) {
                int offset = reader.getOffset();
                indexRecord(reader.readRecord(), offset);
                activeSegment.countRecord(offset, reader.getOffset());
            }
        }
    }

    private void indexRecord(LogRecord record, int offset) {
        if (!record.hasOutcome()) {
            return;
        }
        Outcome outcome = record.getOutcome();
        EncodedRequest request = outcome.getRequest();
        addIndexEntry(request.getTill(), StreamKind.OUTCOMES, request.getSequence(), offset);
        boolean isVoid = request.getType() == EncodedRequest.Type.TYPE_VOID && !outcome.hasRefusal();
        if (isVoid || outcome.hasReturnedTotals()) {
            EncodedRequest.Original original = request.getOriginal();
            addIndexEntry(original.getTill(), StreamKind.REVERSALS, original.getSequence(), offset);
        }
    }

    private void addIndexEntry(String till, StreamKind kind, long sequence, int offset) {
        activeSegment.addIndexEntry(tills.addSequence(till, kind, sequence), sequence, offset);
    }

    private @Nullable LogRecord findRecord(Identity identity, StreamKind kind) {
        int stream = tills.findStream(identity.till(), kind);
        long sequence = identity.sequence();
        if (sequence > tills.getHighestSequence(stream)) {
            return null;
        }
        try {
            LogRecord record = activeSegment.findRecord(stream, sequence);
            return record != null ? record : sealedSegments.findRecord(stream, sequence);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
