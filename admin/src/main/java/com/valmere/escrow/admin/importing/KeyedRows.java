package com.valmere.escrow.admin.importing;

import com.valmere.escrow.protocol.Keys;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The distinct keys of an import, in the order of their first rows. A table keeps its other columns under the same indexes. */
final class KeyedRows {
    private final String keyColumn;
    private final LongArrayList keys = new LongArrayList();
    private final IntArrayList lineNumbers = new IntArrayList();
    private final Long2IntOpenHashMap rowIndexesByKey = new Long2IntOpenHashMap();

    KeyedRows(String keyColumn) {
        this.keyColumn = keyColumn;
        rowIndexesByKey.defaultReturnValue(-1);
    }

    /**
     * Returns whether {@code key} is new, and so has the next row index.
     *
     * @param isRepeatOf tests whether {@code row} has the values of the row at an index
     * @throws InvalidRowException if an earlier row has {@code key} with other values
     */
    boolean addKey(long key, CsvRow row, IntPredicate isRepeatOf) {
        int firstIndex = rowIndexesByKey.putIfAbsent(key, keys.size());
        if (firstIndex < 0) {
            keys.add(key);
            lineNumbers.add(row.getLineNumber());
        } else if (!isRepeatOf.test(firstIndex)) {
            throw row.createConflictError(keyColumn, lineNumbers.getInt(firstIndex));
        }
        return firstIndex < 0;
    }

    int getRowCount() {
        return keys.size();
    }

    long getKey(int rowIndex) {
        return keys.getLong(rowIndex);
    }

    IntStream streamIndexes() {
        return IntStream.range(0, keys.size());
    }

    IntStream streamPartitionIndexes(int partition, int partitionCount) {
        return streamIndexes().filter(rowIndex -> Keys.getShard(getKey(rowIndex), partitionCount) == partition);
    }
}
