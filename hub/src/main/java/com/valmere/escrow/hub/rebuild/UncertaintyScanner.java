package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.ReportedTerm;
import com.valmere.escrow.hub.wire.UncertainIdentities;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the operations of the history for which only an estimate says whether one shard has merged them. A shard has sums,
 * so once the log that it merged is destroyed, nothing shows whether a till repeated another branch's request there.
 * Blocking; used for one rebuild.
 */
final class UncertaintyScanner {
    private static final int MAX_IDENTITY_COUNT = 1_000;

    private final MergedBranches shard;
    private final ArchivedHistory history;
    private final MergeExceptions exceptions;
    private final Set<Identity> identities = new LinkedHashSet<>();

    UncertaintyScanner(MergedBranches shard, ArchivedHistory history, MergeExceptions exceptions) {
        this.shard = shard;
        this.history = history;
        this.exceptions = exceptions;
    }

    /** @param isLost whether the archive has lost the end of {@code range} */
    void scanRange(MergedRange range, boolean isLost) throws IOException {
        if (exceptions.hasProof(range) && exceptions.mapAssumedPositions(range).isEmpty()) {
            return;
        }
        boolean hasOtherBranch = MergedRanges.hasEndTime(range) && addUnconfirmed(range);
        if (hasOtherBranch
                || isLost
                || range.getHasAssumptions()
                || range.getLastOperation().getPosition() < range.getLastPosition()) {
            addEarlierOperations(range);
        }
    }

    UncertainIdentities buildIdentities() {
        UncertainIdentities.Builder builder =
                UncertainIdentities.newBuilder().setIsTruncated(identities.size() > MAX_IDENTITY_COUNT);
        identities.stream()
                .limit(MAX_IDENTITY_COUNT)
                .forEach(identity -> builder.addTills(identity.till()).addSequences(identity.sequence()));
        return builder.build();
    }

    /** Adds the operations within {@code range} that may be on another branch, and returns whether there are any. */
    private boolean addUnconfirmed(MergedRange range) throws IOException {
        long confirmedPosition = ReportedTerms.findConfirmedPosition(range, history);
        history.scanOperations(confirmedPosition, range.getLastPosition(), this::addIdentity);
        boolean hasOtherBranch = confirmedPosition < range.getLastOperation().getPosition();
        // A hub may have continued a rolled-back branch with the merged one.
        for (ReportedTerm term : range.getTermsList()) {
            List<Long> positions = ReportedTerms.listRolledBackPositions(range, term, history);
            if (!positions.isEmpty()) {
                hasOtherBranch = true;
                history.scanOperations(term.getPreviousEvent().getPosition(), positions.getLast(), this::addIdentity);
            }
        }
        return hasOtherBranch;
    }

    /** Adds the operations that follow {@code range} in the history, although they were recorded before its end. */
    private void addEarlierOperations(MergedRange range) throws IOException {
        Map<Long, Long> assumedPositions = exceptions.mapAssumedPositions(range);
        long salvageStart = Generations.getSalvageStart(range.getLastPosition());
        history.scanOperations(
                range.getLastPosition(),
                salvageStart,
                recorded -> recorded.recordedAtMs() < range.getLastEvent().getRecordedAtMs() && addIdentity(recorded));
        for (Extent extent : history.selectExtents(salvageStart, Long.MAX_VALUE)) {
            if (Generations.isSalvagePosition(extent.lastPosition())
                    || !Generations.isSameGeneration(extent.afterPosition(), extent.lastPosition())) {
                history.storage().openExtent(extent, 0).forEachRemaining(recorded -> {
                    if (Generations.isSalvagePosition(recorded.position())
                            && isUncertain(range, recorded, assumedPositions)) {
                        addIdentity(recorded);
                    }
                });
            }
        }
    }

    private boolean isUncertain(MergedRange range, RecordedOperation salvaged, Map<Long, Long> assumedPositions) {
        Long position = assumedPositions.get(OperationFingerprints.computeFingerprint(salvaged));
        if (position == null) {
            return salvaged.recordedAtMs() <= MergedRanges.findEndTimeMs(shard, range);
        }
        return position == 0
                || range.getTermsCount() == 0
                || !ReportedTerms.isConfirmed(range, salvaged.withPosition(position));
    }

    /** Returns false once the set exceeds its limit. */
    private boolean addIdentity(RecordedOperation recorded) {
        if (identities.size() > MAX_IDENTITY_COUNT) {
            return false;
        }
        identities.add(recorded.request().identity());
        return true;
    }
}
