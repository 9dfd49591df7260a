package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.accounts.Accounts;
import com.valmere.escrow.hub.ledger.allocation.Borrows;
import com.valmere.escrow.hub.ledger.allocation.Denials;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.common.StormDetector;
import com.valmere.escrow.hub.ledger.common.WorkCounts;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.session.ShardQuota;
import com.valmere.escrow.hub.ledger.session.StoreQuotas;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import it.unimi.dsi.fastutil.longs.LongSet;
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
        Accounts accounts,
        SumApplier.Parts parts,
        Borrows borrows,
        Denials denials,
        Settlement settlement,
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
                && !accounts.hasUndecidableSignup(report)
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
        Optional<String> defect = ReportValidator.findDefect(report, session, table);
        if (defect.isEmpty() && parts.counts().settings().isAtLeast(FormatVersion.V3)) {
            defect = ReportValidator.findVersion3Defect(report, table);
        }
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
        if (parts.counts().settings().isAtLeast(FormatVersion.V3)) {
            session.getReportCursor().getSequences().addTills(report.getTillsList());
        }
        session.reserveMemory(growthBytes);
        if (!report.getIsPartial()) {
            int oldBalanceCount = table.getBalanceCount();
            mergeStagedReports(session, report);
            session.chargeMemory((long) (table.getBalanceCount() - oldBalanceCount) * StoreQuotas.BALANCE_SIZE_BYTES);
        }
        return Results.ofOk();
    }

    /**
     * Merges what is known of a lost store, and restarts its session in {@code epoch}. The intents of {@code
     * finalReport} were accepted; staged ones are dropped, because no till learned their result.
     *
     * @param keepsSlices whether a log that is not merged yet may have spent the store's slices
     * @return the defect of an invalid {@code finalReport}, which changes nothing
     */
    Optional<String> mergeFinalReport(Session session, Report finalReport, long epoch, boolean keepsSlices) {
        Optional<String> defect = ReportValidator.findDefect(finalReport, session, table);
        if (defect.isPresent()) {
            return defect;
        }
        finalReport.getIntentsList().forEach(intent -> accounts.replayIntent(intent, session));
        session.getReportCursor().stageReport(finalReport);
        List<Report> reports = session.takeStagedReports();
        LongSet deferredKeys = parts.counts().adjustments().listDeferredKeys(session);
        SumApplier applier = new SumApplier(parts, session, true);
        for (Report report : reports) {
            applier.applyWithoutGrants(report.getSums(), isDeferredClaim(report));
            report.getSupplierChargesList().stream()
                    .filter(charge -> !records.actions.hasVersion1Charge(session.getStore(), charge.getPosition()))
                    .forEach(charge -> addCharge(session, charge));
        }
        sessionCommands.restartSession(session, epoch, parts.counts().settings());
        if (!keepsSlices) {
            sessionCommands
                    .dropSlices(session, true)
                    .forEach(key -> parts.refills().deferRefill(key, session));
        }
        if (!keepsSlices) {
            parts.counts().adjustments().retryDeferredCancellations(deferredKeys);
        }
        stageOverdrafts(session, sumDebits(reports, applier));
        if (session.isRetired()) {
            // No new store will send the report that opens the claims.
            mergeStagedReports(session, Report.newBuilder().setEpoch(epoch).build());
        }
        return defect;
    }

    /** Returns the spending of {@code reports} by key. From format version 3, later credits lower it, at most to 0. */
    private Long2LongMap sumDebits(List<Report> reports, SumApplier applier) {
        Long2LongMap debitsByKey = new Long2LongOpenHashMap();
        LongLongBiConsumer addDebit =
                (key, debit) -> debitsByKey.put(key, Math.max(0, Quantities.add(debitsByKey.get(key), debit)));
        if (parts.counts().settings().isAtLeast(FormatVersion.V3)) {
            applier.forEachDebit(addDebit);
        } else {
            reports.forEach(report -> KeySumsReader.forEach(
                    report.getSums(), sum -> addDebit.accept(sum.key, Quantities.add(sum.spent, sum.overdraft))));
        }
        return debitsByKey;
    }

    /**
     * Defers the claims for {@code debitsByKey} to the new store's first report, by staging each overdrawn key's spending as
     * an overdraft with an equal credit. Other stores that are rebuilt meanwhile may bring the missing credits.
     */
    private void stageOverdrafts(Session session, Long2LongMap debitsByKey) {
        KeySumsBuilder overdrafts = new KeySumsBuilder();
        debitsByKey.forEach((key, debits) -> {
            if (debits > 0 && table.get(key).getPool() < 0) {
                overdrafts.addOverdraft(key, debits);
                overdrafts.addCredited(key, debits);
                overdrafts.addUnsold(key, Keys.isItem(key) ? debits : 0);
            }
        });
        session.getReportCursor()
                .stageReport(Report.newBuilder()
                        .setStartPosition(session.getCursor())
                        .setEndPosition(session.getCursor())
                        .setSums(overdrafts.build())
                        .build());
    }

    /** Only the report of {@link #stageOverdrafts} has sums without covering a position. */
    private static boolean isDeferredClaim(Report report) {
        return report.getStartPosition() == report.getEndPosition();
    }

    private static boolean isAcceptable(Report report, Session session) {
        return startsAtCursor(report, session)
                && session.getFragments().accepts(report)
                && (report.getIsPartial() || isUnfenced(report, session));
    }

    private static boolean startsAtCursor(Report report, Session session) {
        return report.getStartPosition() == session.getCursor();
    }

    private static boolean isUnfenced(Report report, Session session) {
        return report.getEpoch() > session.getEpoch() || (report.getEpoch() == session.getEpoch() && session.isLive());
    }

    private static boolean isRenewal(Report report, Session session) {
        return report.getEpoch() == session.getEpoch()
                && session.getCursor() == session.getMergedPosition()
                && report.getAppliedDirective() <= session.getDirectives().getAppliedNumber()
                && report.getBorrowsCount() == 0
                && !lacksStockRecords(report, session);
    }

    private static boolean lacksStockRecords(Report report, Session session) {
        return report.getFormatVersion() > FormatVersion.V1 && !session.hasStockRecords();
    }

    private void mergeStagedReports(Session session, Report lastReport) {
        if (lacksStockRecords(lastReport, session)) {
            parts.counts().stockRecords().sendAllRecords(session);
        }
        List<Report> reports = session.takeStagedReports();
        boolean isNewEpoch = lastReport.getEpoch() > session.getEpoch();
        // The fence and the sums may leave the store without the slices that it held during its cut.
        LongSet deferredKeys = isNewEpoch ? parts.counts().adjustments().listDeferredKeys(session) : LongSet.of();
        sessionCommands.acknowledgeDirectives(
                session, lastReport.getAppliedDirective(), parts.counts().settings(), parts.refills());
        if (isNewEpoch && parts.counts().settings().isAtLeast(FormatVersion.V3)) {
            sessionCommands.catalog().recordUnappliedBlocks(session);
        }
        LongList cancelledKeys =
                isNewEpoch ? sessionCommands.fenceSession(session, lastReport.getEpoch()) : LongList.of();

        SumApplier applier = applySums(session, reports, isNewEpoch);
        LongSortedSet claimedKeys = applier.getOverdrawnKeys();
        if (isNewEpoch) {
            watchedKeys.touchHeldBy(session);
            claimedKeys.addAll(watchedKeys.getTouched());
            sessionCommands.sendFenceDirectives(
                    session, lastReport.getCatalogSize(), parts.counts().settings());
        }
        parts.counts().foundLimits().catchUp(session);
        claimedKeys.forEach(key -> settlement.openClaimIfInDeficit(table.get(key), session));
        if (isNewEpoch) {
            parts.counts().adjustments().retryDeferredCancellations(deferredKeys);
        }

        if (session.hasOpenClaims()) {
            applier.forEachDebit((key, quantity) -> settlement.addSpending(key, session, quantity));
        }
        for (Report report : reports) {
            report.getIntentsList().forEach(intent -> accounts.decideIntent(intent, session));
            report.getSupplierChargesList().forEach(charge -> addCharge(session, charge));
        }
        lastReport.getBorrowsList().forEach(borrow -> addBorrow(session, borrow));
        // Otherwise, after a recovery that lapses once, each slice that the cut emptied would be refilled only by a
        // borrow.
        cancelledKeys.forEach(key -> repeatCancelledWork(table.get(key), session));
        if (isNewEpoch && parts.counts().settings().isAtLeast(FormatVersion.V3)) {
            parts.refills().requestPassesAfterFence(table, session);
        }
        sessions.markForReview(session);
    }

    private SumApplier applySums(Session session, List<Report> reports, boolean isNewEpoch) {
        SumApplier applier = new SumApplier(parts, session, isNewEpoch);
        for (int i = 0; i < reports.size(); i++) {
            KeySums sums = reports.get(i).getSums();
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
            if (parts.counts().settings().isAtLeast(FormatVersion.V3)) {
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
        } else if (borrow.getIsPrefetch()) {
            addPrefetch(escrow, session, borrow);
        } else if (borrow.getQuantity() > 0) {
            borrows.queueBorrow(session, borrow);
            watchedKeys.markForReview(escrow);
        }
    }
}
