package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.ItemBlockEvent;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Derives the items that a store has blocked by itself from the headers of its history, pruned or not. */
final class ArchivedItemBlocks {
    private ArchivedItemBlocks() {}

    /** A salvaged operation counts at its anchor, so an old removal does not lift a newer block. */
    static Set<Long> listBlockedKeys(List<BlockHeader> headers, OperationOrder order) {
        Set<Long> keys = new TreeSet<>();
        headers.stream()
                .flatMap(header -> header.getItemBlocksList().stream())
                .sorted(Comparator.<ItemBlockEvent>comparingLong(event -> order.getAnchor(event.getPosition()))
                        .thenComparingLong(ItemBlockEvent::getPosition))
                .forEachOrdered(event -> event.getKeysList().forEach(event.getIsBlocked() ? keys::add : keys::remove));
        return keys;
    }
}
