package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.ledger.common.SaleRanges;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.PositionsByStore;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.SalePositions;
import com.valmere.escrow.hub.wire.ShardAudit;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks that each compensation of an item has enough sales of a cut at its {@link SalePositions}, and that a store's compensations do
 * not share them. Several threads may add operations.
 *
 * <p>A store records its sales as connected until its lease ends, so those count too if they were merged in a backlog. A void
 * changes nothing, because it may have followed the compensation.
 */
final class CompensatedSales {
    private record Coverage(long compensatedUnits, SalePositions positions, AtomicLong soldUnits) {
        boolean includesOperation(RecordedOperation recorded) {
            long lastPosition = recorded.mode() == Mode.CONNECTED ? positions.getBacklogEnd() : positions.getLast();
            return positions.getAfter() < recorded.position() && recorded.position() <= lastPosition;
        }
    }

    private static final class ItemSales {
        private final List<Coverage> coverages = new ArrayList<>();
        private final AtomicLong soldUnits = new AtomicLong();

        void addSale(RecordedOperation recorded, long quantity) {
            boolean isIncluded = false;
            for (Coverage coverage : coverages) {
                if (coverage.includesOperation(recorded)) {
                    coverage.soldUnits().addAndGet(quantity);
                    isIncluded = true;
                }
            }
            soldUnits.addAndGet(isIncluded ? quantity : 0);
        }

        /** Returns the most sold units that the compensations can have, by both bounds. */
        long countCoveredUnits() {
            long separateSum = coverages.stream()
                    .mapToLong(coverage -> Math.min(
                            coverage.compensatedUnits(), coverage.soldUnits().get()))
                    .sum();
            return Math.min(separateSum, soldUnits.get());
        }
    }

    private final Int2ObjectMap<Long2ObjectMap<ItemSales>> salesByStore = new Int2ObjectRBTreeMap<>();

    /** Omits the stores in {@code rebuilds}, whose histories may lack merged sales, and the compensations of pruned positions. */
    CompensatedSales(
            List<List<Compensation>> compensationsByShard, RebuildsImage rebuilds, List<PositionsByStore> checkpoints) {
        compensationsByShard.stream()
                .flatMap(List::stream)
                .filter(compensation -> SaleRanges.isKnown(compensation.getSalePositions())
                        && compensation.getSalePositions().getAfter()
                                >= Positions.getHighest(checkpoints, compensation.getStore()))
                .forEach(compensation -> salesByStore
                        .computeIfAbsent(compensation.getStore(), _ -> new Long2ObjectLinkedOpenHashMap<>())
                        .computeIfAbsent(compensation.getKey(), _ -> new ItemSales())
                        .coverages
                        .add(new Coverage(
                                compensation.getQuantity(), compensation.getSalePositions(), new AtomicLong())));
        rebuilds.getRebuildsList().forEach(rebuild -> salesByStore.remove(rebuild.getStore()));
    }

    void addOperation(int store, RecordedOperation recorded) {
        Long2ObjectMap<ItemSales> salesByKey = salesByStore.get(store);
        if (salesByKey != null && recorded.request().operation() instanceof Operation.Sale sale) {
            for (Line line : sale.lines()) {
                ItemSales sales = salesByKey.get(line.itemKey());
                if (sales != null) {
                    sales.addSale(recorded, line.quantity());
                }
            }
        }
    }

    /** Call this after all operations. Returns a difference for each store and item with too few sales. */
    ShardAudit compareCompensations() {
        ShardAudit.Builder audit = ShardAudit.newBuilder();
        salesByStore.forEach((store, salesByKey) -> salesByKey.forEach((key, sales) -> {
            long compensated = sales.coverages.stream()
                    .mapToLong(Coverage::compensatedUnits)
                    .sum();
            long sold = sales.countCoveredUnits();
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
}
