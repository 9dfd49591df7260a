package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.RareSums;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Sums events per key for one report. {@link KeySum} defines each sum. */
public final class KeySumsBuilder {
    private static final int ABSENT = -1;

    private final Long2IntOpenHashMap indexByKey = new Long2IntOpenHashMap();
    private final LongArrayList spentSums = new LongArrayList();
    private final LongArrayList creditedSums = new LongArrayList();
    private final Long2ObjectOpenHashMap<RareSums.Builder> rareSums = new Long2ObjectOpenHashMap<>();

    public KeySumsBuilder() {
        indexByKey.defaultReturnValue(ABSENT);
    }

    public int getKeyCount() {
        return indexByKey.size();
    }

    public void addSpent(long key, long quantity) {
        add(spentSums, key, quantity);
    }

    public void addCredited(long key, long quantity) {
        add(creditedSums, key, quantity);
    }

    public void addRetained(long key, long quantity) {
        RareSums.Builder sums = getRareSums(key);
        sums.setRetained(Math.addExact(sums.getRetained(), quantity));
    }

    public void addReleased(long key, long quantity) {
        RareSums.Builder sums = getRareSums(key);
        sums.setReleased(Math.addExact(sums.getReleased(), quantity));
    }

    public void addOverdraft(long key, long quantity) {
        RareSums.Builder sums = getRareSums(key);
        sums.setOverdraft(Math.addExact(sums.getOverdraft(), quantity));
    }

    public void addUnsold(long key, long quantity) {
        RareSums.Builder sums = getRareSums(key);
        sums.setUnsold(Math.addExact(sums.getUnsold(), quantity));
    }

    public void addAll(KeySums sums) {
        KeySumsReader.forEach(sums, sum -> {
            addSpent(sum.key, sum.spent);
            addCredited(sum.key, sum.credited);
            if ((sum.retained | sum.released | sum.overdraft | sum.unsold) != 0) {
                addRetained(sum.key, sum.retained);
                addReleased(sum.key, sum.released);
                addOverdraft(sum.key, sum.overdraft);
                addUnsold(sum.key, sum.unsold);
            }
        });
    }

    public KeySums build() {
        long[] flippedKeys = indexByKey.keySet().toLongArray();
        // Flipping the sign bit makes a signed sort produce unsigned order.
        Arrays.setAll(flippedKeys, i -> flippedKeys[i] ^ Long.MIN_VALUE);
        Arrays.sort(flippedKeys);

        KeySums.Builder result = KeySums.newBuilder();
        long previousKey = 0;
        for (int column = 0; column < flippedKeys.length; column++) {
            long key = flippedKeys[column] ^ Long.MIN_VALUE;
            int index = indexByKey.get(key);
            result.addKeyDeltas(key - previousKey)
                    .addSpent(spentSums.getLong(index))
                    .addCredited(creditedSums.getLong(index));
            RareSums.Builder rare = rareSums.get(key);
            if (rare != null) {
                result.addRareSums(rare.setColumnIndex(column));
            }
            previousKey = key;
        }
        return result.build();
    }

    private void add(LongArrayList sums, long key, long quantity) {
        int index = addKey(key);
        sums.set(index, Math.addExact(sums.getLong(index), quantity));
    }

    private RareSums.Builder getRareSums(long key) {
        addKey(key);
        return rareSums.computeIfAbsent(key, _ -> RareSums.newBuilder());
    }

    private int addKey(long key) {
        int index = indexByKey.putIfAbsent(key, spentSums.size());
        if (index != ABSENT) {
            return index;
        }
        spentSums.add(0);
        creditedSums.add(0);
        return spentSums.size() - 1;
    }
}
