package com.valmere.escrow.bench.check;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.traffic.Product;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** For each product, by index: its balance ({@code on_hand - debt}) and its units sold, or the changes of both. */
public record ItemTotals(long[] balances, long[] sold) {
    public ItemTotals(int productCount) {
        this(new long[productCount], new long[productCount]);
    }

    /** Reads the ledger's totals. It must have the products. */
    public static ItemTotals readLedger(Chain chain, List<Product> products) {
        return chain.await(startReading(chain, products));
    }

    public static CompletableFuture<ItemTotals> startReading(Chain chain, List<Product> products) {
        Map<String, Integer> indexOfSku = Product.indexBySku(products);
        ItemTotals totals = new ItemTotals(products.size());
        Consumer<JsonNode> consumer = item -> {
            Integer index = indexOfSku.get(item.required("sku").stringValue());
            if (index != null) {
                long balance = item.required("on_hand").longValue()
                        - item.required("debt").longValue();
                totals.balances[index] = balance;
                totals.sold[index] = item.required("sold").longValue();
            }
        };
        HubApi hub = new HubApi(chain, 1);
        CompletableFuture<Void> reading = products.size() == 1
                ? hub.send(Call.ofGet("/v1/items/"
                                + ApiClient.encodePathSegment(
                                        products.getFirst().sku())))
                        .thenAccept(consumer)
                : hub.scanItems(consumer);
        return reading.thenApply(_ -> totals);
    }

    public void add(int product, long balanceChange, long soldChange) {
        balances[product] += balanceChange;
        sold[product] += soldChange;
    }

    public void addAll(ItemTotals other) {
        for (int product = 0; product < balances.length; product++) {
            add(product, other.balances[product], other.sold[product]);
        }
    }

    /** Reports each product whose totals here are not {@code initial} plus {@code changes}. */
    public void checkAgainst(ItemTotals initial, ItemTotals changes, List<Product> products, Errors errors) {
        for (int product = 0; product < balances.length; product++) {
            long expectedBalance = initial.balances[product] + changes.balances[product];
            long expectedSold = initial.sold[product] + changes.sold[product];
            if (balances[product] != expectedBalance || sold[product] != expectedSold) {
                errors.add("item %s has balance %d and sold %d; the acknowledged operations give %d and %d"
                        .formatted(
                                products.get(product).sku(),
                                balances[product],
                                sold[product],
                                expectedBalance,
                                expectedSold));
            }
        }
    }
}
