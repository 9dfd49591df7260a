package com.valmere.escrow.protocol;

/**
 * What a range of a store's event log did to one key. Instances are mutable and reused.
 *
 * <p>The balance changes by {@code credited - spent - overdraft}, the store's slice by {@code retained - spent -
 * released}, and an item's sold total by {@code spent + found - unsold}.
 */
public final class KeySum {
    public long key;

    /** Debits that the slice covered: sales, write-offs, redemptions and gift-card payments. */
    public long spent;

    /** Deliveries, restocked returns, voided debits and earned points. */
    public long credited;

    /** The part of {@link #credited} that stayed in the slice. */
    public long retained;

    /** Returned to the pool by a recall. */
    public long released;

    /** Debits that no slice backed: a roaming allowance, or reversed points. */
    public long overdraft;

    /** Units written off, and units of voided sales. */
    public long unsold;
    /** The signed change of the slice's standby part. */
    public long standbyChange;
    /** The signed change of the store's stock record, without the effect of counts. */
    public long stockChange;
    /** Whether the range has an operation that makes the store carry the item, even if {@link #stockChange} is 0. */
    public boolean isCarried;
    /** Whether the range has a delivery of the item. */
    public boolean isDelivered;
    /** Units that sales with goods in hand booked as found, and sold. They change no balance and no slice. */
    public long found;
    /** The part of {@link #found} after the range's last count. */
    public long uncountedFound;
    /** Whether the range has a count of the item. */
    public boolean isCounted;
    /** If {@link #isCounted}, the stock record at the end of the range. */
    public long countedStock;
}
