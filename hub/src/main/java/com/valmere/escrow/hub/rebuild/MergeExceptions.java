package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.CountChanges;
import com.valmere.escrow.hub.wire.MergeCommit;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedOperations;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One shard's {@link MergeRecord}s of one store, replayed. They are the exceptions to the rule that the shard has merged
 * exactly the history's operations within its {@link MergedRange}s. Not thread-safe.
 */
final class MergeExceptions {
    /** The fingerprint at a position without an operation. */
    static final long NO_OPERATION = 0;

    /** Where the history and {@link #provenByPosition} together are known to be what the shard has merged. */
    private final PositionRanges provenRanges = new PositionRanges();

    private final Long2LongOpenHashMap provenByPosition = new Long2LongOpenHashMap();
    private final Long2LongSortedMap assumedByPosition = new Long2LongAVLTreeMap();
    private final List<MergedOperations> unpositioned = new ArrayList<>();
    private final Long2IntOpenHashMap addedCountByFingerprint = new Long2IntOpenHashMap();
    private final Map<Long, RecordedOperation> supersededByFingerprint = new LinkedHashMap<>();
    private final List<CountChanges> uncommittedParts = new ArrayList<>();
    private boolean hasUncommittedChanges;
    private boolean hasUncommittedDeletions;

    void applyRecord(MergeRecord record) throws MalformedBlockException {
        switch (record.getKindCase()) {
            case PROVEN -> addProven(record.getProven());
            case ASSUMED -> forEachEntry(record.getAssumed(), this::addAssumed);
            case ASSUMED_UNPOSITIONED -> addUnpositioned(record.getAssumedUnpositioned());
            case DELETED -> forEachEntry(record.getDeleted(), this::addDeleted);
            case SUPERSEDED_BLOCK ->
                new BlockDecoder(Block.parse(record.getSupersededBlock())).forEachRemaining(this::addSuperseded);
            case COUNT_CHANGES -> uncommittedParts.add(record.getCountChanges());
            case COMMIT -> applyCommit(record.getCommit());
            case KIND_NOT_SET -> throw new IllegalArgumentException("the merge record has an unknown kind");
        }
    }

    /** Returns whether the last rebuild worked with other exceptions, so that its balances may be wrong anywhere. */
    boolean hasUncommittedChanges() {
        return hasUncommittedChanges;
    }

    /** Returns whether the repair of a fork has changed the history since the last rebuild. */
    boolean hasUncommittedDeletions() {
        return hasUncommittedDeletions;
    }

    boolean hasException(long position) {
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
            if (!provenRanges.containsPosition(position)) {
                putProven(position, fingerprint);
            }
        });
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

    private void addAssumed(long position, long fingerprint) {
        boolean isNew = !hasException(position)
                || (fingerprint != NO_OPERATION
                        && assumedByPosition.getOrDefault(position, fingerprint) == NO_OPERATION);
        if (isNew && !provenRanges.containsPosition(position) && !wasAdded(fingerprint)) {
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
        if (provenRanges.containsPosition(position)) {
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
        // A proof lists only the differences from the history of its time.
        if (commit.getIsHistoryChanged()) {
            provenRanges.clear();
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
