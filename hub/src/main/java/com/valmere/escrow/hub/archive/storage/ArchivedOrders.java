package com.valmere.escrow.hub.archive.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.OpenOrder;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Derives a store's open orders from its history. A pruned block keeps them. */
public final class ArchivedOrders {
    /** Of the orders in one pruned block: about 100,000 lines. */
    static final int MAX_PRUNED_SIZE_BYTES = 1 << 20;

    private OpenOrders orders = new OpenOrders(List.of());

    /** A salvage can append an order after the void that closed it. */
    private final Set<Identity> earlyVoids = new HashSet<>();

    /** By item key: the units of the pruned orders, less those of the early voids, which may have closed them. */
    private final Long2LongOpenHashMap prunedUnits = new Long2LongOpenHashMap();

    private long lastOrderPosition;

    /** Blocking. */
    public static List<OpenOrder> listOpenOrders(ArchiveStorage storage, List<Extent> extents) throws IOException {
        ArchivedOrders orders = new ArchivedOrders();
        int firstIndex = 0;
        for (int index = 0; index < extents.size(); index++) {
            BlockHeader header = storage.readHeader(extents.get(index));
            header.getUndoneSalesList()
                    .forEach(sale -> orders.earlyVoids.add(new Identity(sale.getTill(), sale.getSequence())));
            if (header.getIsPruned()) {
                orders.orders = new OpenOrders(parsePrunedOrders(header));
                firstIndex = index + 1;
            }
        }
        OrderEvents.listUnpairedEvents(storage, extents.subList(firstIndex, extents.size()))
                .forEach(orders::addOperation);
        return orders.listOrders();
    }

    static List<OpenOrder> parsePrunedOrders(BlockHeader header) throws InvalidProtocolBufferException {
        List<OpenOrder> orders = new ArrayList<>();
        for (ByteString bytes : header.getOpenOrdersList()) {
            orders.add(OpenOrder.parseFrom(bytes));
        }
        return orders;
    }

    /** Returns the oldest of {@code orders} that fit one pruned block. */
    static List<OpenOrder> selectPrunableOrders(List<OpenOrder> orders) {
        long[] sizeBytes = {0};
        return orders.stream()
                .sorted(Comparator.comparingLong(OpenOrder::getPosition))
                .takeWhile(order -> (sizeBytes[0] += order.getSerializedSize()) <= MAX_PRUNED_SIZE_BYTES)
                .toList();
    }

    /** Blocking. Returns the start of the first block with an open order that no pruned block can keep, or {@link Long#MAX_VALUE} if there is none. */
    public static long findPositionBeforeOpenOrders(ArchiveStorage storage, List<Extent> extents) throws IOException {
        List<OpenOrder> orders = listOpenOrders(storage, extents);
        long position = orders.stream()
                .mapToLong(OpenOrder::getPosition)
                .sorted()
                .skip(selectPrunableOrders(orders).size())
                .reduce(Long.MAX_VALUE, Math::min);
        return extents.stream()
                .filter(extent -> extent.lastPosition() >= position)
                .mapToLong(Extent::afterPosition)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Must be called in the order of the history. */
    public void addOperation(RecordedOperation recorded) {
        Operation operation = recorded.request().operation();
        if (OpenOrders.isOrderEvent(recorded)) {
            lastOrderPosition = recorded.position();
        }
        if (operation instanceof Operation.VoidSale(Identity original)
                && OpenOrders.isOrder(recorded.voidedSale())
                && orders.findOrder(original) == null) {
            if (earlyVoids.add(original)) {
                OpenOrders.forEachChange(recorded, prunedUnits::addTo);
            }
        } else if (OpenOrders.isOrder(operation)
                && earlyVoids.remove(recorded.request().identity())) {
            OpenOrders.forEachChange(recorded, prunedUnits::addTo);
        } else {
            orders.applyOperation(recorded);
        }
    }

    /** Adds the orders of {@code extents}, and writes the totals so far to the {@code header} of the block that replaces them. Blocking. */
    BlockHeader.Builder addDeletedBlocks(BlockHeader.Builder header, ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        for (Extent extent : extents) {
            BlockHeader deleted = storage.readHeader(extent);
            if (deleted.getIsPruned()) {
                orders = new OpenOrders(List.of());
                prunedUnits.clear();
                prunedUnits.putAll(deleted.getOrderedUnitsMap());
                lastOrderPosition = deleted.getLastOrderPosition();
            } else if (deleted.getOrderEventCount() > 0) {
                ArchivedIdentities.tryReadOperations(storage, extent, deleted, this::addOperation);
            }
        }
        header.clearOrderedUnits().setLastOrderPosition(lastOrderPosition);
        Stream.concat(
                        prunedUnits.keySet().longStream().boxed(),
                        listOrders().stream().flatMap(order -> order.getItemKeysList().stream()))
                .filter(key -> getQuantity(key) > 0)
                .sorted()
                .forEach(key -> header.putOrderedUnits(key, getQuantity(key)));
        return header;
    }

    /** Takes one item's ordered units from a pruned block, which precedes all operations. */
    public void addPrunedBlock(BlockHeader header, long itemKey) {
        prunedUnits.put(itemKey, header.getOrderedUnitsOrDefault(itemKey, 0));
    }

    /** Returns the item's units in the open orders, including the pruned ones. */
    public long getQuantity(long itemKey) {
        return orders.getQuantity(itemKey) + Math.max(0, prunedUnits.get(itemKey));
    }

    public List<OpenOrder> listOrders() {
        return orders.listOrders();
    }
}
