package com.valmere.escrow.cluster.importing;

import com.valmere.escrow.cluster.ParallelTasks;
import com.valmere.escrow.cluster.api.HubClient;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A CSV file that was validated as a whole, and can be sent to the hubs.
 *
 * <p>The hubs skip an item or an account that exists, so an interrupted import is completed by running it again.
 */
public final class CsvImport {
    private static final int BATCH_ROW_COUNT = 10_000;
    private static final int PARALLEL_REQUEST_COUNT = 8;

    public enum Subject {
        PRODUCTS,
        ACCOUNTS,
        DEMAND;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** {@code skippedCount} counts existing items or accounts, and demand of an unknown item or store. */
    public record Result(long appliedCount, long skippedCount) {}

    private record Batch(int number, IntList rowIndexes) {}

    private final Subject subject;
    private final ImportTable table;
    private int duplicateCount;

    private CsvImport(Subject subject, IntPredicate isKnownStore) {
        this.subject = subject;
        this.table = switch (subject) {
            case PRODUCTS -> new ProductTable();
            case ACCOUNTS -> new AccountTable(isKnownStore);
            case DEMAND -> new DemandTable();
        };
    }

    /** Reads and validates all of {@code file}, without contacting a hub. */
    public static CsvImport readFile(Subject subject, CsvFile file, IntPredicate isKnownStore) throws IOException {
        CsvImport csvImport = new CsvImport(subject, isKnownStore);
        file.readRows(
                csvImport.table.getColumns(), row -> csvImport.duplicateCount += csvImport.table.addRow(row) ? 0 : 1);
        return csvImport;
    }

    /** Returns the number of distinct rows. */
    public int getRowCount() {
        return table.getRowCount();
    }

    /** Returns the number of rows that repeat an earlier one, and are left out. */
    public int getDuplicateCount() {
        return duplicateCount;
    }

    /** Returns the distinct rows, as the hub API takes them. */
    public Stream<Record> streamRows() {
        return IntStream.range(0, getRowCount()).mapToObj(table::getRow);
    }

    /**
     * Returns when the connected stores hold their slices.
     *
     * @param progressListener gets the row count of each saved batch, from several threads
     */
    public Result uploadRows(HubClient hubs, IntConsumer progressListener) {
        int shardCount =
                hubs.api().getJson("/v1/status").required("shard_count").asInt();
        List<JsonNode> answers = ParallelTasks.mapAll(splitIntoBatches(shardCount), PARALLEL_REQUEST_COUNT, batch -> {
            List<Record> rows =
                    batch.rowIndexes.intStream().mapToObj(table::getRow).toList();
            JsonNode answer = hubs.api()
                    .withPreferredUrl(batch.number)
                    .sendRequest("POST", "/v1/imports/" + subject, Map.of("rows", rows))
                    .requireSuccess();
            progressListener.accept(rows.size());
            return answer;
        });
        hubs.waitForPropagation();
        return new Result(sumField(answers, "applied_count"), sumField(answers, "skipped_count"));
    }

    /** Gives each batch the rows of one shard, so that it is one Raft command, and interleaves the shards. */
    private List<Batch> splitIntoBatches(int shardCount) {
        List<IntList> rowsByShard =
                Stream.<IntList>generate(IntArrayList::new).limit(shardCount).toList();
        for (int rowIndex = 0; rowIndex < getRowCount(); rowIndex++) {
            rowsByShard.get(table.getShard(rowIndex, shardCount) - 1).add(rowIndex);
        }
        List<Batch> batches = new ArrayList<>();
        for (int start = 0; start < getRowCount(); start += BATCH_ROW_COUNT) {
            for (IntList rows : rowsByShard) {
                if (start < rows.size()) {
                    batches.add(new Batch(
                            batches.size(), rows.subList(start, Math.min(rows.size(), start + BATCH_ROW_COUNT))));
                }
            }
        }
        return batches;
    }

    private static long sumField(List<JsonNode> answers, String field) {
        return answers.stream()
                .mapToLong(answer -> answer.required(field).asLong())
                .sum();
    }
}
