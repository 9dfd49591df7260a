package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.CountChanges;
import com.valmere.escrow.hub.wire.MergeCommit;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedIdentities;
import com.valmere.escrow.hub.wire.MergedOperations;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.block.RangeSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The state that results from replaying one shard's {@link MergeRecord}s of one store.
 *
 * <p>By default, a shard has merged exactly the operations that the history has within its {@link MergedRange}s. An
 * <em>exception</em> says that the shard merged another operation, or none, at a position. It is <em>proven</em> if it
 * comes from the log that the shard merged, and <em>assumed</em> if it is estimated from recorded times. A proof of a
 * range replaces all assumptions in that range. Not thread-safe.
 */
final class MergeExceptions {
    /** The fingerprint at a position without an operation. */
    static final long NO_OPERATION = 0;

    private record KnownIdentities(long afterPosition, IdentitySet identities) {}

    /** The positions that a proof has covered. There, {@link #provenByPosition} has every exception. */
    private final RangeSet provenRanges = new RangeSet();

    private final NavigableSet<Long> proofEndPositions = new TreeSet<>();
    private final Long2LongOpenHashMap provenByPosition = new Long2LongOpenHashMap();
    private final Long2LongSortedMap assumedByPosition = new Long2LongAVLTreeMap();

    /** Operations that are assumed to be merged somewhere in a range, at unknown positions. */
    private final List<MergedOperations> unpositioned = new ArrayList<>();

    /** How often rebuilds have added each operation to the balances. A removal counts as -1. */
    private final Long2IntOpenHashMap addedCountByFingerprint = new Long2IntOpenHashMap();

    /** Operations of surviving logs whose requests the history has with other effects. */
    private final Map<Long, RecordedOperation> supersededByFingerprint = new LinkedHashMap<>();

    private final NavigableMap<Long, KnownIdentities> identitiesByLastPosition = new TreeMap<>();
    private final List<CountChanges> uncommittedParts = new ArrayList<>();
    private boolean hasHistoryChanged;
    private boolean hasUncommittedChanges;
    private boolean hasUncommittedDeletions;

    MergeExceptions(List<MergeRecord> records) throws MalformedBlockException {
        for (MergeRecord record : records) {
            applyRecord(record);
        }
    }

    void applyRecord(MergeRecord record) throws MalformedBlockException {
        switch (record.getKindCase()) {
            case PROVEN -> addProven(record.getProven());
            case ASSUMED -> addAssumed(record.getAssumed());
            case ASSUMED_UNPOSITIONED -> addUnpositioned(record.getAssumedUnpositioned());
            case DELETED -> forEachEntry(record.getDeleted(), this::addDeleted);
            case SUPERSEDED_BLOCK ->
                new BlockDecoder(Block.parse(record.getSupersededBlock())).forEachRemaining(this::addSuperseded);
            case COUNT_CHANGES -> uncommittedParts.add(record.getCountChanges());
            case COMMIT -> applyCommit(record.getCommit());
            case IDENTITIES -> addIdentities(record.getIdentities());
            case REFUSED_TILLS, PENDING_LINES, SALVAGED_RANGE -> {}
            case KIND_NOT_SET -> throw new IllegalArgumentException("the merge record has an unknown kind");
        }
    }

    /** Forgets which ranges are proven, because a proof lists only the differences from the history at its time. */
    void markHistoryChanged() {
        hasHistoryChanged = true;
        hasUncommittedChanges = true;
        provenRanges.clear();
        proofEndPositions.clear();
    }

    /**
     * Returns whether the exceptions have changed since the last rebuild, so that the next must read the whole
     * history.
     */
    boolean hasUncommittedChanges() {
        return hasUncommittedChanges;
    }

    /** Returns whether the repair of a fork has changed the history since the last rebuild. */
    boolean hasUncommittedDeletions() {
        return hasUncommittedDeletions;
    }

    /** Returns whether the position of {@code recorded} does not show that the shard has merged it. */
    boolean hasException(RecordedOperation recorded) {
        return hasEntry(recorded.position())
                || isDisproven(recorded.position(), recorded.request().identity());
    }

    /**
     * Returns whether the archive had {@code identity} in {@code range} when the shard merged it. Returns false
     * once the whole range is proven, because the exceptions then have that operation.
     */
    boolean hadIdentity(MergedRange range, Identity identity) {
        KnownIdentities known = identitiesByLastPosition.get(range.getArchivedPosition());
        return known != null
                && known.identities().isExact()
                && known.identities().mayContain(identity)
                && !isProven(range.getAfterPosition(), range.getLastPosition());
    }

    /** Returns whether the archive lacked {@code identity} when the shard merged the range around {@code position}. */
    private boolean isDisproven(long position, Identity identity) {
        Map.Entry<Long, KnownIdentities> known = identitiesByLastPosition.ceilingEntry(position);
        return hasHistoryChanged
                && known != null
                && known.getValue().afterPosition() < position
                && !provenRanges.contains(position)
                && !known.getValue().identities().mayContain(identity);
    }

    boolean hasEntry(long position) {
        return provenByPosition.containsKey(position) || assumedByPosition.containsKey(position);
    }

    /** Returns whether {@code recorded} continues a later branch that an assumption has already found in {@code range}. */
    boolean isOnLaterBranch(MergedRange range, RecordedOperation recorded) {
        return MergedRanges.hasEndTime(range)
                && MergedRanges.isRecordedAfter(
                        range,
                        Math.min(
                                recorded.recordedAtMs(),
                                range.getLastOperation().getRecordedAtMs()))
                && !provenRanges.contains(recorded.position())
                && !assumedByPosition
                        .subMap(range.getAfterPosition() + 1, recorded.position())
                        .isEmpty();
    }

    /** Returns, by fingerprint, the position in {@code range} at which each operation is assumed merged, or 0 if that is unknown. */
    Map<Long, Long> mapAssumedPositions(MergedRange range) {
        Map<Long, Long> positionByFingerprint = new HashMap<>();
        unpositioned.stream()
                .filter(operations -> operations.getLastPosition() == range.getLastPosition())
                .flatMap(operations -> operations.getFingerprintsList().stream())
                .forEach(fingerprint -> positionByFingerprint.put(fingerprint, 0L));
        assumedByPosition
                .subMap(range.getAfterPosition() + 1, range.getLastPosition() + 1)
                .long2LongEntrySet()
                .forEach(entry -> positionByFingerprint.put(entry.getLongValue(), entry.getLongKey()));
        return positionByFingerprint;
    }

    boolean hasAssumptions(MergedRange range) {
        return !assumedByPosition
                .subMap(range.getAfterPosition() + 1, range.getLastPosition() + 1)
                .isEmpty();
    }

    boolean isProven(long afterPosition, long lastPosition) {
        return provenRanges.containsRange(afterPosition, lastPosition);
    }

    /** Returns whether a salvage has read the log that the shard merged in {@code range}. It skips the pages that equal the history. */
    boolean hasProof(MergedRange range) {
        return !proofEndPositions
                .subSet(range.getAfterPosition(), false, range.getLastPosition(), true)
                .isEmpty();
    }

    /** Returns whether the merged log has proven the gap of {@code range}, or its last position if it has no gap. */
    boolean isGapFilled(MergedRange range) {
        return isProven(Math.min(range.getArchivedPosition(), range.getLastPosition() - 1), range.getLastPosition());
    }

    Map<Long, RecordedOperation> getSupersededOperations() {
        return supersededByFingerprint;
    }

    /** Returns, by fingerprint, how often each operation is in the balances apart from the default rule. */
    Long2IntOpenHashMap countOperations() {
        Long2IntOpenHashMap countByFingerprint = new Long2IntOpenHashMap();
        provenByPosition.values().forEach((long fingerprint) -> countByFingerprint.addTo(fingerprint, 1));
        assumedByPosition.values().forEach((long fingerprint) -> countByFingerprint.addTo(fingerprint, 1));
        for (MergedOperations operations : unpositioned) {
            for (long fingerprint : operations.getFingerprintsList()) {
                countByFingerprint.putIfAbsent(fingerprint, 1);
            }
        }
        addedCountByFingerprint
                .long2IntEntrySet()
                .fastForEach(added -> countByFingerprint.addTo(added.getLongKey(), added.getIntValue()));
        return countByFingerprint;
    }

    /**
     * Ignores positions that are already proven. A rebuild that merges archived history proves its range, and a
     * log must not overrule that: the history may have been joined from two branches.
     */
    private void addProven(MergedOperations proof) {
        forEachEntry(proof, (position, fingerprint) -> {
            if (!provenRanges.contains(position)) {
                putProven(position, fingerprint);
            }
        });
        // A proof without any entry can still change the result of isDisproven.
        hasUncommittedChanges |= hasHistoryChanged && !isDecided(proof);
        provenRanges.addRange(proof.getAfterPosition(), proof.getLastPosition());
        proofEndPositions.add(proof.getLastPosition());
        Long2LongSortedMap replaced =
                assumedByPosition.subMap(proof.getAfterPosition() + 1, proof.getLastPosition() + 1);
        hasUncommittedChanges |= !replaced.isEmpty();
        replaced.clear();
        hasUncommittedChanges |= unpositioned.removeIf(this::isDecided);
    }

    private void putProven(long position, long fingerprint) {
        hasUncommittedChanges |= !provenByPosition.containsKey(position);
        provenByPosition.putIfAbsent(position, fingerprint);
    }

    private void addIdentities(MergedIdentities record) throws MalformedBlockException {
        identitiesByLastPosition.put(
                record.getLastPosition(),
                new KnownIdentities(record.getAfterPosition(), IdentitySet.parse(record.getIdentities())));
    }

    private void addAssumed(MergedOperations operations) {
        hasUncommittedChanges |= operations.getPositionsCount() == 0;
        for (int index = 0; index < operations.getPositionsCount(); index++) {
            long position = operations.getPositions(index);
            boolean isDisproven = index < operations.getTillsCount()
                    && isDisproven(position, new Identity(operations.getTills(index), operations.getSequences(index)));
            addAssumed(position, isDisproven ? NO_OPERATION : operations.getFingerprints(index));
        }
    }

    private void addAssumed(long position, long fingerprint) {
        boolean isNew = !hasEntry(position)
                || (fingerprint != NO_OPERATION
                        && assumedByPosition.getOrDefault(position, fingerprint) == NO_OPERATION);
        if (isNew && !provenRanges.contains(position) && !wasAdded(fingerprint)) {
            assumedByPosition.put(position, fingerprint);
            hasUncommittedChanges = true;
        }
    }

    private void addUnpositioned(MergedOperations operations) {
        List<Long> fingerprints = operations.getFingerprintsList().stream()
                .filter(fingerprint -> !wasAdded(fingerprint))
                .toList();
        if (!fingerprints.isEmpty() && !isDecided(operations)) {
            unpositioned.add(operations.toBuilder()
                    .clearFingerprints()
                    .addAllFingerprints(fingerprints)
                    .build());
            hasUncommittedChanges = true;
        }
    }

    private boolean isDecided(MergedOperations operations) {
        return isProven(operations.getAfterPosition(), operations.getLastPosition());
    }

    /** Returns whether a rebuild has added the operation as unmerged. An assumption must not reverse that. */
    private boolean wasAdded(long fingerprint) {
        return addedCountByFingerprint.get(fingerprint) > 0;
    }

    private void addDeleted(long position, long fingerprint) {
        hasUncommittedDeletions = true;
        hasUncommittedChanges = true;
        if (provenRanges.contains(position)) {
            putProven(position, fingerprint);
        }
    }

    private void addSuperseded(RecordedOperation recorded) {
        supersededByFingerprint.put(OperationFingerprints.computeFingerprint(recorded), recorded);
        hasUncommittedChanges = true;
    }

    private void applyCommit(MergeCommit commit) {
        for (CountChanges part :
                uncommittedParts.subList(uncommittedParts.size() - commit.getPartCount(), uncommittedParts.size())) {
            for (int index = 0; index < part.getFingerprintsCount(); index++) {
                addedCountByFingerprint.addTo(part.getFingerprints(index), part.getChanges(index));
            }
        }

        if (commit.getIsHistoryChanged()) {
            markHistoryChanged();
        }
        uncommittedParts.clear();
        hasUncommittedChanges = false;
        hasUncommittedDeletions = false;
    }

    private static void forEachEntry(MergedOperations operations, LongLongBiConsumer consumer) {
        for (int index = 0; index < operations.getPositionsCount(); index++) {
            consumer.accept(operations.getPositions(index), operations.getFingerprints(index));
        }
    }
}
