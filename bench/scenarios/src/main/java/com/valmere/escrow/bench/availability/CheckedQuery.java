package com.valmere.escrow.bench.availability;

import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.runtime.http.Json;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * One request that is sent repeatedly, and the check of its answers. The stores only sell, so a stock record never rises.
 * Confined to one thread.
 */
final class CheckedQuery {
    private final List<Integer> stores;
    private final List<String> skus;
    private final Call call;

    private final long[] openingStocks;
    private final boolean allowsStale;

    /** The lowest stock of each cell in any answer so far, at first its opening stock. Replaced, never modified. */
    private long[] lowestStocks;

    CheckedQuery(boolean allowsStale, List<Integer> stores, List<String> skus, long[] openingStocks) {
        this.stores = stores;
        this.skus = skus;
        this.openingStocks = openingStocks;
        this.allowsStale = allowsStale;
        String target = allowsStale ? "/v1/availability?consistency=stale" : "/v1/availability";
        this.call = Call.ofJson("POST", target, Map.of("stores", stores, "skus", skus));
        this.lowestStocks = openingStocks;
    }

    Call getCall() {
        return call;
    }

    List<Integer> getStores() {
        return stores;
    }

    List<String> getSkus() {
        return skus;
    }

    long[] getLowestStocks() {
        return lowestStocks;
    }

    /** Returns the bounds of the next answer. A stale one may come from a replica that is behind that of an earlier one. */
    long[] getMaxStocks() {
        return allowsStale ? openingStocks : lowestStocks;
    }

    /**
     * @param maxStocks the value of {@link #getMaxStocks} when the request was sent
     * @throws IllegalStateException if {@code body} is wrong
     */
    void checkAnswer(byte[] body, long[] maxStocks) {
        long[] stocks = parseStocks(body);
        for (int cell = 0; cell < stocks.length; cell++) {
            if (stocks[cell] > maxStocks[cell]) {
                throw new IllegalStateException("the stock of %s at store %d rose from %d to %d"
                        .formatted(
                                skus.get(cell % skus.size()),
                                stores.get(cell / skus.size()),
                                maxStocks[cell],
                                stocks[cell]));
            }
            stocks[cell] = Math.min(stocks[cell], lowestStocks[cell]);
        }
        lowestStocks = stocks;
    }

    /** Returns each cell's stock, by store and then by sku, after checking the cell's store, sku and available quantity. */
    long[] parseStocks(byte[] body) {
        long[] stocks = new long[stores.size() * skus.size()];
        int cellCount = 0;
        long stock = 0;
        try (JsonParser json = Json.MAPPER.createParser(body)) {
            for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
                switch (token == JsonToken.PROPERTY_NAME ? json.currentName() : "") {
                    case "store" ->
                        require(
                                cellCount < stocks.length
                                        && json.nextIntValue(0) == stores.get(cellCount / skus.size()),
                                "store");
                    case "sku" -> require(skus.get(cellCount % skus.size()).equals(json.nextStringValue()), "sku");
                    case "stock" -> stock = json.nextLongValue(0);
                    case "available" -> {
                        long available = json.nextLongValue(-1);
                        require(
                                cellCount < stocks.length && available >= 0 && available <= Math.max(0, stock),
                                "available");
                        stocks[cellCount++] = stock;
                    }
                    case "blocked" -> require(json.nextToken() == JsonToken.VALUE_FALSE, "blocked");
                    default -> {}
                }
            }
        }
        require(cellCount == stocks.length, "the number of cells");
        return stocks;
    }

    private static void require(boolean isExpected, String subject) {
        if (!isExpected) {
            throw new IllegalStateException("an availability answer has an unexpected value of " + subject);
        }
    }
}
