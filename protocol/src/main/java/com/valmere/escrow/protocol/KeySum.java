package com.valmere.escrow.protocol;

/**
 * What a range of a store's event log did to one key. Instances are mutable and reused.
 *
 * <p>The balance changes by {@code credited - spent - overdraft}, the store's slice by {@code retained - spent -
 * released}, and an item's sold total by {@code spent - unsold}.
 */
public final class KeySum {
    public long key;

    /** Debits that the slice covered: sales, write-offs, redemptions and gift-card payments. */
    public long spent;

    /** Deliveries, restocked returns, voided debits and earned points. */
    public long credited;

    /** The part of {@link #credited} that stayed in the slice, because the session was partitioned. */
    public long retained;

    /** Returned to the pool by a recall. */
    public long released;

    /** Debits that no slice backed: a roaming allowance, or reversed points. */
    public long overdraft;

    /** Units written off, and units of voided sales. */
    public long unsold;
}
