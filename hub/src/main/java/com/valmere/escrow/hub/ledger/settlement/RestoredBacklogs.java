package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.RestoredBacklog;
import com.valmere.escrow.hub.wire.StockImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;

/**
 * Each item's totals of the backlogs that follow a restore. They repeat connected sales, which the lost ledger had covered, so a
 * loss that is now merged before those sales must still become shortfall.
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
     * @param partitionedSpent the change of the uncompensated units that stores have spent in a cut
     * @param decrease what counts, finds or voided deliveries have removed from the balance
     */
    void addTotals(Item item, Session session, long partitionedSpent, long decrease) {
        if (!restores.isRestoredEpoch(session.getStore(), session.getEpoch())) {
            return;
        }
        RestoredBacklog.Builder totals = totalsByKey.computeIfAbsent(
                item.getKey(), key -> RestoredBacklog.newBuilder().setKey(key));
        totals.setPartitionedSpent(Math.max(0, Quantities.add(totals.getPartitionedSpent(), partitionedSpent)))
                .setDecrease(Quantities.add(totals.getDecrease(), decrease));
    }

    /** Returns the part of {@code overrun} that decreases explain, and that no sale of a cut does. */
    long computeShortfall(long key, long overrun) {
        RestoredBacklog.Builder totals = totalsByKey.get(key);
        return totals == null ? 0 : Math.clamp(overrun - totals.getPartitionedSpent(), 0, totals.getDecrease());
    }

    void clearIfAllMerged() {
        if (!totalsByKey.isEmpty() && !restores.defersClaims()) {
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
