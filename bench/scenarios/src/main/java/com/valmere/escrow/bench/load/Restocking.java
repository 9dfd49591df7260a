package com.valmere.escrow.bench.load;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.bench.chain.ChainImport;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.check.Acknowledgements;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.HubCheck;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.traffic.Inventory;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.Traffic;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sets the stores' stock before a run. Each public method returns when the stores hold the resulting slices. */
public final class Restocking {
    private static final int CONCURRENT_STORE_COUNT = 32;

    private final Chain chain;
    private final HubApi hub;
    private final List<Product> products;
    private final Map<String, Integer> indexOfSku;

    public Restocking(Chain chain, List<Product> products) {
        this.chain = chain;
        this.hub = new HubApi(chain, 1);
        this.products = products;
        this.indexOfSku = Product.indexBySku(products);
    }

    /** Gives the chain the products, accounts and shelves of {@code traffic}. */
    public static void importAndStock(Chain chain, Traffic traffic, Consumer<String> progress) {
        ChainImport.importTraffic(chain, traffic, progress);
        stockShelves(chain, traffic, progress);
    }

    /**
     * Makes the stores' records equal the opening shelves of {@code traffic}, if it has any. A new chain imports them.
     * After an earlier run, deliveries add what is missing, and counts remove any surplus, which would ease this run.
     */
    public static void stockShelves(Chain chain, Traffic traffic, Consumer<String> progress) {
        Inventory inventory = traffic.inventory();
        if (inventory == null) {
            return;
        }
        List<Integer> stores = IntStream.rangeClosed(1, traffic.stores().getStoreCount())
                .boxed()
                .toList();
        Restocking restocking = new Restocking(chain, traffic.getProducts());
        if (chain.await(restocking.readRecords(stores.getFirst())).isEmpty()) {
            progress.accept("Importing the stock of " + stores.size() + " stores.");
            ChainImport.importStock(chain, traffic.getProducts(), stores, inventory::drawStock);
        } else {
            progress.accept("Restocking " + stores.size() + " stores.");
            restocking.submitToStores(
                    stores,
                    store -> restocking
                            .readRecords(store)
                            .thenApply(records -> createCorrections(records, inventory.drawStock(store))));
        }
    }

    /** Delivers each store's lines. A line of 0 units is booked as a count, so that the store carries the item. */
    public Acknowledgements deliverStock(List<Integer> stores, IntFunction<List<Line>> linesOfStore) {
        return submitToStores(stores, store -> {
            List<Line> lines = linesOfStore.apply(store);
            return CompletableFuture.completedFuture(
                    createOperations(lines.stream(), lines.stream().filter(line -> line.quantity() == 0)));
        });
    }

    private CompletableFuture<Int2LongMap> readRecords(int store) {
        Int2LongMap records = new Int2LongOpenHashMap();
        return hub.scanList("/v1/stores/" + store + "/stock", "stock", null, row -> {
                    Integer product = indexOfSku.get(row.required("sku").stringValue());
                    if (product != null) {
                        records.put(product.intValue(), row.path("stock").asLong(0));
                    }
                })
                .thenApply(_ -> records);
    }

    private static List<Operation> createCorrections(Int2LongMap records, List<Line> stock) {
        Stream<Line> shortfalls = stock.stream()
                .map(line ->
                        new Line(line.itemKey(), line.quantity() - records.get((int) line.itemKey()), Line.NO_PRICE));
        Stream<Line> lowerCounts = stock.stream().filter(line -> line.quantity() < records.get((int) line.itemKey()));
        return createOperations(shortfalls, lowerCounts);
    }

    private static List<Operation> createOperations(Stream<Line> deliveredLines, Stream<Line> countedLines) {
        return Stream.<Operation>concat(
                        splitLines(deliveredLines.filter(line -> line.quantity() > 0))
                                .map(Operation.Delivery::new),
                        splitLines(countedLines).map(Operation.Count::new))
                .toList();
    }

    private static Stream<List<Line>> splitLines(Stream<Line> lines) {
        return lines.gather(Gatherers.windowFixed(Limits.MAX_LINE_COUNT));
    }

    private Acknowledgements submitToStores(
            List<Integer> stores, IntFunction<CompletableFuture<List<Operation>>> operationsOfStore) {
        LoadResult result = new LoadResult(0);
        Errors errors = result.errors();
        hub.runAll(
                stores.size(),
                CONCURRENT_STORE_COUNT,
                index -> operationsOfStore
                        .apply(stores.get(index))
                        .thenCompose(operations -> submitInOrder(stores.get(index), operations, result)));
        new HubCheck(chain, result.acknowledgements(), errors).waitUntilMerged();
        if (errors.getCount() > 0) {
            throw new CommandException(
                    "restocking failed: " + errors.getDescriptions().getFirst());
        }
        hub.waitForReallocation();
        return result.acknowledgements();
    }

    private CompletableFuture<Void> submitInOrder(int store, List<Operation> operations, LoadResult result) {
        // One client serves all stores, so only its thread writes the acknowledgements.
        ChainClient client = chain.getClients().getFirst();
        Endpoint endpoint = StoreEndpoint.createFactory(products).createEndpoint(client, store, result.errors()::add);
        Till till = new Till(client.getTimeNs(), 0, 0);
        CompletableFuture<Void> start = new CompletableFuture<>();
        CompletableFuture<Void> done = start;
        for (Operation operation : operations) {
            TillRequest request = till.createRequest(operation);
            done = done.thenCompose(_ -> endpoint.submitWithTimeout(request, client))
                    .thenAccept(outcome -> result.recordRequiredOutcome(store, request, outcome, products));
        }
        client.schedule(0, () -> start.complete(null));
        return done.whenComplete((_, _) -> endpoint.close());
    }
}
