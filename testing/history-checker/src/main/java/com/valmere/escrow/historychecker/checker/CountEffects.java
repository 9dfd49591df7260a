package com.valmere.escrow.historychecker.checker;

import java.util.List;

/**
 * Bounds what an item's counts and finds may do to its balance, from the requests alone. A difference counts in full, unless
 * it can be of goods whose store the ledger did not know. So the bounds are equal for an item whose goods are all located.
 *
 * @param netDifference the counted quantities less the records, with each find taken as new stock
 * @param gains the units that counts can have added
 * @param losses the units that counts, and the finds before them, can have removed
 * @param drawn the units that stores have sold beyond their records
 * @param uncountedFinds the units found since each store's last count
 * @param uncountedInHand the other units sold with goods in hand since then, which the hubs may take for finds
 */
record CountEffects(
        long netDifference, long gains, long losses, long drawn, long uncountedFinds, long uncountedInHand) {
    static CountEffects sumEffects(List<StockRecord> records) {
        return records.stream()
                .map(StockRecord::effects)
                .reduce(new CountEffects(0, 0, 0, 0, 0, 0), CountEffects::addEffects);
    }

    /** @param unlocatedUnits what the import and adjustments added without naming a store */
    long getMinTotal(long unlocatedUnits) {
        return netDifference - uncountedFinds - Math.min(gains, unlocatedUnits + drawn);
    }

    /** @param removedUnits what adjustments removed without naming a store */
    long getMaxTotal(long removedUnits) {
        return netDifference + uncountedInHand + Math.min(losses, removedUnits + drawn);
    }

    /** Returns how far counts and finds can have lowered the balance at any time. */
    long getMaxDecrease() {
        return losses + uncountedFinds;
    }

    private CountEffects addEffects(CountEffects other) {
        return new CountEffects(
                netDifference + other.netDifference,
                gains + other.gains,
                losses + other.losses,
                drawn + other.drawn,
                uncountedFinds + other.uncountedFinds,
                uncountedInHand + other.uncountedInHand);
    }
}
