package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.accounts.Accounts;
import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.SellOutDetector;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.stock.Counts;
import com.valmere.escrow.hub.ledger.stock.RepeatedImports;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.KeySums;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import it.unimi.dsi.fastutil.longs.LongSortedSet;

/**
 * The merge kernel: applies the per-key sums of one merge, which may have several reports, and makes the grants that follow
 * from them.  journal/storm-merge.md has its cost.
 */
public final class SumApplier {
    /** What every merge uses: parts of the shard, and the buffers of a batch. */
    public record Parts(
            Accounts accounts,
            Refills refills,
            Counts counts,
            SellOutDetector sellOutDetector,
            WatchedKeys watchedKeys,
            LedgerClock clock,
            SumBatch batch) {}

    private final Parts parts;
    private final Refills refills;
    private final Session session;
    private final boolean isBacklog;
    private final LongSortedSet overdrawnKeys = new LongAVLTreeSet();

    /** Pairs of a key and a quantity. */
    private final LongList debits = new LongArrayList();

    SumApplier(Parts parts, Session session, boolean isBacklog) {
        this.parts = parts;
        this.refills = parts.refills();
        this.session = session;
        this.isBacklog = isBacklog;
    }

    /** Returns the keys that have no pool left after a debit that no slice backed. */
    LongSortedSet getOverdrawnKeys() {
        return overdrawnKeys;
    }

    /** Passes each key and its net debit, which may be negative, once for each report. */
    void forEachDebit(LongLongBiConsumer consumer) {
        for (int i = 0; i < debits.size(); i += 2) {
            consumer.accept(debits.getLong(i), debits.getLong(i + 1));
        }
    }

    void applyWithoutGrants(KeySums sums, boolean isDeferredClaim) {
        parts.batch().forEachSum(sums, session, (escrow, sum) -> applySum(escrow, sum, isDeferredClaim));
    }

    /**
     * A key's grants directly follow its sums, while its row is in the CPU cache.
     *
     * @param isDeferredClaim whether {@code sums} restates spending that a rebuild has applied, as overdrafts with equal credits
     */
    void applyWithGrants(KeySums sums, boolean isLastReport, boolean isDeferredClaim) {
        parts.batch().forEachSum(sums, session, (escrow, sum) -> {
            long received = applySum(escrow, sum, isDeferredClaim);
            if (escrow instanceof Item item) {
                refillItem(item, sum, received, isLastReport);
            } else {
                refillBalance(escrow, sum, isLastReport);
            }
        });
    }

    /** Returns the units that the store has received or counted. */
    private long applySum(Escrow escrow, KeySum sum, boolean isDeferredClaim) {
        // A store can spend more than its record only after a forced retirement. That is an overdraft too.
        // Its record may have grown again since, but by standby units, which other stores can have sold too.
        boolean isRecordDropped =
                session.isRetired() && parts.counts().settings().isAtLeast(FormatVersion.V3);
        boolean isOverdrawn = sum.overdraft > 0
                || (sum.spent > 0 && (isRecordDropped || sum.spent > escrow.getHeld(session) + sum.retained));
        boolean acceptedImport = acceptsProductRow(escrow);
        long heldChange = sum.retained - sum.spent - sum.released;
        if (heldChange != 0 || sum.standbyChange != 0) {
            session.changeSlice(escrow, heldChange, sum.standbyChange);
        }
        long oldPeakBalance = escrow.getPeakBalance();
        parts.accounts().addBalance(escrow, sum.credited - sum.spent - sum.overdraft);
        int oldDebitCount = debits.size();
        long received = escrow instanceof Item item ? applyItemSum(item, sum, oldPeakBalance) : 0;
        if (acceptedImport && escrow instanceof Item item && item.hasRecordedQuantities()) {
            RepeatedImports.recordFirstQuantity(item, session);
        }
        // A connected store's count adds a debit only if it reveals an overrun.
        isOverdrawn |= !isBacklog && debits.size() > oldDebitCount;
        // A refund joins the exclusive part, although that of an overdrawn card must repay its debt. A claim recalls
        // it.
        isOverdrawn |= sum.retained > 0
                && Keys.isGiftCard(sum.key)
                && parts.counts().settings().isAtLeast(FormatVersion.V3);
        if (isOverdrawn && escrow.getPool() < 0) {
            overdrawnKeys.add(sum.key);
        }
        long debit = Quantities.add(sum.spent, sum.overdraft) - (isDeferredClaim ? 0 : getOffsettingCredits(sum));
        if (debit != 0) {
            debits.add(sum.key);
            debits.add(debit);
        }
        if (!escrow.hasFlag(Escrow.Flag.WATCHED) || !isCoveredSale(escrow, sum)) {
            parts.watchedKeys().touchIfNeeded(escrow);
        }
        return received;
    }

    /**
     * Returns the credits, such as voids, that lower the store's share of an overrun.
     */
    private long getOffsettingCredits(KeySum sum) {
        return parts.counts().settings().isAtLeast(FormatVersion.V3) ? sum.credited : 0;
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
                && (sum.credited | sum.released | sum.overdraft | sum.standbyChange | sum.found) == 0
                && !sum.isCounted
                && escrow.getExclusive(session) > 0
                && escrow.getBalance() > 0;
    }

    private boolean acceptsProductRow(Escrow escrow) {
        return escrow instanceof Item item
                && !item.hasFlag(Escrow.Flag.IMPORTED)
                && !item.hasRecordedQuantities()
                && parts.counts().settings().isAtLeast(FormatVersion.V3);
    }

    private long applyItemSum(Item item, KeySum sum, long oldPeakBalance) {
        long sold = sum.spent + sum.overdraft + sum.found - sum.unsold;
        item.addSold(sold);
        if (sold > 0) {
            item.getDemand().addSales(session, sold, parts.clock().getElapsedMs());
        }
        // Hours of backlog would make an ordinary item look like a flash sale, and shrink its slices everywhere.
        if (sold > 0 && !isBacklog) {
            parts.sellOutDetector().addRecentSales(item, sold);
        }
        if (!sum.isCarried) {
            // An operation of version 1 changes unlocated stock, so a repeated import row needs its original decision.
            if (sum.credited != sum.spent + sum.overdraft
                    && parts.counts().settings().isAtLeast(FormatVersion.V3)) {
                item.setFlag(Escrow.Flag.UNLOCATED_CHANGED_BY_COUNT, true);
            }
            return 0;
        }
        if (sum.isCounted && !isBacklog) {
            parts.counts().repeatedImports().confirmStockRow(item, session);
        }
        return sum.retained + parts.counts().applyStockSums(item, session, sum, isBacklog, debits, oldPeakBalance);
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
        if (sum.credited > 0 || sum.spent > 0) {
            refills.refillSlice(item, session);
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
