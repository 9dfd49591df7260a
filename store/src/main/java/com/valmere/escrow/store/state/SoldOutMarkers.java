package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.store.wire.SessionSnapshot;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Supplier;

/** The items of one shard that the store refuses without a borrow when their slice is short, each with the cause. */
final class SoldOutMarkers {
    private final LongOpenHashSet keys;
    private final LongOpenHashSet heldElsewhereKeys;

    SoldOutMarkers(SessionSnapshot snapshot) {
        this.keys = new LongOpenHashSet(snapshot.getSoldOutKeysList());
        this.heldElsewhereKeys = new LongOpenHashSet(snapshot.getHeldElsewhereKeysList());
    }

    boolean hasMarker(long key) {
        return keys.contains(key);
    }

    /** {@code key} must have a marker. */
    ShortageCause getCause(long key) {
        return heldElsewhereKeys.contains(key)
                ? ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE
                : ShortageCause.SHORTAGE_CAUSE_EXHAUSTED;
    }

    void addMarker(long key, boolean isHeldElsewhere) {
        keys.add(key);
        if (isHeldElsewhere) {
            heldElsewhereKeys.add(key);
        } else {
            heldElsewhereKeys.remove(key);
        }
    }

    void removeMarker(long key) {
        keys.remove(key);
        heldElsewhereKeys.remove(key);
    }

    void clearMarkers() {
        keys.clear();
        heldElsewhereKeys.clear();
    }

    Supplier<SessionSnapshot.Builder> captureSnapshot() {
        LongSet keysCopy = keys.clone();
        LongSet heldElsewhereCopy = heldElsewhereKeys.clone();
        return () ->
                SessionSnapshot.newBuilder().addAllSoldOutKeys(keysCopy).addAllHeldElsewhereKeys(heldElsewhereCopy);
    }
}
