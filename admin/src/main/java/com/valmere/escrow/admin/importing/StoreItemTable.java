package com.valmere.escrow.admin.importing;

import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Skus;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One value for each store and item: its stock or its demand. A chain has tens of millions of such pairs, so they wait
 * in a {@link SpillFile}, in buckets by sku, and memory holds only the skus and the buckets that are being read.
 */
final class StoreItemTable implements ImportTable {
    /** A multiple of the usual shard counts, so that all items of a bucket belong to one shard. */
    private static final int BUCKET_COUNT = 240;

    private record Stock(int store, String sku, long stock) {}

    private record Demand(int store, String sku, double unitsPerDay) {}

    interface ValueColumn {
        long readValue(CsvRow row);

        /** Reports the values that only the whole file shows to be invalid. */
        default void finishRows(Consumer<InvalidRowException> errorHandler) {}
    }

    private interface RowFactory {
        Record createRow(int store, String sku, long value);
    }

    private record Item(int skuIndex, int bucketIndex) {}

    private record Entry(int store, int skuIndex, long value, int extraFieldsHash, int lineNumber) {
        static final int SIZE_BYTES = Character.BYTES + 3 * Integer.BYTES + Long.BYTES;

        static Entry readFrom(ByteBuffer buffer) {
            return new Entry(buffer.getChar(), buffer.getInt(), buffer.getLong(), buffer.getInt(), buffer.getInt());
        }

        void writeTo(ByteBuffer buffer) {
            buffer.putChar((char) store)
                    .putInt(skuIndex)
                    .putLong(value)
                    .putInt(extraFieldsHash)
                    .putInt(lineNumber);
        }
    }

    private final ChainKeys chainKeys;
    private final boolean allowsUnknownSkus;
    private final String valueColumnName;
    private final ValueColumn values;
    private final RowFactory rowFactory;
    private final SpillFile entries = new SpillFile(BUCKET_COUNT, Entry.SIZE_BYTES);
    private final List<String> skus = new ArrayList<>();
    private final Map<String, Item> itemsByCanonicalSku = new HashMap<>();
    /** Caches validated skus, so that only the first row of an item pays for the validation. */
    private final Map<String, Item> itemsByCellText = new HashMap<>();

    private int rowCount;
    private boolean hasExportedRecords;

    private StoreItemTable(
            ChainKeys chainKeys,
            boolean allowsUnknownSkus,
            String valueColumnName,
            ValueColumn values,
            RowFactory rowFactory)
            throws IOException {
        this.chainKeys = chainKeys;
        this.allowsUnknownSkus = allowsUnknownSkus;
        this.valueColumnName = valueColumnName;
        this.values = values;
        this.rowFactory = rowFactory;
    }

    static StoreItemTable ofStock(ChainKeys chainKeys) throws IOException {
        return new StoreItemTable(chainKeys, false, "stock", StoreItemTable::readStock, Stock::new);
    }

    /** The hubs skip the demand for an unknown store or item. */
    static StoreItemTable ofDemand(ChainKeys chainKeys) throws IOException {
        return new StoreItemTable(
                new ChainKeys(ChainKeys.ANY.isKnownStore(), chainKeys.isKnownSku()),
                true,
                "units_per_day",
                new DecimalColumn("units_per_day"),
                (store, sku, value) -> new Demand(store, sku, Double.longBitsToDouble(value)));
    }

    /** The second header is that of {@code export stock}. */
    @Override
    public List<List<String>> listHeaders() {
        return List.of(
                List.of("store", "sku", valueColumnName), List.of("store", "sku", "excess_stock", valueColumnName));
    }

    @Override
    public void addRow(CsvRow row) {
        int store = (int) row.getInteger("store", 1, Limits.MAX_STORE_COUNT);
        if (!chainKeys.isKnownStore().test(store)) {
            throw row.createError("store", "is not a store of this chain. Open it first, or remove its rows.");
        }
        hasExportedRecords = valueColumnName.equals("stock") && row.hasColumn("excess_stock");
        Item item = itemsByCellText.computeIfAbsent(row.getText("sku"), _ -> readItem(row));
        new Entry(store, item.skuIndex, values.readValue(row), row.hashExtraFields(), row.getLineNumber())
                .writeTo(entries.appendRecord(item.bucketIndex));
    }

    @Override
    public void finishRows(Consumer<InvalidRowException> errorHandler) {
        values.finishRows(errorHandler);
        for (int bucketIndex = 0; bucketIndex < BUCKET_COUNT; bucketIndex++) {
            rowCount += readDistinctEntries(bucketIndex, errorHandler).size();
        }
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public boolean hasExportedRecords() {
        return hasExportedRecords;
    }

    @Override
    public List<Record> listFirstRows(int limit) {
        return IntStream.range(0, BUCKET_COUNT)
                .boxed()
                .flatMap(bucketIndex -> streamBucket(bucketIndex).limit(limit))
                .sorted(Comparator.comparingInt(Entry::lineNumber))
                .limit(limit)
                .map(this::createRow)
                .toList();
    }

    /**
     * An item's rows arrive within one bucket, so the shard reallocates it only a few times. A bucket is sorted by
     * store, so a command sends a few large directives, and not a small one to every store.
     */
    @Override
    public Stream<Record> streamPartition(int partition, int partitionCount) {
        return Stream.iterate(partition - 1, index -> index < BUCKET_COUNT, index -> index + partitionCount)
                .flatMap(bucketIndex -> streamBucket(bucketIndex).sorted(Comparator.comparingInt(Entry::store)))
                .map(this::createRow);
    }

    @Override
    public void close() throws IOException {
        entries.close();
    }

    /** An import raises the balance to the sum of the records, which would undo a negative adjustment. */
    private static long readStock(CsvRow row) {
        long stock = row.getInteger("stock", 0, Limits.MAX_QUANTITY);
        if (stock > 0
                && row.hasColumn("excess_stock")
                && !row.getText("excess_stock").isEmpty()
                && row.getInteger("excess_stock", 0, Long.MAX_VALUE) > 0) {
            throw row.createError(
                    "excess_stock",
                    "is the quantity by which the item's stock records exceed its on_hand, and an import would add it."
                            + " Count the item and export again, or lower its stock rows by that total and clear this"
                            + " column.");
        }
        return stock;
    }

    private Item readItem(CsvRow row) {
        String spelling = row.getSku("sku");
        String sku = Skus.listLookupSkus(spelling).stream()
                .filter(chainKeys.isKnownSku())
                .findFirst()
                .or(() -> allowsUnknownSkus ? Optional.of(Skus.canonicalize(spelling)) : Optional.empty())
                .orElseThrow(() -> row.createError(
                        "sku",
                        "is not an item of this chain. Check its leading zeros, or run 'import products' first."));
        return itemsByCanonicalSku.computeIfAbsent(sku, _ -> {
            skus.add(spelling);
            return new Item(skus.size() - 1, Skus.getShard(sku, BUCKET_COUNT) - 1);
        });
    }

    private Stream<Entry> streamBucket(int bucketIndex) {
        return readDistinctEntries(bucketIndex, _ -> {}).stream();
    }

    private List<Entry> readDistinctEntries(int bucketIndex, Consumer<InvalidRowException> errorHandler) {
        ByteBuffer bucket = entries.readBucket(bucketIndex);
        Long2ObjectMap<Entry> entriesByPair = new Long2ObjectOpenHashMap<>(bucket.remaining() / Entry.SIZE_BYTES);
        List<Entry> distinctEntries = new ArrayList<>();
        while (bucket.hasRemaining()) {
            Entry entry = Entry.readFrom(bucket);
            Entry first = entriesByPair.putIfAbsent((long) entry.store << Integer.SIZE | entry.skuIndex, entry);
            if (first == null) {
                distinctEntries.add(entry);
            } else if (first.value != entry.value || first.extraFieldsHash != entry.extraFieldsHash) {
                errorHandler.accept(InvalidRowException.ofConflict(
                        entry.lineNumber, "sku", skus.get(entry.skuIndex), first.lineNumber));
            }
        }
        return distinctEntries;
    }

    private Record createRow(Entry entry) {
        return rowFactory.createRow(entry.store, skus.get(entry.skuIndex), entry.value);
    }
}
