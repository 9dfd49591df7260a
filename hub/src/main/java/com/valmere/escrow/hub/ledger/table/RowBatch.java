package com.valmere.escrow.hub.ledger.table;

import com.valmere.escrow.protocol.Keys;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of several keys together. One key takes up to four dependent cache misses: its index slot, its row, a page
 * of cells and a cell. Each step here is a short loop over all keys, in which the misses of different keys overlap.
 */
public final class RowBatch {
    /** Small enough for the loaded lines to stay in the first-level cache. */
    public static final int CAPACITY = 64;

    private final EscrowTable table;
    private final long[] keys = new long[CAPACITY];
    private final boolean[] needsCell = new boolean[CAPACITY];
    private final int[] indexes = new int[CAPACITY];

    /** Keeps the compiler from removing the reads of {@link #prefetchRows}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public RowBatch(EscrowTable table) {
        this.table = table;
    }

    /** @param key a key that {@link EscrowTable#isValidKey} accepts */
    public void setKey(int position, long key, boolean isCellNeeded) {
        keys[position] = key;
        needsCell[position] = isCellNeeded;
    }

    /** Loads the rows of the first {@code count} keys, and the holder's cells that are needed, into the CPU cache. */
    public void prefetchRows(int count, Holder holder) {
        prefetchSink += readIndexSlots(count);
        findIndexes(count);
        prefetchSink += readRows(count);
        prefetchSink += readCells(count, holder.getStore());
    }

    /** Loads the rows of at most {@link #CAPACITY} items, and the holder's cells, into the CPU cache. */
    public void prefetchItems(List<Item> items, Holder holder) {
        for (int i = 0; i < items.size(); i++) {
            setKey(i, table.getItemKey(items.get(i).getIndex()), true);
        }
        prefetchRows(items.size(), holder);
    }

    /** Returns a prefetched key's row, or null if it has none. */
    public @Nullable Escrow findRow(int position) {
        int index = indexes[position];
        if (Keys.isItem(keys[position])) {
            return table.getItem(index);
        }
        return index != BalanceIndex.ABSENT && table.balanceRows.get(index, Escrow.KEY) == keys[position]
                ? table.getBalance(index)
                : table.find(keys[position]);
    }

    /**
     * Passes the row of each key, which must have one, to {@code consumer}. That must not use this batch. It skips the items that
     * {@code holder} has never held, which are nine in ten, and would each cost a cache miss.
     */
    public void forEachPossiblyHeldRow(LongIterator keyIterator, Holder holder, Consumer<Escrow> consumer) {
        while (keyIterator.hasNext()) {
            int count = 0;
            while (count < CAPACITY && keyIterator.hasNext()) {
                long key = keyIterator.nextLong();
                if (!Keys.isItem(key) || mayHoldItem(holder, table.getItemIndex(key))) {
                    setKey(count++, key, true);
                } else {
                    assert !table.get(key).hasCell(holder) : "store " + holder.getStore() + " has a cell of key " + key;
                }
            }
            prefetchRows(count, holder);
            for (int i = 0; i < count; i++) {
                consumer.accept(Objects.requireNonNull(findRow(i)));
            }
        }
    }

    private boolean mayHoldItem(Holder holder, int itemIndex) {
        return holder.mayHaveItemCell(itemIndex) || table.getItem(itemIndex).hasImplicitSlices();
    }

    private long readIndexSlots(int count) {
        long total = 0;
        for (int i = 0; i < count; i++) {
            total += Keys.isItem(keys[i]) ? 0 : table.balanceIndex.readFirstProbe(keys[i]);
        }
        return total;
    }

    private void findIndexes(int count) {
        for (int i = 0; i < count; i++) {
            indexes[i] = Keys.isItem(keys[i]) ? table.getItemIndex(keys[i]) : table.balanceIndex.findCandidate(keys[i]);
        }
    }

    /** The fewer instructions a key takes here, the more keys' misses the CPU overlaps. */
    private long readRows(int count) {
        long total = 0;
        for (int i = 0; i < count; i++) {
            if (Keys.isItem(keys[i])) {
                total += table.itemRows.readCacheLines(indexes[i]);
            } else if (indexes[i] != BalanceIndex.ABSENT) {
                total += table.balanceRows.readFirstAndLastFields(indexes[i]);
            }
        }
        return total;
    }

    private long readCells(int count, int store) {
        long total = 0;
        for (int i = 0; i < count; i++) {
            if (needsCell[i] && indexes[i] != BalanceIndex.ABSENT) {
                boolean isItem = Keys.isItem(keys[i]);
                long cellTable = (isItem ? table.itemRows : table.balanceRows).get(indexes[i], Escrow.CELL_TABLE);
                total += (isItem ? table.itemCells : table.balanceCells).readFirstProbes(cellTable, store);
            }
        }
        return total;
    }
}
