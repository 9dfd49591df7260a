package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.traffic.Product;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What the stores' catalogs have in common. One thread loads the keys after the import, before any store sells. */
final class SharedCatalog {
    private static final long UNKNOWN_SLICE = -1;

    private final List<Product> products;
    private final int firstNewIndex;
    private final int shardCount;
    private final long[] keyByProductIndex;
    private final AtomicLongArray commonSliceByKey;

    SharedCatalog(List<Product> soldProducts, List<Product> newProducts, int shardCount) {
        this.products =
                Stream.concat(soldProducts.stream(), newProducts.stream()).toList();
        this.firstNewIndex = soldProducts.size();
        this.shardCount = shardCount;
        this.keyByProductIndex = new long[products.size()];
        this.commonSliceByKey = new AtomicLongArray(LongStream.generate(() -> UNKNOWN_SLICE)
                .limit((long) products.size() * shardCount)
                .toArray());
    }

    /** Returns the first initial slice of the item that any store received. A store keeps only its difference from it. */
    long getCommonSlice(long key) {
        return Keys.isItem(key) ? Math.max(0, commonSliceByKey.get((int) key)) : 0;
    }

    void recordInitialSlice(long itemKey, long quantity) {
        // Even a failing compare-and-set would take the cache line from every other thread.
        if (commonSliceByKey.get((int) itemKey) == UNKNOWN_SLICE) {
            commonSliceByKey.compareAndSet((int) itemKey, UNKNOWN_SLICE, quantity);
        }
    }

    /** The hubs list each shard's items in the order of their creation, which defines their keys. */
    void loadKeys(HubApi hub) {
        Map<String, Integer> indexBySku = Product.indexBySku(products);
        int[] itemCountByShard = new int[shardCount + 1];
        for (JsonNode item : hub.readList("/v1/items", "items")) {
            String sku = item.required("sku").stringValue();
            int shard = Skus.getShard(sku, shardCount);
            keyByProductIndex[Objects.requireNonNull(indexBySku.get(sku), sku)] =
                    Keys.ofItem(itemCountByShard[shard]++, shard, shardCount);
        }
    }

    /** Returns {@code lines} with item keys in place of their indexes into the new products. */
    Stream<Line> resolveNewKeys(List<Line> lines) {
        return lines.stream()
                .map(line -> new Line(
                        keyByProductIndex[firstNewIndex + (int) line.itemKey()], line.quantity(), line.unitPrice()));
    }

    /** Returns {@code sale} with item keys in place of its product indexes. */
    Operation.Sale resolveKeys(Operation.Sale sale) {
        List<Line> lines = new ArrayList<>(sale.lines().size());
        for (Line line : sale.lines()) {
            lines.add(new Line(keyByProductIndex[(int) line.itemKey()], line.quantity(), line.unitPrice()));
        }
        return new Operation.Sale(lines, sale.accountKey(), sale.earnPoints(), sale.redeemPoints(), null);
    }
}
