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
    final PagedRows balanceRows;

    final Cells balanceCells;
    final Cells itemCells;

    /** Rebuilt from the rows, so it is not part of a snapshot. Empty in a frozen copy. */
    final BalanceIndex balanceIndex;

    public EscrowTable(int shard, int shardCount) {
        this(
                shard,
                shardCount,
                new PagedRows(Item.ITEM_ROW_SIZE),
                new PagedRows(Escrow.BALANCE_ROW_SIZE),
                new PagedRows(Cells.BALANCE_CELL_SIZE),
                new PagedRows(Cells.ITEM_CELL_SIZE));
    }

    private EscrowTable(
            int shard,
            int shardCount,
            PagedRows itemRows,
            PagedRows balanceRows,
            PagedRows balanceCellRows,
            PagedRows itemCellRows) {
        this.shard = shard;
        this.shardCount = shardCount;
        this.itemRows = itemRows;
        this.balanceRows = balanceRows;
        this.balanceCells = new Cells(balanceCellRows);
        this.itemCells = new Cells(itemCellRows);
        this.balanceIndex = new BalanceIndex(balanceRows);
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

    int getItemIndex(long itemKey) {
        return Keys.getItemIndex(itemKey, shardCount);
    }

    long getItemKey(int index) {
        return Keys.ofItem(index, shard, shardCount);
    }

    public int getItemCount() {
        return itemRows.getRowCount();
    }

    public Item getItem(int index) {
        return new Item(itemRows, index, itemCells);
    }

    public Item addItem() {
        Item item = getItem(itemRows.appendRows(1));
        item.set(Escrow.KEY, getItemKey(item.getIndex()));
        item.setOversellLimit(Item.DEFAULT_OVERSELL_LIMIT);
        item.setLevels(Quantities.LIMIT, Quantities.LIMIT);
        return item;
    }

    public int getBalanceCount() {
        return balanceRows.getRowCount();
    }

    public Escrow getBalance(int index) {
        return new Escrow(balanceRows, index, balanceCells);
    }

    public int getBalanceIndex(long key) {
        return balanceIndex.find(key);
    }

    /** Returns a number that is unique across shards, and says nothing about {@code key}. */
    public long getBalanceId(long key) {
        return (long) getBalanceIndex(key) * shardCount + shard;
    }

    public Escrow addBalance(long key) {
        int index = balanceRows.appendRows(1);
        balanceIndex.add(key, index);
        Escrow escrow = getBalance(index);
        escrow.set(Escrow.KEY, key);
        return escrow;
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
                balanceRows.freeze(),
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
        indexBalances();
    }

    /** Fills this table, which must be empty, from a snapshot of format version 4. */
    public void readVersion4From(DataInput input) throws IOException {
        itemRows.readShorterRowsFrom(input, Item.VERSION_4_ROW_SIZE);
        for (PagedRows memory : getMemories().subList(1, getMemories().size())) {
            memory.readFrom(input);
        }
        indexBalances();
    }

    /** Fills this table, which must be empty, from a snapshot of format version 3. No balance changes. */
    public void readVersion3From(DataInput input) throws IOException {
        itemRows.readShorterRowsFrom(input, Item.VERSION_3_ROW_SIZE);
        balanceRows.readShorterRowsFrom(input, Escrow.ROW_SIZE);
        balanceCells.rows().readFrom(input);
        itemCells.rows().readShorterRowsFrom(input, Cells.VERSION_3_ITEM_CELL_SIZE);
        indexBalances();
        for (int index = 0; index < getItemCount(); index++) {
            getItem(index).getSums().convertVersion3();
        }
    }

    private void indexBalances() {
        for (int index = 0; index < getBalanceCount(); index++) {
            balanceIndex.add(getBalance(index).getKey(), index);
        }
    }

    private List<PagedRows> getMemories() {
        return List.of(itemRows, balanceRows, balanceCells.rows(), itemCells.rows());
    }
}
