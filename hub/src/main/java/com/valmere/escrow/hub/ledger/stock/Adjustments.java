package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.allocation.Grants;
import com.valmere.escrow.hub.ledger.allocation.Recalls;
import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.Supply;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.RestoreEvidence;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.AdjustmentRecord;
import com.valmere.escrow.hub.wire.BacklogDebit;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.CountReversal;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.FoundStockImage;
import com.valmere.escrow.hub.wire.LaterFind;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.CountDecision;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The corrections to an item's balance, which the feed records: an operator's, each applied once per item and
 * idempotency key, and those that follow from a store's count or find.
 *
 * <p>A removal waits until the grant rule would allow it or no live store holds a slice, so that no connected store can
 * sell what it removes. It records a physical loss, so it applies even if that leaves partitioned stores' slices
 * unbacked. The cancellation of a find is only an inference, so what the grant rule does not allow is deferred until a
 * store that holds the item reconnects.
 */
public final class Adjustments {
    /** Leaves room for stores' deliveries below {@link Quantities#LIMIT}, at which totals saturate. */
    private static final long MAX_ADJUSTED_TOTAL = Quantities.LIMIT / 2;

    private static final String COUNT_REASON = "count";
    private static final String CANCELLED_FIND_REASON = "found_cancelled";

    private final Catalog catalog;
    private final Refills refills;
    private final StockRecords stockRecords;
    private final RecentCounts recentCounts;
    private final FoundLimitPublisher foundLimits;
    private final Grants grants;
    private final WatchedKeys watchedKeys;
    private final Counts.OverrunListener overrunListener;
    private final Records records;
    private final RestoreEvidence restoreEvidence;
    private final Settings settings;
    private final LedgerClock clock;
    private final RecordTable<AdjustmentRecord> decidedAdjustments;
    private final RecordTable<CountDecision> appliedFindDecisions;
    private final Long2ObjectSortedMap<ArrayDeque<Adjustment>> waitingRemovals = new Long2ObjectAVLTreeMap<>();

    public Adjustments(
            Catalog catalog,
            Refills refills,
            StockRecords stockRecords,
            RecentCounts recentCounts,
            FoundLimitPublisher foundLimits,
            WatchedKeys watchedKeys,
            Counts.OverrunListener overrunListener,
            Records records,
            RestoreEvidence restoreEvidence,
            Settings settings,
            LedgerClock clock) {
        this.catalog = catalog;
        this.refills = refills;
        this.stockRecords = stockRecords;
        this.recentCounts = recentCounts;
        this.foundLimits = foundLimits;
        this.grants = refills.grants();
        this.watchedKeys = watchedKeys;
        this.overrunListener = overrunListener;
        this.records = records;
        this.restoreEvidence = restoreEvidence;
        this.settings = settings;
        this.clock = clock;
        this.decidedAdjustments = new RecordTable<>(records.file, "adjustments", AdjustmentRecord.parser());
        this.appliedFindDecisions = new RecordTable<>(records.file, "find-decisions", CountDecision.parser());
    }

    /** Returns the keys that a removal waits for. They get no grants meanwhile. */
    public LongSet getWaitingKeys() {
        return waitingRemovals.keySet();
    }

    public CommandResult.Builder adjustItem(Adjustment command) {
        Item item = catalog.findItem(command.getSku());
        if (item == null) {
            return Results.of(Status.STATUS_NOT_FOUND);
        }
        Adjustment adjustment =
                command.toBuilder().setSku(catalog.getLabel(item).getSku()).build();
        AdjustmentRecord earlier = findRecord(item.getKey(), adjustment);
        if (earlier != null) {
            return earlier.getAdjustment().equals(adjustment)
                    ? Results.of(earlier.getStatus()).setIsReplayed(true)
                    : Results.of(Status.STATUS_IDEMPOTENCY_CONFLICT);
        }
        if (exceedsMaxTotal(item, adjustment.getQuantity())) {
            return Results.ofConflict("quantity " + adjustment.getQuantity()
                    + " would take the item's balance or adjusted total beyond " + MAX_ADJUSTED_TOTAL);
        }
        if (adjustment.getQuantity() >= 0) {
            addStock(item, adjustment);
        } else {
            setStatus(item.getKey(), adjustment, Status.STATUS_PENDING);
            advanceRemovals(item);
        }
        watchedKeys.markForReview(item);
        AdjustmentRecord record = findRecord(item.getKey(), adjustment);
        return Results.of(record == null ? Status.STATUS_INSUFFICIENT_STOCK : record.getStatus());
    }

    private boolean exceedsMaxTotal(Item item, long quantity) {
        long total = quantity > 0 ? Math.max(item.getBalance(), item.getAdjusted()) : -item.getAdjusted();
        return settings.isAtLeast(FormatVersion.V3) && Math.abs(quantity) > MAX_ADJUSTED_TOTAL - total;
    }

    /** Changes the balance for a store's count. A decrease waits like any removal, and removes at most what is on hand. */
    void applyCount(Item item, Session session, long quantity) {
        applyCount(item, session, quantity, 0, CountReversal.getDefaultInstance());
    }

    /** @param countId the value of {@code Adjustment.count_id} */
    void applyCount(Item item, Session session, long quantity, long countId, CountReversal reversal) {
        if (quantity > 0) {
            applyAdjustment(item, createCountAdjustment(item, session, quantity, countId, reversal));
        } else if (quantity < 0) {
            queueRemoval(item, createCountAdjustment(item, session, quantity, countId, reversal));
        } else {
            applyReversal(item, reversal);
        }
    }

    /** Removes found units from the balance, to the extent that the ledger already included them. */
    void cancelFind(Item item, Session session, long quantity) {
        queueRemoval(item, createStoreAdjustment(item, session, CANCELLED_FIND_REASON, -quantity));
    }

    /** Removes {@code quantity} found units that the ledger included at the find's log position. */
    void cancelAccountedFind(Item item, Session session, long quantity) {
        if (quantity > 0) {
            Adjustment removal = createStoreAdjustment(item, session, CANCELLED_FIND_REASON, -quantity);
            queueRemoval(item, removal.toBuilder().setIsAccounted(true).build());
        }
    }

    /** Like {@link #cancelAccountedFind}, for found units that have stayed in the balance. */
    void cancelKeptFind(Item item, Session session, long maxQuantity) {
        cancelAccountedFind(item, session, stockRecords.removeKeptFind(item, session, maxQuantity));
        sendFindDecision(item, session, getNextFindDecisionId(item, session), 0, getPendingCancellation(item, session));
    }

    /** Keeps up to {@code maxQuantity} more found units. It withdraws pending cancellations, and then reverses applied ones. */
    void restoreCancelledFind(Item item, Session session, long maxQuantity) {
        long pending =
                removePendingCancellations(item, session) + stockRecords.removeUnappliedCancellation(item, session);
        long withdrawn = Math.min(maxQuantity, pending);
        long reversed = Math.clamp(getUnkeptFinds(item, session) - pending, 0, maxQuantity - withdrawn);
        long decisionId = getNextFindDecisionId(item, session);
        applyCancellation(item, session, -reversed, decisionId);
        cancelAccountedFind(item, session, pending - withdrawn);
        stockRecords.addKeptFind(item, session, withdrawn + reversed);
        sendFindDecision(item, session, decisionId, -reversed, pending - withdrawn);
        watchedKeys.markForReview(item);
    }

    /** Returns their total, for which the caller must account. */
    private long removePendingCancellations(Item item, Session session) {
        long pending = getPendingCancellation(item, session);
        dropFindCancellations(item, session);
        stockRecords.addDeferredFind(
                item, session, -stockRecords.getFoundStock(item, session).getDeferred());
        return pending;
    }

    /** Returns the units that the store has found since its last count, and that do not stay in the balance. */
    private long getUnkeptFinds(Item item, Session session) {
        FoundStockImage found = stockRecords.getFoundStock(item, session);
        return found.getBooked() - found.getKept();
    }

    long getNextFindDecisionId(Item item, Session session) {
        return CountDecisionLog.getRevisionId(
                stockRecords.getFoundStock(item, session).getDecisionId());
    }

    /** Returns the keys of the items with a deferred cancellation that the slices of {@code session} may have limited. */
    public LongSet listDeferredKeys(Session session) {
        LongSet keys = new LongOpenHashSet();
        stockRecords.forEachDeferredFind((item, _) -> {
            if (item.isCarriedBy(session) || session.holdsSlice(item)) {
                keys.add(item.getKey());
            }
        });
        return keys;
    }

    /** Queues the deferred cancellations of the items with {@code keys} again. */
    public void retryDeferredCancellations(LongSet keys) {
        stockRecords.forEachDeferredFind((item, found) -> {
            if (keys.contains(item.getKey())) {
                Session session = grants.sessions().get(found.getStore());
                stockRecords.addDeferredFind(item, session, -found.getDeferred());
                cancelAccountedFind(item, session, found.getDeferred());
            }
        });
    }

    /** Applies a count's decrease without waiting, and even below zero. The caller must claim the overrun. */
    void applyCountDecreaseNow(Item item, Session session, long quantity, long countId, CountReversal reversal) {
        applyAdjustment(item, createCountAdjustment(item, session, -quantity, countId, reversal));
        watchedKeys.markForReview(item);
    }

    /**
     * Applies the waiting decreases of the store's counts if its later operations have left too little for them, because
     * stopping at zero would hide an overrun. Returns their total, which the caller must claim.
     */
    long applyUncoveredCountDecreases(Item item, Session session) {
        ArrayDeque<Adjustment> removals = waitingRemovals.get(item.getKey());
        if (removals == null || getSettledBalance(item, session) >= 0) {
            return 0;
        }
        Predicate<Adjustment> isStoreCount =
                removal -> removal.getStore() == session.getStore() && !isFindCancellation(removal);
        long total = sumWaitingRemovals(item, isStoreCount);
        removals.stream().filter(isStoreCount).forEach(removal -> applyAdjustment(item, removal));
        removals.removeIf(isStoreCount);
        watchedKeys.markForReview(item);
        return total;
    }

    /** Adds a backlog's net debit {@code quantity} to other stores' waiting corrections, if the balance no longer covers them. */
    void addBacklogDebit(Item item, Session session, long quantity) {
        ArrayDeque<Adjustment> removals = waitingRemovals.get(item.getKey());
        if (removals == null || quantity == 0 || (quantity > 0 && getSettledBalance(item, session) >= 0)) {
            return;
        }
        for (int remainingCount = removals.size(); remainingCount > 0; remainingCount--) {
            Adjustment.Builder removal = removals.removeFirst().toBuilder();
            if (removal.getReversal().getIsCorrection() && removal.getStore() != session.getStore()) {
                mergeBacklogDebit(item, removal.getReversalBuilder(), session.getStore(), quantity);
            }
            removals.addLast(removal.build());
        }
    }

    private static void mergeBacklogDebit(Item item, CountReversal.Builder reversal, int store, long quantity) {
        if (reversal.getBacklogDebitsCount() == 0) {
            reversal.setPriorCompensated(item.getCompensated());
        }
        long total = quantity;
        for (int index = reversal.getBacklogDebitsCount() - 1; index >= 0; index--) {
            if (reversal.getBacklogDebits(index).getStore() == store) {
                total = Quantities.add(total, reversal.getBacklogDebits(index).getQuantity());
                reversal.removeBacklogDebits(index);
            }
        }
        if (total > 0) {
            reversal.addBacklogDebitsBuilder().setStore(store).setQuantity(total);
        }
    }

    /** Returns the store's found units that have yet to be cancelled. */
    long getPendingCancellation(Item item, Session session) {
        return Quantities.add(
                stockRecords.getFoundStock(item, session).getDeferred(),
                sumWaitingRemovals(
                        item, removal -> isFindCancellation(removal) && removal.getStore() == session.getStore()));
    }

    /** Returns the item's balance, less the waiting removals of all stores and the deferred one of {@code session}. */
    long getSettledBalance(Item item, Session session) {
        return item.getBalance()
                - sumWaitingRemovals(item, removal -> removal.getStore() != 0)
                - stockRecords.getFoundStock(item, session).getDeferred();
    }

    /** Returns the item's peak balance, without the gains that the waiting removals will take out of it. */
    long getSettledPeakBalance(Item item) {
        long peakBalance = item.getPeakBalance();
        ArrayDeque<Adjustment> removals = waitingRemovals.get(item.getKey());
        if (removals != null) {
            for (Adjustment removal : removals) {
                peakBalance = computeReversedPeak(peakBalance, removal.getReversal());
            }
        }
        return peakBalance;
    }

    static long computeReversedPeak(long peakBalance, CountReversal reversal) {
        return Math.min(peakBalance, Math.max(reversal.getMinPeakBalance(), peakBalance - reversal.getPeakDecrease()));
    }

    long sumWaitingHubRemovals(Item item) {
        return sumWaitingRemovals(item, removal -> removal.getStore() == 0);
    }

    private long sumWaitingRemovals(Item item, Predicate<Adjustment> filter) {
        ArrayDeque<Adjustment> removals = waitingRemovals.get(item.getKey());
        return removals == null
                ? 0
                : removals.stream()
                        .filter(filter)
                        .mapToLong(removal -> -removal.getQuantity())
                        .reduce(0, Quantities::add);
    }

    /** A count states the store's stock, so it replaces the cancellations that still wait. */
    void dropFindCancellations(Item item, Session session) {
        ArrayDeque<Adjustment> removals = waitingRemovals.get(item.getKey());
        if (removals != null) {
            removals.removeIf(removal -> isFindCancellation(removal) && removal.getStore() == session.getStore());
        }
    }

    /** Returns the item's unlocated stock, less the decreases that counts have yet to remove from the balance. */
    long getSettledUnlocated(Item item) {
        long unlocated = item.getUnlocated();
        ArrayDeque<Adjustment> removals = waitingRemovals.get(item.getKey());
        if (removals != null) {
            for (Adjustment removal : removals) {
                if (removal.getStore() != 0 && !isFindCancellation(removal)) {
                    unlocated = Quantities.add(unlocated, removal.getQuantity());
                }
            }
        }
        return unlocated;
    }

    /** Lists every store's negative record for a recount, if the last of {@code oldUnlocated} units have just gone. */
    void listNegativeRecordsIfLocated(Item item, long oldUnlocated) {
        if (oldUnlocated > 0 && settings.isAtLeast(FormatVersion.V3) && getSettledUnlocated(item) <= 0) {
            grants.sessions().getAll().forEach(session -> stockRecords.listIfNegative(item, session, 0));
        }
    }

    /** Applies or refuses the key's removals that no longer wait, and recalls for the first one that does. */
    public void advanceRemovals(Escrow escrow) {
        ArrayDeque<Adjustment> removals = waitingRemovals.get(escrow.getKey());
        if (removals == null || !(escrow instanceof Item item)) {
            return;
        }
        for (; !removals.isEmpty(); removals.removeFirst()) {
            if (!tryRemoval(item, removals.getFirst())) {
                return;
            }
        }
        waitingRemovals.remove(escrow.getKey());
    }

    /** Returns false if the removal must wait. */
    private boolean tryRemoval(Item item, Adjustment removal) {
        if (removal.getStore() == 0 && -removal.getQuantity() > item.getBalance()) {
            // A restored ledger lacks the stores' deliveries until their resync, so its refusal must not be final.
            if (!settings.isAtLeast(FormatVersion.V3) || !restoreEvidence.mayLackOperations()) {
                setStatus(item.getKey(), removal, Status.STATUS_INSUFFICIENT_STOCK);
            }
            return true;
        }
        if (isFindCancellation(removal)) {
            return tryFindCancellation(item, removal);
        }
        List<BacklogDebit> debits = removal.getReversal().getBacklogDebitsList();
        long maxShortfall = debits.stream()
                .mapToLong(BacklogDebit::getQuantity)
                .reduce(removal.getReversal().getDebt(), Quantities::add);
        long quantity = Math.clamp(Quantities.add(item.getBalance(), maxShortfall), 0, -removal.getQuantity());
        if (quantity > 0 && recallForRemoval(item, quantity)) {
            return false;
        }
        applyRemoval(item, debits.isEmpty() ? removal : addBacklogDebt(item, removal), quantity);
        if (quantity > 0) {
            for (BacklogDebit debit : debits.reversed()) {
                overrunListener.claimOverrun(item, grants.sessions().get(debit.getStore()), debit.getQuantity());
            }
        }
        return true;
    }

    /** Returns {@code removal} with a restored debt that includes the debt from its backlog debits' compensations so far. */
    private static Adjustment addBacklogDebt(Item item, Adjustment removal) {
        CountReversal reversal = removal.getReversal();
        long backlogDebt = Math.min(item.getDebt(), item.getCompensated() - reversal.getPriorCompensated());
        return removal.toBuilder()
                .setReversal(reversal.toBuilder().setDebt(Quantities.add(reversal.getDebt(), backlogDebt)))
                .build();
    }

    private void applyRemoval(Item item, Adjustment removal, long quantity) {
        long remainder = -removal.getQuantity() - quantity;
        if (remainder > 0) {
            Session session = grants.sessions().get(removal.getStore());
            recentCounts.addUnappliedDecrease(item, session, remainder);
            CountDecisionLog.sendAmendment(item, session, removal.getCountId(), remainder);
        }
        if (quantity == 0) {
            applyReversal(item, removal.getReversal());
            return;
        }
        // A count's removal is already deducted from the settled unlocated stock.
        long oldUnlocated = removal.getStore() == 0 ? getSettledUnlocated(item) : 0;
        applyAdjustment(item, removal.toBuilder().setQuantity(-quantity).build());
        listNegativeRecordsIfLocated(item, oldUnlocated);
    }

    private boolean tryFindCancellation(Item item, Adjustment removal) {
        Session session = grants.sessions().get(removal.getStore());
        long accounted = removal.getIsAccounted()
                ? -removal.getQuantity()
                : Math.max(0, item.getStock(session)) + Math.max(0, getSettledUnlocated(item));
        long requested = Math.clamp(Math.min(accounted, item.getBalance()), 0, -removal.getQuantity());
        if (requested > 0 && recallForRemoval(item, requested)) {
            return false;
        }
        long quantity = limitToGrantRule(item, requested);
        long decisionId = getNextFindDecisionId(item, session);
        applyCancellation(item, session, quantity, decisionId);
        long deferred = removal.getIsAccounted() ? requested - quantity : 0;
        if (deferred > 0) {
            stockRecords.addDeferredFind(item, session, deferred);
        }
        stockRecords.addKeptFind(item, session, -removal.getQuantity() - quantity - deferred);
        if (removal.getIsAccounted()) {
            stockRecords.addUnappliedCancellation(item, session, -removal.getQuantity() - requested);
            stockRecords.listIfNegative(item, session, getSettledUnlocated(item));
        }
        // The removal is still in the queue.
        sendFindDecision(
                item, session, decisionId, quantity, getPendingCancellation(item, session) + removal.getQuantity());
        return true;
    }

    /** A negative {@code quantity} reverses a cancellation. */
    private void applyCancellation(Item item, Session session, long quantity, long decisionId) {
        applyCancellationToBalance(item, session, quantity, decisionId);
        if (quantity != 0) {
            stockRecords.correctRecord(item, session, -quantity);
        }
    }

    private void applyCancellationToBalance(Item item, Session session, long quantity, long decisionId) {
        if (quantity != 0) {
            Adjustment cancellation = createStoreAdjustment(item, session, CANCELLED_FIND_REASON, -quantity);
            applyAdjustment(
                    item, cancellation.toBuilder().setCountId(decisionId).build());
        }
    }

    /** Sends the first decision on {@code find}, whose cancellation is already queued. */
    void decideFind(Item item, Session session, long id, LaterFind find) {
        CountDecision decision = createFindDecision(id, id, 0, getPendingCancellation(item, session))
                .setPriorBalance(find.getPriorBalance())
                .setPriorUnlocated(find.getUnusedUnlocated())
                .build();
        sendLatestFindDecision(item, session, decision);
    }

    private void sendFindDecision(Item item, Session session, long id, long cancelled, long pendingCancellation) {
        long findId = stockRecords.getFoundStock(item, session).getFindId();
        sendLatestFindDecision(
                item,
                session,
                createFindDecision(findId, id, cancelled, pendingCancellation).build());
    }

    /** The correcting store gets a copy, because the finding store may stay partitioned until the hubs are lost. */
    private void sendLatestFindDecision(Item item, Session session, CountDecision decision) {
        if (decision.getId() == 0) {
            return;
        }
        stockRecords.setFindDecision(item, session, decision);
        addAppliedDecision(session, decision);
        CountDecisionLog.sendToStore(item, session, decision.toBuilder());
        int correctingStore = stockRecords.getFoundStock(item, session).getCorrectingStore();
        if (correctingStore != 0) {
            CountDecisionLog.sendToStore(
                    item,
                    grants.sessions().get(correctingStore),
                    decision.toBuilder().setFindingStore(session.getStore()));
        }
    }

    private CountDecision.Builder createFindDecision(long findId, long id, long cancelled, long pendingCancellation) {
        return CountDecision.newBuilder()
                .setId(id)
                .setFindId(findId)
                .setDecidedAtMs(Math.max(1, clock.getWallTimeMs()))
                .setCancelledQuantity(cancelled)
                .setPendingCancellation(pendingCancellation);
    }

    /** Returns decision {@code id} on a find of {@code session}, with the quantities that this ledger has applied. */
    @Nullable
    CountDecision findAppliedDecision(Session session, long id) {
        return appliedFindDecisions.find(CountDecisionLog.formatKey(session.getStore(), id));
    }

    private void addAppliedDecision(Session session, CountDecision decision) {
        appliedFindDecisions.put(CountDecisionLog.formatKey(session.getStore(), decision.getId()), decision);
    }

    /**
     * Like {@link #repeatCancellations}, for finds whose store has counted since, so the record does not change. Also applies the
     * cancellation that was still waiting.
     */
    long repeatCountedCancellations(Item item, Session session, List<CountDecision> revisions) {
        List<CountDecision> decisions = new ArrayList<>(revisions);
        CountDecision last = revisions.getLast();
        if (last.getPendingCancellation() > 0) {
            CountDecision.Builder remainder = createFindDecision(
                    last.getFindId(), CountDecisionLog.getRevisionId(last.getId()), last.getPendingCancellation(), 0);
            decisions.add(remainder.build());
            CountDecisionLog.sendToStore(item, session, remainder);
        }
        long cancelled = 0;
        for (CountDecision decision : decisions) {
            applyCancellationToBalance(item, session, decision.getCancelledQuantity(), decision.getId());
            addAppliedDecision(session, decision);
            cancelled = Quantities.add(cancelled, decision.getCancelledQuantity());
        }
        watchedKeys.markForReview(item);
        return cancelled;
    }

    /**
     * Cancels as many of the {@code found} units and of the store's pending ones as the lost ledger's {@code decisions} did, without
     * waiting, and even below zero. Returns their total, which the caller must claim.
     */
    long repeatCancellations(Item item, Session session, long found, List<CountDecision> decisions) {
        long undecided = Quantities.add(found, removePendingCancellations(item, session));
        // A correction may also have revised the store's earlier finds.
        long minCancelled = Math.min(0, undecided - getUnkeptFinds(item, session));
        long maxCancelled = Quantities.add(
                undecided, stockRecords.getFoundStock(item, session).getKept());
        long cancelled = 0;
        for (CountDecision decision : decisions) {
            long quantity =
                    Math.clamp(decision.getCancelledQuantity(), minCancelled - cancelled, maxCancelled - cancelled);
            applyCancellation(item, session, quantity, decision.getId());
            addAppliedDecision(
                    session, decision.toBuilder().setCancelledQuantity(quantity).build());
            cancelled += quantity;
        }
        long pending = Math.clamp(decisions.getLast().getPendingCancellation(), 0, maxCancelled - cancelled);
        cancelAccountedFind(item, session, pending);
        stockRecords.addKeptFind(item, session, undecided - cancelled - pending);
        stockRecords.removeKeptFind(item, session, cancelled + pending - undecided);
        stockRecords.setFindDecision(item, session, decisions.getLast());
        watchedKeys.markForReview(item);
        return cancelled;
    }

    private long limitToGrantRule(Item item, long quantity) {
        return Math.clamp(Math.min(item.getPool(), grants.getHeadroom(item)), 0, quantity);
    }

    /** Recalls what live stores must give up before the balance can fall by {@code quantity}. Returns false if nothing. */
    private boolean recallForRemoval(Item item, long quantity) {
        long poolShortage = quantity - item.getPool();
        long headroomShortage = item.mayHaveStandby() ? quantity - grants.getHeadroom(item) : 0;
        if (poolShortage <= 0 && headroomShortage <= 0) {
            return false;
        }
        Supply supply = grants.getSupply(item);
        Recalls recalls = grants.recalls();
        List<Session> holders = supply.liveHolders();
        recalls.refillPool(item, holders, poolShortage - supply.expectedPool());
        recalls.recallSlices(item, holders, headroomShortage - recalls.getExpectedRelease(item, holders));
        return (poolShortage > 0 && item.getTotalExclusive() > supply.partitionedExclusive())
                || (headroomShortage > 0 && item.getTotalHeld() > supply.partitionedHeld());
    }

    private void queueRemoval(Item item, Adjustment removal) {
        setStatus(item.getKey(), removal, Status.STATUS_PENDING);
        watchedKeys.markForReview(item);
    }

    private Adjustment createCountAdjustment(
            Item item, Session session, long quantity, long countId, CountReversal reversal) {
        Adjustment.Builder adjustment = createStoreAdjustment(item, session, COUNT_REASON, quantity).toBuilder()
                .setCountId(countId);
        if (!reversal.equals(CountReversal.getDefaultInstance())) {
            adjustment.setReversal(reversal);
        }
        return adjustment.build();
    }

    private Adjustment createStoreAdjustment(Item item, Session session, String reason, long quantity) {
        return Adjustment.newBuilder()
                .setSku(catalog.getLabel(item).getSku())
                .setStore(session.getStore())
                .setReason(reason)
                .setQuantity(quantity)
                .build();
    }

    private static boolean isFindCancellation(Adjustment adjustment) {
        return adjustment.getStore() != 0 && adjustment.getReason().equals(CANCELLED_FIND_REASON);
    }

    private void addStock(Item item, Adjustment adjustment) {
        applyAdjustment(item, adjustment);
        if (waitingRemovals.containsKey(item.getKey())) {
            return;
        }
        if (adjustment.getIsEvenAllocation()) {
            refills.allocateEvenly(item, adjustment.getQuantity());
        } else {
            refills.allocateByPolicy(item);
        }
    }

    private void applyAdjustment(Item item, Adjustment adjustment) {
        item.addBalance(adjustment.getQuantity(), clock.getElapsedMs());
        foundLimits.publishAfter(item, () -> {
            item.addAdjusted(adjustment.getQuantity());
            if (adjustment.getQuantity() != 0 && settings.isAtLeast(FormatVersion.V3)) {
                item.setFlag(Escrow.Flag.ADJUSTED, true);
            }
        });
        applyReversal(item, adjustment.getReversal());
        records.addFeedEntry(
                FeedEntry.newBuilder().setAdjustment(adjustment.toBuilder().clearReversal()));
        if (adjustment.getStore() == 0) {
            setStatus(item.getKey(), adjustment, Status.STATUS_CREATED);
        }
    }

    /** Call after the count's change of the balance. */
    private void applyReversal(Item item, CountReversal reversal) {
        long debt = Math.min(reversal.getDebt(), -item.getBalance());
        if (debt > item.getDebt()) {
            item.setDebt(debt);
        }
        if (reversal.getPeakDecrease() > 0) {
            item.lowerPeakBalance(computeReversedPeak(item.getPeakBalance(), reversal));
            watchedKeys.markForReview(item);
        }
    }

    private @Nullable AdjustmentRecord findRecord(long key, Adjustment adjustment) {
        return waitingRemovals.getOrDefault(key, new ArrayDeque<>()).stream()
                .filter(removal -> removal.getIdempotencyKey().equals(adjustment.getIdempotencyKey()))
                .map(removal -> createRecord(key, removal, Status.STATUS_PENDING))
                .findAny()
                .orElseGet(() -> decidedAdjustments.find(getRecordKey(key, adjustment)));
    }

    private void setStatus(long key, Adjustment adjustment, Status status) {
        putRecord(createRecord(key, adjustment, status));
    }

    private void putRecord(AdjustmentRecord record) {
        if (record.getStatus() == Status.STATUS_PENDING) {
            waitingRemovals
                    .computeIfAbsent(record.getKey(), _ -> new ArrayDeque<>())
                    .addLast(record.getAdjustment());
        } else {
            decidedAdjustments.put(getRecordKey(record.getKey(), record.getAdjustment()), record);
        }
    }

    private static String getRecordKey(long key, Adjustment adjustment) {
        return key + "/" + adjustment.getIdempotencyKey();
    }

    private static AdjustmentRecord createRecord(long key, Adjustment adjustment, Status status) {
        return AdjustmentRecord.newBuilder()
                .setKey(key)
                .setAdjustment(adjustment)
                .setStatus(status)
                .build();
    }

    public void saveTo(LedgerImage.Builder image) {
        waitingRemovals.forEach((key, removals) ->
                removals.forEach(removal -> image.addAdjustments(createRecord(key, removal, Status.STATUS_PENDING))));
    }

    public void restoreFrom(LedgerImage image) {
        image.getAdjustmentsList().forEach(this::putRecord);
    }
}
