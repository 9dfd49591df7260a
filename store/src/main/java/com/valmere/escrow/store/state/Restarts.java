package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.RestartPointPage;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.wire.PendingIntent;
import com.valmere.escrow.store.wire.RestartPointPart;
import com.valmere.escrow.store.wire.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Decides whether a store may restart at a restart point, and what it keeps of its state. */
public final class Restarts {
    private Restarts() {}

    /** A store that has records accepts only a restart point that is meant for it, and that loses none of them. */
    public static boolean acceptsRestartPoint(StoreState state, RestartPoint offered) {
        return state.getSessions().stream().allMatch(session -> offered.getEpoch() > session.getEpoch())
                && (!state.hasConnected()
                        || (state.isLogFinal()
                                && offered.getTarget() == RestartPoint.Target.TARGET_RUNNING_STORE
                                && isCoveredBy(state, offered)));
    }

    /** Returns the whole restart point if {@code part} is its last. */
    static Optional<RestartPoint> addPart(StoreState state, RestartPointPart part) {
        RestartPointPage page = part.getPage();
        RestartPoint earlier = page.getFirstIndex() == 0 ? part.getHeader() : state.getPartialRestartPoint();
        if (!acceptsRestartPoint(state, part.getHeader())
                || !RestartPoints.getHeader(earlier).equals(part.getHeader())
                || RestartPoints.countElements(earlier) != page.getFirstIndex()) {
            return Optional.empty();
        }
        RestartPoint extended =
                earlier.toBuilder().mergeFrom(page.getElements()).build();
        state.setPartialRestartPoint(extended);
        return Optional.of(extended).filter(whole -> RestartPoints.countElements(whole) == page.getElementCount());
    }

    /** The history of another branch may end at the same position as this log. */
    private static boolean isCoveredBy(StoreState state, RestartPoint offered) {
        boolean isArchived = offered.getArchivedPosition() == state.getLog().getPosition();
        return state.isUpgraded()
                ? (isArchived && state.getDivergence().getLastPosition() == 0)
                        || state.getLog().isSalvagedBy(offered)
                : isArchived;
    }

    /** Returns the pending intents that a restart keeps. Those of an old copy are in doubt, so the salvage accepts them. */
    public static List<PendingIntent> listRetainedIntents(StoreState state) {
        return state.isAtLeast(FormatVersion.V3) && state.getDivergence().getLastPosition() == 0
                ? List.copyOf(state.getIntents().getIntents())
                : List.of();
    }

    /** Returns a state without slices or items that continues at {@code newRestartPoint}. It takes over the log. */
    static StoreState restartFrom(StoreState state, RestartPoint newRestartPoint) {
        EventLog log = state.getLog();
        boolean isOldCopy = state.getDivergence().getLastPosition() > 0;
        boolean isSoleBranch = state.isAtLeast(FormatVersion.V3)
                && log.hasSalvageStatement(newRestartPoint, RestartPoints::formatSoleBranchId);
        boolean hasOtherBranch =
                isOldCopy || (newRestartPoint.getArchivedPosition() != log.getPosition() && !isSoleBranch);
        boolean hasAllReversals = !hasOtherBranch
                || (state.isAtLeast(FormatVersion.V3)
                        && !isOldCopy
                        && log.hasSalvageStatement(newRestartPoint, RestartPoints::formatNoForeignReversalId));
        List<PendingIntent> allSalvagedIntents = new ArrayList<>(state.listSalvagedIntents());
        if (state.isAtLeast(FormatVersion.V3)
                && isOldCopy
                && log.hasSalvageStatement(newRestartPoint, RestartPoints::formatAcceptedDoubtsId)) {
            allSalvagedIntents.addAll(state.getIntents().getIntents());
        }
        if (state.isAtLeast(FormatVersion.V3)) {
            log.addForkedIdentities(newRestartPoint);
        }
        log.restartLog(newRestartPoint, state.getRetentionTimeMs(), state.isUpgraded(), !hasAllReversals);
        if (state.isAtLeast(FormatVersion.V3)) {
            newRestartPoint
                    .getIssueTillsList()
                    .forEach(issue -> log.reserveIdentity(new Identity(issue.getTill(), issue.getMaxSequence())));
        }
        StoreSnapshot.Builder retained = StoreSnapshot.newBuilder()
                .setRestartPoint(newRestartPoint.toBuilder()
                        .clearTills()
                        .clearPendingDeliveryLines()
                        .clearResolutionRanges()
                        .clearOpenOrders()
                        .clearLocallyBlockedKeys())
                .addAllLocallyBlockedKeys(newRestartPoint.getLocallyBlockedKeysList())
                .addAllOpenOrders(newRestartPoint.getOpenOrdersList())
                .addAllIntents(listRetainedIntents(state))
                .addAllBlockedBalanceKeys(state.getBlockedBalances().listKeys())
                .addAllSalvagedIntents(allSalvagedIntents)
                .addAllPendingDeliveryLines(
                        isSoleBranch && !hasOtherBranch && state.hasConnected()
                                ? state.getPendingDeliveries().getLines()
                                : listLinesAfterRestart(state, newRestartPoint));
        return state.createSuccessor(retained, newRestartPoint);
    }

    /** A restart point lacks the lines of deliveries that release 0.2.0 has pruned. */
    private static List<PendingDeliveryLine> listLinesAfterRestart(StoreState state, RestartPoint newRestartPoint) {
        return state.isAtLeast(FormatVersion.V3)
                ? state.getPendingDeliveries().mergeLines(newRestartPoint)
                : newRestartPoint.getPendingDeliveryLinesList();
    }
}
