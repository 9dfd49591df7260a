package com.valmere.escrow.hub.ledger.table;

import com.valmere.escrow.protocol.Keys;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every key of one shard, in primitive pages. Items and balances (accounts and gift cards) are each numbered from 0 in
 * the order of their creation.
 */
public final class EscrowTable {

    private final int shard;
    private final int shardCount;
    final PagedRows itemRows;
    final BalanceRows balanceRows;

    final Cells balanceCells;
    final Cells itemCells;

    public EscrowTable(int shard, int shardCount) {
        this(
                shard,
                shardCount,
                new PagedRows(Item.ITEM_ROW_SIZE),
                new BalanceRows(new PagedRows(BalanceRows.ROW_SIZE), new PagedRows(1)),
                new PagedRows(Cells.BALANCE_CELL_SIZE),
                new PagedRows(Cells.ITEM_CELL_SIZE));
    }

    private EscrowTable(
            int shard,
            int shardCount,
            PagedRows itemRows,
            BalanceRows balanceRows,
            PagedRows balanceCellRows,
            PagedRows itemCellRows) {
        this.shard = shard;
        this.shardCount = shardCount;
        this.itemRows = itemRows;
        this.balanceRows = balanceRows;
        this.balanceCells = new Cells(balanceCellRows);
        this.itemCells = new Cells(itemCellRows);
    }

    /** Returns whether {@code key} belongs to this shard and, if it names an item, whether that exists. */
    public boolean isValidKey(long key) {
        return Keys.getShard(key, shardCount) == shard && (!Keys.isItem(key) || key / shardCount < getItemCount());
    }

    /** Returns the row of a key that {@link #isValidKey} accepts, or null if it has none. */
    public @Nullable Escrow find(long key) {
        if (Keys.isItem(key)) {
            return getItem(getItemIndex(key));
        }
        return findInSlot(balanceRows.findSlot(key));
    }

    @Nullable
    Escrow findInSlot(int slot) {
        return slot == BalanceRows.ABSENT ? null : new Escrow(balanceRows.slots, slot, balanceCells);
    }

    public Escrow get(long key) {
        Escrow escrow = find(key);
        if (escrow == null) {
            throw new IllegalStateException("shard " + shard + " has no key " + key);
        }
        return escrow;
    }

    int getItemIndex(long itemKey) {
        return Keys.getItemIndex(itemKey, shardCount);
    }

    public int getItemCount() {
        return itemRows.getRowCount();
    }

    public Item getItem(int index) {
        return new Item(itemRows, index, itemCells);
    }

    public Item addItem() {
        Item item = getItem(itemRows.appendRows(1));
        item.set(Escrow.KEY, Keys.ofItem(item.getIndex(), shard, shardCount));
        item.setOversellLimit(Item.DEFAULT_OVERSELL_LIMIT);
        item.setLevels(Quantities.LIMIT, Quantities.LIMIT);
        return item;
    }

    public int getBalanceCount() {
        return balanceRows.slotByIndex.getRowCount();
    }

    public Escrow getBalance(int index) {
        return new Escrow(balanceRows.slots, (int) balanceRows.slotByIndex.get(index, 0), balanceCells);
    }

    public int getBalanceIndex(long key) {
        return (int) balanceRows.slots.get(balanceRows.findSlot(key), BalanceRows.INDEX);
    }

    /** Returns a number that is unique across shards, and says nothing about {@code key}. */
    public long getBalanceId(long key) {
        return (long) getBalanceIndex(key) * shardCount + shard;
    }

    public Escrow addBalance(long key) {
        int slot = balanceRows.addRow(key);
        return new Escrow(balanceRows.slots, slot, balanceCells);
    }

    public long getSizeBytes() {
        return getMemories().stream().mapToLong(PagedRows::getSizeBytes).sum();
    }

    /** Returns a copy that another thread may read by index until {@link #releaseFrozenCopy} is called here. */
    public EscrowTable freeze() {
        return new EscrowTable(
                shard,
                shardCount,
                itemRows.freeze(),
                new BalanceRows(balanceRows.slots.freeze(), balanceRows.slotByIndex.freeze()),
                balanceCells.rows().freeze(),
                itemCells.rows().freeze());
    }

    public void releaseFrozenCopy() {
        getMemories().forEach(PagedRows::releaseFrozenCopy);
    }

    public void writeTo(DataOutput output) throws IOException {
        for (PagedRows memory : getMemories()) {
            memory.writeTo(output);
        }
    }

    /** Fills this table, which must be empty. */
    public void readFrom(DataInput input) throws IOException {
        for (PagedRows memory : getMemories()) {
            memory.readFrom(input);
        }
    }

    /** Fills this table, which must be empty, from a snapshot of version 1. */
    public void readVersion1From(DataInput input) throws IOException {
        Version1Table.readInto(this, input);
    }

    private List<PagedRows> getMemories() {
        return List.of(itemRows, balanceRows.slots, balanceRows.slotByIndex, balanceCells.rows(), itemCells.rows());
    }
}
