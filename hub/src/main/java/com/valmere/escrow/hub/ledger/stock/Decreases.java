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
     * @param quantity the units that counts, finds, write-offs or voided deliveries of {@code session} have removed
     * @param withdrawn the overruns of backlogs that an undo has revealed
     * @param raisedLimit the units whose shortfall must not raise the found limit: finds, and losses that have raised it already
     */
    public record Decrease(Session session, long quantity, long withdrawn, long raisedLimit) {}

    private final Long2ObjectMap<List<Decrease>> decreasesByKey = new Long2ObjectOpenHashMap<>();
    private final WatchedKeys watchedKeys;
    private final RecentMerges recentMerges;
    private final MissingUnits missingUnits;

    Decreases(WatchedKeys watchedKeys, RecentMerges recentMerges, MissingUnits missingUnits) {
        this.watchedKeys = watchedKeys;
        this.recentMerges = recentMerges;
        this.missingUnits = missingUnits;
    }

    public void add(Item item, Session session, long quantity, long raisedLimit) {
        if (quantity > 0) {
            addDecrease(item, new Decrease(session, quantity, 0, raisedLimit));
        }
    }

    long sumRevealedOverruns(Item item) {
        return recentMerges.sumRevealedOverruns(item).values().longStream().sum();
    }

    /**
     * Like {@link #add}, after an undo. An overrun that it has revealed, and that a loss has made shortfall, is settled again, as debt.
     *
     * @param oldRevealed {@link #sumRevealedOverruns} before the undo. Credits have ended those, so they explain no later shortfall.
     */
    void addUndo(Item item, Session session, long quantity, long raisedLimit, long oldRevealed) {
        long revealed = sumRevealedOverruns(item);
        if (revealed == 0 || (revealed <= oldRevealed && quantity <= 0)) {
            add(item, session, quantity, raisedLimit);
        } else {
            long reopened = revealed > oldRevealed ? missingUnits.reopenShortfall(item) : 0;
            addDecrease(item, new Decrease(session, Math.max(0, quantity) + reopened, revealed, raisedLimit));
        }
    }

    private void addDecrease(Item item, Decrease decrease) {
        decreasesByKey.computeIfAbsent(item.getKey(), _ -> new ArrayList<>(1)).add(decrease);
        // A reversal that has waited applies during a review, after the claims.
        watchedKeys.markForNewReview(item);
    }

    /** Removes and returns the decreases of {@code key}. */
    public List<Decrease> take(long key) {
        return Objects.requireNonNullElse(decreasesByKey.remove(key), List.of());
    }
}
