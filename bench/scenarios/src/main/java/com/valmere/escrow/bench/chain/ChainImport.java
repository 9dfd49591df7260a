package com.valmere.escrow.bench.chain;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.traffic.BasketModel;
import com.valmere.escrow.traffic.Members;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.Traffic;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Loads generated products and accounts into a chain. Rows that the chain already has keep their balances. */
public final class ChainImport {
    private static final int BATCH_ROW_COUNT = 20_000;

    /** The most that one hub node accepts. */
    private static final int CONCURRENT_BATCH_COUNT = 16;

    private static final int STORES_PER_STOCK_GROUP = 16;
    private static final int CONCURRENT_STOCK_GROUP_COUNT = 4;
    private static final int DEMAND_STREAM = 1_000;

    private record ProductRow(String sku, String name, String unit, long stock) {}

    private record AccountRow(
            String account, long points, @Nullable Integer homeStore) {}

    private record StockRow(int store, String sku, long stock) {}

    private record DemandRow(int store, String sku, double unitsPerDay) {}

    private ChainImport() {}

    /** Imports all of {@code traffic} but the stock on its shelves. Returns when connected stores hold their slices. */
    public static void importTraffic(Chain chain, Traffic traffic, Consumer<String> progress) {
        List<Product> products = traffic.getProducts().stream()
                .map(product -> traffic.inventory() == null || product.isScarce() ? product : product.withStock(0))
                .toList();
        importCatalog(chain, products, traffic.members(), progress);
    }

    /** Imports products with their unlocated stock, and accounts. Returns when connected stores hold their slices. */
    public static void importCatalog(Chain chain, List<Product> products, Members members, Consumer<String> progress) {
        progress.accept("Importing " + products.size() + " products and " + members.accountCount() + " accounts.");
        importProductsAndAccounts(chain, products, members, members::getAccount);
    }

    /** Like the other overload, with other account numbers. */
    static void importProductsAndAccounts(
            Chain chain, List<Product> products, Members members, IntFunction<String> accountAtIndex) {
        HubApi hub = new HubApi(chain, 1);
        importProducts(hub, products);
        importRows(hub, "accounts", members.accountCount(), index -> {
            int homeStore = members.getHomeStore(index);
            return new AccountRow(
                    accountAtIndex.apply(index),
                    members.getPoints(index),
                    homeStore == Members.NO_HOME_STORE ? null : homeStore);
        });
        hub.waitForPropagation();
    }

    public static void importProducts(HubApi hub, List<Product> products) {
        importRows(hub, "products", products.size(), index -> {
            Product product = products.get(index);
            return new ProductRow(product.sku(), product.sku(), product.isWeighed() ? "gram" : "each", product.stock());
        });
    }

    /** Imports the opening counts of {@code stores}, and returns when they hold their slices. */
    public static void importStock(
            Chain chain, List<Product> products, List<Integer> stores, IntFunction<List<Line>> stockOfStore) {
        HubApi hub = new HubApi(chain, 1);
        hub.waitForMode(stores, "connected");
        // A full chain's rows do not fit in memory. The next group is sent while the last batches of a group are
        // merged.
        Deque<Runnable> groupWaits = new ArrayDeque<>();
        int concurrency = CONCURRENT_BATCH_COUNT / CONCURRENT_STOCK_GROUP_COUNT * chain.getShardCount();
        for (List<Integer> group : stores.stream()
                .gather(Gatherers.windowFixed(STORES_PER_STOCK_GROUP))
                .toList()) {
            List<StockRow> rows = group.stream()
                    .flatMap(store -> stockOfStore.apply(store).stream()
                            .map(line -> new StockRow(
                                    store, products.get((int) line.itemKey()).sku(), line.quantity())))
                    .toList();
            if (groupWaits.size() == CONCURRENT_STOCK_GROUP_COUNT) {
                groupWaits.remove().run();
            }
            CompletableFuture<Boolean> firstAttempt = startStockImport(hub, rows, concurrency);
            groupWaits.add(() -> {
                // A repeated row changes nothing.
                for (CompletableFuture<Boolean> attempt = firstAttempt;
                        !chain.await(attempt);
                        attempt = startStockImport(hub, rows, concurrency)) {
                    hub.waitForMode(group, "connected");
                }
            });
        }
        groupWaits.forEach(Runnable::run);
        hub.waitForReallocation();
    }

    /** Imports the demand of a day of {@code salesPerDay} at {@code store}, estimated from {@code sampleSize} baskets. */
    public static void importDemand(HubApi hub, Traffic traffic, int store, long salesPerDay, long sampleSize) {
        BasketModel.Source source = traffic.baskets().createSource(store, traffic.createRandom(store, DEMAND_STREAM));
        Long2LongOpenHashMap units = new Long2LongOpenHashMap();
        for (long sale = 0; sale < sampleSize; sale++) {
            source.createBasket(Duration.ofDays(1).toMillis() * sale / sampleSize)
                    .forEach(line -> units.addTo(line.itemKey(), line.quantity()));
        }
        long[] products = units.keySet().toLongArray();
        double scale = (double) salesPerDay / (double) sampleSize;
        importRows(
                hub,
                "demand",
                products.length,
                row -> new DemandRow(
                        store,
                        traffic.getProducts().get((int) products[row]).sku(),
                        scale * (double) units.get(products[row])));
    }

    private static void importRows(HubApi hub, String subject, int rowCount, IntFunction<Object> rowFactory) {
        hub.runAll(
                Math.ceilDiv(rowCount, BATCH_ROW_COUNT),
                CONCURRENT_BATCH_COUNT,
                batch -> sendBatch(hub, subject, batch, rowCount, rowFactory));
    }

    /** Completes with false if the hub skipped the rows of a store that is not connected. */
    private static CompletableFuture<Boolean> startStockImport(HubApi hub, List<StockRow> rows, int concurrency) {
        AtomicBoolean isComplete = new AtomicBoolean(true);
        return hub.startAll(
                        Math.ceilDiv(rows.size(), BATCH_ROW_COUNT),
                        concurrency,
                        batch -> sendBatch(hub, "stock", batch, rows.size(), rows::get)
                                .thenAccept(result -> {
                                    if (!result.path("skipped_stores").isEmpty()) {
                                        isComplete.set(false);
                                    }
                                }))
                .thenApply(_ -> isComplete.get());
    }

    private static CompletableFuture<JsonNode> sendBatch(
            HubApi hub, String subject, int batch, int rowCount, IntFunction<Object> rowFactory) {
        int firstRow = batch * BATCH_ROW_COUNT;
        List<Object> rows = IntStream.range(firstRow, Math.min(rowCount, firstRow + BATCH_ROW_COUNT))
                .mapToObj(rowFactory)
                .toList();
        return hub.send(Call.ofJson("POST", "/v1/imports/" + subject, Map.of("rows", rows)));
    }
}
