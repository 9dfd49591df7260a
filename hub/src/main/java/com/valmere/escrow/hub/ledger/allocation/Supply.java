package com.valmere.escrow.hub.ledger.allocation;

/**
 * The distribution of one key's slices.
 *
 * @param partitionedHeld the whole slices of partitioned stores
 * @param partitionedExclusive their exclusive parts
 * @param reclaimable the part of {@code partitionedExclusive} that may be granted again
 * @param obtainable the largest exclusive part that one store could get if every other live store released its slice
 * @param unresponsiveExclusive the exclusive parts of live stores that have left a recall unanswered
 * @param expectedPool what the other recalls and demotions in flight should add to the pool
 * @param expectedRelease what those recalls should take off the slices
 */
public record Supply(
        long partitionedHeld,
        long partitionedExclusive,
        long reclaimable,
        long obtainable,
        long unresponsiveExclusive,
        long expectedPool,
        long expectedRelease) {}
