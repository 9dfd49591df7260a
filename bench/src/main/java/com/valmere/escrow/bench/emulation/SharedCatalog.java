package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.traffic.Product;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;

/**
 * Each product's key and initial share, which are equal at all stores that were connected during the import. One store
 * fills it, before any reads it.
 */
final class SharedCatalog {
    private final int shardCount;
    private final Object2IntMap<String> indexBySku = new Object2IntOpenHashMap<>();
    private final long[] keyByProductIndex;
    private final Long2LongMap shareByKey = new Long2LongOpenHashMap();

    SharedCatalog(List<Product> products, int shardCount) {
        this.shardCount = shardCount;
        this.keyByProductIndex = new long[products.size()];
        products.forEach(product -> indexBySku.put(product.sku(), indexBySku.size()));
    }

    void addPage(int shard, CatalogPage page) {
        for (int i = 0; i < page.getSkusCount(); i++) {
            long key = Keys.ofItem(page.getFirstIndex() + i, shard, shardCount);
            keyByProductIndex[indexBySku.getInt(page.getSkus(i))] = key;
            shareByKey.put(key, i < page.getSlicesCount() ? page.getSlices(i) : 0);
        }
    }

    long getKey(int productIndex) {
        return keyByProductIndex[productIndex];
    }

    long getInitialShare(long key) {
        return shareByKey.get(key);
    }
}
