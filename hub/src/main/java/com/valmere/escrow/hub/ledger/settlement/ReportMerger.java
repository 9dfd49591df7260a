package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.accounts.BalanceBlocks;
import com.valmere.escrow.hub.ledger.accounts.Intents;
import com.valmere.escrow.hub.ledger.allocation.Borrows;
import com.valmere.escrow.hub.ledger.allocation.Denials;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.common.SaleRanges;
import com.valmere.escrow.hub.ledger.common.StormDetector;
import com.valmere.escrow.hub.ledger.common.WorkCounts;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.session.ShardQuota;
import com.valmere.escrow.hub.ledger.session.StoreQuotas;
import com.valmere.escrow.hub.ledger.session.UndoLog;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.SalePositions;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Merges stores' reports. A report applies only if it starts at the session's cursor, and the same command moves the
 * cursor, so a repeated report has no effect.
 */
public record ReportMerger(
        EscrowTable table,
        Sessions sessions,
        SessionCommands sessionCommands,
        Restores restores,
        Intents intents,
        SumApplier.Parts parts,
        Borrows borrows,
        Denials denials,
        Settlement settlement,
        FoundLimitPublisher foundLimits,
        WatchedKeys watchedKeys,
        Records records,
        StoreQuotas quotas,
        ShardQuota shardQuota,
        LedgerClock clock,
        StormDetector stormDetector,
        WorkCounts workCounts) {

    /** Returns false for a report that {@link #merge} would ignore, and for one that only renews a lease. */
    public boolean changesState(Report report) {
        Session session = sessions.find(report.getStore());
        return session != null
                && isAcceptable(report, session)
                && (report.getEndPosition() != report.getStartPosition()
                        || (!report.getIsPartial() && !isRenewal(report, session)));
    }

    public CommandResult.Builder merge(Report report) {
        Session session = sessions.find(report.getStore());
        if (session == null) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        if (!changesState(report)) {
            return Results.ofOk();
        }
        Optional<String> defect = ReportValidator.findDefect(report, session, table, false);

        if (defect.isPresent()) {
            return Results.ofConflict(defect.get());
        }
        List<Report> reports = new ArrayList<>(session.getFragments().listPredecessors(report));
        reports.add(report);
        long growthBytes = quotas.estimateGrowthBytes(reports, session);
        Optional<String> excess =
                quotas.findExcess(session, growthBytes).or(() -> shardQuota.findExcess(session, report));
        if (excess.isPresent()) {
            if (session.isLive()) {
                sessionCommands.expireSession(session);
            }
            return Results.ofConflict(excess.get());
        }
        shardQuota.recordReport(session, report);
        stormDetector.addBacklogKeys(report.getIsPartial() ? report.getSums().getKeyCount() : 0);
        if (KeyRangeSums.hasNextFragment(report)) {
            session.getFragments().setReports(reports);
            return Results.ofOk();
        }
        session.getFragments().setReports(List.of());
        reports.forEach(session.getReportCursor()::stageReport);
        session.getReportCursor().getSequences().addTills(report.getTillsList());
        updateUndoLog(session, reports);
        session.getMemory().reserveBytes(growthBytes);
        if (!report.getIsPartial()) {
            int oldBalanceCount = table.getBalanceCount();
            boolean hasUnversionedBlocks = report.getEpoch() == session.getEpoch() && !session.keepsBlockVersions();
            boolean hadBlockSupport = FormatFeature.BALANCE_OPERATIONS.isSupportedBy(session.getFormatVersion());
            session.recordStatus(report, table.getItemCount());
            if (!hadBlockSupport && FormatFeature.BALANCE_OPERATIONS.isSupportedBy(session.getFormatVersion())) {
                intents.getBlocks().sendEarlierBlocks(session);
            }
            mergeStagedReports(session, report);
            if (hasUnversionedBlocks && session.keepsBlockVersions()) {
                sessionCommands.catalog().sendBlockVersions(session);
            }
            session.getMemory()
                    .chargeBytes((long) (table.getBalanceCount() - oldBalanceCount) * StoreQuotas.BALANCE_SIZE_BYTES);
        }
        return Results.ofOk();
    }

    /** Only the report in which {@link FinalReports} defers a store's claims has sums without covering a position. */
    static boolean isDeferredClaim(Report report) {
        return report.getStartPosition() == report.getEndPosition();
    }

    private void updateUndoLog(Session session, List<Report> reports) {
        UndoLog undoLog = session.getReportCursor().getUndoLog();
        reports.forEach(undoLog::addReport);
        undoLog.removeThrough(getConfirmedPosition(reports.getLast()));
        shardQuota.truncateUndoLog(session);
    }

    /** A store of version 3 confirms nothing, so the shard keeps no undo log for it. */
    private static long getConfirmedPosition(Report report) {
        return FormatFeature.FINGERPRINT_CHAIN.isSupportedBy(report.getFormatVersion())
                ? report.getConfirmedPosition()
                : Long.MAX_VALUE;
    }

    private static boolean isAcceptable(Report report, Session session) {
        return !session.awaitsReset()
                && session.getReportCursor().isContinuedBy(report)
                && session.getFragments().accepts(report)
                && (report.getIsPartial() || isUnfenced(report, session));
    }

    private static boolean isUnfenced(Report report, Session session) {
        return report.getEpoch() > session.getEpoch() || (report.getEpoch() == session.getEpoch() && session.isLive());
    }

    private static boolean isRenewal(Report report, Session session) {
        return report.getEpoch() == session.getEpoch()
                && session.getCursor() == session.getMergedPosition()
                && report.getAppliedDirective() <= session.getDirectives().getAppliedNumber()
                && report.getBorrowsCount() == 0
                && session.hasStockRecords()
                && session.hasStatusOf(report)
                && !session.getReportCursor().getUndoLog().hasEntryThrough(getConfirmedPosition(report));
    }

    void mergeStagedReports(Session session, Report lastReport) {
        if (!session.hasStockRecords()) {
            parts.stock().sendAllRecords(session);
        }
        long startPosition = session.getMergedPosition();
        List<Report> reports = session.takeStagedReports();
        boolean isNewEpoch = lastReport.getEpoch() > session.getEpoch();

        sessionCommands.acknowledgeDirectives(session, lastReport.getAppliedDirective(), parts.refills());
        if (isNewEpoch) {
            restores.getReconnections().recordReconnection(session);
            sessionCommands.catalog().recordUnappliedBlocks(session);
        }
        SessionCommands.Fence fence =
                isNewEpoch ? sessionCommands.fenceSession(session, lastReport.getEpoch()) : SessionCommands.Fence.NONE;

        SumApplier applier = applySums(session, reports, isNewEpoch);
        LongSortedSet claimedKeys = applier.getOverdrawnKeys();
        if (isNewEpoch) {
            watchedKeys.touchHeldBy(session);
            claimedKeys.addAll(watchedKeys.getTouched());
            sessionCommands.sendFenceDirectives(session, lastReport.getCatalogSize(), fence);
        }
        foundLimits.catchUp(session);
        claimedKeys.forEach(key -> settlement.openClaimIfInDeficit(table.get(key), session));

        if (session.hasOpenClaims()) {
            boolean isConnected = !isNewEpoch && session.getMode() == SessionMode.SESSION_MODE_CONNECTED;
            // A forced retirement takes a store's slices, even if it is connected.
            SalePositions positions = SaleRanges.createRange(
                    startPosition, session.getMergedPosition(), !isConnected || session.isRetired());
            applier.forEachDebit((key, spent, writtenOff) -> settlement.addDebit(
                    key, session, spent, writtenOff, isConnected && !claimedKeys.contains(key), positions));
            applier.forEachUnitsInHand((key, quantity) -> settlement.addUnitsInHand(key, session, quantity));
            applier.forEachUnsettledDebit((key, quantity) -> settlement.raiseSpending(key, session, quantity));
        }
        for (Report report : reports) {
            report.getIntentsList().forEach(intent -> intents.decideIntent(intent, session));
            report.getSupplierChargesList().forEach(charge -> addCharge(session, charge));
        }
        lastReport.getBorrowsList().forEach(borrow -> addBorrow(session, borrow));
        // Otherwise, after a recovery that lapses once, each slice that the cut emptied would be refilled only by a
        // borrow.
        fence.cancelledKeys().forEach(key -> repeatCancelledWork(table.get(key), session));
        if (isNewEpoch) {
            parts.refills().rebalancer().requestPassesAfterFence(session);
            restores.recordEpoch(session);
        }
        sessions.markForReview(session);
    }

    private SumApplier applySums(Session session, List<Report> reports, boolean isNewEpoch) {
        SumApplier applier = new SumApplier(parts, session, isNewEpoch);
        for (int i = 0; i < reports.size(); i++) {
            KeySums sums = reports.get(i).getSums();
            applier.beginReport(reports.get(i));
            applier.applyWithGrants(sums, i == reports.size() - 1, isDeferredClaim(reports.get(i)));
            workCounts.add(WorkCounts.Kind.MERGED_ENTRY, sums.getKeyCount());
            stormDetector.addBacklogKeys(isNewEpoch ? sums.getKeyCount() : 0);
        }
        return applier;
    }

    private void repeatCancelledWork(Escrow escrow, Session session) {
        if (escrow instanceof Item item) {
            parts.refills().refillSlice(item, session);
            if (item.mayHaveStandby()) {
                parts.refills().requestGroupPassIfPlanned(item, session);
            }
        } else {
            // A card's payment has ended with the cut, whereas its issue is answered only now.
            if (escrow.isAccount()
                    || intents.listUnacknowledgedIssues(session).stream()
                            .anyMatch(issue -> issue.getKey() == escrow.getKey())) {
                parts.refills().refillSlice(escrow, session);
            }
            parts.refills().balanceSlices().restoreReserve(escrow, session);
        }
    }

    private void addCharge(Session session, SupplierCharge charge) {
        records.actions.addChargeOnce(session.getStore(), charge);
    }

    /** Shrinks the borrow to the balance. A prefetch that would add nothing is denied, so that the store stops asking. */
    private void addPrefetch(Escrow escrow, Session session, Borrow borrow) {
        long quantity = Math.min(borrow.getQuantity(), escrow.getBalance());
        parts.refills().balanceSlices().prefetchHolds().countPrefetch(escrow.getKey(), session.getStore());
        // A demotion in flight empties an exclusive part that looks sufficient.
        long exclusive =
                session.getDirectives().hasRecallOrDemotion(escrow.getKey()) ? 0 : escrow.getExclusive(session);
        if (quantity > exclusive && parts.refills().balanceSlices().hasCapacityFor(escrow, session)) {
            borrows.queueBorrow(
                    session, borrow.toBuilder().setQuantity(quantity).build());
            watchedKeys.markForReview(escrow);
        } else {
            denials.denyPrefetch(escrow, session, borrow.getQuantity());
        }
    }

    private void addBorrow(Session session, Borrow borrow) {
        workCounts.add(WorkCounts.Kind.BORROW, 1);
        Escrow escrow = table.find(borrow.getKey());
        if (escrow == null || escrow.hasFlag(Escrow.Flag.PARKED)) {
            denials.denyUnknownKey(borrow.getKey(), session);
        } else if (BalanceBlocks.isBlocked(escrow)
                && (!intents.getBlocks().sendBlock(escrow.getKey(), session) || borrow.getIsPrefetch())) {
            denials.denyUnknownKey(borrow.getKey(), session);
        } else if (borrow.getIsPrefetch()) {
            addPrefetch(escrow, session, borrow);
        } else if (borrow.getQuantity() > 0) {
            if (Keys.isGiftCard(escrow.getKey())) {
                restores.getReconnections().requestConfirmation(session);
            }
            borrows.queueBorrow(session, borrow);
            watchedKeys.markForReview(escrow);
        }
    }
}
