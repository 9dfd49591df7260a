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
import tools.jackson.databind.JsonNode;

/** Each product's key. One thread loads it after the import, before any store reads it. */
final class SharedCatalog {
    private final List<Product> products;
    private final int shardCount;
    private final long[] keyByProductIndex;

    SharedCatalog(List<Product> products, int shardCount) {
        this.products = products;
        this.shardCount = shardCount;
        this.keyByProductIndex = new long[products.size()];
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

    /** Returns {@code sale} with item keys in place of its product indexes. */
    Operation.Sale resolveKeys(Operation.Sale sale) {
        List<Line> lines = new ArrayList<>(sale.lines().size());
        for (Line line : sale.lines()) {
            lines.add(new Line(keyByProductIndex[(int) line.itemKey()], line.quantity(), line.unitPrice()));
        }
        return new Operation.Sale(lines, sale.accountKey(), sale.earnPoints(), sale.redeemPoints(), null);
    }
}
