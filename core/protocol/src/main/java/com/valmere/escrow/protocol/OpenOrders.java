package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.OpenOrder;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One store's orders that no void has closed, oldest first. The store keeps them, and a rebuild derives them from the history. */
public final class OpenOrders {
    /** With {@link #MAX_LINE_COUNT}, bounds a restart point's orders to about 12 MB. */
    public static final int MAX_ORDER_COUNT = 10_000;

    public static final int MAX_LINE_COUNT = 250_000;

    /** An identity has several orders only if a till has used it on two branches of the log. */
    private final Map<Identity, List<OpenOrder>> ordersByIdentity = new LinkedHashMap<>();

    private final Long2LongOpenHashMap quantityByKey = new Long2LongOpenHashMap();
    private int lineCount;

    /** The order that the last void has closed. Its replacement follows in the same command, so no snapshot needs it. */
    private @Nullable OpenOrder lastVoided;

    public OpenOrders(List<OpenOrder> orders) {
        orders.forEach(this::addOrder);
    }

    /** Passes each item key and the signed change of its ordered quantity to {@code consumer}. */
    public static void forEachChange(RecordedOperation recorded, LongLongBiConsumer consumer) {
        if (isOrderEvent(recorded)) {
            int sign = recorded.voidedSale() == null ? 1 : -1;
            recorded.getLines().forEach(line -> consumer.accept(line.itemKey(), sign * line.quantity()));
        }
    }

    public static boolean isOrder(@Nullable Operation operation) {
        return operation instanceof Operation.Sale sale && sale.fulfillment().isOrder();
    }

    /** Returns whether {@code recorded} is an order, or a void that closes one. */
    public static boolean isOrderEvent(RecordedOperation recorded) {
        return isOrder(recorded.request().operation()) || isOrder(recorded.voidedSale());
    }

    /** Returns the identity of the order that {@code orderEvent} opens or closes. */
    public static Identity getOrderIdentity(RecordedOperation orderEvent) {
        return orderEvent.request().operation() instanceof Operation.VoidSale(Identity original)
                ? original
                : orderEvent.request().identity();
    }

    public static Identity getIdentity(OpenOrder order) {
        return new Identity(order.getTill(), order.getSequence());
    }

    public static Operation.Sale decodeSale(OpenOrder order) {
        List<Line> lines = IntStream.range(0, order.getItemKeysCount())
                .mapToObj(i -> new Line(order.getItemKeys(i), order.getQuantities(i), order.getUnitPrices(i)))
                .toList();
        Identity replaces = order.hasReplaces()
                ? new Identity(
                        order.getReplaces().getTill(), order.getReplaces().getSequence())
                : null;
        return new Operation.Sale(
                lines, order.getAccountKey(), 0, 0, List.of(), false, new Fulfillment(true, true, replaces));
    }

    /** Opens or closes an order. Ignores any other operation. */
    public void applyOperation(RecordedOperation recorded) {
        Operation operation = recorded.request().operation();
        if (operation instanceof Operation.Sale sale && isOrder(sale)) {
            OpenOrder.Builder order = encodeOrder(recorded, sale);
            if (lastVoided != null
                    && getIdentity(lastVoided).equals(sale.fulfillment().replaces())) {
                order.addAllKeptUnits(
                        UnitOrigins.splitOrder(lastVoided, sale.lines()).kept());
            }
            addOrder(order.build());
        } else if (operation instanceof Operation.VoidSale(Identity original) && isOrder(recorded.voidedSale())) {
            lastVoided = ordersByIdentity.getOrDefault(original, List.of()).stream()
                    .filter(order -> decodeSale(order).lines().equals(recorded.getLines()))
                    .findFirst()
                    .orElse(null);
            if (lastVoided != null) {
                removeOrder(lastVoided);
            }
        }
    }

    public @Nullable OpenOrder findOrder(Identity identity) {
        List<OpenOrder> orders = ordersByIdentity.get(identity);
        return orders == null ? null : orders.getFirst();
    }

    /** Returns the units of the item in all open orders. */
    public long getQuantity(long itemKey) {
        return quantityByKey.get(itemKey);
    }

    public int getOrderCount() {
        return ordersByIdentity.size();
    }

    public List<OpenOrder> listOrders() {
        return ordersByIdentity.values().stream().flatMap(List::stream).toList();
    }

    /** Returns whether an order of {@code newLineCount} lines stays within the limits, once {@code replaced} is closed. */
    public boolean hasCapacityFor(int newLineCount, @Nullable OpenOrder replaced) {
        int addedLineCount = newLineCount - (replaced == null ? 0 : countLines(replaced));
        return (replaced != null || getOrderCount() < MAX_ORDER_COUNT)
                && (addedLineCount <= 0 || lineCount + addedLineCount <= MAX_LINE_COUNT);
    }

    private void addOrder(OpenOrder order) {
        ordersByIdentity
                .computeIfAbsent(getIdentity(order), _ -> new ArrayList<>(1))
                .add(order);
        addQuantities(order, 1);
    }

    private void removeOrder(OpenOrder order) {
        ordersByIdentity.computeIfPresent(getIdentity(order), (_, orders) -> {
            orders.remove(order);
            return orders.isEmpty() ? null : orders;
        });
        addQuantities(order, -1);
    }

    private void addQuantities(OpenOrder order, int sign) {
        lineCount += sign * countLines(order);
        for (int i = 0; i < order.getItemKeysCount(); i++) {
            quantityByKey.addTo(order.getItemKeys(i), sign * order.getQuantities(i));
        }
    }

    /** An item that edits have increased has several origins, and each needs the memory of a line. */
    private static int countLines(OpenOrder order) {
        return Math.max(order.getItemKeysCount(), order.getKeptUnitsCount());
    }

    private static OpenOrder.Builder encodeOrder(RecordedOperation recorded, Operation.Sale sale) {
        Identity identity = recorded.request().identity();
        OpenOrder.Builder order = OpenOrder.newBuilder()
                .setTill(identity.till())
                .setSequence(identity.sequence())
                .setPosition(recorded.position())
                .setRecordedAtMs(recorded.recordedAtMs())
                .setIsConnected(recorded.mode() != Mode.PARTITIONED)
                .setAccountKey(sale.accountKey());
        for (Line line : sale.lines()) {
            order.addItemKeys(line.itemKey()).addQuantities(line.quantity()).addUnitPrices(line.unitPrice());
        }
        Identity replaces = sale.fulfillment().replaces();
        if (replaces != null) {
            order.getReplacesBuilder().setTill(replaces.till()).setSequence(replaces.sequence());
        }
        return order;
    }
}
