package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.stock.MissingUnits;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.RestoredBacklog;
import com.valmere.escrow.hub.wire.RestoredBacklogOrBuilder;
import com.valmere.escrow.hub.wire.StockImage;
import com.valmere.escrow.protocol.wire.CompensationCopy;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.function.Consumer;

/**
 * Each key's totals of the backlogs that follow a restore. They repeat connected sales, which the lost ledger had covered, so a
 * loss that is now merged before those sales must still become shortfall. They also repeat overruns, which must not be compensated
 * again if a store has returned the lost ledger's compensation. The same holds for accounts and gift cards.
 *
 * <p>The missing units are the last ones debited. So an earlier compensation, whether it was returned or restored, explains only
 * the missing units beyond the <em>later debits</em>: those of unsettled cuts, as far as the key's debits have grown since its last
 * returned compensation. journal/returned-compensations.md explains why both bounds are needed.
 */
final class RestoredBacklogs {
    private final Long2ObjectSortedMap<RestoredBacklog.Builder> totalsByKey = new Long2ObjectAVLTreeMap<>();
    private final LongSortedSet lostGrantKeys = new LongAVLTreeSet();
    private final EscrowTable table;
    private final Restores restores;
    private final MissingUnits missingUnits;

    RestoredBacklogs(EscrowTable table, Restores restores, MissingUnits missingUnits) {
        this.table = table;
        this.restores = restores;
        this.missingUnits = missingUnits;
    }

    /** Returns whether {@code session} is in its first epoch after a restore that is not settled. */
    boolean collectsTotalsOf(Session session) {
        return restores.awaitsSettlement() && restores.isRestoredEpoch(session.getStore(), session.getEpoch());
    }

    /**
     * Has no effect unless {@link #collectsTotalsOf} holds.
     *
     * @param partitionedSpent the units that the store has spent in a cut whose claims no ledger has closed
     * @param decrease what counts, finds or voided deliveries have removed from the balance
     */
    void addTotals(Item item, Session session, long partitionedSpent, long decrease, long writtenOff) {
        if (!collectsTotalsOf(session)) {
            return;
        }
        RestoredBacklog.Builder totals = getOrCreateTotals(item.getKey());
        totals.setPartitionedSpent(Math.max(0, Quantities.add(totals.getPartitionedSpent(), partitionedSpent)))
                .setDecrease(Quantities.add(totals.getDecrease(), decrease))
                .setWrittenOff(Math.max(0, Quantities.add(totals.getWrittenOff(), writtenOff)));
    }

    void addReturned(CompensationCopy copy) {
        RestoredBacklog.Builder totals = getOrCreateTotals(copy.getKey());
        totals.setReturned(Quantities.add(totals.getReturned(), copy.getQuantity()));
        if (copy.getId() > totals.getCopyId()) {
            totals.setCopyId(copy.getId())
                    .setCopyDebitedTotal(copy.getDebitedTotal())
                    .setCopyDebt(copy.getDebt())
                    .clearCompensated();
        }
    }

    /** Call it with the net debit of one whole backlog, before that backlog's claims. */
    void addUnsettledDebit(long key, long quantity) {
        if (quantity > 0 && (restores.lacksBacklogs() || totalsByKey.containsKey(key))) {
            RestoredBacklog.Builder totals = getOrCreateTotals(key);
            totals.setUnsettledDebit(Quantities.add(totals.getUnsettledDebit(), quantity));
            repayEarlierDebt(table.get(key));
        }
    }

    /** Lets the backlogs' credits repay the debt of the restored state, even if a backlog has netted them against a later cut. */
    void repayEarlierDebt(Escrow escrow) {
        RestoredBacklog.Builder totals = totalsByKey.get(escrow.getKey());
        if (totals == null || totals.getHasNewDebt()) {
            return;
        }
        if (escrow instanceof Item item) {
            missingUnits.ensureUnsettledUnits(item, totals.getUnsettledDebit());
        } else {
            escrow.setDebt(Math.clamp(-escrow.getBalance() - totals.getUnsettledDebit(), 0, escrow.getDebt()));
        }
    }

    void recordLostGrant(long key) {
        if (restores.defersClaims() && !restores.isLossy()) {
            lostGrantKeys.add(key);
        }
    }

    /**
     * Returns whether a store may have spent a credit that the shard lacks: the lost ledger has granted the key, or had found debits covered
     * that are now missing. Otherwise the overrun is that of a history in which the missing stores were cut off before their credits.
     */
    boolean mayLackCredit(Escrow escrow) {
        RestoredBacklog.Builder totals = totalsByKey.get(escrow.getKey());
        // Roaming allowances pass on earned points without a grant.
        return totals == null
                || escrow.isAccount()
                || lostGrantKeys.contains(escrow.getKey())
                || escrow.getOverrun() - computeShortfall(escrow) - countReturnedUnits(escrow)
                        > totals.getUnsettledDebit();
    }

    /** Call it after new units became shortfall, which {@link #repayEarlierDebt} must not take for the restored state's. */
    void recordShortfall(long key) {
        RestoredBacklog.Builder totals = totalsByKey.get(key);
        if (totals != null) {
            totals.setHasNewDebt(true);
        }
    }

    /** Returns the part of {@code overrun} that needs a new compensation. */
    long deductReturned(Escrow escrow, long overrun) {
        RestoredBacklog.Builder totals = totalsByKey.get(escrow.getKey());
        if (totals == null) {
            return overrun;
        }
        long returned = countReturnedUnits(escrow);
        long uncompensated = escrow.getOverrun() - computeShortfall(escrow) - returned;
        long deducted = Math.clamp(overrun - uncompensated, 0, returned);
        long remaining = overrun - deducted;
        totals.setReturned(totals.getReturned() - deducted)
                .setCopyDebt(totals.getCopyDebt() - deducted)
                .setCompensated(Quantities.add(totals.getCompensated(), remaining))
                .setUnsettledDebit(Math.max(0, totals.getUnsettledDebit() - remaining))
                .setPartitionedSpent(Math.max(0, totals.getPartitionedSpent() - remaining))
                .setHasNewDebt(true);
        return remaining;
    }

    /** Returns the part of the overrun that decreases and write-offs explain, and that no sale of a cut or returned compensation does. */
    long computeShortfall(Escrow escrow) {
        RestoredBacklog.Builder totals = totalsByKey.get(escrow.getKey());
        if (totals == null) {
            return 0;
        }
        long explained = totals.getPartitionedSpent() + countReturnedUnits(escrow);
        return Math.clamp(escrow.getOverrun() - explained, 0, totals.getDecrease() + totals.getWrittenOff());
    }

    /** Returns the units of the overrun that have a returned compensation. */
    long countReturnedUnits(Escrow escrow) {
        RestoredBacklog.Builder totals = totalsByKey.get(escrow.getKey());
        if (totals == null) {
            return 0;
        }
        // A decrease exposes debits that were covered when they were settled, and debt that was repaid.
        long laterCount = Math.min(
                Math.max(0, countDebitsSinceCopy(escrow, totals) - totals.getCompensated()),
                totals.getUnsettledDebit() + totals.getDecrease());
        long maxCount = Math.clamp(totals.getCopyDebt() + totals.getDecrease(), 0, totals.getReturned());
        return Math.clamp(escrow.getOverrun() - laterCount, 0, maxCount);
    }

    static long countDebitsSinceCopy(Escrow escrow, RestoredBacklogOrBuilder totals) {
        return Math.max(0, escrow.getDebited() - totals.getCopyDebitedTotal());
    }

    private RestoredBacklog.Builder getOrCreateTotals(long key) {
        return totalsByKey.computeIfAbsent(
                key, _ -> RestoredBacklog.newBuilder().setKey(key));
    }

    /** @param finisher gets each key's final totals, and must not change them */
    void finishSettlement(Consumer<RestoredBacklog> finisher) {
        totalsByKey.values().forEach(totals -> finisher.accept(totals.build()));
        totalsByKey.clear();
        lostGrantKeys.clear();
        restores.finishSettlement();
    }

    void saveTo(StockImage.Builder image) {
        totalsByKey.values().forEach(totals -> image.addRestoredBacklogs(totals.build()));
        image.addAllLostGrantKeys(lostGrantKeys);
    }

    void restoreFrom(StockImage image) {
        image.getRestoredBacklogsList().forEach(totals -> totalsByKey.put(totals.getKey(), totals.toBuilder()));
        lostGrantKeys.addAll(image.getLostGrantKeysList());
    }
}
