package com.valmere.escrow.protocol.block;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Replaces the keys of one block with small indexes.
 *
 * <p>Keys are ordered by the logarithm of their frequency, then by value. The first makes an index's high byte
 * compressible, and the second makes the dictionary itself a column of small differences.
 */
final class KeyDictionary {
    private final Long2IntOpenHashMap idByKey = new Long2IntOpenHashMap();
    private final IntArrayList ids = new IntArrayList();

    /** Records one use of {@code key}, and returns the key's id. Ids count from 0 in order of first use. */
    int addKey(long key) {
        int id = idByKey.getOrDefault(key, idByKey.size());
        if (id == idByKey.size()) {
            idByKey.put(key, id);
        }
        ids.add(id);
        return id;
    }

    int getUseCount() {
        return ids.size();
    }

    void writeTo(ColumnWriter dictionaryColumn, ColumnWriter indexColumn) {
        int[] useCounts = new int[idByKey.size()];
        ids.forEach(id -> useCounts[id]++);
        long[] keys = idByKey.keySet().toLongArray();
        long[] rarities = new long[keys.length];
        for (int i = 0; i < keys.length; i++) {
            rarities[i] = Integer.numberOfLeadingZeros(useCounts[idByKey.get(keys[i])]);
        }
        LongArrays.radixSort(rarities, keys);

        int[] indexById = new int[keys.length];
        for (int index = 0; index < keys.length; index++) {
            indexById[idByKey.get(keys[index])] = index;
            dictionaryColumn.addSigned(keys[index] - (index == 0 ? 0 : keys[index - 1]));
        }
        ids.forEach(id -> indexColumn.add(indexById[id]));
    }

    static long[] readKeys(ColumnReader dictionaryColumn, int maxKeyCount) throws MalformedBlockException {
        if (dictionaryColumn.getLength() > maxKeyCount) {
            throw new MalformedBlockException(
                    "a dictionary has " + dictionaryColumn.getLength() + " keys, expected at most " + maxKeyCount);
        }
        long[] keys = new long[dictionaryColumn.getLength()];
        long key = 0;
        for (int index = 0; index < keys.length; index++) {
            key += dictionaryColumn.readSigned();
            keys[index] = key;
        }
        return keys;
    }
}
