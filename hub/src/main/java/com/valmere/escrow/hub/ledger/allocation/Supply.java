package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.session.Session;
import java.util.List;

/**
 * The distribution of one key's slices, computed in one pass over its holders.
 *
 * @param liveHolders the live sessions with a nonzero slice
 * @param partitionedHeld the whole slices of partitioned stores
 * @param partitionedExclusive their exclusive parts
 * @param reclaimable the part of {@code partitionedExclusive} that may be granted again
 * @param obtainable the largest exclusive part that one store could get if every other live store released its slice
 * @param unresponsiveExclusive the exclusive parts of live stores that have left a recall unanswered
 * @param expectedPool what the other recalls and demotions in flight should add to the pool
 */
public record Supply(
        List<Session> liveHolders,
        long partitionedHeld,
        long partitionedExclusive,
        long reclaimable,
        long obtainable,
        long unresponsiveExclusive,
        long expectedPool) {}
