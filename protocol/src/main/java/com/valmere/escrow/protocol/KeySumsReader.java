package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.RareSums;
import java.util.function.Consumer;

/** Reads what {@link KeySumsBuilder} wrote. */
public final class KeySumsReader {
    private static final int BATCH_SIZE = 64;

    private KeySumsReader() {}

    /** Returns whether the columns have equal lengths, which {@link #forEach} requires, and no more rare sums. */
    public static boolean isWellFormed(KeySums sums) {
        return sums.getSpentCount() == sums.getKeyDeltasCount()
                && sums.getCreditedCount() == sums.getKeyDeltasCount()
                && sums.getRareSumsCount() <= sums.getKeyDeltasCount();
    }

    /** Calls {@code consumer} once per key, each time with the same {@link KeySum} instance. */
    public static void forEach(KeySums sums, Consumer<KeySum> consumer) {
        forEach(sums, _ -> {}, consumer);
    }

    /** Also passes each batch of keys to {@code prefetcher} before their sums go to {@code consumer}. */
    public static void forEach(KeySums sums, Consumer<long[]> prefetcher, Consumer<KeySum> consumer) {
        KeySum sum = new KeySum();
        long[] keys = {};
        int rareIndex = 0;
        for (int column = 0; column < sums.getKeyDeltasCount(); column++) {
            if (column % BATCH_SIZE == 0) {
                keys = decodeKeys(sums, column, sum.key);
                prefetcher.accept(keys);
            }
            boolean hasRareSums = rareIndex < sums.getRareSumsCount()
                    && sums.getRareSums(rareIndex).getColumnIndex() == column;
            RareSums rare = hasRareSums ? sums.getRareSums(rareIndex++) : RareSums.getDefaultInstance();
            sum.key = keys[column % BATCH_SIZE];
            sum.spent = sums.getSpent(column);
            sum.credited = sums.getCredited(column);
            sum.retained = rare.getRetained();
            sum.released = rare.getReleased();
            sum.overdraft = rare.getOverdraft();
            sum.unsold = rare.getUnsold();
            consumer.accept(sum);
        }
    }

    private static long[] decodeKeys(KeySums sums, int firstColumn, long previousKey) {
        long[] keys = new long[Math.min(BATCH_SIZE, sums.getKeyDeltasCount() - firstColumn)];
        for (int i = 0; i < keys.length; i++) {
            keys[i] = (i == 0 ? previousKey : keys[i - 1]) + sums.getKeyDeltas(firstColumn + i);
        }
        return keys;
    }
}
