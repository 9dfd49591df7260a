package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.OperationScanner;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedOperations;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.LogPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** One block's range of a store's history, split into the operations that all hubs have at the same positions and the rest. Immutable. */
final class ForkedRange {
    /** As JSON. The operations of such a page, and a void for each, are below every limit of one block. */
    private static final int MAX_PAGE_SIZE_BYTES = 1 << 20;

    private final Block commonBlock;

    /** Each hub's other operations. This hub's come first. */
    private final List<List<RecordedOperation>> branches = new ArrayList<>();

    private final List<Long> conflictPositions;

    /** Blocking. Each of {@code blocks} covers the range, and this hub's comes first. */
    ForkedRange(List<Block> blocks, long afterPosition, long lastPosition) throws MalformedBlockException {
        for (Block block : blocks) {
            branches.add(new ArrayList<>());
            new BlockDecoder(block, afterPosition, lastPosition).forEachRemaining(branches.getLast()::add);
        }
        Set<RecordedOperation> common = new LinkedHashSet<>(branches.getFirst());
        branches.forEach(branch -> common.retainAll(new HashSet<>(branch)));
        branches.forEach(branch -> branch.removeAll(common));
        BlockEncoder encoder = new BlockEncoder(blocks.getFirst().getStore(), afterPosition);
        common.forEach(encoder::add);
        commonBlock = encoder.finish(lastPosition);
        conflictPositions = branches.stream()
                .flatMap(List::stream)
                .map(RecordedOperation::position)
                .distinct()
                .sorted()
                .toList();
    }

    long getLastPosition() {
        return commonBlock.getLastPosition();
    }

    /** Returns the ascending positions at which the hubs differ. */
    List<Long> getConflictPositions() {
        return conflictPositions;
    }

    /** Returns the operations at those positions, of each distinct branch. */
    List<DecodedPage> createPages() {
        List<DecodedPage> pages = new ArrayList<>();
        for (List<RecordedOperation> branch : new LinkedHashSet<>(branches)) {
            int firstIndex = 0;
            int sizeBytes = 0;
            for (int endIndex = 1; endIndex <= branch.size(); endIndex++) {
                sizeBytes += OperationScanner.estimateSizeBytes(branch.get(endIndex - 1));
                if (sizeBytes >= MAX_PAGE_SIZE_BYTES || endIndex == branch.size()) {
                    pages.add(new DecodedPage(
                            LogPage.getDefaultInstance(),
                            commonBlock.getHeader(),
                            branch.subList(firstIndex, endIndex)));
                    firstIndex = endIndex;
                    sizeBytes = 0;
                }
            }
        }
        return pages;
    }

    /** Returns {@code history} as it will be once the conflicting operations are deleted. */
    ArchivedHistory excludeConflicts(ArchivedHistory history) {
        List<Extent> extents = new ArrayList<>(history.selectExtents(0, commonBlock.getAfterPosition()));
        extents.add(new Extent(commonBlock.getStore(), commonBlock.getAfterPosition(), getLastPosition(), commonBlock));
        extents.addAll(history.selectExtents(getLastPosition(), Long.MAX_VALUE));
        return new ArchivedHistory(history.storage(), extents);
    }

    /** Returns what {@code shard} has merged at the conflicting positions, which the history will no longer show. Blocking. */
    List<MergeRecord> createRecords(MergedBranches shard, ArchivedHistory history) throws IOException {
        List<MergeRecord> records = new ArrayList<>();
        records.add(MergeRecord.newBuilder()
                .setDeleted(listFingerprints(conflictPositions, branches.getFirst()))
                .build());
        for (MergedRange range : MergedRanges.listRanges(shard)) {
            List<Long> positions = conflictPositions.stream()
                    .filter(position -> isInRange(range, position))
                    .toList();
            if (!positions.isEmpty()) {
                long branchStart = history.findLaterBranchStart(range, positions.getFirst() - 1);
                records.add(MergeRecord.newBuilder()
                        .setAssumed(listFingerprints(positions, selectMergedBranch(range, branchStart)))
                        .build());
            }
        }
        return records;
    }

    /**
     * Returns the operations that the store's log had when {@code range} ended. An operation was rolled back by then if
     * another branch has a later one at the same or a lower position.
     */
    List<RecordedOperation> selectMergedBranch(MergedRange range, long laterBranchStart) {
        if (!MergedRanges.hasEndTime(range)) {
            return branches.getFirst();
        }
        List<Set<RecordedOperation>> branchSets =
                branches.stream().map(Set::copyOf).toList();
        List<RecordedOperation> candidates = branches.stream()
                .flatMap(List::stream)
                .distinct()
                .filter(recorded -> isInRange(range, recorded.position())
                        && !MergedRanges.isRecordedAfter(range, recorded.recordedAtMs())
                        && !ReportedTerms.isRolledBack(range, recorded))
                .sorted(Comparator.comparingLong(RecordedOperation::position)
                        .thenComparingLong(recorded -> -recorded.recordedAtMs()))
                .toList();
        List<RecordedOperation> merged = new ArrayList<>();
        for (RecordedOperation recorded : candidates) {
            if (merged.isEmpty()
                    || recorded.recordedAtMs() > merged.getLast().recordedAtMs()
                    || branchSets.stream()
                            .anyMatch(branch -> branch.containsAll(List.of(merged.getLast(), recorded)))) {
                merged.add(recorded);
            }
        }
        return merged.isEmpty()
                ? branches.getFirst().stream()
                        .filter(recorded ->
                                recorded.position() <= laterBranchStart && !ReportedTerms.isRolledBack(range, recorded))
                        .toList()
                : merged;
    }

    private static boolean isInRange(MergedRange range, long position) {
        return position > range.getAfterPosition() && position <= range.getLastPosition();
    }

    private static MergedOperations listFingerprints(List<Long> positions, List<RecordedOperation> branch) {
        Map<Long, Long> fingerprintByPosition = branch.stream()
                .collect(Collectors.toMap(RecordedOperation::position, OperationFingerprints::computeFingerprint));
        MergedOperations.Builder operations = MergedOperations.newBuilder().addAllPositions(positions);
        positions.forEach(position ->
                operations.addFingerprints(fingerprintByPosition.getOrDefault(position, MergeExceptions.NO_OPERATION)));
        return operations.build();
    }
}
