package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.OpenOrder;
import com.valmere.escrow.protocol.wire.UnitOrigin;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A unit's <em>origin</em> is the operation that first sold it, which decides whether it was sold in a cut. A replacement keeps the
 * origins of its order's oldest units, and is the origin only of its increase. Each item's origins are listed oldest first.
 */
public final class UnitOrigins {
    /** For each item of a sale. The two oldest origins are joined. */
    static final int MAX_ORIGIN_COUNT = 8;

    /** The units of an order that its replacement keeps, and those that it takes back. */
    public record Split(List<UnitOrigin> kept, List<UnitOrigin> voided) {}

    private UnitOrigins() {}

    public static List<UnitOrigin> listOrigins(OpenOrder order) {
        return listOrigins(
                OpenOrders.decodeSale(order).lines(),
                order.getKeptUnitsList(),
                order.getPosition(),
                order.getIsConnected());
    }

    /** Returns the origins of all {@code lines} of the sale at {@code position}, which has {@code kept} of an order. */
    public static List<UnitOrigin> listOrigins(
            List<Line> lines, List<UnitOrigin> kept, long position, boolean isConnected) {
        Long2LongLinkedOpenHashMap increases = sumQuantities(lines);
        Map<Long, List<UnitOrigin>> originsByKey = new LinkedHashMap<>();
        for (UnitOrigin origin : kept) {
            increases.addTo(origin.getKey(), -origin.getQuantity());
            addOrigin(originsByKey, origin);
        }
        increases.forEach((key, quantity) -> {
            if (quantity > 0) {
                addOrigin(
                        originsByKey,
                        UnitOrigin.newBuilder()
                                .setKey(key)
                                .setQuantity(quantity)
                                .setPosition(position)
                                .setIsConnected(isConnected)
                                .build());
            }
        });
        return originsByKey.values().stream().flatMap(List::stream).toList();
    }

    public static Split splitOrder(OpenOrder order, List<Line> replacementLines) {
        Long2LongLinkedOpenHashMap remaining = sumQuantities(replacementLines);
        List<UnitOrigin> kept = new ArrayList<>();
        List<UnitOrigin> voided = new ArrayList<>();
        for (UnitOrigin origin : listOrigins(order)) {
            long keptQuantity = Math.min(origin.getQuantity(), remaining.get(origin.getKey()));
            remaining.addTo(origin.getKey(), -keptQuantity);
            if (keptQuantity > 0) {
                kept.add(withQuantity(origin, keptQuantity));
            }
            if (keptQuantity < origin.getQuantity()) {
                voided.add(withQuantity(origin, origin.getQuantity() - keptQuantity));
            }
        }
        return new Split(kept, voided);
    }

    private static void addOrigin(Map<Long, List<UnitOrigin>> originsByKey, UnitOrigin origin) {
        List<UnitOrigin> origins = originsByKey.computeIfAbsent(origin.getKey(), _ -> new ArrayList<>(1));
        origins.add(origin);
        if (origins.size() > MAX_ORIGIN_COUNT) {
            UnitOrigin oldest = origins.removeFirst();
            origins.set(
                    0,
                    withQuantity(
                            oldest, oldest.getQuantity() + origins.getFirst().getQuantity()));
        }
    }

    private static UnitOrigin withQuantity(UnitOrigin origin, long quantity) {
        return origin.toBuilder().setQuantity(quantity).build();
    }

    private static Long2LongLinkedOpenHashMap sumQuantities(List<Line> lines) {
        Long2LongLinkedOpenHashMap quantities = new Long2LongLinkedOpenHashMap();
        lines.forEach(line -> quantities.addTo(line.itemKey(), line.quantity()));
        return quantities;
    }
}
