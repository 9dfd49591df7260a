package com.valmere.escrow.hub.ledger.table;

import com.valmere.escrow.replication.PagedLongs;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.IntConsumer;

/**
 * One small hash table per key, from store to that store's cell, all in one {@link PagedLongs}.
 *
 * <p>A table's handle is a long that its key's row holds: address, cell count and log2 of the capacity; 0 is the empty
 * table. A cell's first long has its flags, its store and its demand as a float, and the slice and its standby part
 * follow. An item's cell also has the stock record. Cells are never removed.
 */
final class Cells {
    static final int ABSENT = -1;

    static final int HELD = 1;
    static final int STANDBY = 2;
    static final int STOCK = 3;
    static final int V1_CELL_SIZE = 2;
    static final int BALANCE_CELL_SIZE = 3;
    static final int ITEM_CELL_SIZE = 4;

    static final long CARRIED_FLAG = 1L << 63;
    static final long COUNTED_FLAG = 1L << 62;
    private static final long DEMAND_MASK = 0xFFFF_FFFFL;

    private static final int SIZE_CLASS_COUNT = 18;
    private static final int MAX_FULL_CAPACITY = 4;

    /** Its first longs are the heads of the free lists, one per capacity. */
    private final PagedLongs memory;

    private final int cellSize;

    Cells(PagedLongs memory, int cellSize) {
        this.cellSize = cellSize;
        this.memory = memory;
    }

    /** Returns the address of the store's cell, or {@link #ABSENT}. */
    int find(long table, int store) {
        int cell = probeCell(table, store);
        return cell != ABSENT && getStore(cell) == store ? cell : ABSENT;
    }

    /** Reads the cell at which {@link #find} starts, without a branch on its content. */
    long readFirstProbe(long table, int store) {
        return table == 0 ? 0 : memory.get(getCell(table, HashCommon.mix(store)));
    }

    /** Adds a zero cell for a store that has none, and returns the table's new handle. */
    long insert(long table, int store) {
        int capacity = getCapacity(table);
        boolean isFull = getCount(table) >= (capacity <= MAX_FULL_CAPACITY ? capacity : capacity - capacity / 4);
        long result = isFull ? growTable(table) : table;
        int cell = probeCell(result, store);
        memory.set(cell, (long) store << 32);
        return result + (1 << 8);
    }

    void forEach(long table, IntConsumer cellConsumer) {
        for (int slot = 0; slot < getCapacity(table); slot++) {
            int cell = getCell(table, slot);
            if (getStore(cell) != 0) {
                cellConsumer.accept(cell);
            }
        }
    }

    static int getCount(long table) {
        return (int) table >>> 8;
    }

    int getStore(int cell) {
        return (int) ((memory.get(cell) & ~(CARRIED_FLAG | COUNTED_FLAG)) >>> 32);
    }

    float getDemand(int cell) {
        return Float.intBitsToFloat((int) memory.get(cell));
    }

    void setDemand(int cell, double demand) {
        memory.set(
                cell, (memory.get(cell) & ~DEMAND_MASK) | Integer.toUnsignedLong(Float.floatToIntBits((float) demand)));
    }

    boolean hasFlag(int cell, long flag) {
        return (memory.get(cell) & flag) != 0;
    }

    void setFlag(int cell, long flag) {
        memory.set(cell, memory.get(cell) | flag);
    }

    long get(int cell, int field) {
        return memory.get(cell + field);
    }

    void set(int cell, int field, long value) {
        memory.set(cell + field, value);
    }

    /**
     * Moves a table here from {@code source}, whose cells may be smaller, and returns its new handle. Cells keep their
     * order.
     */
    long moveTable(Cells source, long table) {
        if (table == 0) {
            return 0;
        }
        long moved = (long) allocateTable(getSizeClass(table)) << 32 | Integer.toUnsignedLong((int) table);
        for (int slot = 0; slot < getCapacity(table); slot++) {
            moveCell(source, source.getCell(table, slot), getCell(moved, slot));
        }
        source.freeTable(table);
        return moved;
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
        int sizeClass = table == 0 ? 0 : getSizeClass(table) + 1;
        long grown = (long) allocateTable(sizeClass) << 32 | (long) getCount(table) << 8 | sizeClass;
        forEach(table, cell -> moveCell(this, cell, probeCell(grown, getStore(cell))));
        if (table != 0) {
            freeTable(table);
        }
        return grown;
    }

    private void moveCell(Cells source, int sourceCell, int targetCell) {
        for (int field = 0; field < source.cellSize; field++) {
            set(targetCell, field, source.get(sourceCell, field));
            source.set(sourceCell, field, 0);
        }
    }

    private void freeTable(long table) {
        memory.set(getAddress(table), memory.get(getSizeClass(table)));
        memory.set(getSizeClass(table), getAddress(table));
    }

    private int allocateTable(int sizeClass) {
        if (memory.getSize() == 0) {
            memory.append(SIZE_CLASS_COUNT);
        }
        int address = (int) memory.get(sizeClass);
        if (address == 0) {
            return memory.append(cellSize << sizeClass);
        }
        memory.set(sizeClass, memory.get(address));
        memory.set(address, 0);
        return address;
    }

    private int getCell(long table, int slot) {
        return getAddress(table) + (slot & (getCapacity(table) - 1)) * cellSize;
    }

    private static int getAddress(long table) {
        return (int) (table >>> 32);
    }

    private static int getSizeClass(long table) {
        return (int) (table & 0xFF);
    }

    private static int getCapacity(long table) {
        return table == 0 ? 0 : 1 << getSizeClass(table);
    }
}
