package com.valmere.escrow.protocol.block;

import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.wire.BlockIndex;
import com.valmere.escrow.protocol.wire.TillRange;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** Builds the {@link BlockIndex} of a range of one store's operations. Not thread-safe. */
public final class BlockIndexer {
    private final BlockIndex.Builder index = BlockIndex.newBuilder();
    private final Map<String, TillRange.Builder> voidedRangeByTill = new LinkedHashMap<>();

    /** By {@link #computeOrderHash}: the orders less their voids. */
    private final Long2IntLinkedOpenHashMap netCountByOrder = new Long2IntLinkedOpenHashMap(0);

    /** Returns equal values for an order and for the void that closes it. */
    public static long computeOrderHash(RecordedOperation orderEvent) {
        Fingerprint hash = new Fingerprint()
                .addLong(OpenOrders.getOrderIdentity(orderEvent).computeHash());
        orderEvent.getLines().forEach(line -> hash.addLong(line.itemKey()).addLong(line.quantity()));
        return hash.getValue();
    }

    public void addOperation(RecordedOperation recorded) {
        Operation operation = recorded.request().operation();
        if (operation instanceof Operation.VoidSale(Identity original)) {
            TillRange.Builder range = voidedRangeByTill.computeIfAbsent(
                    original.till(),
                    till -> TillRange.newBuilder().setTill(till).setMinSequence(original.sequence()));
            range.setMinSequence(Math.min(range.getMinSequence(), original.sequence()))
                    .setMaxSequence(Math.max(range.getMaxSequence(), original.sequence()));
            index.setHasUnmatchedVoid(index.getHasUnmatchedVoid() || recorded.isUnmatchedVoid());
        } else if (operation instanceof Operation.Count) {
            index.setHasCount(true);
        }
        if (OpenOrders.isOrderEvent(recorded)) {
            netCountByOrder.addTo(computeOrderHash(recorded), recorded.voidedSale() == null ? 1 : -1);
        }
    }

    /** Call it once. */
    public BlockIndex buildIndex() {
        voidedRangeByTill.values().forEach(index::addVoidedTills);
        netCountByOrder.forEach(
                (hash, netCount) -> index.addAllOpenedOrders(Collections.nCopies(Math.max(0, netCount), hash))
                        .addAllClosedOrders(Collections.nCopies(Math.max(0, -netCount), hash)));
        return index.build();
    }
}
