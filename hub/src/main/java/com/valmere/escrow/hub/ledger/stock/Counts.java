package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.AddImportDependencies;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.CountReversal;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ImportStock;
import com.valmere.escrow.hub.wire.LaterFind;
import com.valmere.escrow.hub.wire.RecentCount;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.wire.CountDecision;
import com.valmere.escrow.protocol.wire.StockObservation;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies what stores learn about their shelves: counts, and goods that are found at a till.
 *
 * <p>An increase comes out of positive unlocated stock first, so that locating an imported item creates nothing. A
 * decrease first cancels negative unlocated stock, so that a loss is not deducted twice. The rest changes the balance.
 * Each count and find is evaluated against the record and the balance at its position in the store's log, so its effect
 * does not depend on how the log is split into reports.
 *
 * <p>After a restore, a count that the lost ledger had <em>decided</em> changes unlocated stock as it did there. Any other is
 * <em>provisional</em> while a store is replaying, and is evaluated again after each decided count of its item.
 */
public record Counts(
        Sessions sessions,
        RepeatedImports repeatedImports,
        Catalog catalog,
        StockRecords stockRecords,
        Adjustments adjustments,
        Refills refills,
        FoundLimitPublisher foundLimits,
        WatchedKeys watchedKeys,
        RecentCounts recentCounts,
        ProvisionalFinds provisionalFinds,
        CountDecisionLog decisionLog,
        OverrunListener overrunListener,
        Records records,
        Restores restores,
        Settings settings,
        LedgerClock clock) {
    private static final long CORRECTION_WINDOW_MS = 3_600_000;

    public interface OverrunListener {
        /** Runs once a correction has shown that a merged backlog of {@code session} oversold {@code quantity} units. */
        void claimOverrun(Item item, Session session, long quantity);
    }

    /**
     * @param revealsOverrun whether the decrease takes the balance further below zero than the debt that it restores
     * @param overrunByStore the parts of that overrun which backlogs caused after the corrected count
     */
    private record CountResult(
            long balanceChange, CountReversal reversal, boolean revealsOverrun, Map<Integer, Long> overrunByStore) {
        CountResult(long balanceChange, CountReversal reversal) {
            this(balanceChange, reversal, false, Map.of());
        }
    }

    /**
     * Applies a report's changes of the store's record, after its changes of the balance. Returns what counts added to
     * the record.
     *
     * @param debits receives the key and the quantity of each decrease that may have caused an overrun
     * @param oldPeakBalance the item's peak balance before the report
     */
    public long applyStockSums(
            Item item, Session session, KeySum sum, boolean isBacklog, LongList debits, long oldPeakBalance) {
        if (!settings.isAtLeast(FormatVersion.V3)) {
            return applyVersion2Sums(item, session, sum);
        }
        boolean isResynced = !session.isLive() && restores.isReplaying(session.getStore());
        long stockWithoutCounts = item.addStock(session, sum.stockChange);
        LaterFind oldState =
                isResynced ? createFind(item, session, 0, sum.stockChange) : LaterFind.getDefaultInstance();
        if (sum.isDelivered) {
            markStockedByStore(item);
            recentCounts.confirmStocking(item);
        }
        long oldUnlocated = sum.isCounted ? adjustments.getSettledUnlocated(item) : 0;
        long released = sum.released;
        long netChange = sum.stockChange;
        long peakBalance = oldPeakBalance;
        List<StockObservation> observations = new ArrayList<>(sum.listObservations());
        boolean hasOmittedRow = insertOmittedRow(item, session, observations);
        for (StockObservation observation : observations) {
            long laterChange = Quantities.add(
                    sum.stockChange - observation.getPriorStockChange(),
                    createClearedRecords().getRecordChange(item, session));
            long countId = computeCountId(observation);
            List<CountDecision> decisions = decisionLog.listLostDecisions(session, countId);
            if (!observation.getIsCount()) {
                if (decisions.isEmpty()) {
                    applyFind(item, session, observation.getQuantity(), laterChange, countId);
                } else {
                    long cancelled = repeatFind(item, session, observation.getQuantity(), laterChange, decisions);
                    netChange = Quantities.add(netChange, -cancelled);
                    debits.add(item.getKey());
                    debits.add(Math.max(0, cancelled));
                }
                createLostFinds().checkCopiedRevisions(item, session, countId);
                continue;
            }
            if (observation.getFollowsMovement()) {
                recentCounts.endCorrectionWindow(item, session);
            }
            peakBalance = Math.max(peakBalance, adjustments.getSettledBalance(item, session) - laterChange);
            List<CountResult> results = new ArrayList<>();
            long recordChange = Quantities.add(observation.getQuantity(), -getPriorRecord(item, session, laterChange));
            boolean isUncertain = hasOmittedRow || decisions.stream().anyMatch(CountDecision::getIsUncertain);
            long laterCountsChange = 0;
            if (!decisions.isEmpty() && isObsolete(item, session, decisions.getFirst(), recordChange)) {
                isUncertain = true;
                // The decisions of those counts are repeated, so their revision is still due.
                laterCountsChange = decisions.getFirst().getLaterCountsChange();
                decisions = List.of();
            } else if (!decisions.isEmpty()) {
                CountDecision original = decisions.getFirst();
                decisions = new ArrayList<>(decisions);
                decisions.set(0, removeOmittedRowRevisions(item, original));
                isUncertain |= !original.equals(decisions.getFirst());
            }
            results.add(applyCountToRecord(
                    item, session, observation, laterChange, isBacklog, decisions, laterCountsChange));
            RecentCount.Builder latest = isUncertain ? recentCounts.findLatestCount(item, session) : null;
            if (latest != null) {
                latest.setIsUncertain(true);
                CountDecisionLog.sendUncertainty(item, session, countId);
            }
            decisions.stream()
                    .skip(1)
                    .forEach(revision -> results.add(
                            new CountResult(revision.getUnlocatedChange(), CountReversal.getDefaultInstance())));
            for (CountResult result : results) {
                netChange = Quantities.add(netChange, result.balanceChange());
                long decrease = -result.balanceChange();
                CountReversal reversal = result.reversal();
                peakBalance = Adjustments.computeReversedPeak(peakBalance, reversal);
                if (decrease > reversal.getPeakDecrease()) {
                    // Credits that follow the count may reach the balance before its decrease does.
                    reversal = reversal.toBuilder()
                            .setPeakDecrease(decrease)
                            .setMinPeakBalance(peakBalance)
                            .build();
                }
                if (decrease > 0
                        && (result.revealsOverrun()
                                || (isBacklog && isImmediateDecrease(item, session, decrease, released)))) {
                    adjustments.applyCountDecreaseNow(item, session, decrease, countId, reversal);
                    result.overrunByStore()
                            .forEach((store, quantity) ->
                                    overrunListener.claimOverrun(item, sessions.get(store), quantity));
                    released = Math.max(0, released - decrease);
                    debits.add(item.getKey());
                    debits.add(decrease);
                } else {
                    adjustments.applyCount(item, session, result.balanceChange(), countId, reversal);
                }
                countId++;
            }
            reviseProvisionalCounts(item, session, decisions);
        }
        createClearedRecords().reviseRow(item, session);
        if (!sum.isCounted || observations.stream().anyMatch(StockObservation::getPrecedesMovement)) {
            recentCounts.endCorrectionWindow(item, session);
        }
        if (sum.stockChange
                != (observations.isEmpty() ? 0 : observations.getLast().getPriorStockChange())) {
            addRecordAfterFinds(item, session);
        }
        if (isResynced) {
            markUncertainCounts(item, session, -netChange);
            addResyncedChange(item, session, oldState);
        }
        if (isBacklog) {
            recentCounts.addLaterDebit(
                    item, session, -sum.stockChange, () -> adjustments.getSettledBalance(item, session));
            adjustments.addBacklogDebit(item, session, -sum.stockChange);
        }
        long uncoveredDecrease = isBacklog ? adjustments.applyUncoveredCountDecreases(item, session) : 0;
        if (uncoveredDecrease > 0) {
            debits.add(item.getKey());
            debits.add(uncoveredDecrease);
        }
        adjustments.listNegativeRecordsIfLocated(item, oldUnlocated);
        long stock = item.getStock(session);
        if (stock < 0) {
            stockRecords.listIfNegative(item, session, adjustments.getSettledUnlocated(item));
        }
        return Math.max(0, stock - stockWithoutCounts);
    }

    /**
     * Returns whether the first count of {@code observations} followed an import row that was not repeated after a restore. If so, inserts
     * a count of the record that its decision assumes. A correction of the row replaces it, and needs none.
     */
    private boolean insertOmittedRow(Item item, Session session, List<StockObservation> observations) {
        int index = 0;
        while (index < observations.size() && !observations.get(index).getIsCount()) {
            index++;
        }
        if (index == observations.size() || item.isCountedBy(session)) {
            return false;
        }
        StockObservation count = observations.get(index);
        List<CountDecision> decisions = decisionLog.listLostDecisions(session, computeCountId(count));
        if (decisions.isEmpty()
                || !decisions.getFirst().getFollowsCount()
                || decisions.getFirst().hasLaterCountsChange()) {
            return false;
        }
        observations.set(index, count.toBuilder().setFollowsMovement(true).build());
        observations.add(
                index,
                count.toBuilder()
                        .setQuantity(Quantities.add(
                                count.getQuantity(), -decisions.getFirst().getRecordChange()))
                        .setIdentityHash(~count.getIdentityHash())
                        .build());
        return true;
    }

    /** Returns {@code decision} without its revisions of other stores' import rows that were not repeated after a restore. */
    private CountDecision removeOmittedRowRevisions(Item item, CountDecision decision) {
        long unlocatedChange = decision.getUnlocatedChange();
        for (int index = 0;
                index < Math.min(decision.getRevisedRowStoresCount(), decision.getRevisedRowChangesCount());
                index++) {
            Session session = sessions.find(decision.getRevisedRowStores(index));
            if (session == null || !item.isCountedBy(session) || recentCounts.hasCountWithoutRow(item, session)) {
                unlocatedChange = Quantities.add(unlocatedChange, -decision.getRevisedRowChanges(index));
            }
        }
        return decision.toBuilder().setUnlocatedChange(unlocatedChange).build();
    }

    /**
     * Returns whether {@code decision} assumes another state than this ledger's. An import row or a salvaged operation may precede the count,
     * or the one that it corrects, in only one of the two ledgers.
     */
    private boolean isObsolete(Item item, Session session, CountDecision decision, long recordChange) {
        RecentCount.Builder corrected =
                decision.hasLaterCountsChange() ? recentCounts.findLatestCount(item, session) : null;
        return decision.getRecordChange() != recordChange
                || (corrected != null
                        && corrected.getIsProvisional()
                        && !corrected.getIsRow()
                        && !RecentCounts.isUnchanged(corrected));
    }

    /**
     * Identifies the count or find among its store's by what both a report and the archive say of it. Returns 0 if its time is
     * unknown, or if it is a salvage's replay, whose effect adds to that of the original count.
     */
    private static long computeCountId(StockObservation count) {
        return count.getRecordedAtMs() == 0 || count.getReplayedSinceMs() != 0
                ? 0
                : new Fingerprint()
                        .addLong(count.getKey())
                        .addLong(count.getRecordedAtMs())
                        .addLong(count.getQuantity())
                        .addLong(count.getIdentityHash())
                        .getValue();
    }

    /** Cancels the found units that the ledger included before the {@code laterChange} of the record, and keeps the rest. */
    private void applyFind(Item item, Session session, long quantity, long laterChange, long decisionId) {
        LaterFind find = createFind(item, session, quantity, laterChange);
        long cancelled = FindRevisions.computeCancellation(find);
        stockRecords.addBookedFind(item, session, quantity);
        stockRecords.addKeptFind(item, session, quantity - cancelled);
        adjustments.cancelAccountedFind(item, session, cancelled);
        adjustments.decideFind(item, session, decisionId, find);
        recentCounts.addLaterFind(item, find);
        if (decisionLog.mayLackDecidedCounts()) {
            provisionalFinds.addFind(item, find, decisionId, false);
        }
    }

    /** A revision of the store's finds affects other stores' later finds only while its record is negative. */
    private void addRecordAfterFinds(Item item, Session session) {
        if (stockRecords.getFoundStock(item, session).getBooked() > 0) {
            recentCounts.addLaterFind(item, createFind(item, session, 0, 0));
        }
    }

    /** Returns a find of {@code quantity} with the state before the {@code laterChange} of the record. */
    private LaterFind createFind(Item item, Session session, long quantity, long laterChange) {
        long record = getPriorRecord(item, session, laterChange);
        // A negative record has used up as many unlocated units, by sales or by cancelled finds.
        long otherNegativeRecords = item.getNegativeStock() - Math.min(0, item.getStock(session));
        return LaterFind.newBuilder()
                .setStore(session.getStore())
                .setQuantity(quantity)
                .setPriorRecord(record)
                .setDecidedAtMs(clock.getWallTimeMs())
                .setPriorBalance(adjustments.getSettledBalance(item, session) - laterChange)
                .setUnusedUnlocated(Quantities.add(
                        adjustments.getSettledUnlocated(item), otherNegativeRecords + Math.min(0, record)))
                .build();
    }

    /** Returns the store's record before its {@code laterChange}, without the found units that have yet to be cancelled. */
    private long getPriorRecord(Item item, Session session, long laterChange) {
        return item.getStock(session) - laterChange - adjustments.getPendingCancellation(item, session);
    }

    /** Also repeats the lost ledger's revisions of the finds that this ledger has already merged. */
    public void addLostDecisions(AddImportDependencies command) {
        for (CountDecision decision : decisionLog.addLostDecisions(command)) {
            int store = decision.getFindingStore() == 0 ? command.getStore() : decision.getFindingStore();
            Session session = sessions.find(store);
            Item item = decisionLog.findItem(decision);
            if (session == null || item == null) {
                continue;
            }
            if (decision.getId() == LostFinds.computeMarkId(item)) {
                createLostFinds().markUncertain(item, session);
            } else if (decision.getFindId() != 0) {
                repeatFindRevisions(item, session);
                createLostFinds().checkRevision(item, session, decision, restores.isReplaying(store));
            }
        }
    }

    private LostFinds createLostFinds() {
        return new LostFinds(sessions, stockRecords, adjustments, recentCounts, provisionalFinds, decisionLog);
    }

    /** Repeats the missing revisions of the store's latest find, and of each find that preceded one of its provisional counts. */
    private void repeatFindRevisions(Item item, Session session) {
        LaterFind oldState = createFind(item, session, 0, 0);
        long oldBalance = item.getBalance();
        for (RecentCount.Builder count : recentCounts.listCounts(item)) {
            if (count.getStore() == session.getStore() && count.getIsProvisional()) {
                repeatRevisionsBeforeCount(item, session, count);
            }
        }
        List<CountDecision> revisions =
                decisionLog.listDecisionsFrom(session, adjustments.getNextFindDecisionId(item, session));
        if (!revisions.isEmpty()) {
            adjustments.repeatCancellations(item, session, 0, revisions);
            decisionLog.advanceLatestDecision(session.getStore(), revisions.getLast());
        }
        addResyncedChange(item, session, oldState);
        if (item.getBalance() < oldBalance && !restores.isReplaying(session.getStore())) {
            overrunListener.claimOverrun(item, session, oldBalance - item.getBalance());
        }
    }

    private void repeatRevisionsBeforeCount(Item item, Session session, RecentCount.Builder count) {
        List<CountDecision> revisions = decisionLog.listDecisionsFrom(session, count.getNextFindDecisionId());
        if (revisions.isEmpty()) {
            return;
        }
        long cancelled = adjustments.repeatCountedCancellations(item, session, revisions);
        decisionLog.advanceLatestDecision(session.getStore(), revisions.getLast());
        CountDecisionLog.sendRecordAmendment(item, session, count.getFirstDecisionId(), cancelled);
        count.clearNextFindDecisionId()
                .setRecordChange(Quantities.add(count.getRecordChange(), cancelled))
                .setPriorBalance(Quantities.add(count.getPriorBalance(), -cancelled));
        List<RecentCount.Builder> counts = recentCounts.listCountsSince(count);
        counts.stream().skip(1).forEach(later -> addToPriorState(later, -cancelled));
        reviseCounts(item, counts);
        if (recentCounts.indexWithheldGains(counts)) {
            watchedKeys.markForReview(item);
        }
    }

    /**
     * Runs {@code command}, an import or a hub adjustment. While a store is replaying, it may repeat one that preceded the provisional finds, so
     * its changes apply to their prior states.
     */
    public CommandResult.Builder observeHubChange(Supplier<CommandResult.Builder> command) {
        if (!decisionLog.mayLackDecidedCounts()) {
            return command.get();
        }
        return provisionalFinds.observeChange(command, decisionLog::getItem, (item, session) -> {
            LaterFind state = createFind(item, session, 0, 0);
            long waiting = adjustments.sumWaitingHubRemovals(item);
            return state.toBuilder()
                    .setPriorBalance(state.getPriorBalance() - waiting)
                    .setUnusedUnlocated(state.getUnusedUnlocated() - waiting)
                    .build();
        });
    }

    /** Passes the changes by {@code session} since {@code oldState} to other stores' provisional finds. */
    private void addResyncedChange(Item item, Session session, LaterFind oldState) {
        LaterFind newState = createFind(item, session, 0, 0);
        provisionalFinds.addResyncedChange(
                item,
                session,
                newState.getPriorBalance() - oldState.getPriorBalance(),
                newState.getUnusedUnlocated() - oldState.getUnusedUnlocated());
    }

    /** Applies a find as the lost ledger's {@code decisions} did, and returns the cancelled units. */
    private long repeatFind(
            Item item, Session session, long quantity, long laterChange, List<CountDecision> decisions) {
        createLostFinds()
                .addRepeatedFind(item, session, createFind(item, session, quantity, laterChange), decisions.getFirst());
        decisionLog.advanceLatestDecision(session.getStore(), decisions.getLast());
        if (decisions.getFirst().getIsUncertain()) {
            provisionalFinds.addFind(
                    item,
                    createFind(item, session, quantity, 0),
                    decisions.getFirst().getId(),
                    true);
        }
        stockRecords.addBookedFind(item, session, quantity);
        return adjustments.repeatCancellations(item, session, quantity, decisions);
    }

    /**
     * Sets the record to the count plus its {@code laterChange}. The result's change of the balance includes the store's
     * pending cancellations of finds.
     *
     * @param laterCountsChange that of the count's obsolete decision, which precedes its new evaluation
     */
    private CountResult applyCountToRecord(
            Item item,
            Session session,
            StockObservation observation,
            long laterChange,
            boolean isBacklog,
            List<CountDecision> decisions,
            long laterCountsChange) {
        long cancellation = adjustments.getPendingCancellation(item, session);
        RecentCount.Builder count = createCount(
                        item, session, observation.getQuantity(), laterChange, cancellation, isBacklog)
                .setRecordedAtMs(observation.getRecordedAtMs())
                .setDecisionId(computeCountId(observation))
                .setFollowsCount(item.isCountedBy(session))
                .setLaterCountsChange(laterCountsChange)
                .setIsProvisional(decisionLog.mayLackDecidedCounts());
        if (observation.hasMonotonicTime()) {
            count.setMonotonicTime(observation.getMonotonicTime());
        }
        addToPriorState(count, laterCountsChange);
        restorePriorState(item, count, decisions);
        if (count.getIsProvisional()
                && count.getDecisionId() != 0
                && cancellation == 0
                && recentCounts.hasCorrectableCount(item)) {
            count.setNextFindDecisionId(adjustments.getNextFindDecisionId(item, session))
                    .setFirstDecisionId(count.getDecisionId());
        }
        RecentCount.Builder previous = recentCounts.findLatestCount(item, session);
        if (previous != null && !isBacklog) {
            recentCounts.clearUncertainty(item, session);
        }
        if (!isBacklog) {
            provisionalFinds.clearUncertainty(item, session, decisionLog.mayLackDecidedCounts());
        }
        CountResult result;
        if (observation.getReplayedSinceMs() != 0) {
            result = replayCount(item, session, count, observation.getReplayedSinceMs());
        } else if (previous != null
                && isCorrection(count, previous)
                && (!RecentCounts.isUnchanged(previous) || mayRestoreFinds(count, previous))) {
            addToPriorState(previous, laterCountsChange);
            result = correctCount(item, session, count, previous);
        } else {
            result = addCount(item, session, count, previous);
        }
        long evaluatedChange = Quantities.add(result.balanceChange(), laterCountsChange);
        long balanceChange = count.getRecordChange() == 0
                        && cancellation == 0
                        && count.getNextFindDecisionId() == 0
                        && decisions.isEmpty()
                ? evaluatedChange
                : decideCount(item, session, count, evaluatedChange, decisions);
        if (count.getRecordChange() < 0 && balanceChange > evaluatedChange) {
            // The lost ledger has amended its decision.
            recentCounts.addUnappliedDecrease(item, session, balanceChange - evaluatedChange);
        }
        new CountEffects(records.file)
                .addEffect(RecentCount.newBuilder()
                        .setStore(session.getStore())
                        .setItemIndex(item.getIndex())
                        // A report of release 0.2.0 has no times.
                        .setRecordedAtMs(
                                observation.getRecordedAtMs() == 0
                                        ? clock.getWallTimeMs()
                                        : observation.getRecordedAtMs())
                        .setRecordChange(count.getRecordChange())
                        .setBalanceChange(balanceChange)
                        .setIsReplay(count.getIsReplay())
                        .build());
        item.addStock(session, count.getRecordChange() - cancellation);
        return new CountResult(
                Quantities.add(balanceChange, -cancellation),
                result.reversal().toBuilder()
                        .setIsCorrection(count.getIsCorrection())
                        .build(),
                result.revealsOverrun(),
                decisions.isEmpty() ? result.overrunByStore() : Map.of());
    }

    private static void addToPriorState(RecentCount.Builder count, long unlocatedChange) {
        count.setPriorBalance(Quantities.add(count.getPriorBalance(), unlocatedChange))
                .setPriorUnlocated(Quantities.add(count.getPriorUnlocated(), unlocatedChange));
    }

    /** Gives {@code count} the state that the lost ledger evaluated it against, if there are {@code decisions}. */
    private static void restorePriorState(Item item, RecentCount.Builder count, List<CountDecision> decisions) {
        if (decisions.isEmpty()) {
            return;
        }
        CountDecision last = decisions.getLast();
        long shortfall = Math.max(0, -last.getPriorBalance());
        count.setDecisionId(last.getId())
                .setDecidedAtMs(decisions.getFirst().getDecidedAtMs())
                .clearIsProvisional()
                .setIsUncertain(last.getIsUnsettled())
                .setPriorBalance(last.getPriorBalance())
                .setPriorUnlocated(last.getPriorUnlocated())
                .setPriorShortfall(shortfall)
                .setPriorDebt(Math.min(item.getDebt(), shortfall));
    }

    /** Returns the change of the balance by the first of {@code decisions}. Without any, it decides on {@code evaluatedChange}. */
    private long decideCount(
            Item item,
            Session session,
            RecentCount.Builder count,
            long evaluatedChange,
            List<CountDecision> decisions) {
        long balanceChange = evaluatedChange;
        if (!decisions.isEmpty()) {
            balanceChange =
                    Quantities.add(count.getRecordChange(), decisions.getFirst().getUnlocatedChange());
        } else {
            decisionLog.sendDecision(item, session, count, Quantities.add(balanceChange, -count.getRecordChange()));
        }
        if (balanceChange != count.getRecordChange() && count.getDecisionId() != 0) {
            item.setFlag(Escrow.Flag.UNLOCATED_CHANGED_BY_COUNT, true);
        }
        return balanceChange;
    }

    /** Any of three clocks may show that little time has passed, so that a jump or a skew of one has no effect. */
    private static boolean isCorrection(RecentCount.Builder count, RecentCount.Builder previous) {
        return count.getRecordedAtMs() != 0
                && previous.getRecordedAtMs() != 0
                && previous.getStock() == count.getStock() - count.getRecordChange()
                && (isInCorrectionWindow(previous.getRecordedAtMs(), count.getRecordedAtMs())
                        || isInCorrectionWindow(previous.getMergedAtMs(), count.getMergedAtMs())
                        || (previous.getMonotonicTime().getTermStartMs()
                                        == count.getMonotonicTime().getTermStartMs()
                                && isInCorrectionWindow(
                                        previous.getMonotonicTime().getTimeMs(),
                                        count.getMonotonicTime().getTimeMs())));
    }

    /**
     * Returns whether correcting {@code previous}, which changed nothing, may restore a find. Such a count needs no repair, so it is not
     * corrected across hub adjustments.
     */
    private boolean mayRestoreFinds(RecentCount.Builder count, RecentCount.Builder previous) {
        List<RecentCount.Builder> counts = recentCounts.listCountsSince(previous);
        return count.getRecordChange() >= 0
                && counts.stream().anyMatch(other -> other.getLaterFindsCount() > 0)
                && CountRevisions.sumAdjustments(counts, count.getPriorUnlocated()) == 0;
    }

    private void addRecentCount(Item item, Session session, RecentCount.Builder count) {
        if (count.getRecordChange() == 0
                && (!count.getIsProvisional() || count.getNextFindDecisionId() != 0)
                && count.getDecidedAtMs() == 0) {
            recentCounts.addUnchangedCount(
                    item, count, stockRecords.getFoundStock(item, session).getBooked() > 0);
        } else {
            recentCounts.addCount(count.build());
        }
    }

    private static boolean isInCorrectionWindow(long previousTimeMs, long timeMs) {
        return previousTimeMs != 0 && timeMs != 0 && Math.abs(timeMs - previousTimeMs) <= CORRECTION_WINDOW_MS;
    }

    /** Applies a count that corrects none. */
    private CountResult addCount(
            Item item, Session session, RecentCount.Builder count, RecentCount.@Nullable Builder previous) {
        CountReversal.Builder reversal = CountReversal.newBuilder();
        RecentCount.Builder changed = previous == null ? null : recentCounts.findLatestChangedCount(item, session);
        if (changed != null) {
            // The gain may have been mistyped, and must then not raise the default oversell limit.
            reversePeak(reversal, changed, Math.min(-count.getRecordChange(), changed.getBalanceChange()));
        }
        count.setBalanceChange(evaluateCount(count));
        if (withholdsForOverrun(count)) {
            watchedKeys.markForReview(item);
        }
        recentCounts.endCorrectionWindow(item, session);
        addRecentCount(item, session, count.setEndsLaunch(stocksItem(count) && item.isLaunch()));
        beginCount(item, session, stocksItem(count), 0);
        return new CountResult(count.getBalanceChange(), reversal.build());
    }

    /** Gives {@code previous} the quantity of {@code count}, and evaluates it and the item's later counts again. */
    private CountResult correctCount(
            Item item, Session session, RecentCount.Builder count, RecentCount.Builder previous) {
        count.setIsCorrection(true);
        createLostFinds().prepareCorrection(item, count, previous);
        // The prior state of a count that follows a decided correction already reflects it.
        List<RecentCount.Builder> revisedCounts = recentCounts.listCountsSince(previous).stream()
                .filter(other -> other == previous || !RecentCounts.precedesCount(count, other))
                .toList();
        long adjusted = CountRevisions.sumAdjustments(revisedCounts, count.getPriorUnlocated());
        if (count.getRecordChange() < 0 && count.getStock() < previous.getPriorShortfall() - previous.getPriorDebt()) {
            // The overrun ended only through the mistyped quantity.
            previous.clearIsOverrunSettled();
        }
        long oldBalanceChange = previous.getBalanceChange();
        boolean includesLoss = -adjusted > recentCounts.sumCorrectableGains(item);
        long oldLaterChange = sumLaterCountChanges(revisedCounts);
        FindRevisions finds = new FindRevisions(count.getDecidedAtMs());
        long[] oldChanges = revisedCounts.stream()
                .mapToLong(RecentCount.Builder::getBalanceChange)
                .toArray();
        long difference = CountRevisions.correctFirstCount(revisedCounts, count.getRecordChange(), finds);
        for (int index = 1; index < oldChanges.length; index++) {
            RecentCount.Builder later = revisedCounts.get(index);
            if (later.getIsRow() && later.getBalanceChange() != oldChanges[index]) {
                count.addRevisedRowStores(later.getStore())
                        .addRevisedRowChanges(Quantities.add(later.getBalanceChange(), -oldChanges[index]));
            }
        }
        previous.setRecordedAtMs(count.getRecordedAtMs())
                .setMergedAtMs(count.getMergedAtMs())
                .setMonotonicTime(count.getMonotonicTime());
        long repaired = computeRepair(count, previous, adjusted, difference, oldBalanceChange);
        boolean wasGainInPossibleRepair = previous.getIsGainInPossibleRepair();
        long maxRepair = difference;
        if (includesLoss && difference < 0 && repaired < difference) {
            // The size of a repair beside a real loss is unknown, so a lower count must not raise the balance.
            maxRepair = repaired;
            repaired = difference;
            previous.setIsGainInPossibleRepair(true);
        }
        long possibleRepair = clampTowardZero(
                adjusted - repaired,
                Quantities.add(previous.getPossibleRepair(), (wasGainInPossibleRepair ? 0 : maxRepair) - repaired));
        previous.setAdjustedBeforeCorrection(adjusted - repaired).setPossibleRepair(possibleRepair);
        long returned = Quantities.add(difference, -count.getRecordChange());
        // A decrease that stopped at zero has left its units unlocated, unless hub adjustments have removed them.
        long gain = Quantities.add(difference - repaired, finds.sumRecordDifferences());
        long unapplied = CountRevisions.takeUnappliedDecreases(
                revisedCounts,
                adjusted < 0 ? Math.min(gain, count.getPriorUnlocated() + returned - repaired) : gain,
                finds);
        count.setLaterCountsChange(
                Quantities.add(count.getLaterCountsChange(), sumLaterCountChanges(revisedCounts) - oldLaterChange));
        if (recentCounts.indexWithheldGains(revisedCounts)) {
            watchedKeys.markForReview(item);
        }
        long oldBalance = adjustments.getSettledBalance(item, session);
        applyFindRevisions(item, finds, count);
        long balance = Quantities.add(
                count.getPriorBalance(), Math.max(0, adjustments.getSettledBalance(item, session) - oldBalance));
        long unlimitedChange = difference - repaired - unapplied;
        Map<Integer, Long> overrunByStore = new LinkedHashMap<>();
        long oldShortfall = CountRevisions.reviseLaterDebits(revisedCounts, 0, new LinkedHashMap<>());
        long shortfall = CountRevisions.reviseLaterDebits(revisedCounts, difference, overrunByStore);
        long debt = computeRestoredDebt(
                item, previous, oldShortfall - previous.getPriorShortfall(), shortfall - previous.getPriorShortfall());
        long balanceChange = Math.max(unlimitedChange, -Math.max(0, Quantities.add(balance, shortfall)));
        recentCounts.addUnappliedDecrease(item, session, balanceChange - unlimitedChange);
        if (count.getDecidedAtMs() == 0) {
            // Later credits have repaid any debt beyond the corrected shortfall.
            // A repeated decision overrides balanceChange.
            debt = Math.min(debt, Math.max(0, -Quantities.add(balance, balanceChange)));
        }
        CountReversal.Builder reversal = CountReversal.newBuilder().setDebt(balanceChange < 0 ? debt : 0);
        reversePeak(reversal, previous, -difference);

        boolean stocksItem = balanceChange > 0 && revisedCounts.stream().anyMatch(Counts::stocksItem);
        if (stocksItem && (item.isLaunch() || recentCounts.isStockingReversible(item))) {
            previous.setEndsLaunch(true);
        }
        beginCount(item, session, stocksItem, 0);
        if (difference < 0 && recentCounts.isStockingUndone(item)) {
            foundLimits.publishAfter(item, () -> item.setFlag(Escrow.Flag.STOCKED_BY_STORE, false));
        }
        boolean revealsOverrun = balanceChange < 0 && balance + balanceChange < -reversal.getDebt();
        return new CountResult(balanceChange, reversal.build(), revealsOverrun, overrunByStore);
    }

    /** Returns the change of the balance by all but the first of {@code counts}, without the import rows. */
    private static long sumLaterCountChanges(List<RecentCount.Builder> counts) {
        return counts.stream()
                .skip(1)
                .filter(count -> !count.getIsRow())
                .mapToLong(RecentCount.Builder::getBalanceChange)
                .reduce(0, Quantities::add);
    }

    /**
     * Returns the debt that a correction restores: that before {@code corrected}, and the compensated overrun of later backlogs that an
     * earlier correction has repaid.
     */
    private static long computeRestoredDebt(
            Item item, RecentCount.Builder corrected, long oldOverrun, long newOverrun) {
        long priorOverrun = corrected.getPriorShortfall() - corrected.getPriorDebt();
        long compensated = item.getCompensated() - corrected.getPriorCompensated() - priorOverrun;
        long repaid = Math.min(compensated, newOverrun) - oldOverrun;
        return corrected.getPriorDebt() + (repaid > 0 ? Math.min(item.getDebt(), oldOverrun) + repaid : 0);
    }

    /**
     * Returns the part of {@code adjusted}, the sum of the hub adjustments since {@code corrected}, that has repaired it. They are a repair
     * if they equal the correction's {@code difference}, undo the count's {@code oldBalanceChange}, or remove units that only it provided.
     */
    private static long computeRepair(
            RecentCount.Builder count,
            RecentCount.Builder corrected,
            long adjusted,
            long difference,
            long oldBalanceChange) {
        boolean exceedsStock =
                -adjusted > Math.max(0, Quantities.add(corrected.getPriorBalance(), corrected.getBalanceChange()))
                        && count.getPriorBalance() + difference < 0;
        if (Long.signum(adjusted) != Long.signum(difference)
                || !(adjusted == difference || adjusted == -oldBalanceChange || exceedsStock)) {
            return 0;
        }
        // The rest may repair other stores' counts. Those may also have located the adjustments' units.
        return clampTowardZero(Math.max(adjusted, Math.min(difference, -oldBalanceChange)), count.getPriorUnlocated());
    }

    /**
     * A resync revises a find by its decisions, so a decided {@code count} must not revise it too. It only cancels the finds without such a
     * decision, and marks the item as uncertain: the lost revision's quantities and ids are unknown.
     */
    private void applyFindRevisions(Item item, FindRevisions finds, RecentCount.Builder count) {
        finds.getRecordDifferences().forEach((store, recordDifference) -> {
            boolean isRepeated = count.getDecidedAtMs() != 0
                    && decisionLog.hasLostDecisionSince(store, item.getKey(), count.getDecidedAtMs());
            long difference = isRepeated ? finds.getLaterDifference(store) : recordDifference;
            if (difference == 0) {
                return;
            }
            if (count.getDecidedAtMs() == 0) {
                stockRecords.setCorrectingStore(item, sessions.get(store), count.getStore());
            } else {
                createLostFinds().markUncertain(item, sessions.get(store));
            }
            if (difference < 0) {
                adjustments.cancelKeptFind(item, sessions.get(store), -difference);
            } else if (difference > 0 && count.getDecidedAtMs() == 0) {
                adjustments.restoreCancelledFind(item, sessions.get(store), difference);
            }
        });
    }

    /** Has {@code reversal} take a positive {@code gain}, which {@code previous} caused, out of the peak balance. */
    private void reversePeak(CountReversal.Builder reversal, RecentCount.Builder previous, long gain) {
        if (gain > 0) {
            reversal.setPeakDecrease(gain).setMinPeakBalance(previous.getPriorPeakBalance());
            CountRevisions.lowerPriorPeaks(recentCounts.listCountsSince(previous), gain);
        }
    }

    /**
     * Applies a salvage's replay of a count. It first undoes what the counts that it reverses did to the balance, and then to
     * unlocated stock.
     */
    private CountResult replayCount(Item item, Session session, RecentCount.Builder count, long replayedSinceMs) {
        long recordChange = count.getRecordChange();
        RecentCount reversed = new CountEffects(records.file)
                .sumReversedEffects(session.getStore(), item.getIndex(), replayedSinceMs, recordChange);
        long undone = clampTowardZero(-recordChange, reversed.getRecordChange());
        long undoneInBalance = clampTowardZero(undone, reversed.getBalanceChange());
        long unlocated = Quantities.add(count.getPriorUnlocated(), undone - undoneInBalance);
        long newChange = getBalanceChange(
                recordChange + undone, unlocated, count.getStock() - recordChange, count.getPriorBalance());
        count.setIsReplay(true)
                .setIsUncertain(recordChange + undone != 0
                        && new Version2Counts(records, catalog).mayLackEffects(replayedSinceMs))
                .setBalanceChange(Math.max(newChange - undoneInBalance, -Math.max(0, count.getPriorBalance())));
        recentCounts.endCorrectionWindow(item, session);
        recentCounts.addCount(count.clearRecordedAtMs().clearMergedAtMs().build());
        // Undoing a loss does not stock a flash sale's item.
        boolean stocksItem =
                stocksItem(count) && Quantities.add(reversed.getBalanceChange(), count.getBalanceChange()) > 0;
        if (stocksItem) {
            recentCounts.confirmStocking(item);
        }
        beginCount(item, session, stocksItem, 0);
        return new CountResult(count.getBalanceChange(), CountReversal.getDefaultInstance());
    }

    /** Returns the value of {@code ItemView.uncertain_adjustment}. */
    public long computeUncertainAdjustment(Item item) {
        return recentCounts.computeUncertainAdjustment(item, adjustments.getSettledUnlocated(item));
    }

    /**
     * Returns whether a partitioned store's {@code decrease} must not wait. A waiting removal stops at a balance of zero, which
     * would hide the overrun of the store's later sales.
     */
    private boolean isImmediateDecrease(Item item, Session session, long decrease, long released) {
        return decrease > adjustments.getSettledBalance(item, session) || decrease <= released;
    }

    /** Evaluates only the last count and the finds after it, at the end of the report. */
    private long applyVersion2Sums(Item item, Session session, KeySum sum) {
        stockRecords.addReportedChange(item, session, sum.stockChange);
        if (sum.isDelivered) {
            markStockedByStore(item);
        }
        long change = sum.isCounted ? sum.countedStock - item.getStock(session) : 0;
        if (sum.isCounted) {
            beginCount(item, session, change > 0, sum.found - sum.uncountedFound);
            long balanceChange = getBalanceChange(change, adjustments.getSettledUnlocated(item));
            item.addStock(session, change);
            adjustments.applyCount(item, session, balanceChange);
        }
        if (sum.uncountedFound > 0) {
            stockRecords.addBookedFind(item, session, sum.uncountedFound);
            adjustments.cancelFind(item, session, sum.uncountedFound);
        }
        return Math.max(0, change);
    }

    /** Applies each row as a count at its store's merged position, unless that store has counted the item before. */
    public CommandResult.Builder importStock(ImportStock command, Predicate<Session> awaitsFinalReport) {
        List<Item> items = new ArrayList<>(command.getSkusCount());
        for (String sku : command.getSkusList()) {
            Item item = catalog.findItem(sku);
            if (item == null) {
                return Results.of(CommandResult.Status.STATUS_NOT_FOUND).setDetail(sku);
            }
            items.add(item);
        }
        refills.rebalancer().postponeRestockPasses();
        IntSortedSet skippedStores = new IntAVLTreeSet();
        int appliedCount = 0;
        int countedBeforeCount = 0;
        long totalNewStock = 0;
        Fingerprint rowHash = new Fingerprint().addText("stock");
        boolean hasRepeatableRow = false;
        for (int row = 0; row < items.size(); row++) {
            Session session = sessions.find(command.getStores(row));
            if (session != null
                    && clearsRetiredRecord(session, command.getQuantities(row))
                    && !awaitsFinalReport.test(session)) {
                totalNewStock = Quantities.add(totalNewStock, importRow(items.get(row), session, 0));
                appliedCount++;
                hasRepeatableRow = true;
            } else if (session == null || !acceptsImport(session)) {
                skippedStores.add(command.getStores(row));
            } else if (items.get(row).isCountedBy(session)) {
                countedBeforeCount++;
            } else {
                totalNewStock =
                        Quantities.add(totalNewStock, importRow(items.get(row), session, command.getQuantities(row)));
                appliedCount++;
                rowHash.addLong(session.getStore())
                        .addLong(items.get(row).getKey())
                        .addLong(command.getQuantities(row));
            }
        }
        records.addImport(
                FeedEntry.AppliedImport.Subject.SUBJECT_STOCK,
                appliedCount,
                totalNewStock,
                hasRepeatableRow ? 0 : rowHash.getValue());
        return Results.ofImport(appliedCount + countedBeforeCount, appliedCount).addAllSkippedStores(skippedStores);
    }

    /** A row that waited for a partitioned store would overwrite what that store has received and sold meanwhile. */
    private boolean acceptsImport(Session session) {
        if (!settings.isAtLeast(FormatVersion.V3)) {
            return session.acceptsGrants() && session.hasStockRecords();
        }
        // A store that is new, restarted or upgraded gets all its records with its first reply.
        return !session.isRetiring()
                && (session.hasStockRecords()
                        || session.getEpoch() == 0
                        || Generations.isFencedEpoch(session.getEpoch())
                        || repeatedImports.hasUpgradedStore(session));
    }

    private ClearedRecords createClearedRecords() {
        return new ClearedRecords(records.file, adjustments, stockRecords);
    }

    /** A retired store cannot count, so only an import can clear its records. */
    private boolean clearsRetiredRecord(Session session, long quantity) {
        return settings.isAtLeast(FormatVersion.V3) && session.isRetired() && quantity == 0;
    }

    /**
     * Returns the new stock. It counts as imported, because a feed entry for each of 65 million rows would be kept
     * permanently. A flash sale's gain is an adjustment instead, because imported stock ends a launch irreversibly.
     */
    private long importRow(Item item, Session session, long quantity) {
        OptionalLong replacedRecord = repeatedImports.findReplacedRecord(item, session);
        long record = replacedRecord.orElse(item.getStock(session));
        boolean restatesRecord = settings.isAtLeast(FormatVersion.V3) && (record != 0 || item.isCarriedBy(session));
        long change = quantity - record;
        long oldUnlocated = adjustments.getSettledUnlocated(item);
        long balanceChange = getBalanceChange(change, oldUnlocated);
        boolean stocksItem = change > 0;
        boolean isFlashSale = false;
        long countId = 0;
        List<CountDecision> decisions = List.of();
        if (settings.isAtLeast(FormatVersion.V3)) {
            RecentCount.Builder count = createCount(item, session, quantity, item.getStock(session) - record, 0, false)
                    .setRecordedAtMs(clock.getWallTimeMs())
                    .setIsRow(true)
                    .setIsProvisional(decisionLog.isRowProvisional());
            long id = new Fingerprint().addLong(item.getKey()).addLong(quantity).getValue();
            // A repeated row meets the same state as the original, unless it follows a count or depends on the balance.
            if (item.hasFlag(Escrow.Flag.UNLOCATED_CHANGED_BY_COUNT) || record != 0) {
                count.setDecisionId(session.hasStockRecords() ? id : 0);
            }
            if (!session.isRetired()) {
                countId = id;
            } else if (record != 0 && replacedRecord.isEmpty()) {
                // A retired store's row can apply twice, but only a merge makes its record nonzero again.
                countId = new Fingerprint()
                        .addLong(id)
                        .addLong(session.getMergedPosition())
                        .addLong(record)
                        .getValue();
            }
            decisions = decisionLog.listLostDecisions(session, id);
            restorePriorState(item, count, decisions);
            count.setBalanceChange(evaluateCount(count));
            balanceChange = decideCount(item, session, count, count.getBalanceChange(), decisions);
            stocksItem = stocksItem(count.setBalanceChange(balanceChange));
            createClearedRecords().addRow(item, session, count);
            isFlashSale = stocksItem
                    && item.isAdjusted()
                    && item.getImported() == 0
                    && (item.isLaunch() || recentCounts.isStockingReversible(item));
            addRecentCount(item, session, count.setEndsLaunch(isFlashSale && item.isLaunch()));
        }
        beginCount(item, session, stocksItem, 0);
        if (restatesRecord) {
            stockRecords.replaceRecord(item, session, record, change);
        } else {
            stockRecords.correctRecord(item, session, change);
        }
        long newStock = isFlashSale ? 0 : Math.max(0, balanceChange);
        item.addImported(newStock);
        item.addBalance(newStock, clock.getElapsedMs());
        if ((replacedRecord.isPresent() || !decisions.isEmpty()) && balanceChange < 0) {
            // A waiting removal would stop at zero, because the units that it removes are not merged yet.
            adjustments.applyCountDecreaseNow(
                    item, session, -balanceChange, countId, CountReversal.getDefaultInstance());
        } else {
            adjustments.applyCount(
                    item, session, balanceChange - newStock, countId, CountReversal.getDefaultInstance());
        }
        decisions.stream()
                .skip(1)
                .forEach(revision -> applyRevision(item, session, revision.getUnlocatedChange(), revision.getId()));
        adjustments.listNegativeRecordsIfLocated(item, oldUnlocated);
        watchedKeys.touchIfNeeded(item);
        if (session.acceptsGrants()) {
            refills.grantOwnGoods(item, session, change);
        } else if (quantity > 0) {
            // The store's next fence cancels this empty grant, and so refills the slice.
            session.getDirectives().addStandbyGrant(item.getKey(), 0);
        }
        return newStock;
    }

    /** Runs the steps of a count that precede the change of the stock record. */
    private void beginCount(Item item, Session session, boolean stocksItem, long unrecordedFound) {
        if (stocksItem) {
            markStockedByStore(item);
        }
        refills.rebalancer().markRestocked(item);
        refills.requestPassIfPlanned(item);
        adjustments.dropFindCancellations(item, session);
        stockRecords.finishCount(item, session, unrecordedFound);
    }

    /** Returns the part of a count's {@code change} of the record that {@code unlocated} does not absorb. */
    private static long getBalanceChange(long change, long unlocated) {
        return change - clampTowardZero(unlocated, change);
    }

    /**
     * Also leaves out what would repay the debt of a negative {@code balance} only by raising a negative {@code record} to
     * 0. An empty shelf shows no new goods, so those units become negative unlocated stock.
     */
    private static long getBalanceChange(long change, long unlocated, long record, long balance) {
        long gainUpToZero = getBalanceChange(Math.clamp(-record, 0, Math.max(0, change)), unlocated);
        long debtInRecords = Math.min(0, unlocated) - balance;
        return getBalanceChange(change, unlocated) - Math.clamp(debtInRecords, 0, gainUpToZero);
    }

    /** Returns the change of the balance that follows from the quantity of {@code count} and the state before it. */
    static long evaluateCount(RecentCount.Builder count) {
        return evaluateCount(count, getEffectiveBalance(count));
    }

    /** Returns the balance before {@code count}, without the part of a shortfall for which it withholds nothing. */
    static long getEffectiveBalance(RecentCount.Builder count) {
        return Math.max(
                count.getPriorBalance(),
                count.getIsOverrunSettled() ? -count.getPriorDebt() : -count.getPriorShortfall());
    }

    private static long evaluateCount(RecentCount.Builder count, long balance) {
        long record = count.getStock() - count.getRecordChange();
        return Math.max(
                getBalanceChange(count.getRecordChange(), count.getPriorUnlocated(), record, balance),
                -Math.max(0, balance));
    }

    /** Returns whether {@code count} withholds a part of its gain for an overrun that has no compensation yet. */
    static boolean withholdsForOverrun(RecentCount.Builder count) {
        return !count.getIsReplay()
                && count.getDecidedAtMs() == 0
                && evaluateCount(count, Math.max(count.getPriorBalance(), -count.getPriorDebt()))
                        != count.getBalanceChange();
    }

    /**
     * Releases what the item's counts withheld for an overrun, as far as that has ended without a compensation. No backorder
     * will take those units. Returns whether counts still withhold any.
     */
    public boolean releaseWithheldGains(Item item, boolean hasClaims) {
        if (!recentCounts.hasWithheldGains(item)) {
            return false;
        }
        if (hasClaims || item.getOverrun() > 0) {
            return true;
        }
        for (RecentCount.Builder count : recentCounts.listCounts(item)) {
            if (withholdsForOverrun(count)) {
                long debt = Quantities.add(count.getPriorDebt(), item.getCompensated() - count.getPriorCompensated());
                long addedDebt = Math.min(debt, count.getPriorShortfall()) - count.getPriorDebt();
                count.setIsOverrunSettled(true)
                        .setPriorDebt(count.getPriorDebt() + addedDebt)
                        .setPriorCompensated(count.getPriorCompensated() + addedDebt);
                reviseCounts(item, recentCounts.listCountsSince(count));
            }
        }
        item.repayDebt();
        return false;
    }

    /** Evaluates the provisional counts again, after the count of {@code session} that has {@code decisions}. */
    private void reviseProvisionalCounts(Item item, Session session, List<CountDecision> decisions) {
        long change =
                decisions.stream().mapToLong(CountDecision::getUnlocatedChange).reduce(0, Quantities::add);
        if (change == 0) {
            return;
        }
        List<RecentCount.Builder> counts = recentCounts.listCounts(item).stream()
                .filter(count -> count.getIsProvisional() && count.getStore() != session.getStore())
                .toList();
        if (!counts.isEmpty()) {
            counts.forEach(count -> count.setPriorUnlocated(Quantities.add(count.getPriorUnlocated(), change)));
            if (counts.stream()
                    .anyMatch(count -> !count.getIsReplay() && evaluateCount(count) != count.getBalanceChange())) {
                reviseCounts(item, counts);
            }
            if (recentCounts.indexWithheldGains(counts)) {
                watchedKeys.markForReview(item);
            }
        }
    }

    /**
     * Marks the provisional counts whose effect the balance has limited, or would have if the resynced {@code debit} of {@code
     * session} had preceded them.
     */
    private void markUncertainCounts(Item item, Session session, long debit) {
        for (RecentCount.Builder count : recentCounts.listCounts(item)) {
            if (!count.getIsProvisional() || count.getIsUncertain()) {
                continue;
            }
            if (count.getStore() != session.getStore() && debit > 0) {
                count.setResyncedDebit(Quantities.add(count.getResyncedDebit(), debit));
            }
            long minBalance = Quantities.add(count.getPriorBalance(), -count.getResyncedDebit());
            if (evaluateCount(count, minBalance)
                    != getBalanceChange(count.getRecordChange(), count.getPriorUnlocated())) {
                count.setIsUncertain(true);
                CountDecisionLog.sendUncertainty(item, sessions.get(count.getStore()), count.getDecisionId());
            }
        }
    }

    /** Applies the difference that a change of their prior state makes to {@code counts}, as a revision of the first. */
    private void reviseCounts(Item item, List<RecentCount.Builder> counts) {
        long difference = CountRevisions.correctFirstCount(counts, 0, null);
        RecentCount.Builder first = counts.getFirst();
        Session session = sessions.get(first.getStore());
        first.setDecisionId(CountDecisionLog.getRevisionId(first.getDecisionId()));
        decisionLog.sendDecision(item, session, first, difference);
        applyRevision(item, session, difference, first.getDecisionId());
    }

    private void applyRevision(Item item, Session session, long difference, long decisionId) {
        adjustments.applyCount(item, session, difference, decisionId, CountReversal.getDefaultInstance());
        if (difference > 0) {
            refills.rebalancer().markRestocked(item);
            refills.requestPassIfPlanned(item);
        }
    }

    /** Locating units or counting an empty shelf does not stock a flash sale's item. */
    static boolean stocksItem(RecentCount.Builder count) {
        return count.getBalanceChange() > 0 && count.getStock() > 0;
    }

    /** Returns a count of {@code stock} with the state before it. The record and the balance already have its {@code laterChange}. */
    private RecentCount.Builder createCount(
            Item item, Session session, long stock, long laterChange, long cancellation, boolean isBacklog) {
        long record = Quantities.add(item.getStock(session) - laterChange, -cancellation);
        long balance = adjustments.getSettledBalance(item, session) - laterChange;
        // Only a backlog's waiting decreases can take the balance below zero.
        long shortfall = Math.max(0, isBacklog ? -balance : laterChange - item.getBalance());
        return RecentCount.newBuilder()
                .setStore(session.getStore())
                .setItemIndex(item.getIndex())
                .setLedgerIndex(clock.getLedgerIndex())
                .setMergedAtMs(isBacklog ? 0 : clock.getWallTimeMs())
                .setStock(stock)
                .setRecordChange(Quantities.add(stock, -record))
                .setPriorBalance(balance)
                .setPriorUnlocated(adjustments.getSettledUnlocated(item))
                .setPriorPeakBalance(adjustments.getSettledPeakBalance(item))
                .setPriorShortfall(shortfall)
                .setPriorCompensated(item.getCompensated())
                .setPriorDebt(Math.min(item.getDebt(), shortfall));
    }

    /** Clamps {@code value} to the range between 0 and {@code bound}, which may be negative. */
    static long clampTowardZero(long value, long bound) {
        return Math.clamp(value, Math.min(0, bound), Math.max(0, bound));
    }

    private void markStockedByStore(Item item) {
        refills.rebalancer().markRestocked(item);
        if (!item.hasFlag(Escrow.Flag.STOCKED_BY_STORE)) {
            foundLimits.publishAfter(item, () -> item.setFlag(Escrow.Flag.STOCKED_BY_STORE, true));
        }
    }
}
