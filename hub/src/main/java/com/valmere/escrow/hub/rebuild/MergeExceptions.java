package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.CountChanges;
import com.valmere.escrow.hub.wire.MergeCommit;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedIdentities;
import com.valmere.escrow.hub.wire.MergedOperations;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One shard's {@link MergeRecord}s of one store, replayed. They are the exceptions to the rule that the shard has merged
 * exactly the history's operations within its {@link MergedRange}s. Not thread-safe.
 */
final class MergeExceptions {
    /** The fingerprint at a position without an operation. */
    static final long NO_OPERATION = 0;

    private record KnownIdentities(long afterPosition, IdentitySet identities) {}

    /** Where the history and {@link #provenByPosition} together are known to be what the shard has merged. */
    private final RangeSet provenRanges = new RangeSet();

    private final Long2LongOpenHashMap provenByPosition = new Long2LongOpenHashMap();
    private final Long2LongSortedMap assumedByPosition = new Long2LongAVLTreeMap();
    private final List<MergedOperations> unpositioned = new ArrayList<>();
    private final Long2IntOpenHashMap addedCountByFingerprint = new Long2IntOpenHashMap();
    private final Map<Long, RecordedOperation> supersededByFingerprint = new LinkedHashMap<>();
    private final NavigableMap<Long, KnownIdentities> identitiesByLastPosition = new TreeMap<>();
    private final List<CountChanges> uncommittedParts = new ArrayList<>();
    private boolean hasHistoryChanged;
    private boolean hasUncommittedChanges;
    private boolean hasUncommittedDeletions;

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
            case KIND_NOT_SET -> throw new IllegalArgumentException("the merge record has an unknown kind");
        }
    }

    /** A proof lists only the differences from the history of its time. */
    void markHistoryChanged() {
        hasHistoryChanged = true;
        hasUncommittedChanges = true;
        provenRanges.clear();
    }

    /** Returns whether the last rebuild worked with other exceptions, so that its balances may be wrong anywhere. */
    boolean hasUncommittedChanges() {
        return hasUncommittedChanges;
    }

    /** Returns whether the repair of a fork has changed the history since the last rebuild. */
    boolean hasUncommittedDeletions() {
        return hasUncommittedDeletions;
    }

    /** Returns whether the shard has something else than {@code recorded} at its position, or counts it by fingerprint. */
    boolean hasException(RecordedOperation recorded) {
        return hasEntry(recorded.position())
                || isDisproven(recorded.position(), recorded.request().identity());
    }

    private boolean isDisproven(long position, Identity identity) {
        Map.Entry<Long, KnownIdentities> known = identitiesByLastPosition.ceilingEntry(position);
        return hasHistoryChanged
                && known != null
                && known.getValue().afterPosition() < position
                && !provenRanges.contains(position)
                && !known.getValue().identities().mayContain(identity);
    }

    private boolean hasEntry(long position) {
        return provenByPosition.containsKey(position) || assumedByPosition.containsKey(position);
    }

    boolean isProven(long afterPosition, long lastPosition) {
        return provenRanges.containsRange(afterPosition, lastPosition);
    }

    Map<Long, RecordedOperation> getSupersededOperations() {
        return supersededByFingerprint;
    }

    /** Returns, by fingerprint, how often the exceptions have each operation in the balances. */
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

    /** The first proof of a position stays: a rebuild may have merged a history that was joined from two branches. */
    private void addProven(MergedOperations proof) {
        forEachEntry(proof, (position, fingerprint) -> {
            if (!provenRanges.contains(position)) {
                putProven(position, fingerprint);
            }
        });
        // It may overrule isDisproven.
        hasUncommittedChanges |= hasHistoryChanged && !isDecided(proof);
        provenRanges.addRange(proof.getAfterPosition(), proof.getLastPosition());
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

    /** An earlier rebuild has found such an operation in no range, and only a proof overrules that. */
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
