package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.HistoryDigests;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.CountChanges;
import com.valmere.escrow.hub.wire.HistoryDigest;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.UncertainIdentities;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.EventStamp;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * Derives one shard's part of a rebuild, after which its balances include each operation of the history exactly once.
 * Operations that the history lacks stay in the balances. Blocking; used once.
 */
final class ShardReconciler {
    /** About 300 kB of a command. */
    static final int MAX_PART_ENTRY_COUNT = 32_768;

    /** The shard must have the {@code parts}, in order, before the {@code command}. */
    record Result(List<MergeRecord> parts, RebuildStore command) {}

    private final MergedBranches shard;
    private final ArchivedHistory history;
    private final HistoryReport report;
    private final CountReplay counts;
    private final MergeExceptions exceptions;
    private final NavigableMap<Long, MergedRange> rangeByLastPosition = new TreeMap<>();

    /** What the reports of the generation that now ends have covered. It may be empty. */
    private final MergedRange reportedRange;

    private final boolean isHistoryChanged;

    /** By fingerprint: the merges that no operation of the history has accounted for yet. */
    private final Long2IntOpenHashMap unmatchedCounts;

    private final List<MergedRange.Builder> newRanges = new ArrayList<>();
    private final List<CountChanges.Builder> parts = new ArrayList<>();

    /** The ranges whose ends the archive has lost. */
    private final List<MergedRange> lostRanges = new ArrayList<>();

    private final Map<MergedRange, List<Long>> fingerprintsByGap = new LinkedHashMap<>();
    private boolean changesGaps;

    ShardReconciler(
            MergedBranches shard,
            List<MergeRecord> records,
            ArchivedHistory history,
            HistoryDigests digests,
            HistoryReport report,
            CountReplay counts)
            throws IOException {
        this.shard = shard;
        this.history = history;
        this.report = report;
        this.counts = counts;
        exceptions = new MergeExceptions(records);
        unmatchedCounts = exceptions.countOperations();
        isHistoryChanged = !exceptions.hasUncommittedDeletions() && detectHistoryChange(digests);
        if (isHistoryChanged) {
            exceptions.markHistoryChanged();
        }
        changesGaps = exceptions.hasUncommittedChanges();
        for (MergedRange range : MergedRanges.listRanges(shard)) {
            putRange(range.toBuilder()
                    .setIsHistoryChanged(isHistoryChanged || range.getIsHistoryChanged())
                    .setHasAssumptions(exceptions.hasAssumptions(range))
                    .build());
        }
        for (MergedRange range : rangeByLastPosition.values()) {
            if (range.getIsHistoryChanged() && history.hasLostOperation(range.getLastOperation())) {
                lostRanges.add(range);
            }
        }
        reportedRange = createReportedRange();
        putRange(reportedRange);
    }

    /** Returns the position through which the balances already agree with the history. */
    long findReconciledPosition() throws IOException {
        if (exceptions.hasUncommittedChanges()) {
            return 0;
        }
        // An earlier rebuild may have moved the cursor past history that was still in transfer.
        long previousPosition = shard.getRebuildsCount() == 0
                ? 0
                : shard.getRebuildsList().getLast().getRestartPoint().getArchivedPosition();
        return history.findLastOperation(previousPosition, reportedRange.getAfterPosition())
                                .getPosition()
                        > 0
                ? previousPosition
                : reportedRange.getLastPosition();
    }

    /** Must be called for each operation after {@link #findReconciledPosition}, in order. */
    void reconcileOperation(RecordedOperation recorded) {
        long position = recorded.position();
        long fingerprint = OperationFingerprints.computeFingerprint(recorded);
        Map.Entry<Long, MergedRange> nextRange = rangeByLastPosition.ceilingEntry(position);
        boolean isInRange = nextRange != null && nextRange.getValue().getAfterPosition() < position;
        boolean isSalvaged = Generations.isSalvagePosition(position);
        int mergedCount = unmatchedCounts.remove(fingerprint);
        changesGaps |= mergedCount != 0;
        if (nextRange != null
                && isInRange
                && !exceptions.hasException(recorded)
                && !exceptions.isOnLaterBranch(nextRange.getValue(), recorded)) {
            mergedCount++;
        }
        // A merged charge may have been queued on the shard's branch. A page stages one at its original position.
        if (mergedCount == 0 || !isSalvaged) {
            report.addIfCharge(recorded);
        }
        Optional<MergedRange> gap = mergedCount == 0 ? findGapWith(recorded) : Optional.empty();
        if (gap.isPresent()) {
            fingerprintsByGap.computeIfAbsent(gap.get(), _ -> new ArrayList<>()).add(fingerprint);
            changesGaps = true;
            mergedCount++;
        }
        report.applyEffects(recorded, 1 - mergedCount);
        // A shard can merge past an intent without accepting it.
        if (isSalvaged && mergedCount > 0 && shard.getFormatVersion() >= FormatVersion.V3) {
            report.addIntent(recorded, true);
        }
        if (isSalvaged || mergedCount != (isInRange ? 1 : 0)) {
            counts.addSalvaged(recorded);
        }
        if (!isInRange && !isSalvaged) {
            extendNewRanges(recorded);
            mergedCount++;
        }
        recordCountChange(fingerprint, 1 - mergedCount);
    }

    /** @param mergedHistory has the store, the history's digest and its last operation */
    Result finishRebuild(RebuildStore.Builder command, MergedHistory mergedHistory, RangeIdentities identities)
            throws IOException {
        command.setFinalReport(report.buildReport(
                shard.getSession().getCursor(), command.getRestartPoint().getPosition()));
        if (shard.getIsVersion1()) {
            return new Result(List.of(), command.clearHasOtherBranch().build());
        }
        rangeByLastPosition.values().stream()
                .filter(exceptions::isGapFilled)
                .forEach(range -> command.addFilledGapPositions(range.getLastPosition()));

        command.addRecordsBuilder()
                .getCommitBuilder()
                .setPartCount(parts.size())
                .setIsHistoryChanged(isHistoryChanged);
        // These follow the commit, which invalidates the outdated proofs that would otherwise overrule them.
        fingerprintsByGap.forEach((gap, fingerprints) -> fingerprints.stream()
                .gather(Gatherers.windowFixed(MAX_PART_ENTRY_COUNT))
                .forEach(part -> command.addRecords(MergedRanges.createGapRecord(gap, part))));
        for (MergedRange.Builder range : newRanges) {
            putRange(range.setLastOperation(range.getLastEvent())
                    .setArchivedPosition(range.getLastPosition())
                    .build());
            command.addRecordsBuilder()
                    .getProvenBuilder()
                    .setAfterPosition(range.getAfterPosition())
                    .setLastPosition(range.getLastPosition());
        }
        if (!command.getHasOtherBranch()) {
            identities.createRecord(reportedRange).ifPresent(command::addRecords);
        }
        for (MergedRange.Builder range : newRanges) {
            identities.createRecord(range.build()).ifPresent(command::addRecords);
        }
        command.setChangesGaps(changesGaps)
                .setMergedHistory(mergedHistory.toBuilder()
                        .addAllRanges(rangeByLastPosition.values())
                        .setRecordCount(shard.getMergedHistory().getRecordCount() + parts.size()));
        return new Result(
                parts.stream()
                        .map(part ->
                                MergeRecord.newBuilder().setCountChanges(part).build())
                        .toList(),
                command.build());
    }

    /** Must precede {@link #finishRebuild}, which adds the ranges that this rebuild itself merges. */
    UncertainIdentities findUncertainIdentities() throws IOException {
        UncertaintyScanner scanner = new UncertaintyScanner(shard, history, exceptions);
        for (MergedRange range : rangeByLastPosition.values()) {
            scanner.scanRange(range, lostRanges.contains(range));
        }
        return scanner.buildIdentities();
    }

    Collection<RecordedOperation> listSupersededOperations() {
        return exceptions.getSupersededOperations().values();
    }

    /** Must follow the last {@link #reconcileOperation}, which has matched those that the history has after all. */
    void removeSupersededOperations() {
        if (!exceptions.hasUncommittedChanges()) {
            return;
        }
        exceptions.getSupersededOperations().forEach((fingerprint, recorded) -> {
            int mergedCount = unmatchedCounts.remove(fingerprint.longValue());
            if (mergedCount != 0) {
                report.applyEffects(recorded, -mergedCount);
                counts.addSalvaged(recorded.withPosition(OperationOrder.NO_POSITION));
                recordCountChange(fingerprint, -mergedCount);
            }
        });
    }

    /** Returns the range in whose gap the shard has merged {@code recorded}, although no log shows its position there. */
    private Optional<MergedRange> findGapWith(RecordedOperation recorded) {
        // This shard was restored from a backup that precedes the salvage of its own gap.
        if (Generations.isSalvagePosition(recorded.position())
                && MergedRanges.isRecordedInGap(reportedRange, recorded)) {
            return Optional.of(reportedRange);
        }
        // A till has repeated a request of the lost history on another branch.
        return lostRanges.stream()
                .filter(range ->
                        exceptions.hadIdentity(range, recorded.request().identity()))
                .findFirst()
                .map(range -> range.toBuilder()
                        .setArchivedPosition(range.getAfterPosition())
                        .build());
    }

    /** After a prune the digest is not comparable, and only the last operation is. */
    private boolean detectHistoryChange(HistoryDigests digests) throws IOException {
        HistoryDigest expected = shard.getMergedHistory().getDigest();
        HistoryDigest actual = digests.computeDigest(
                expected, history.selectExtents(expected.getAfterPosition(), expected.getLastPosition()));
        return actual.getAfterPosition() == expected.getAfterPosition()
                ? actual.getValue() != expected.getValue()
                : history.hasLostOperation(shard.getMergedHistory().getLastOperation());
    }

    private MergedRange createReportedRange() throws IOException {
        long cursor = shard.getSession().getCursor();
        long afterPosition = Generations.getGenerationStart(cursor);
        EventStamp lastOperation = history.findLastOperation(afterPosition, cursor);
        // A history that continues in a later generation has an empty block in place of this one's gap.
        long generationEnd = Generations.isSameGeneration(history.getPosition(), cursor)
                ? history.getPosition()
                : history.findLastOperation(afterPosition, Generations.getSalvageStart(afterPosition))
                        .getPosition();
        MergedRange.Builder range = MergedRange.newBuilder()
                .setAfterPosition(afterPosition)
                .setLastPosition(cursor)
                .setLastOperation(lastOperation)
                .addAllTerms(shard.getTermsList())
                .setArchivedPosition(Math.clamp(generationEnd, afterPosition, cursor));
        if (shard.getCursorEvent().getPosition() == cursor) {
            range.setLastEvent(shard.getCursorEvent());
        }
        return range.build();
    }

    private void putRange(MergedRange range) {
        if (range.getLastPosition() > range.getAfterPosition()) {
            rangeByLastPosition.put(range.getLastPosition(), range);
        }
    }

    private void extendNewRanges(RecordedOperation recorded) {
        long position = recorded.position();
        long afterPosition = Math.max(
                Generations.getGenerationStart(position),
                Objects.requireNonNullElse(rangeByLastPosition.floorKey(position), 0L));
        if (newRanges.isEmpty() || newRanges.getLast().getAfterPosition() != afterPosition) {
            newRanges.add(MergedRange.newBuilder().setAfterPosition(afterPosition));
        }
        newRanges
                .getLast()
                .setLastPosition(position)
                .getLastEventBuilder()
                .setPosition(position)
                .setRecordedAtMs(recorded.recordedAtMs());
    }

    private void recordCountChange(long fingerprint, int change) {
        if (change == 0) {
            return;
        }
        if (parts.isEmpty() || parts.getLast().getChangesCount() == MAX_PART_ENTRY_COUNT) {
            parts.add(CountChanges.newBuilder());
        }
        parts.getLast().addFingerprints(fingerprint).addChanges(change);
    }
}
