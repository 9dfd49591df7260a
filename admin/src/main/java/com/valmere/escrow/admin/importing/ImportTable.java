package com.valmere.escrow.admin.importing;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The validated, distinct rows of one import. Filled by one thread, and then read by many. */
interface ImportTable extends Closeable {
    /** Returns the sets of columns that a file may have. The first is the documented one. */
    List<List<String>> listHeaders();

    /** Throws {@link InvalidRowException} if {@code header} shows that the file has another subject. */
    default void checkHeader(CsvHeader header) {}

    /** Leaves out a row that equals an earlier one. Rejects a row that is invalid or contradicts an earlier one. */
    void addRow(CsvRow row);

    /** Completes the table after its last row, and reports the contradictions that {@link #addRow} could not see. */
    default void finishRows(Consumer<InvalidRowException> errorHandler) {}

    int getRowCount();

    /** Returns whether the rows are the stock records of an export. */
    default boolean hasExportedRecords() {
        return false;
    }

    /** Returns the first rows of the file as the hub API takes them, for JSON serialization. */
    List<Record> listFirstRows(int limit);

    /**
     * Returns the rows of one partition, numbered from 1. If {@code partitionCount} is a multiple of the shard count,
     * they should belong to one shard, so that a batch needs few Raft commands.
     */
    Stream<Record> streamPartition(int partition, int partitionCount);

    @Override
    default void close() throws IOException {}
}
