package com.valmere.escrow.hub.ledger.table;

/** One item's balance and stock records. Unlike an {@link Item} it clones no page, so another thread may use it under a lock. */
public record ItemStockView(EscrowTable table, int index) {
    /** The stock of a store that has never counted, received or sold the item. */
    public static final long NOT_CARRIED = Long.MIN_VALUE;

    public long getBalance() {
        return table.itemRows.get(index, Escrow.BALANCE);
    }

    public boolean isBlocked() {
        return Escrow.Flag.BLOCKED.isSetIn(table.itemRows.get(index, Escrow.PEAK_TIME_AND_FLAGS));
    }

    /** Loads the cache lines that {@link #getStock} needs first. The result has no meaning. */
    public long prefetchCell(int store) {
        return table.itemCells.readFirstProbes(table.itemRows.get(index, Escrow.CELL_TABLE), store);
    }

    /** Returns the stock record of {@code store}, or {@link #NOT_CARRIED}. */
    public long getStock(int store) {
        Cells cells = table.itemCells;
        int cell = cells.find(table.itemRows.get(index, Escrow.CELL_TABLE), store);
        return cell == Cells.ABSENT || (cells.rows().get(cell, Cells.HEADER) & Cells.CARRIED_FLAG) == 0
                ? NOT_CARRIED
                : cells.rows().get(cell, Cells.STOCK);
    }
}
