package com.valmere.escrow.bench.availability;

import com.valmere.escrow.traffic.Inventory;
import com.valmere.escrow.traffic.Product;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws the queries of a {@link ReadWorkload}. */
final class QueryFactory {
    private static final int HOT_ITEM_COUNT = 50;

    private record OpeningStock(Int2IntMap quantityByProduct, int[] products) {}

    private final List<Product> products;
    private final List<OpeningStock> stockByStoreIndex;
    private final int[] hotProducts;
    private final SplittableRandom random;

    QueryFactory(List<Product> products, Inventory inventory, int storeCount, long seed) {
        this.products = products;
        this.random = new SplittableRandom(seed);
        this.stockByStoreIndex = IntStream.rangeClosed(1, storeCount)
                .mapToObj(store -> drawOpeningStock(inventory, store))
                .toList();
        this.hotProducts = IntStream.range(0, products.size())
                .filter(index -> !products.get(index).isWeighed())
                .boxed()
                .sorted(Comparator.comparingLong(index -> -products.get(index).stock()))
                .limit(HOT_ITEM_COUNT)
                .mapToInt(Integer::intValue)
                .toArray();
    }

    CheckedQuery createQuery(ReadWorkload workload) {
        int storeCount = Math.min(workload.maxStoreCount, stockByStoreIndex.size());
        int firstStore =
                workload == ReadWorkload.HOT_STALE ? 1 : 1 + random.nextInt(stockByStoreIndex.size() - storeCount + 1);
        List<Integer> stores =
                IntStream.range(firstStore, firstStore + storeCount).boxed().toList();
        int[] selection = switch (workload) {
            case HOT_STALE -> hotProducts;
            case ITEM_STALE -> drawProducts(hotProducts, workload.skuCount);
            case BASKET, BASKET_STALE, MATRIX_STALE ->
                drawProducts(stockByStoreIndex.get(firstStore - 1).products(), workload.skuCount);
        };
        long[] openingStocks = stores.stream()
                .map(store -> stockByStoreIndex.get(store - 1).quantityByProduct())
                .flatMapToLong(quantities -> IntStream.of(selection).mapToLong(quantities::get))
                .toArray();
        return new CheckedQuery(
                workload.allowsStale,
                stores,
                IntStream.of(selection)
                        .mapToObj(index -> products.get(index).sku())
                        .toList(),
                openingStocks);
    }

    private int[] drawProducts(int[] candidates, int count) {
        return random.ints(count, 0, candidates.length)
                .map(index -> candidates[index])
                .toArray();
    }

    private static OpeningStock drawOpeningStock(Inventory inventory, int store) {
        Int2IntMap quantities = new Int2IntOpenHashMap();
        inventory
                .drawStock(store)
                .forEach(line -> quantities.put((int) line.itemKey(), Math.toIntExact(line.quantity())));
        return new OpeningStock(quantities, quantities.keySet().toIntArray());
    }
}
