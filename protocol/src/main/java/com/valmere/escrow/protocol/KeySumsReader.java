package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.RareSums;
import java.util.function.Consumer;

/** Reads what {@link KeySumsBuilder} wrote. */
public final class KeySumsReader {
    private KeySumsReader() {}

    /** Returns whether the columns have equal lengths, which {@link #forEach} requires. */
    public static boolean isWellFormed(KeySums sums) {
        return sums.getSpentCount() == sums.getKeyDeltasCount() && sums.getCreditedCount() == sums.getKeyDeltasCount();
    }

    /** Calls {@code consumer} once per key, each time with the same {@link KeySum} instance. */
    public static void forEach(KeySums sums, Consumer<KeySum> consumer) {
        KeySum sum = new KeySum();
        int rareIndex = 0;
        for (int column = 0; column < sums.getKeyDeltasCount(); column++) {
            boolean hasRareSums = rareIndex < sums.getRareSumsCount()
                    && sums.getRareSums(rareIndex).getColumnIndex() == column;
            RareSums rare = hasRareSums ? sums.getRareSums(rareIndex++) : RareSums.getDefaultInstance();
            sum.key += sums.getKeyDeltas(column);
            sum.spent = sums.getSpent(column);
            sum.credited = sums.getCredited(column);
            sum.retained = rare.getRetained();
            sum.released = rare.getReleased();
            sum.overdraft = rare.getOverdraft();
            sum.unsold = rare.getUnsold();
            consumer.accept(sum);
        }
    }
}
