package com.valmere.escrow.hub.ledger.table;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * One small hash table per key, from store to that store's cell, all in one {@link PagedRows}.
 *
 * <p>A table's handle is a long that its key's row holds: first cell, cell count and log2 of the capacity; 0 is the
 * empty table. A cell's header has its flags, its store and its demand as a float, and the slice and its
 * standby part follow. An item's cell also has the stock record. Cells are never removed.
 */
record Cells(PagedRows rows) {
    static final int ABSENT = -1;

    static final int HEADER = 0;
    static final int HELD = 1;
    static final int STANDBY = 2;
    static final int STOCK = 3;

    /** Two unsigned integers, which {@link ItemSums} defines. */
    static final int DRAWN = 4;

    static final int BALANCE_CELL_SIZE = 3;
    static final int VERSION_3_ITEM_CELL_SIZE = 4;
    static final int ITEM_CELL_SIZE = 5;

    static final long CARRIED_FLAG = 1L << 63;
    static final long COUNTED_FLAG = 1L << 62;
    static final long ROW_SENT_FLAG = 1L << 61;

    /** A hub adjustment of the item has followed the store's last count. */
    static final long OUTDATED_COUNT_FLAG = 1L << 60;

    private static final long DEMAND_MASK = 0xFFFF_FFFFL;

    /** The first rows are the heads of the free lists, one per capacity. */
    static final int SIZE_CLASS_COUNT = 18;

    private static final int MAX_FULL_CAPACITY = 4;

    /** Returns the row of the store's cell, or {@link #ABSENT}. */
    int find(long table, int store) {
        int cell = probeCell(table, store);
        return cell != ABSENT && getStore(cell) == store ? cell : ABSENT;
    }

    /** Reads the first two cells that {@link #find} may probe, without a branch on their content. */
    long readFirstProbes(long table, int store) {
        int slot = HashCommon.mix(store);
        return table == 0
                ? 0
                : rows.get(getCell(table, slot), HEADER) + rows.get(getCell(table, slot + 1), rows.getRowSize() - 1);
    }

    /** Adds a zero cell for a store that has none, and returns the table's new handle. */
    long insert(long table, int store) {
        int capacity = getCapacity(table);
        boolean isFull = getCount(table) >= (capacity <= MAX_FULL_CAPACITY ? capacity : capacity - capacity / 4);
        long result = isFull ? growTable(table) : table;
        rows.set(probeCell(result, store), HEADER, (long) store << 32);
        return result + (1 << 8);
    }

    void forEach(long table, IntConsumer cellConsumer) {
        for (int cell = getFirstCell(table); cell < getFirstCell(table) + getCapacity(table); cell++) {
            if (getStore(cell) != 0) {
                cellConsumer.accept(cell);
            }
        }
    }

    /** Requires a {@code minValue} of at most 0, because it does not skip free cells. */
    long sumField(long table, int field, long minValue) {
        long total = 0;
        for (int slot = 0; slot < getCapacity(table); slot++) {
            total += Math.max(minValue, rows.get(getFirstCell(table) + slot, field));
        }
        return total;
    }

    boolean hasSlice(int cell) {
        return (rows.get(cell, HELD) | rows.get(cell, STANDBY)) != 0;
    }

    void addExclusiveStores(long table, BitSet stores) {
        for (int cell = getFirstCell(table); cell < getFirstCell(table) + getCapacity(table); cell++) {
            if (rows.get(cell, HELD) != rows.get(cell, STANDBY)) {
                stores.set(getStore(cell));
            }
        }
    }

    int getStore(int cell) {
        return (int) ((rows.get(cell, HEADER) & ~(CARRIED_FLAG | COUNTED_FLAG | ROW_SENT_FLAG | OUTDATED_COUNT_FLAG))
                >>> 32);
    }

    static float getDemand(long header) {
        return Float.intBitsToFloat((int) header);
    }

    static long replaceDemand(long header, double demand) {
        return (header & ~DEMAND_MASK) | Integer.toUnsignedLong(Float.floatToIntBits((float) demand));
    }

    /** Returns the handle of a new table with the capacity and the count of {@code table}, whose cells the caller fills. */
    long allocateTableLike(long table) {
        return moveTable(table, allocateCells(getSizeClass(table)));
    }

    /** Returns the handle of a table like {@code table} that starts at {@code firstCell}. */
    static long moveTable(long table, int firstCell) {
        return (long) firstCell << 32 | Integer.toUnsignedLong((int) table);
    }

    static int getCell(long table, int slot) {
        return getFirstCell(table) + (slot & ((1 << getSizeClass(table)) - 1));
    }

    static int getFirstCell(long table) {
        return (int) (table >>> 32);
    }

    static int getCount(long table) {
        return (int) table >>> 8;
    }

    static int getCapacity(long table) {
        return table == 0 ? 0 : 1 << getSizeClass(table);
    }

    /** Returns the store's cell, else the free cell where it belongs, else {@link #ABSENT}. */
    private int probeCell(long table, int store) {
        int capacity = getCapacity(table);
        int firstSlot = HashCommon.mix(store);
        for (int step = 0; step < capacity; step++) {
            int cell = getCell(table, firstSlot + step);
            int occupant = getStore(cell);
            if (occupant == store || occupant == 0) {
                return cell;
            }
        }
        return ABSENT;
    }

    private long growTable(long table) {
        long grown = allocateTableLike(table == 0 ? 0 : table + 1);
        forEach(table, cell -> moveCell(cell, probeCell(grown, getStore(cell))));
        if (table != 0) {
            rows.set(getFirstCell(table), HEADER, rows.get(getSizeClass(table), HEADER));
            rows.set(getSizeClass(table), HEADER, getFirstCell(table));
        }
        return grown;
    }

    private void moveCell(int sourceCell, int targetCell) {
        for (int field = 0; field < rows.getRowSize(); field++) {
            rows.set(targetCell, field, rows.get(sourceCell, field));
            rows.set(sourceCell, field, 0);
        }
    }

    private int allocateCells(int sizeClass) {
        if (rows.getRowCount() == 0) {
            rows.appendRows(SIZE_CLASS_COUNT);
        }
        int firstCell = (int) rows.get(sizeClass, HEADER);
        if (firstCell == 0) {
            return rows.appendRows(1 << sizeClass);
        }
        rows.set(sizeClass, HEADER, rows.get(firstCell, HEADER));
        rows.set(firstCell, HEADER, 0);
        return firstCell;
    }

    private static int getSizeClass(long table) {
        return (int) (table & 0xFF);
    }
}
