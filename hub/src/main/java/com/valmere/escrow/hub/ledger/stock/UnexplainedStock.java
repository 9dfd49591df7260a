package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.wire.Page;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * Lists the items whose balance has units that no stock record shows, although every open store that carries the item has counted it
 * since its last adjustment. Only an operator can tell whether those units exist. Changes nothing. Used for one page.
 */
public final class UnexplainedStock {
    /** Bounds the time of one page on the ledger's thread. An item's row and each of its cells count as one visit. */
    private static final int MAX_VISIT_COUNT = 20_000;

    private final EscrowTable table;
    private final Sessions sessions;
    private int visitCount;

    public UnexplainedStock(EscrowTable table, Sessions sessions) {
        this.table = table;
        this.sessions = sessions;
    }

    /** The cursor is an item's index. Returns that of the next page, unless this is the last. */
    public OptionalInt listItems(Page page, Consumer<Item> consumer) {
        int listedCount = 0;
        for (int index = Math.clamp(page.getAfter(), 0, table.getItemCount()); index < table.getItemCount(); index++) {
            if (listedCount == page.getLimit() || ++visitCount > MAX_VISIT_COUNT) {
                return OptionalInt.of(index);
            }
            Item item = table.getItem(index);
            if (hasUnexplainedUnits(item.getSums()) && isCountedEverywhere(item)) {
                consumer.accept(item);
                listedCount++;
            }
        }
        return OptionalInt.empty();
    }

    /** Handovers are explained while their sellers have yet to count. */
    private static boolean hasUnexplainedUnits(ItemSums sums) {
        long reserved = sums.get(Field.RESERVED);
        return sums.get(Field.PERIOD_UNLOCATED) != sums.getCancelledFound()
                || reserved > 0
                || sums.getProvisionalLoss() > 0
                || -reserved > sums.getNetDrawn();
    }

    private boolean isCountedEverywhere(Item item) {
        boolean isCounted = false;
        for (int slot = 0; slot < item.getCellSlotCount(); slot++) {
            visitCount++;
            Session session = sessions.find(item.getStoreInSlot(slot));
            if (session != null && !session.isRetired() && item.isCarriedBy(session)) {
                if (!item.hasCurrentCount(session)) {
                    return false;
                }
                isCounted = true;
            }
        }
        return isCounted;
    }
}
