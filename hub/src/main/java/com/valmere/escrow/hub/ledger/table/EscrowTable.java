package com.valmere.escrow.hub.ledger.table;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.replication.PagedLongs;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Every key of one shard, in primitive pages. Items and balances (accounts and gift cards) are each numbered from 0 in
 * the order of their creation.
 */
public final class EscrowTable {

    private final int shard;
    private final int shardCount;
    private final PagedLongs itemRows;
    private final PagedLongs balanceRows;
    private final PagedLongs balanceCellMemory;
    private final PagedLongs itemCellMemory;
    private final Cells balanceCells;
    private final Cells itemCells;

    /** Rebuilt from the rows, so it is not part of a snapshot. Empty in a frozen copy. */
    private final BalanceIndex balanceIndex;

    /** Keeps the compiler from removing the reads of {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public EscrowTable(int shard, int shardCount) {
        this(shard, shardCount, new PagedLongs(), new PagedLongs(), new PagedLongs(), new PagedLongs());
    }

    private EscrowTable(
            int shard,
            int shardCount,
            PagedLongs itemRows,
            PagedLongs balanceRows,
            PagedLongs balanceCellMemory,
            PagedLongs itemCellMemory) {
        this.shard = shard;
        this.shardCount = shardCount;
        this.itemRows = itemRows;
        this.balanceRows = balanceRows;
        this.balanceCellMemory = balanceCellMemory;
        this.itemCellMemory = itemCellMemory;
        this.balanceCells = new Cells(balanceCellMemory, Cells.BALANCE_CELL_SIZE);
        this.itemCells = new Cells(itemCellMemory, Cells.ITEM_CELL_SIZE);
        this.balanceIndex = new BalanceIndex(balanceRows);
    }

    /** Returns whether {@code key} belongs to this shard and, if it names an item, whether that exists. */
    public boolean isValidKey(long key) {
        return Keys.getShard(key, shardCount) == shard && (!Keys.isItem(key) || key / shardCount < getItemCount());
    }

    /** Returns the row of a key that {@link #isValidKey} accepts, or null if it has none. */
    public @Nullable Escrow find(long key) {
        if (Keys.isItem(key)) {
            return getItem(Keys.getItemIndex(key, shardCount));
        }
        int index = balanceIndex.find(key);
        return index == BalanceIndex.ABSENT ? null : getBalance(index);
    }

    public Escrow get(long key) {
        Escrow escrow = find(key);
        if (escrow == null) {
            throw new IllegalStateException("shard " + shard + " has no key " + key);
        }
        return escrow;
    }

    /**
     * Loads the rows of {@code keys}, and the holder's cells, into the CPU cache. Merging a key takes up to six
     * dependent cache misses; in these short loops the misses of different keys overlap instead.
     */
    public void prefetch(long[] keys, Holder holder) {
        for (long key : keys) {
            prefetchSink += Keys.isItem(key) ? 0 : balanceIndex.readFirstProbe(key);
        }
        int[] indexes = new int[keys.length];
        for (int i = 0; i < keys.length; i++) {
            indexes[i] =
                    Keys.isItem(keys[i]) ? Keys.getItemIndex(keys[i], shardCount) : balanceIndex.findCandidate(keys[i]);
        }
        long[] cellTables = new long[keys.length];
        for (int i = 0; i < keys.length; i++) {
            if (Keys.isItem(keys[i])) {
                int address = indexes[i] * Item.ITEM_ROW_SIZE;
                cellTables[i] = itemRows.get(address + Escrow.CELL_TABLE);
                prefetchSink += itemRows.get(address) + itemRows.get(address + Item.ITEM_ROW_SIZE - 1);
            } else if (indexes[i] != BalanceIndex.ABSENT) {
                int address = indexes[i] * Escrow.ROW_SIZE;
                prefetchSink += balanceRows.get(address) + balanceRows.get(address + Escrow.ROW_SIZE - 1);
            }
        }
        for (long cellTable : cellTables) {
            prefetchSink += itemCells.readFirstProbe(cellTable, holder.getStore());
        }
    }

    public int getItemCount() {
        return itemRows.getSize() / Item.ITEM_ROW_SIZE;
    }

    public Item getItem(int index) {
        return new Item(itemRows, index, itemCells);
    }

    public Item addItem() {
        Item item = getItem(itemRows.append(Item.ITEM_ROW_SIZE) / Item.ITEM_ROW_SIZE);
        item.set(Escrow.KEY, Keys.ofItem(item.getIndex(), shard, shardCount));
        item.setOversellLimit(Item.DEFAULT_OVERSELL_LIMIT);
        return item;
    }

    public int getBalanceCount() {
        return balanceRows.getSize() / Escrow.ROW_SIZE;
    }

    public Escrow getBalance(int index) {
        return new Escrow(balanceRows, index * Escrow.ROW_SIZE, balanceCells);
    }

    public int getBalanceIndex(long key) {
        return balanceIndex.find(key);
    }

    /** Returns a number that is unique across shards, and says nothing about {@code key}. */
    public long getBalanceId(long key) {
        return (long) getBalanceIndex(key) * shardCount + shard;
    }

    public Escrow addBalance(long key) {
        int index = balanceRows.append(Escrow.ROW_SIZE) / Escrow.ROW_SIZE;
        balanceIndex.add(key, index);
        Escrow escrow = getBalance(index);
        escrow.set(Escrow.KEY, key);
        return escrow;
    }

    public long getSizeBytes() {
        return getMemories().stream().mapToLong(PagedLongs::getSize).sum() * Long.BYTES;
    }

    /** Returns a copy that another thread may read by index until {@link #releaseFrozenCopy} is called here. */
    public EscrowTable freeze() {
        return new EscrowTable(
                shard,
                shardCount,
                itemRows.freeze(),
                balanceRows.freeze(),
                balanceCellMemory.freeze(),
                itemCellMemory.freeze());
    }

    public void releaseFrozenCopy() {
        getMemories().forEach(PagedLongs::releaseFrozenCopy);
    }

    public void writeTo(DataOutput output) throws IOException {
        for (PagedLongs memory : getMemories()) {
            memory.writeTo(output);
        }
    }

    /** Fills this table, which must be empty. */
    public void readFrom(DataInput input) throws IOException {
        for (PagedLongs memory : getMemories()) {
            memory.readFrom(input);
        }
        for (int index = 0; index < getBalanceCount(); index++) {
            balanceIndex.add(getBalance(index).getKey(), index);
        }
    }

    /** Fills this table from a snapshot of version 1, which has shorter rows and cells, and all cells in one memory. */
    public void readVersion1From(DataInput input) throws IOException {
        List<PagedLongs> old = List.of(new PagedLongs(), new PagedLongs(), new PagedLongs());
        for (PagedLongs memory : old) {
            memory.readFrom(input);
        }
        Cells oldCells = new Cells(old.get(2), Cells.V1_CELL_SIZE);
        migrateRows(old.get(0), Item.TOTAL_STOCK - Escrow.ROW_SIZE, oldCells, _ -> addItem());
        migrateRows(old.get(1), 0, oldCells, this::addBalance);
    }

    private static void migrateRows(
            PagedLongs oldRows, int itemFieldCount, Cells oldCells, LongFunction<Escrow> addRow) {
        for (int address = 0; address < oldRows.getSize(); address += Escrow.V1_ROW_SIZE + itemFieldCount) {
            Escrow row = addRow.apply(oldRows.get(address + Escrow.KEY));
            for (int field = 0; field < Escrow.V1_ROW_SIZE; field++) {
                row.set(field, oldRows.get(address + field));
            }
            for (int field = 0; field < itemFieldCount; field++) {
                row.set(Escrow.ROW_SIZE + field, oldRows.get(address + Escrow.V1_ROW_SIZE + field));
            }
            row.set(Escrow.CELL_TABLE, row.cells.moveTable(oldCells, row.get(Escrow.CELL_TABLE)));
        }
    }

    private List<PagedLongs> getMemories() {
        return List.of(itemRows, balanceRows, balanceCellMemory, itemCellMemory);
    }
}
