package com.valmere.escrow.client;

import java.math.BigInteger;

/** The sums of all accounts' points, and of all gift cards' value. */
public record Liabilities(Sums points, Sums giftCards) {
    /**
     * @param count the number of accounts or cards
     * @param balance what the chain owes their holders
     * @param debt what holders have overdrawn
     * @param parked what was credited to accounts or cards that were never created
     */
    public record Sums(long count, BigInteger balance, BigInteger debt, BigInteger parked) {}
}
