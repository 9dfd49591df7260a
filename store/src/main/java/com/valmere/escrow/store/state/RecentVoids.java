package com.valmere.escrow.store.state;

import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.RecentVoid;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The tills' voids of deliveries and write-offs within the last hour, from which {@link Rebookings} infers. Confined to the event loop. */
final class RecentVoids {
    /** Bounds the snapshot, and the work of a delivery. docs/rules.md states it. */
    private static final int MAX_VOID_COUNT = 1_024;

    private final Deque<RecentVoid> voids;

    RecentVoids(List<RecentVoid> voids) {
        this.voids = new ArrayDeque<>(voids);
    }

    /** Returns all that the snapshot needs, oldest first. */
    List<RecentVoid> listVoids() {
        return List.copyOf(voids);
    }

    /** Returns the voids of deliveries, or else of write-offs, that are at most an hour older than {@code time}, newest first. */
    List<RecentVoid> listVoids(boolean isDelivery, CountTime time) {
        return voids.reversed().stream()
                .filter(recent -> recent.getIsDelivery() == isDelivery && isRecent(recent, time))
                .toList();
    }

    void addVoid(MovementVoids movement, long voidPosition, CountTime time) {
        while (!voids.isEmpty() && (voids.size() == MAX_VOID_COUNT || !isRecent(voids.getFirst(), time))) {
            voids.removeFirst();
        }
        voids.addLast(RecentVoid.newBuilder()
                .setMovement(movement.getReplacedMovement())
                .setIsDelivery(
                        movement.original().getOutcome().getRequest().getType() == EncodedRequest.Type.TYPE_DELIVERY)
                .setVoidPosition(voidPosition)
                .setWallTimeMs(time.wallTimeMs())
                .setTermStartMs(time.termStartMs())
                .setMonotonicTimeMs(time.monotonicTimeMs())
                .build());
    }

    private static boolean isRecent(RecentVoid recent, CountTime time) {
        return time.isInCorrectionWindowOf(
                new CountTime(recent.getWallTimeMs(), recent.getTermStartMs(), recent.getMonotonicTimeMs()));
    }
}
