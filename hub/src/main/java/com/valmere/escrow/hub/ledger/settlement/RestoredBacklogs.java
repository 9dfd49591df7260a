package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.RestoredBacklog;
import com.valmere.escrow.hub.wire.StockImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.function.Consumer;

/**
 * Each key's totals of the backlogs that follow a restore. They repeat connected sales, which the lost ledger had covered, so a
 * loss that is now merged before those sales must still become shortfall. They also repeat overruns, which must not be compensated
 * again if a store has returned the lost ledger's compensation. The same holds for accounts and gift cards.
 */
final class RestoredBacklogs {
    private final Long2ObjectSortedMap<RestoredBacklog.Builder> totalsByKey = new Long2ObjectAVLTreeMap<>();
    private final Restores restores;

    RestoredBacklogs(Restores restores) {
        this.restores = restores;
    }

    /**
     * Has no effect unless {@code session} is in its first epoch after a restore.
     *
     * @param partitionedSpent the units that the store has spent in a cut whose claims no ledger has closed
     * @param decrease what counts, finds or voided deliveries have removed from the balance
     */
    void addTotals(Item item, Session session, long partitionedSpent, long decrease) {
        if (!restores.isRestoredEpoch(session.getStore(), session.getEpoch())) {
            return;
        }
        RestoredBacklog.Builder totals = getOrCreateTotals(item.getKey());
        totals.setPartitionedSpent(Math.max(0, Quantities.add(totals.getPartitionedSpent(), partitionedSpent)))
                .setDecrease(Quantities.add(totals.getDecrease(), decrease));
    }

    void addReturned(long key, Session session, long quantity) {
        RestoredBacklog.Builder totals = getOrCreateTotals(key);
        totals.setReturned(Quantities.add(totals.getReturned(), quantity)).setReturningStore(session.getStore());
    }

    /** Call it with the net debit of one whole backlog, before that backlog's claims. */
    void addUnmergedDebit(long key, long quantity) {
        if (quantity > 0 && (restores.defersClaims() || totalsByKey.containsKey(key))) {
            RestoredBacklog.Builder totals = getOrCreateTotals(key);
            totals.setUnmergedDebit(Quantities.add(totals.getUnmergedDebit(), quantity));
        }
    }

    /**
     * Returns the part of {@code overrun} that needs a new compensation. The missing units are the last ones debited, so a returned
     * compensation, which credits may have repaid, covers no debit that the lost ledger lacked.
     */
    long deductReturned(long key, long overrun) {
        RestoredBacklog.Builder totals = totalsByKey.get(key);
        if (totals == null) {
            return overrun;
        }
        long deducted = Math.clamp(overrun - totals.getUnmergedDebit(), 0, totals.getReturned());
        long remaining = overrun - deducted;
        totals.setReturned(totals.getReturned() - deducted)
                .setUnmergedDebit(Math.max(0, totals.getUnmergedDebit() - remaining))
                .setPartitionedSpent(Math.max(0, totals.getPartitionedSpent() - remaining));
        return remaining;
    }

    /** Returns the part of {@code overrun} that decreases explain, and that no sale of a cut or returned compensation does. */
    long computeShortfall(long key, long overrun) {
        RestoredBacklog.Builder totals = totalsByKey.get(key);
        return totals == null
                ? 0
                : Math.clamp(overrun - totals.getPartitionedSpent() - totals.getReturned(), 0, totals.getDecrease());
    }

    private RestoredBacklog.Builder getOrCreateTotals(long key) {
        return totalsByKey.computeIfAbsent(
                key, _ -> RestoredBacklog.newBuilder().setKey(key));
    }

    /** @param finisher gets each key's final totals, and must not change them */
    void clearIfAllMerged(Consumer<RestoredBacklog> finisher) {
        if (!totalsByKey.isEmpty() && !restores.expectsClaims()) {
            totalsByKey.values().forEach(totals -> finisher.accept(totals.build()));
            totalsByKey.clear();
        }
    }

    void saveTo(StockImage.Builder image) {
        totalsByKey.values().forEach(totals -> image.addRestoredBacklogs(totals.build()));
    }

    void restoreFrom(StockImage image) {
        image.getRestoredBacklogsList().forEach(totals -> totalsByKey.put(totals.getKey(), totals.toBuilder()));
    }
}
