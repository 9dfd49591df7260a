package com.valmere.escrow.cluster.importing;

import java.util.List;

/** The validated, distinct rows of one import, in memory. Filled by one thread, and then read by many. */
interface ImportTable {
    List<String> getColumns();

    /** Returns false if an equal row was added before. Rejects a row that is invalid or contradicts an earlier one. */
    boolean addRow(CsvRow row);

    int getRowCount();

    /** Returns the row as the hub API takes it, for JSON serialization. */
    Record getRow(int rowIndex);

    /** Returns the ledger shard that owns the row. */
    int getShard(int rowIndex, int shardCount);
}
