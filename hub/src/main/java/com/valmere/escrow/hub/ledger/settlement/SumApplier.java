package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.accounts.Accounts;
import com.valmere.escrow.hub.ledger.accounts.BalanceBlocks;
import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.SellOutDetector;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.stock.RecentMerges;
import com.valmere.escrow.hub.ledger.stock.Stock;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.VoidedUnits;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The merge kernel: applies the per-key sums of one merge, which may have several reports, and makes the grants that follow
 * from them.  journal/storm-merge.md has its cost.
 */
public final class SumApplier {
    /** What every merge uses: parts of the shard, and the buffers of a batch. */
    public record Parts(
            Accounts accounts,
            BalanceBlocks blocks,
            Refills refills,
            Stock stock,
            Settlement settlement,
            SellOutDetector sellOutDetector,
            WatchedKeys watchedKeys,
            LedgerClock clock,
            SumBatch batch) {}

    /** Receives a key's net debit, in two parts. */
    interface DebitConsumer {
        /**
         * @param spent the part that can be compensated. It is negative if credits exceed the debits.
         * @param writtenOff the part beyond an item's sales, for which no customer waits
         */
        void accept(long key, long spent, long writtenOff);
    }

    /** One item's totals of a backlog. */
    private static final class ScarceItem {
        final Item item;
        long oldBalance;
        long sales;

        /** The units beyond the record that customers held, and that the slice covered. Any void may have returned them. */
        long inHand;

        /** The unlocated stock before the backlog's counts have located any. */
        final long oldUnlocated;

        ScarceItem(Item item, long oldBalance, long oldUnlocated) {
            this.item = item;
            this.oldUnlocated = oldUnlocated;
            this.oldBalance = oldBalance;
        }
    }

    private final Parts parts;
    private final Refills refills;
    private final Session session;
    private final boolean isBacklog;
    /** Whether the merge can repeat write-offs that a lost ledger had covered. {@link RestoredBacklogs} then divides the overrun. */
    private final boolean isRestored;

    private final LongSortedSet overdrawnKeys = new LongAVLTreeSet();

    /** Triples of a key, its net debit and its spending. */
    private final LongArrayList debits = new LongArrayList();
    /** Each key's {@link KeySum#unsettledDebit} over all reports. */
    private final Long2LongMap unsettledDebits = new Long2LongOpenHashMap(0);
    /** The items with a count that changed the balance, a write-off or a void. */
    private final LongSet nettedKeys = new LongOpenHashSet();

    /** Each item's write-offs, and its voids of the sales of this merge, less its finds. */
    private final Long2LongMap unsoldUnits = new Long2LongOpenHashMap(0);

    private final Long2LongMap foundUnits = new Long2LongOpenHashMap(0);
    private final Long2LongMap writtenOffUnits = new Long2LongOpenHashMap(0);
    /** Each item's credits, without the voids of deliveries that precede this merge. */
    private final Long2LongMap credits = new Long2LongOpenHashMap(0);

    /** The items of the backlog that are scarce, from the first report that has left them so. */
    private final Long2ObjectMap<ScarceItem> scarceItems = new Long2ObjectLinkedOpenHashMap<>(0);

    /** The items that the backlog has counted. */
    private final List<Item> countedItems = new ArrayList<>(0);

    private long startPosition = Long.MAX_VALUE;
    private long endPosition;

    /** The items whose refill waits for the merge's last report, which may lower their balance by a loss or a find. */
    private final List<Item> deferredRefills = new ArrayList<>();

    SumApplier(Parts parts, Session session, boolean isBacklog) {
        this.parts = parts;
        this.refills = parts.refills();
        this.session = session;
        this.isBacklog = isBacklog;
        this.isRestored = isBacklog && parts.settlement().getRestoredBacklogs().collectsTotalsOf(session);
    }

    /** Returns the keys that have no pool left after a debit that no slice backed. */
    LongSortedSet getOverdrawnKeys() {
        return overdrawnKeys;
    }

    /**
     * Passes each key and its net debit once for each report. A loss uses up the credits of all reports, but is no debit itself, so
     * an item with a count, a write-off or a void is passed once, with at most its sales that no void has taken back.
     */
    void forEachDebit(DebitConsumer consumer) {
        Long2LongLinkedOpenHashMap netDebits = new Long2LongLinkedOpenHashMap();
        Long2LongMap spending = new Long2LongOpenHashMap();
        for (int i = 0; i < debits.size(); i += 3) {
            long key = debits.getLong(i);
            if (nettedKeys.contains(key)) {
                netDebits.mergeLong(key, debits.getLong(i + 1), Quantities::add);
                spending.mergeLong(key, debits.getLong(i + 2), Quantities::add);
            } else {
                consumer.accept(key, debits.getLong(i + 1), 0);
            }
        }
        netDebits.forEach((key, netDebit) -> {
            // The void of a find credits units that no debit has taken.
            long found = foundUnits.get(key);
            long debit = netDebit
                    + Math.clamp(unsoldUnits.get(key) + found - writtenOffUnits.get(key), 0, Math.max(0, found));
            long spent = spending.get(key);
            long unsold = Math.clamp(Math.max(unsoldUnits.get(key), writtenOffUnits.get(key)), 0, Math.max(0, spent));
            long uncovered = Math.min(debit, spent - Math.clamp(credits.get(key), 0, unsold));
            long compensable = isRestored ? uncovered : Math.min(debit, spent - unsold);
            consumer.accept(key, compensable, uncovered - compensable);
        });
    }

    /** Passes each key and its {@link KeySum#unsettledDebit}. */
    void forEachUnsettledDebit(LongLongBiConsumer consumer) {
        unsettledDebits.forEach(consumer);
    }

    /** Passes each item and the units that the backlog could have booked as found, had its slice not covered them. */
    void forEachUnitsInHand(LongLongBiConsumer consumer) {
        scarceItems.forEach((key, totals) -> consumer.accept(
                key, parts.stock().countUnrecordedUnits(totals.item, session, totals.inHand, totals.oldUnlocated)));
    }

    /** Call after the last report of the merge. */
    void recordBacklog() {
        countedItems.forEach(item -> parts.stock().releaseProvisionalLosses(item, session));
        for (ScarceItem totals : scarceItems.values()) {
            if (totals.sales > 0) {
                parts.stock().releaseEndedOverrun(totals.item, session);
                long debit = totals.oldBalance - totals.item.getBalance();
                parts.stock()
                        .getRecentMerges()
                        .addBacklog(totals.item, session.getStore(), startPosition, endPosition, totals.sales, debit);
            }
        }
    }

    void beginReport(Report report) {
        beginReport(report, false);
    }

    private void beginReport(Report report, boolean isSalvaged) {
        startPosition = Math.min(startPosition, report.getStartPosition());
        parts.stock().beginReport(report, isSalvaged);
        endPosition = report.getEndPosition();
    }

    void applyWithoutGrants(Report report, boolean isDeferredClaim) {
        beginReport(report, true);
        parts.batch().forEachSum(report.getSums(), session, (escrow, sum) -> applySum(escrow, sum, isDeferredClaim));
        parts.stock().finishReport();
    }

    /**
     * A key's grants directly follow its sums, while its row is in the CPU cache.
     *
     * @param isDeferredClaim whether {@code sums} restates spending that a rebuild has applied, as overdrafts with equal credits
     */
    void applyWithGrants(KeySums sums, boolean isLastReport, boolean isDeferredClaim) {
        debits.ensureCapacity(debits.size() + 3 * sums.getKeyCount());
        parts.batch().forEachSum(sums, session, (escrow, sum) -> {
            long received = applySum(escrow, sum, isDeferredClaim);
            if (escrow instanceof Item item) {
                refillItem(item, sum, received, isLastReport);
            } else {
                refillBalance(escrow, sum, isLastReport);
            }
        });
        if (isLastReport) {
            recordBacklog();
            deferredRefills.forEach(item -> refills.refillSlice(item, session));
            unsettledDebits.forEach(parts.settlement()::addUnsettledDebit);
        }
        parts.stock().finishReport();
    }

    /** Returns the units that the store has received or counted. */
    private long applySum(Escrow escrow, KeySum sum, boolean isDeferredClaim) {
        // A store can spend more than its record only after a forced retirement. That is an overdraft too.
        // Its record may have grown again since, but by standby units, which other stores can have sold too.
        boolean isOverdrawn = sum.overdraft > 0
                || (sum.spent > 0 && (session.isRetired() || sum.spent > escrow.getHeld(session) + sum.retained));
        long heldChange = sum.retained - sum.spent - sum.released;
        if (heldChange != 0 || sum.standbyChange != 0) {
            session.changeSlice(escrow, heldChange, sum.standbyChange);
        }
        long spent = Quantities.add(sum.spent, sum.overdraft);
        escrow.addDebited(isDeferredClaim ? 0 : spent);
        Stock.CountChange counts = Stock.CountChange.NONE;
        if (escrow instanceof Item item) {
            counts = applyItemSum(item, sum, isDeferredClaim);
        } else {
            parts.accounts().addBalance(escrow, sum.credited - spent);
            if (escrow.isAccount() && !isDeferredClaim) {
                parts.accounts()
                        .getRepaidDebts()
                        .applySum(escrow, sum, !isBacklog && session.getMode() == SessionMode.SESSION_MODE_CONNECTED);
            }
            if (spent > 0 || sum.retained > 0) {
                parts.blocks().recordUse(escrow, session);
            }
        }
        // A refund joins the exclusive part, although that of an overdrawn card must repay its debt. A claim recalls
        // it.
        isOverdrawn |= sum.retained > 0 && Keys.isGiftCard(sum.key);
        if (isOverdrawn && escrow.getPool() < 0) {
            overdrawnKeys.add(sum.key);
        }
        // Credits, such as voids, lower the store's share of an overrun. A voided delivery is a negative one.
        long debit = Quantities.add(spent - (isDeferredClaim ? 0 : sum.credited), counts.debit());
        debit = Quantities.add(debit, getEarlierUndos(sum, counts));
        if (counts.debit() != 0 || sum.credited < 0 || (sum.unsold != 0 && !isDeferredClaim)) {
            nettedKeys.add(sum.key);
        }
        if (debit != 0 || spent != 0) {
            debits.add(sum.key);
            debits.add(debit);
            debits.add(spent);
        }
        if (sum.unsettledDebit != 0) {
            unsettledDebits.mergeLong(sum.key, sum.unsettledDebit, Quantities::add);
        }
        if (!escrow.hasFlag(Escrow.Flag.WATCHED) || !isCoveredSale(escrow, sum)) {
            parts.watchedKeys().touchIfNeeded(escrow);
        }
        return escrow instanceof Item && sum.isCarried ? sum.retained + Math.max(0, counts.recordChange()) : 0;
    }

    /** Returns what {@code sum} has added to the balance by undoing operations from before its backlog. That is no part of the cut. */
    private long getEarlierUndos(KeySum sum, Stock.CountChange counts) {
        return isBacklog
                        && counts.undone() != 0
                        && sum.revisions.stream().anyMatch(revision -> revision.getPosition() <= startPosition)
                ? counts.undone()
                : 0;
    }

    /**
     * Returns whether {@code sum} only sold some of a connected store's exclusive part of a located item. That changes neither the
     * pool nor the set of holders, so a review, which may visit all of them, would find nothing new.
     */
    private boolean isCoveredSale(Escrow escrow, KeySum sum) {
        return !isBacklog
                && escrow instanceof Item
                && escrow.mayHaveStandby()
                && sum.spent > 0
                && (sum.credited | sum.released | sum.overdraft | sum.standbyChange | sum.found | sum.countTotal) == 0
                && !sum.isCounted
                && escrow.getExclusive(session) > 0
                && escrow.getBalance() > 0;
    }

    private Stock.CountChange applyItemSum(Item item, KeySum sum, boolean isDeferredClaim) {
        long oldSold = item.getSold();
        long oldBalance = item.getBalance();
        long oldUnlocated = item.getSums().get(ItemSums.Field.PERIOD_UNLOCATED);
        Stock.CountChange counts = parts.stock().applySum(item, session, sum, isBacklog);
        if (isBacklog && sum.countTotal > 0) {
            countedItems.add(item);
        }
        long sold = item.getSold() - oldSold;
        if (sold > 0) {
            item.getDemand().addSales(session, sold, parts.clock().getElapsedMs());
        }
        // Hours of backlog would make an ordinary item look like a flash sale, and shrink its slices everywhere.
        if (sold > 0 && !isBacklog) {
            parts.sellOutDetector().addRecentSales(item, sold);
            refills.rebalancer().sampleRecord(item, session);
        }
        if (!isDeferredClaim && (isBacklog || sum.unsold != 0)) {
            addBacklogSales(item, sum, oldBalance, oldUnlocated, getEarlierUndos(sum, counts));
        }
        if (!isDeferredClaim && ((sum.credited | sum.unsold | sum.found) != 0 || !sum.revisions.isEmpty())) {
            addUnsoldUnits(sum);
        }
        return counts;
    }

    private void addUnsoldUnits(KeySum sum) {
        long unsold = Quantities.add(sum.unsold, -sum.found);
        for (VoidedUnits voided : sum.listEarlierVoided()) {
            if (!voided.getIsKept() && getOriginPosition(voided) <= startPosition) {
                unsold = Quantities.add(unsold, -voided.getQuantity());
            }
        }
        long credited = sum.credited;
        for (BookRevision revision : sum.revisions) {
            if (!revision.getIsCount() && revision.getChange() < 0 && revision.getPosition() <= startPosition) {
                credited = Quantities.add(credited, -revision.getChange());
                nettedKeys.add(sum.key);
            }
        }
        unsoldUnits.mergeLong(sum.key, unsold, Quantities::add);
        foundUnits.mergeLong(sum.key, sum.found, Quantities::add);
        writtenOffUnits.mergeLong(sum.key, sum.writtenOff, Quantities::add);
        credits.mergeLong(sum.key, credited, Quantities::add);
    }

    private static long getOriginPosition(VoidedUnits voided) {
        return voided.getOriginPosition() > 0 ? voided.getOriginPosition() : voided.getSalePosition();
    }

    /** A void lowers the store's backlog sales if the origin of its units is one of them, whether or not the void is in a backlog. */
    private void addBacklogSales(Item item, KeySum sum, long oldBalance, long oldUnlocated, long undone) {
        long sales = isBacklog ? sum.spent + sum.overdraft - sum.unsold - sum.connectedSpent : 0;
        if (isRestored && (sales != sum.settledSpent || sum.writtenOff != 0)) {
            parts.settlement()
                    .getRestoredBacklogs()
                    .addTotals(item, session, sales - sum.settledSpent, 0, sum.writtenOff);
        }
        RecentMerges recentMerges = parts.stock().getRecentMerges();
        for (VoidedUnits voided : sum.listEarlierVoided()) {
            long position = getOriginPosition(voided);
            if (position > 0 && position <= startPosition && !voided.getIsKept() && !voided.getIsConnectedSale()) {
                recentMerges.voidSale(item, session.getStore(), position, voided.getQuantity());
                sales += voided.getQuantity();
            }
        }
        if (isBacklog && (recentMerges.isScarce(item) || scarceItems.containsKey(sum.key))) {
            ScarceItem totals =
                    scarceItems.computeIfAbsent(sum.key, _ -> new ScarceItem(item, oldBalance, oldUnlocated));
            totals.oldBalance = Quantities.add(totals.oldBalance, undone);
            totals.sales = Quantities.add(totals.sales, sales);
            totals.inHand = Quantities.add(
                    totals.inHand, Math.max(0, sum.drawnInHand - sum.found) - (sum.unsold - sum.writtenOff));
        }
    }

    private void refillItem(Item item, KeySum sum, long received, boolean isLastReport) {
        // A later report may have spent the standby units that a grant would promote.
        if (!isLastReport && item.mayHaveStandby()) {
            refills.requestPassForBacklog(item, session, received > 0 || sum.released > 0 || sum.standbyChange > 0);
            return;
        }
        if (received > 0) {
            refills.grantOwnGoods(item, session, received);
        }
        // If the store has only released units, a refill would undo the recall.
        boolean needsRefill = sum.credited > 0 || sum.spent > 0;
        if (needsRefill && isLastReport) {
            refills.refillSlice(item, session);
        } else if (needsRefill) {
            deferredRefills.add(item);
        }
        if (sum.released > 0 || sum.standbyChange != 0) {
            refills.handleRelease(item, session);
        }
    }

    private void refillBalance(Escrow escrow, KeySum sum, boolean isLastReport) {
        // A long cut touches far more accounts than items, and they can wait for their next purchase.
        boolean isPurchase = sum.credited > 0 && !isBacklog;
        if (isPurchase && (isLastReport || !escrow.mayHaveStandby())) {
            refills.refillSlice(escrow, session);
        }
        if (sum.spent > 0 && !isBacklog) {
            refills.balanceSlices().prefetchHolds().countRedemption(escrow.getKey(), session.getStore());
        }
        if (isPurchase || sum.spent > 0 || sum.overdraft > 0 || sum.standbyChange != 0 || sum.released > 0) {
            refills.balanceSlices().restoreReserve(escrow, session);
        }
    }
}
