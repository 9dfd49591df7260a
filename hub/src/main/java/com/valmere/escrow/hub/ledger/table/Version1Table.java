package com.valmere.escrow.hub.ledger.table;

import java.io.DataInput;
import java.io.IOException;
import java.util.function.LongFunction;

/** Reads the table of a snapshot of version 1, which has shorter rows and cells, and all cells in one array. */
final class Version1Table {
    private static final int PAGE_SIZE = 1_024;
    private static final int ROW_SIZE = 8;
    private static final int ITEM_FIELD_COUNT = 12;
    private static final int CELL_SIZE = 2;

    private Version1Table() {}

    /** Fills {@code table}, which must be empty. */
    static void readInto(EscrowTable table, DataInput input) throws IOException {
        PagedRows items = readLongs(input);
        PagedRows balances = readLongs(input);
        PagedRows cells = readLongs(input);
        copyRows(items, ITEM_FIELD_COUNT, cells, _ -> table.addItem());
        copyRows(balances, 0, cells, table::addBalance);
    }

    private static PagedRows readLongs(DataInput input) throws IOException {
        PagedRows longs = new PagedRows(1);
        longs.readFrom(input);
        byte[] padding = new byte[Math.floorMod(-longs.getRowCount(), PAGE_SIZE) * Long.BYTES];
        input.readFully(padding);
        return longs;
    }

    private static void copyRows(PagedRows longs, int itemFieldCount, PagedRows cells, LongFunction<Escrow> addRow) {
        for (int offset = 0; offset < longs.getRowCount(); offset += ROW_SIZE + itemFieldCount) {
            Escrow row = addRow.apply(longs.get(offset + Escrow.KEY, 0));
            for (int field = 0; field < ROW_SIZE; field++) {
                row.set(field, longs.get(offset + field, 0));
            }
            for (int field = 0; field < itemFieldCount; field++) {
                row.set(Escrow.ROW_SIZE + field, longs.get(offset + ROW_SIZE + field, 0));
            }
            if (row.getCellCount() > 0) {
                row.set(Escrow.CELL_TABLE, copyCells(cells, row.get(Escrow.CELL_TABLE), row.cells));
            }
            // Version 1 did not record saturation.
            row.setFlag(Escrow.Flag.SATURATED, !row.hasConsistentTotals());
        }
    }

    /** Returns the handle of the copy. Cells keep their slots, because recalls follow that order. */
    private static long copyCells(PagedRows longs, long oldTable, Cells target) {
        long table = target.allocateTableLike(oldTable);
        for (int slot = 0; slot < Cells.getCapacity(table); slot++) {
            for (int field = 0; field < CELL_SIZE; field++) {
                long value = longs.get(Cells.getFirstCell(oldTable) + slot * CELL_SIZE + field, 0);
                target.rows().set(Cells.getCell(table, slot), field, value);
            }
        }
        return table;
    }
}
