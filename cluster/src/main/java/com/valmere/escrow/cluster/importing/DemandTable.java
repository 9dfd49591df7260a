package com.valmere.escrow.cluster.importing;

import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Skus;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Each store's expected demand for an item. A chain has tens of millions of such pairs, so each sku is held once. */
final class DemandTable implements ImportTable {
    private record Demand(int store, String sku, double unitsPerDay) {}

    private final List<String> skus = new ArrayList<>();
    private final Object2IntOpenHashMap<String> skuIndexes = new Object2IntOpenHashMap<>();
    /** The store in the high half, and the index into {@link #skus} in the low half. */
    private final LongArrayList pairs = new LongArrayList();

    private final DoubleArrayList unitsPerDay = new DoubleArrayList();
    private final IntArrayList lineNumbers = new IntArrayList();
    private final Long2IntOpenHashMap rowIndexesByPair = new Long2IntOpenHashMap();

    DemandTable() {
        rowIndexesByPair.defaultReturnValue(-1);
    }

    @Override
    public List<String> getColumns() {
        return List.of("store", "sku", "units_per_day");
    }

    @Override
    public boolean addRow(CsvRow row) {
        long store = row.getInteger("store", 1, Limits.MAX_STORE_COUNT);
        long pair = store << Integer.SIZE | internSku(row.getSku("sku"));
        double rate = row.getNonNegativeDecimal("units_per_day", Limits.MAX_QUANTITY);

        int firstIndex = rowIndexesByPair.putIfAbsent(pair, pairs.size());
        if (firstIndex >= 0) {
            if (unitsPerDay.getDouble(firstIndex) != rate) {
                throw row.createConflictError("sku", lineNumbers.getInt(firstIndex));
            }
            return false;
        }
        pairs.add(pair);
        unitsPerDay.add(rate);
        lineNumbers.add(Math.toIntExact(row.getLineNumber()));
        return true;
    }

    @Override
    public int getRowCount() {
        return pairs.size();
    }

    @Override
    public Record getRow(int rowIndex) {
        int store = (int) (pairs.getLong(rowIndex) >>> Integer.SIZE);
        return new Demand(store, getSku(rowIndex), unitsPerDay.getDouble(rowIndex));
    }

    @Override
    public int getShard(int rowIndex, int shardCount) {
        return Skus.getShard(getSku(rowIndex), shardCount);
    }

    private String getSku(int rowIndex) {
        return skus.get((int) pairs.getLong(rowIndex));
    }

    private int internSku(String sku) {
        String canonicalSku = Skus.canonicalize(sku);
        if (!skuIndexes.containsKey(canonicalSku)) {
            skuIndexes.put(canonicalSku, skus.size());
            skus.add(canonicalSku);
        }
        return skuIndexes.getInt(canonicalSku);
    }
}
