package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.BlockIndexer;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.BlockIndex;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIntBiConsumer;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the orders of a store's history that have no void, and the voids that have no order, from the blocks' indexes. Blocking. */
public final class OrderEvents {
    private OrderEvents() {}

    /** Returns those events in the order of {@code extents}, together with the events of the orders that they have replaced. */
    public static List<RecordedOperation> listUnpairedEvents(ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        Long2IntOpenHashMap netCountByOrder = new Long2IntOpenHashMap();
        // The extents whose indexes name each of those orders.
        Long2ObjectOpenHashMap<List<Extent>> extentsByOrder = new Long2ObjectOpenHashMap<>();
        for (Extent extent : extents) {
            BlockIndex index = readIndex(storage, extent);
            LongIntBiConsumer addEvent = (hash, change) -> {
                if (netCountByOrder.addTo(hash, change) + change == 0) {
                    netCountByOrder.remove(hash);
                    extentsByOrder.remove(hash);
                } else {
                    extentsByOrder
                            .computeIfAbsent(hash, _ -> new ArrayList<>(1))
                            .add(extent);
                }
            };
            index.getOpenedOrdersList().forEach(hash -> addEvent.accept(hash.longValue(), 1));
            index.getClosedOrdersList().forEach(hash -> addEvent.accept(hash.longValue(), -1));
        }
        Set<Extent> unpairedExtents =
                extentsByOrder.values().stream().flatMap(List::stream).collect(Collectors.toSet());
        return readEvents(storage, extents, unpairedExtents, netCountByOrder.keySet());
    }

    /** Reads backward, because a replaced order and its void precede the replacement. */
    private static List<RecordedOperation> readEvents(
            ArchiveStorage storage, List<Extent> extents, Set<Extent> unpairedExtents, LongSet unpairedHashes)
            throws IOException {
        List<RecordedOperation> events = new ArrayList<>();
        HistorySearch replacedOrders = new HistorySearch(storage, List.of());
        for (Extent extent : unpairedExtents.isEmpty() ? List.<Extent>of() : extents.reversed()) {
            BlockHeader header = storage.readHeader(extent);
            if (header.getOrderEventCount() == 0
                    || !(unpairedExtents.contains(extent)
                            || replacedOrders.mayHaveVoid(header)
                            || replacedOrders.mayHaveOperation(extent, header))) {
                continue;
            }
            List<RecordedOperation> operations = new ArrayList<>();
            storage.openExtent(extent, 0).forEachRemaining(operations::add);
            for (RecordedOperation recorded : operations.reversed()) {
                if (OpenOrders.isOrderEvent(recorded)
                        && (replacedOrders.hasIdentity(OpenOrders.getOrderIdentity(recorded))
                                || unpairedHashes.contains(BlockIndexer.computeOrderHash(recorded)))) {
                    events.add(recorded);
                    if (recorded.request().operation() instanceof Operation.Sale sale
                            && sale.fulfillment().replaces() != null) {
                        replacedOrders.addIdentity(sale.fulfillment().replaces());
                    }
                }
            }
        }
        return events.reversed();
    }

    private static BlockIndex readIndex(ArchiveStorage storage, Extent extent) throws IOException {
        BlockHeader header = storage.readHeader(extent);
        boolean isWholeBlock = header.getAfterPosition() == extent.afterPosition()
                && header.getLastPosition() == extent.lastPosition();
        if (header.getOrderEventCount() == 0 || (header.hasIndex() && isWholeBlock)) {
            return header.getIndex();
        }
        BlockIndexer indexer = new BlockIndexer();
        storage.openExtent(extent, 0).forEachRemaining(indexer::addOperation);
        return indexer.buildIndex();
    }
}
