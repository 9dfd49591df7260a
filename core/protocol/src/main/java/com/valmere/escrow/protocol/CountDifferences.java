package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.StockEffect.Kind;
import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.KeySums;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** Sums the differences of counts by item and stamp, for {@link KeySumsBuilder}. */
final class CountDifferences {
    /** An inner key is a stamp, with {@code is_row} as an extra lowest bit. */
    private final Long2ObjectOpenHashMap<SortedMap<Long, CountDifference.Builder>> totalsByKey =
            new Long2ObjectOpenHashMap<>();

    private int size;

    int getSize() {
        return size;
    }

    void addEffect(StockEffect effect) {
        addDifference(
                CountDifference.newBuilder()
                        .setKey(effect.itemKey())
                        .setStampMs(effect.stampMs())
                        .setIsRow(effect.isRow())
                        .setGain(effect.kind() == Kind.GAIN ? effect.quantity() : 0)
                        .setLoss(effect.kind() == Kind.LOSS ? effect.quantity() : 0)
                        .setCleared(effect.kind() == Kind.CLEARED ? effect.quantity() : 0)
                        .setUnfilled(effect.kind() == Kind.UNFILLED ? effect.quantity() : 0)
                        .build(),
                1);
    }

    void addDifference(CountDifference difference, int sign) {
        CountDifference.Builder total = totalsByKey
                .computeIfAbsent(difference.getKey(), _ -> new TreeMap<>())
                .computeIfAbsent(difference.getStampMs() << 1 | (difference.getIsRow() ? 1 : 0), _ -> {
                    size++;
                    return difference.toBuilder()
                            .clearGain()
                            .clearLoss()
                            .clearCleared()
                            .clearUnfilled();
                });
        total.setGain(Math.addExact(total.getGain(), sign * difference.getGain()))
                .setLoss(Math.addExact(total.getLoss(), sign * difference.getLoss()))
                .setCleared(Math.addExact(total.getCleared(), sign * difference.getCleared()))
                .setUnfilled(Math.addExact(total.getUnfilled(), sign * difference.getUnfilled()));
    }

    /** Adds the item's totals that are not 0 to {@code sums}, in stamp order. */
    void writeDifferences(KeySums.Builder sums, long key) {
        if (totalsByKey.containsKey(key)) {
            totalsByKey.get(key).values().stream()
                    .filter(total ->
                            (total.getGain() | total.getLoss() | total.getCleared() | total.getUnfilled()) != 0)
                    .forEach(sums::addDifferences);
        }
    }
}
