package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.wire.OpenOrder;
import java.io.IOException;
import java.util.List;

/** Derives a store's open orders from its history. A prune keeps every block from the first of them on. */
public final class ArchivedOrders {
    private ArchivedOrders() {}

    /** Blocking. Decodes only the blocks that open or close an order. */
    public static List<OpenOrder> listOpenOrders(ArchiveStorage storage, List<Extent> extents) throws IOException {
        OpenOrders orders = new OpenOrders(List.of());
        for (Extent extent : extents) {
            if (storage.readHeader(extent).getOrderEventCount() > 0) {
                storage.openExtent(extent, 0).forEachRemaining(orders::applyOperation);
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
}
