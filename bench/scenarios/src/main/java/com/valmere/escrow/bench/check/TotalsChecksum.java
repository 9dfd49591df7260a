package com.valmere.escrow.bench.check;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * {@link ItemTotals} in constant space: each total is multiplied by a hash of its product, and all are summed modulo
 * 2^64. The checksum of a sum is therefore the sum of the checksums, and a change of any one total changes it.
 */
public record TotalsChecksum(long balances, long sold) {
    public static final TotalsChecksum ZERO = new TotalsChecksum(0, 0);

    public static TotalsChecksum of(ItemTotals totals) {
        long balances = 0;
        long sold = 0;
        for (int product = 0; product < totals.balances().length; product++) {
            long weight = HashCommon.murmurHash3(product + 1L) | 1;
            balances += weight * totals.balances()[product];
            sold += weight * totals.sold()[product];
        }
        return new TotalsChecksum(balances, sold);
    }

    public TotalsChecksum plus(TotalsChecksum other) {
        return new TotalsChecksum(balances + other.balances, sold + other.sold);
    }
}
