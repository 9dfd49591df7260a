package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.StockObservation;
import com.valmere.escrow.protocol.wire.VoidedUnits;
import java.util.List;
import java.util.stream.Stream;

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
    /** The part of {@link #unsold} that voids sales from before the range. */
    List<VoidedUnits> earlierVoided = List.of();
    /** The signed change of the slice's standby part. */
    public long standbyChange;
    /** The signed change of the store's stock record, without the effect of counts. */
    public long stockChange;
    /** Whether the range has an operation that makes the store carry the item, even if {@link #stockChange} is 0. */
    public boolean isCarried;
    /** Whether the range has a delivery of the item, other than a transfer. */
    public boolean isDelivered;
    /** Units that sales with goods in hand booked as found, and sold. They change no balance and no slice. */
    public long found;
    /** The part of {@link #found} after the range's last count. */
    public long uncountedFound;
    /** Whether the range has a count of the item. */
    public boolean isCounted;
    /** If {@link #isCounted}, the stock record at the end of the range. */
    public long countedStock;
    /** The range's counts and finds, in log order. Empty if a store of version 2 has summed the range. */
    List<StockObservation> observations = List.of();

    /** Returns the counts and finds in log order. If the store did not send that order, all are at the range's end. */
    public List<StockObservation> listObservations() {
        if (!observations.isEmpty() || (!isCounted && found == 0)) {
            return observations;
        }
        StockObservation atEnd = StockObservation.newBuilder()
                .setKey(key)
                .setPriorStockChange(stockChange)
                .build();
        return Stream.of(
                        atEnd.toBuilder().setQuantity(found - uncountedFound).build(),
                        atEnd.toBuilder()
                                .setIsCount(isCounted)
                                .setQuantity(isCounted ? countedStock : 0)
                                .build(),
                        atEnd.toBuilder().setQuantity(uncountedFound).build())
                .filter(observation -> observation.getIsCount() || observation.getQuantity() != 0)
                .toList();
    }
}
