package com.valmere.escrow.hub.ledger.table;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.LongFunction;

/** Reads and writes the table of a snapshot of version 1, which has shorter rows and cells, and all cells in one array. */
final class Version1Table {
    private static final int PAGE_SIZE = 1_024;
    private static final int ROW_SIZE = 8;
    private static final int ITEM_FIELD_COUNT = 12;
    private static final int CELL_SIZE = 2;

    private Version1Table() {}

    /** The three arrays of a snapshot, each of single longs. */
    private record Content(PagedRows items, PagedRows balances, PagedRows cells) {
        void copyTo(EscrowTable table) {
            copyRows(items, ITEM_FIELD_COUNT, cells, _ -> table.addItem());
            copyRows(balances, 0, cells, table::addBalance);
        }
    }

    /** Fills {@code table}, which must be empty. */
    static void readInto(EscrowTable table, DataInput input) throws IOException {
        new Content(readLongs(input), readLongs(input), readLongs(input)).copyTo(table);
    }

    static void write(EscrowTable table, DataOutput output) throws IOException {
        Content content = convertTable(table);
        for (PagedRows longs : List.of(content.items(), content.balances(), content.cells())) {
            longs.writeTo(output);
            output.write(createPadding(longs));
        }
    }

    /** Fills {@code target}, which must be empty, as if it read a snapshot of {@code source}. */
    static void copy(EscrowTable source, EscrowTable target) {
        convertTable(source).copyTo(target);
    }

    private static Content convertTable(EscrowTable table) {
        Content content = new Content(new PagedRows(1), new PagedRows(1), new PagedRows(1));
        content.cells().appendRows(Cells.SIZE_CLASS_COUNT);
        for (int index = 0; index < table.getItemCount(); index++) {
            appendRow(table.getItem(index), ITEM_FIELD_COUNT, content.items(), content.cells());
        }
        for (int index = 0; index < table.getBalanceCount(); index++) {
            appendRow(table.getBalance(index), 0, content.balances(), content.cells());
        }
        return content;
    }

    private static void appendRow(Escrow row, int itemFieldCount, PagedRows longs, PagedRows cells) {
        int offset = longs.appendRows(ROW_SIZE + itemFieldCount);
        for (int field = 0; field < ROW_SIZE; field++) {
            longs.set(offset + field, 0, row.get(field));
        }
        for (int field = 0; field < itemFieldCount; field++) {
            longs.set(offset + ROW_SIZE + field, 0, row.get(Escrow.ROW_SIZE + field));
        }
        long table = row.get(Escrow.CELL_TABLE);
        if (table == 0) {
            return;
        }
        int address = cells.appendRows(Cells.getCapacity(table) * CELL_SIZE);
        longs.set(offset + Escrow.CELL_TABLE, 0, Cells.moveTable(table, address));
        for (int slot = 0; slot < Cells.getCapacity(table); slot++) {
            for (int field = 0; field < CELL_SIZE; field++) {
                cells.set(
                        address + slot * CELL_SIZE + field, 0, row.cells.rows().get(Cells.getCell(table, slot), field));
            }
        }
    }

    private static byte[] createPadding(PagedRows longs) {
        return new byte[Math.floorMod(-longs.getRowCount(), PAGE_SIZE) * Long.BYTES];
    }

    private static PagedRows readLongs(DataInput input) throws IOException {
        PagedRows longs = new PagedRows(1);
        longs.readFrom(input);
        input.readFully(createPadding(longs));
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
