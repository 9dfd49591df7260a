package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.StockObservation;
import com.valmere.escrow.protocol.wire.VoidedUnits;
import java.util.List;

/**
 * What a range of a store's event log did to one key. Instances are mutable and reused.
 *
 * <p>The balance of an account or a gift card changes by {@code credited - spent - overdraft}, the store's slice by {@code
 * retained - spent - released}, and an item's sold total by {@code spent + found - unsold}. docs/stock.md derives an item's balance.
 */
public final class KeySum {
    public long key;

    /** Debits that the slice covered: sales, write-offs, redemptions and gift-card payments. */
    public long spent;

    /** Deliveries, restocked returns, voided debits and earned points, less voided deliveries. */
    public long credited;

    /** The part of {@link #credited} that stayed in the slice. */
    public long retained;

    /** Returned to the pool by a recall. */
    public long released;

    /** Debits that no slice backed: a roaming allowance, or reversed points. */
    public long overdraft;

    /** From format version 5, the part of an account's {@link #overdraft}, or in a salvage of {@link #spent}, that voids and returns have reversed. */
    public long reversed;

    /** Units written off, and units of voided sales. */
    public long unsold;
    /** From format version 5, the part of {@link #unsold} that was written off. */
    public long writtenOff;
    /** The part of {@link #unsold} that voids sales from before the range. */
    List<VoidedUnits> earlierVoided = List.of();
    /** The signed change of the slice's standby part. */
    public long standbyChange;
    /** The signed change of the store's book, which is its stock record without open finds. It omits the effect of counts. */
    public long stockChange;
    /** Whether the range has an operation that makes the store carry the item, even if {@link #stockChange} is 0. */
    public boolean isCarried;
    /** Units that sales with goods in hand booked as found, and sold. They change no slice. */
    public long found;
    /** The signed change of the units found since the store's last count. */
    public long foundSinceCount;
    /** The signed change of the open finds: the found units beyond the record, which unlocated stock may yet cancel. */
    public long openFound;
    /** The signed change of the units of final finds that the record covers after a repair. {@link #stockChange} includes it. */
    public long coveredFound;
    /** The signed change of how far the book has been below zero since the store's last count. */
    public long drawn;
    /** From format version 5, what sales with goods in hand have added to {@link #drawn}. No count resets it. */
    public long drawnInHand;

    /** The signed change of the units that open orders have lacked since the store's last count. */
    public long unfilled;
    /** Units of deliveries other than transfers, less those of voided ones. */
    public long delivered;
    /** Units that corrections of counts and voids of deliveries have taken back. */
    public long withdrawn;
    /** The number of counts and import rows, without corrections. */
    public long countTotal;
    /** The part of an item's {@code spent - unsold} that a live session logged. Only a backlog for a restored shard has it. */
    public long connectedSpent;
    /** Likewise, the part that was debited in earlier cuts, whose claims a lost ledger had closed. In a salvage, the connected part. */
    public long settledSpent;
    /** Likewise, for any key: the debits less the credits of the cuts whose claims no ledger is known to have closed. */
    public long unsettledDebit;
    /** Likewise, the time of the last operation that has added to {@link #drawn}, or 0. It is a maximum, and no sum. */
    public long lastDrawMs;

    /** The gains and losses of counts, by stamp. */
    public List<CountDifference> differences = List.of();
    /** The earlier operations that the range has voided or corrected. A sum that the hubs derive from a history has none. */
    public List<BookRevision> revisions = List.of();

    // The remaining fields describe events from before format version 4, which precede the range's other events.

    /** Whether the range has a delivery of the item, other than a transfer. */
    public boolean isDelivered;
    /** The part of {@link #found} after the range's last count. */
    public long uncountedFound;
    /** Whether the range has a count of the item. */
    public boolean isCounted;
    /** If {@link #isCounted}, the stock record at the end of the range. */
    public long countedStock;

    List<StockObservation> observations = List.of();

    /** False if {@link KeySumsReader} has left the fields empty that few rows have. No other class may write to a row that it reuses. */
    boolean mayHaveRareFields = true;

    /** Returns the counts and finds from before format version 4, in log order. */
    public List<StockObservation> listObservations() {
        return observations;
    }

    public List<VoidedUnits> listEarlierVoided() {
        return earlierVoided;
    }

    /** Returns the change of the book, without the effect of {@link #listObservations}. */
    public long getBookChange() {
        long change = stockChange;
        for (CountDifference difference : differences) {
            change = Math.addExact(change, Math.subtractExact(difference.getGain(), difference.getLoss()));
        }
        return change;
    }
}
