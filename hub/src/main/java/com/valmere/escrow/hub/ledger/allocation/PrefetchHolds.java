package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.PrefetchHold;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The recent prefetches and granted borrows. The report of another purchase on the same account must not demote points that are about to be
 * redeemed. A hold never delays another store's borrow.
 */
public final class PrefetchHolds {
    private static final long HOLD_TICK_COUNT = 1_500 / LedgerClock.TICK_INTERVAL_MS;

    /** Bounds the memory that faulty stores can use. A prefetch without a hold is still granted. */
    private static final int MAX_HOLD_COUNT = 65_536;

    private record HoldId(long key, int store) {}

    private final LedgerClock clock;

    /** In order of expiry. */
    private final SequencedMap<HoldId, PrefetchHold> holds = new LinkedHashMap<>();

    public PrefetchHolds(LedgerClock clock) {
        this.clock = clock;
    }

    public boolean isEmpty() {
        return holds.isEmpty();
    }

    public void countPrefetch(long key, int store) {
        if (holds.size() < MAX_HOLD_COUNT) {
            PrefetchHold hold = holds.getOrDefault(new HoldId(key, store), PrefetchHold.getDefaultInstance());
            addHold(hold.toBuilder()
                    .setKey(key)
                    .setStore(store)
                    .setExpiryTick(clock.getTickCount() + HOLD_TICK_COUNT)
                    .setUnredeemedCount(hold.getUnredeemedCount() + 1)
                    .build());
        }
    }

    /**
     * Holds the units that a borrow has just obtained, and makes their return due at the expiry, because the sale may never
     * be made. The shard's rate of grants bounds these holds.
     */
    void holdGrant(long key, int store) {
        PrefetchHold hold = holds.getOrDefault(new HoldId(key, store), PrefetchHold.getDefaultInstance());
        addHold(hold.toBuilder()
                .setKey(key)
                .setStore(store)
                .setExpiryTick(clock.getTickCount() + HOLD_TICK_COUNT)
                .setUnredeemedCount(Math.max(1, hold.getUnredeemedCount()))
                .setIsDemotionDue(true)
                .build());
    }

    /** Ends the hold once each of its prefetches has had a redemption. */
    public void countRedemption(long key, int store) {
        holds.computeIfPresent(
                new HoldId(key, store),
                (_, hold) -> hold.getUnredeemedCount() == 1
                        ? null
                        : hold.toBuilder()
                                .setUnredeemedCount(hold.getUnredeemedCount() - 1)
                                .build());
    }

    /** Returns false if there is no hold, so that the demotion is due now. */
    boolean deferDemotion(long key, int store) {
        return holds.computeIfPresent(
                        new HoldId(key, store),
                        (_, hold) -> hold.toBuilder().setIsDemotionDue(true).build())
                != null;
    }

    /** Removes the expired holds, and passes those that have deferred a demotion to {@code demoter}. */
    void expireHolds(Consumer<PrefetchHold> demoter) {
        while (!holds.isEmpty() && holds.firstEntry().getValue().getExpiryTick() <= clock.getTickCount()) {
            PrefetchHold hold = holds.pollFirstEntry().getValue();
            if (hold.getIsDemotionDue()) {
                demoter.accept(hold);
            }
        }
    }

    public void saveTo(LedgerImage.Builder image) {
        image.addAllPrefetchHolds(holds.values());
    }

    public void restoreFrom(LedgerImage image) {
        image.getPrefetchHoldsList().forEach(this::addHold);
    }

    private void addHold(PrefetchHold hold) {
        holds.putLast(new HoldId(hold.getKey(), hold.getStore()), hold);
    }
}
