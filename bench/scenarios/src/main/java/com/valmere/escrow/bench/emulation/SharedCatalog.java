package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.block.CatalogSegments;
import com.valmere.escrow.protocol.wire.CatalogSegment;
import com.valmere.escrow.traffic.Product;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What the stores' catalogs have in common. One thread loads the keys after the import, before any store sells. */
final class SharedCatalog {
    /** @param stockedIndexes the entries of which some store gets a slice */
    record Segment(List<CatalogSegments.Entry> entries, IntList stockedIndexes) {}

    private final List<Product> products;
    private final int firstNewIndex;
    private final int shardCount;
    private final long[] keyByProductIndex;
    private final AtomicLongArray commonSliceByKey;
    private final Map<Long, Segment> segmentById = new ConcurrentHashMap<>();

    SharedCatalog(List<Product> soldProducts, List<Product> newProducts, int shardCount) {
        this.products =
                Stream.concat(soldProducts.stream(), newProducts.stream()).toList();
        this.firstNewIndex = soldProducts.size();
        this.shardCount = shardCount;
        this.keyByProductIndex = new long[products.size()];
        this.commonSliceByKey = new AtomicLongArray(products.size() * shardCount);
    }

    /** Returns the item's even share. A store keeps only its difference from it. */
    long getCommonSlice(long key) {
        return Keys.isItem(key) ? commonSliceByKey.get((int) key) : 0;
    }

    void setCommonSlice(long itemKey, long quantity) {
        commonSliceByKey.lazySet((int) itemKey, quantity);
    }

    /** Decodes each segment once for all stores. */
    Segment decodeSegment(CatalogSegment segment) {
        return segmentById.computeIfAbsent(segment.getId(), _ -> {
            try {
                List<CatalogSegments.Entry> entries = CatalogSegments.decodeItems(segment);
                return new Segment(
                        entries,
                        IntArrayList.toList(IntStream.range(0, entries.size())
                                .filter(i -> entries.get(i).share() > 0
                                        || entries.get(i).firstExtraStore() > 0)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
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
