package com.valmere.escrow.bench.failover;

import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.bench.chain.ChainImport;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.load.Endpoint;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.StoreEndpoint;
import com.valmere.escrow.bench.load.Till;
import com.valmere.escrow.bench.scenario.CheckedRun;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.traffic.Product;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Sends the bulk requests that must not delay a till. They use products of their own, so the tills' shelves stay as they are. */
record BulkWork(Chain chain, CheckedRun run, Errors errors, int importedProductCount) {
    private static final int BLOCKED_PRODUCT_COUNT = 1_000;
    private static final int CONCURRENT_BLOCK_COUNT = 16;
    private static final int LARGE_BASKET_COUNT = 1_024;
    private static final long UNITS_PER_STORE = 100_000;

    /** Imports the products that {@code fault} needs. Returns the task that sends its requests and waits for their answers. */
    Runnable prepareTask(Fault fault, int store) {
        return switch (fault) {
            case AUDIT -> () -> chain.runAudit(true);
            case IMPORT -> {
                List<Product> products = createProducts(importedProductCount);
                yield () -> importProducts(products);
            }
            case BLOCKS -> {
                List<Product> products = importProducts(createProducts(BLOCKED_PRODUCT_COUNT));
                yield () -> blockProducts(products);
            }
            case LARGE_BASKETS -> {
                List<Product> products = importProducts(createProducts(Limits.MAX_LINE_COUNT));
                yield () -> sellLargeBaskets(store, products);
            }
            default -> throw new IllegalArgumentException("the fault " + fault + " is no bulk work");
        };
    }

    private List<Product> createProducts(int productCount) {
        String prefix =
                "bulk-" + Long.toString(TimeUnit.NANOSECONDS.toSeconds(chain.getTimeNs()), Character.MAX_RADIX) + "-";
        return IntStream.range(0, productCount)
                .mapToObj(index -> new Product(prefix + index, false, UNITS_PER_STORE * chain.getStoreCount(), false))
                .toList();
    }

    private List<Product> importProducts(List<Product> products) {
        HubApi hub = new HubApi(chain, 1);
        ChainImport.importProducts(hub, products);
        hub.waitForPropagation();
        return products;
    }

    private void blockProducts(List<Product> products) {
        HubApi hub = new HubApi(chain, 1);
        hub.runAll(
                products.size(),
                CONCURRENT_BLOCK_COUNT,
                index -> hub.send(
                        Call.ofJson("PUT", "/v1/items/" + products.get(index).sku(), Map.of("blocked", true))));
    }

    private void sellLargeBaskets(int store, List<Product> products) {
        // The measured store's tills run on the first client.
        ChainClient client = chain.getClients().getLast();
        LoadResult result = new LoadResult(0);
        Endpoint endpoint = StoreEndpoint.createFactory(products).createEndpoint(client, store, result.errors()::add);
        List<Line> lines = IntStream.range(0, products.size())
                .mapToObj(index -> new Line(index, 1, Line.NO_PRICE))
                .toList();
        long startNs = chain.getTimeNs();
        new HubApi(chain, 1).runAll(LARGE_BASKET_COUNT, LARGE_BASKET_COUNT, index -> {
            TillRequest request = new Till(startNs, 0, index)
                    .createRequest(new Operation.Sale(lines, Operation.NO_ACCOUNT, 0, 0, null, false));
            return CompletableFuture.completedFuture(request)
                    .thenComposeAsync(
                            _ -> endpoint.submitWithTimeout(request, client), task -> client.schedule(0, task))
                    .thenAccept(outcome -> result.recordRequiredOutcome(store, request, outcome, products));
        });
        endpoint.close();
        run.expectInHistories(result.acknowledgements());
        errors.addAll(result.errors());
    }
}
