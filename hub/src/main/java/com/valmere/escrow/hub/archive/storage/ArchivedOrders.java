package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.OpenOrder;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Derives a store's open orders from its history. A prune keeps every block from the first of them on. */
public final class ArchivedOrders {
    private final OpenOrders orders = new OpenOrders(List.of());

    /** A salvage can append an order after the void that closed it. */
    private final Set<Identity> earlyVoids = new HashSet<>();

    /** Blocking. Decodes only the blocks that open or close an order. */
    public static List<OpenOrder> listOpenOrders(ArchiveStorage storage, List<Extent> extents) throws IOException {
        ArchivedOrders orders = new ArchivedOrders();
        for (Extent extent : extents) {
            BlockHeader header = storage.readHeader(extent);
            header.getUndoneSalesList()
                    .forEach(sale -> orders.earlyVoids.add(new Identity(sale.getTill(), sale.getSequence())));
            if (header.getOrderEventCount() > 0) {
                storage.openExtent(extent, 0).forEachRemaining(orders::addOperation);
            }
        }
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
        if (operation instanceof Operation.VoidSale(Identity original)
                && OpenOrders.isOrder(recorded.voidedSale())
                && orders.findOrder(original) == null) {
            earlyVoids.add(original);
        } else if (!OpenOrders.isOrder(operation)
                || !earlyVoids.remove(recorded.request().identity())) {
            orders.applyOperation(recorded);
        }
    }

    public List<OpenOrder> listOrders() {
        return orders.listOrders();
    }
}
