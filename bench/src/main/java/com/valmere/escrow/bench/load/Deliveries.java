package com.valmere.escrow.bench.load;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.check.Acknowledgements;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.HubCheck;
import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.traffic.Product;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;

/** Stocks stores through their own API. */
public final class Deliveries {
    private static final int CONCURRENT_STORE_COUNT = 32;

    private final Chain chain;
    private final List<Product> products;
    private final Acknowledgements acknowledgements = new Acknowledgements(0);
    private final Errors errors = new Errors();

    private Deliveries(Chain chain, List<Product> products) {
        this.chain = chain;
        this.products = products;
    }

    /** Delivers the lines that have a positive quantity, and returns when the hubs have merged and allocated them. */
    public static void deliverStock(
            Chain chain,
            List<Product> products,
            List<Integer> stores,
            IntFunction<CompletableFuture<List<Line>>> linesOfStore) {
        Deliveries deliveries = new Deliveries(chain, products);
        HubApi hub = new HubApi(chain, 1);
        hub.runAll(
                stores.size(),
                CONCURRENT_STORE_COUNT,
                index -> linesOfStore
                        .apply(stores.get(index))
                        .thenCompose(lines -> deliveries.deliverLines(stores.get(index), lines)));
        new HubCheck(chain, deliveries.acknowledgements, deliveries.errors).waitUntilMerged();
        if (deliveries.errors.getCount() > 0) {
            throw new CommandException("the deliveries failed: "
                    + deliveries.errors.getDescriptions().getFirst());
        }
        hub.waitForReallocation();
    }

    private CompletableFuture<Void> deliverLines(int store, List<Line> lines) {
        // One client serves all stores, so only its thread writes the acknowledgements.
        ChainClient client = chain.getClients().getFirst();
        Endpoint endpoint = StoreEndpoint.createFactory(products).createEndpoint(client, store, errors::add);
        Till till = new Till(client.getTimeNs(), 0, 0);
        CompletableFuture<Void> start = new CompletableFuture<>();
        CompletableFuture<Void> done = start;
        for (List<Line> batch : lines.stream()
                .filter(line -> line.quantity() > 0)
                .gather(Gatherers.windowFixed(Limits.MAX_LINE_COUNT))
                .toList()) {
            TillRequest request = till.createRequest(new Operation.Delivery(batch));
            done = done.thenCompose(_ -> endpoint.submitWithTimeout(request, client))
                    .thenAccept(outcome -> {
                        if (outcome.isAccepted()) {
                            acknowledgements.addOperation(store, outcome.getPosition(), request, products);
                        } else {
                            errors.add("store " + store + " answered " + outcome.body());
                        }
                    });
        }
        client.schedule(0, () -> start.complete(null));
        return done.whenComplete((_, _) -> endpoint.close());
    }
}
