package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.PositionsByStore;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.ShardAudit;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks that each store has sold in a cut at least the units of an item for which it has compensations. Several threads may
 * add operations.
 *
 * <p>A store records its sales as connected until its lease ends, so those count too within the backlog that a
 * compensation names. Without one they count once the store has reconnected, which its first epoch excludes. A void changes nothing, because it may have followed the compensation.
 */
final class CompensatedSales {
    private static final long FIRST_EPOCH = 1;

    /** The stores' retention period, after which no void or correction can compensate a backlog. */
    private static final long UNDO_WINDOW_MS = Duration.ofDays(7).toMillis();

    private static final class ItemSales {
        final List<Compensation> compensations = new ArrayList<>();
        final AtomicLong soldUnits = new AtomicLong();

        boolean mayCompensate(long position) {
            return compensations.stream()
                    .anyMatch(compensation -> compensation.hasBacklog()
                            ? position > compensation.getBacklog().getAfterPosition()
                                    && position <= compensation.getBacklog().getLastPosition()
                            : compensation.getEpoch() > FIRST_EPOCH);
        }
    }

    private static final class StoreSales {
        final Long2ObjectMap<ItemSales> salesByKey = new Long2ObjectLinkedOpenHashMap<>();
        final AtomicLong firstConnectedAtMs = new AtomicLong(Long.MAX_VALUE);
    }

    private final Int2ObjectMap<StoreSales> salesByStore = new Int2ObjectRBTreeMap<>();
    private final List<PositionsByStore> checkpoints;

    /** Omits the stores in {@code rebuilds}, whose histories may lack merged sales. */
    CompensatedSales(
            List<List<Compensation>> compensationsByShard, RebuildsImage rebuilds, List<PositionsByStore> checkpoints) {
        this.checkpoints = checkpoints;
        compensationsByShard.stream()
                .flatMap(List::stream)
                .filter(Compensation::getIsAudited)
                .forEach(compensation -> salesByStore
                        .computeIfAbsent(compensation.getStore(), _ -> new StoreSales())
                        .salesByKey
                        .computeIfAbsent(compensation.getKey(), _ -> new ItemSales())
                        .compensations
                        .add(compensation));
        rebuilds.getRebuildsList().forEach(rebuild -> salesByStore.remove(rebuild.getStore()));
    }

    void addOperation(int store, RecordedOperation recorded) {
        StoreSales storeSales = salesByStore.get(store);
        if (storeSales == null) {
            return;
        }
        boolean isConnected = recorded.mode() == Mode.CONNECTED;
        if (isConnected && recorded.recordedAtMs() < storeSales.firstConnectedAtMs.get()) {
            storeSales.firstConnectedAtMs.accumulateAndGet(recorded.recordedAtMs(), Math::min);
        }
        if (recorded.request().operation() instanceof Operation.Sale sale) {
            for (Line line : sale.lines()) {
                ItemSales sales = storeSales.salesByKey.get(line.itemKey());
                if (sales != null && (!isConnected || sales.mayCompensate(recorded.position()))) {
                    sales.soldUnits.addAndGet(line.quantity());
                }
            }
        }
    }

    /** Call this after all operations. Returns a difference for each store and item with too few sales. */
    ShardAudit compareCompensations() {
        ShardAudit.Builder audit = ShardAudit.newBuilder();
        salesByStore.forEach((store, storeSales) -> storeSales.salesByKey.forEach((key, sales) -> {
            List<Compensation> compensations = sales.compensations.stream()
                    .filter(compensation -> !mayHavePrunedSales(compensation, storeSales))
                    .toList();
            long compensated =
                    compensations.stream().mapToLong(Compensation::getQuantity).sum();
            long sold = sales.soldUnits.get();
            if (compensated > sold) {
                LedgerComparison.addDifference(
                        audit,
                        ShardAudit.Difference.newBuilder()
                                .setKey(key)
                                .setField("sold in a cut at store " + store)
                                .setLedgerValue(compensated)
                                .setHistoryValue(sold));
            }
        }));
        return audit.build();
    }

    /** Every backlog that began in the pruned history was merged before the first retained connected operation. */
    private boolean mayHavePrunedSales(Compensation compensation, StoreSales storeSales) {
        return Positions.getHighest(checkpoints, compensation.getStore()) > 0
                && compensation.getRecordedAtMs() - UNDO_WINDOW_MS <= storeSales.firstConnectedAtMs.get();
    }
}
