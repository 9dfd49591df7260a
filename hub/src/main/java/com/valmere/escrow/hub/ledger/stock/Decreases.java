package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What the current command has taken from items' balances without a debit. The review of each item turns that into claims. */
public final class Decreases {
    /**
     * @param quantity the units that counts, finds or voided deliveries of {@code session} have removed
     * @param withdrawn the units that its corrections have removed, which backlogs may have sold
     */
    public record Decrease(Session session, long quantity, long withdrawn) {}

    private final Long2ObjectMap<List<Decrease>> decreasesByKey = new Long2ObjectOpenHashMap<>();
    private final WatchedKeys watchedKeys;

    Decreases(WatchedKeys watchedKeys) {
        this.watchedKeys = watchedKeys;
    }

    void add(Item item, Session session, long quantity, long withdrawn) {
        if (quantity > 0) {
            decreasesByKey
                    .computeIfAbsent(item.getKey(), _ -> new ArrayList<>(1))
                    .add(new Decrease(session, quantity, Math.clamp(withdrawn, 0, quantity)));
            watchedKeys.markForReview(item);
        }
    }

    /** Removes and returns the decreases of {@code key}. */
    public List<Decrease> take(long key) {
        return Objects.requireNonNullElse(decreasesByKey.remove(key), List.of());
    }
}
