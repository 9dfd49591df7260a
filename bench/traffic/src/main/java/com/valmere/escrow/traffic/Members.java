package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Keys;
import java.util.SplittableRandom;

/**
 * The loyalty accounts of generated traffic, indexed from 0 and assigned to home stores round-robin. A store is home to at
 * most as many members as in the full chain; further accounts have no home store.
 *
 * @param hasLargeBalances whether every opening balance covers ten redemptions of 500 points
 */
public record Members(int accountCount, int storeCount, boolean hasLargeBalances) {
    /** 12 million accounts over 1,800 stores. */
    public static final int ACCOUNTS_PER_STORE = 6_667;

    public static final int NO_HOME_STORE = 0;

    private static final double HOME_STORE_SHARE = 0.78;
    private static final long FIRST_ACCOUNT_NUMBER = 7_000_000_000L;
    private static final double MEDIAN_POINTS = 400;
    private static final double LOG_POINTS_DEVIATION = 1;

    public Members(int accountCount, int storeCount) {
        this(accountCount, storeCount, true);
    }

    public String getAccount(int index) {
        return Long.toString(FIRST_ACCOUNT_NUMBER + index);
    }

    /** Returns the opening balance, which is log-normal unless {@code hasLargeBalances}. */
    public long getPoints(int index) {
        return hasLargeBalances
                ? 5_000 + index % 101 * 150L
                : Math.round(MEDIAN_POINTS
                        * StrictMath.exp(new SplittableRandom(index).nextGaussian(0, LOG_POINTS_DEVIATION)));
    }

    public int getHomeStore(int index) {
        return index / storeCount < ACCOUNTS_PER_STORE ? 1 + index % storeCount : NO_HOME_STORE;
    }

    static int getIndex(long accountKey) {
        return Math.toIntExact(Long.parseLong(Keys.formatAccount(accountKey)) - FIRST_ACCOUNT_NUMBER);
    }

    /** Returns the account key of a customer of {@code store}. Requires at least one account. */
    long drawAccountKey(int store, SplittableRandom random) {
        int homeAccountCount = Math.min(ACCOUNTS_PER_STORE, Math.ceilDiv(accountCount - store + 1, storeCount));
        boolean isAtHome = homeAccountCount > 0 && random.nextDouble() < HOME_STORE_SHARE;
        int index = isAtHome ? store - 1 + storeCount * random.nextInt(homeAccountCount) : random.nextInt(accountCount);
        return Keys.ofAccount(getAccount(index));
    }
}
