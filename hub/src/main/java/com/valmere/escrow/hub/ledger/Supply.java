package com.valmere.escrow.hub.ledger;

import java.util.List;

/**
 * Where one key's slices lie, from one pass over its holders.
 *
 * @param liveHolders the live sessions with a nonzero slice
 * @param partitionedHeld the slices of partitioned stores
 * @param reclaimable the part of {@code partitionedHeld} that may be granted again, within the oversell limit
 * @param unresponsiveHeld the slices of live stores that have left a recall unanswered
 * @param expectedRelease what the other recalls in flight should return
 */
record Supply(
        List<Session> liveHolders,
        long partitionedHeld,
        long reclaimable,
        long unresponsiveHeld,
        long expectedRelease) {

    /** Returns the largest slice that one store could get if every other live store released its own. */
    long getObtainable(long balance) {
        return balance - partitionedHeld + reclaimable;
    }
}
