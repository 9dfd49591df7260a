package com.valmere.escrow.admin.importing;

import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.hub.api.ImportCounts;
import com.valmere.escrow.runtime.NodeId;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A CSV file that was validated as a whole, and can be sent to the hubs.
 *
 * <p>The hubs skip a row that they have, so an interrupted import is completed by running it again.
 */
public final class CsvImport implements Closeable {
    private static final int BATCH_ROW_COUNT = 10_000;
    private static final int PARALLEL_REQUEST_COUNT = 8;

    public enum Subject {
        PRODUCTS,
        STOCK,
        ACCOUNTS,
        GIFT_CARDS,
        DEMAND;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    private final Subject subject;
    private final ImportTable table;
    private int duplicateCount;

    public CsvImport(Subject subject, ChainKeys chainKeys) throws IOException {
        this.subject = subject;
        this.table = switch (subject) {
            case PRODUCTS -> new ProductTable();
            case STOCK -> StoreItemTable.ofStock(chainKeys);
            case ACCOUNTS -> new AccountTable(chainKeys.isKnownStore());
            case GIFT_CARDS -> new GiftCardTable(chainKeys.giftCardHasher());
            case DEMAND -> StoreItemTable.ofDemand(chainKeys);
        };
    }

    /** Reads and validates all of {@code file}, without contacting a hub. Call it once. */
    public void readFile(CsvFile file) throws IOException {
        duplicateCount = file.readRows(table) - table.getRowCount();
    }

    /** Returns the number of distinct rows. */
    public int getRowCount() {
        return table.getRowCount();
    }

    /** Returns the number of rows that repeat an earlier one, and are left out. */
    public int getDuplicateCount() {
        return duplicateCount;
    }

    /** Returns the first distinct rows, as the hub API takes them. */
    public List<Record> listFirstRows(int limit) {
        return limit > 0 ? table.listFirstRows(limit) : List.of();
    }

    /**
     * Returns when the connected stores hold their slices.
     *
     * @param updatesNames whether existing products take the names in the file
     * @param progressListener gets the row count of each saved batch, from several threads
     */
    public ImportCounts uploadRows(HubClient hubs, boolean updatesNames, IntConsumer progressListener) {
        int shardCount =
                hubs.api().getJson("/v1/status").required("shard_count").asInt();
        int batchesPerShard = getRowCount() / BATCH_ROW_COUNT / shardCount;
        int partitionCount =
                shardCount * Math.clamp(batchesPerShard, 1, Math.ceilDiv(PARALLEL_REQUEST_COUNT, shardCount));
        // A batch of stock waits for its stores' reports, so each shard needs as many in flight as a single one would.
        int batchesPerPartition = subject == Subject.STOCK ? Math.min(shardCount, PARALLEL_REQUEST_COUNT) : 1;
        String query = updatesNames ? "?update=true" : table.hasExportedRecords() ? "?exported=true" : "";
        List<Integer> partitions =
                IntStream.rangeClosed(1, partitionCount).boxed().toList();
        List<ImportCounts> counts = ParallelTasks.mapAll(
                partitions,
                PARALLEL_REQUEST_COUNT,
                partition -> uploadPartition(
                        hubs.api().withPreferredUrl((partition - 1) * NodeId.REPLICA_COUNT),
                        query,
                        table.streamPartition(partition, partitionCount),
                        batchesPerPartition,
                        progressListener));
        if (subject == Subject.STOCK) {
            hubs.waitForReallocation();
        } else {
            hubs.waitForPropagation();
        }
        return counts.stream().reduce(ImportCounts.ZERO, ImportCounts::addCounts);
    }

    @Override
    public void close() throws IOException {
        table.close();
    }

    private ImportCounts uploadPartition(
            ApiClient api, String query, Stream<Record> rows, int concurrency, IntConsumer progressListener) {
        return rows.gather(Gatherers.windowFixed(BATCH_ROW_COUNT))
                .gather(Gatherers.mapConcurrent(concurrency, batch -> {
                    // With the key, a retry returns the counts of the attempt that applied the batch.
                    Map<String, String> headers =
                            Map.of("Idempotency-Key", UUID.randomUUID().toString());
                    JsonNode response = api.sendRequest(
                                    "POST", "/v1/imports/" + subject + query, Map.of("rows", batch), headers)
                            .requireSuccess();
                    progressListener.accept(batch.size());
                    return ImportCounts.ofJson(response);
                }))
                .reduce(ImportCounts.ZERO, ImportCounts::addCounts);
    }
}
