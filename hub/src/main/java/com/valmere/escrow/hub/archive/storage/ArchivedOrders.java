package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.OpenOrder;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Derives a store's open orders from its history. A prune keeps every block from the first of them on, unless the store is retired. */
public final class ArchivedOrders {
    private OpenOrders orders = new OpenOrders(List.of());

    /** A salvage can append an order after the void that closed it. */
    private final Set<Identity> earlyVoids = new HashSet<>();

    /** By item key: the units of the pruned orders, less those of the early voids, which may have closed them. */
    private final Long2LongOpenHashMap prunedUnits = new Long2LongOpenHashMap();

    private long lastOrderPosition;

    /** Blocking. */
    public static List<OpenOrder> listOpenOrders(ArchiveStorage storage, List<Extent> extents) throws IOException {
        ArchivedOrders orders = new ArchivedOrders();
        for (Extent extent : extents) {
            storage.readHeader(extent)
                    .getUndoneSalesList()
                    .forEach(sale -> orders.earlyVoids.add(new Identity(sale.getTill(), sale.getSequence())));
        }
        OrderEvents.listUnpairedEvents(storage, extents).forEach(orders::addOperation);
        return orders.listOrders();
    }

    /** Blocking. Returns the start of the first block with an open order, or {@link Long#MAX_VALUE} if there is none. */
    public static long findPositionBeforeOpenOrders(ArchiveStorage storage, List<Extent> extents) throws IOException {
        long position = listOpenOrders(storage, extents).stream()
                .mapToLong(OpenOrder::getPosition)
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
