package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.chain.Reply;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Product;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/** The open-loop load of {@link OrdersScenario}, which checks every answer. Latency counts from a request's due time. */
final class RelayedOrders {
    static final int MAX_QUANTITY = 3;

    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final Duration PICKING_TIME = Duration.ofSeconds(1);
    private static final int EXCESSIVE_ORDER_INTERVAL = 100;
    private static final int CANCELLED_ORDER_INTERVAL = 5;

    private record OrderLine(String sku, long quantity) {}

    private final Chain chain;
    private final String till;
    private final List<Product> products;
    private final long stock;
    private final Errors errors;
    private final Histogram orderLatenciesUs = new ConcurrentHistogram(3);
    private final Histogram closingLatenciesUs = new ConcurrentHistogram(3);
    private final LongAdder retryCount = new LongAdder();
    private final LongAdder checkedCount = new LongAdder();
    private final Map<Integer, Map<String, Long>> soldByStore = new ConcurrentHashMap<>();

    /** @param stock the opening record of each of {@code products} at each store */
    RelayedOrders(Chain chain, String till, List<Product> products, long stock, Errors errors) {
        this.chain = chain;
        this.till = till;
        this.products = products;
        this.stock = stock;
        this.errors = errors;
    }

    /** Completes when every order is closed. */
    CompletableFuture<Boolean> sendOrders(OrdersScenario scenario, int orderCount) {
        Window window = CheckedRun.createWindow(chain, scenario.warmup(), scenario.duration());
        long measuredFromNs = window.startNs() + scenario.warmup().toNanos();
        SplittableRandom random = new SplittableRandom(scenario.seed());
        List<CompletableFuture<?>> results = new ArrayList<>();
        for (int index = 0; index < orderCount; index++) {
            long dueNs = window.startNs() + index * Duration.ofSeconds(1).toNanos() / scenario.ordersPerSecond();
            Order order = new Order(index, random.split(), dueNs >= measuredFromNs);
            results.add(order.waitUntil(dueNs).thenCompose(_ -> order.placeOrder(scenario.lineCount(), dueNs)));
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> true);
    }

    void putFigures(Figures figures, Duration duration) {
        figures.putDecimal("orders_per_s", 1e9 * orderLatenciesUs.getTotalCount() / duration.toNanos());
        figures.putDecimal("p50_ms", orderLatenciesUs.getValueAtPercentile(50) / 1e3);
        figures.putDecimal("p99_ms", orderLatenciesUs.getValueAtPercentile(99) / 1e3);
        figures.putDecimal("closing_p50_ms", closingLatenciesUs.getValueAtPercentile(50) / 1e3);
        figures.putDecimal("closing_p99_ms", closingLatenciesUs.getValueAtPercentile(99) / 1e3);
        figures.putCount("retries", retryCount.sum());
        figures.putCount("checked_operations", checkedCount.sum());
    }

    /** Requires that the hubs have merged every operation. */
    void checkStore(HubApi hub, int store) {
        Map<String, Long> stockBySku = new HashMap<>();
        hub.readList("/v1/stores/" + store + "/stock", "stock")
                .forEach(row -> stockBySku.put(
                        row.required("sku").asString(), row.required("stock").asLong()));
        for (Product product : products) {
            long expected = stock - soldByStore.getOrDefault(store, Map.of()).getOrDefault(product.sku(), 0L);
            if (stockBySku.getOrDefault(product.sku(), 0L) != expected) {
                errors.add("store " + store + " has " + stockBySku.get(product.sku()) + " of " + product.sku()
                        + ", expected " + expected);
            }
        }
        for (JsonNode order :
                chain.await(HubApi.readStore(chain, store, "/v1/orders")).required("orders")) {
            if (order.required("till").asString().equals(till)) {
                errors.add("store " + store + " still has the open order " + order);
            }
        }
    }

    /** Confined to the thread of its client. */
    private final class Order {
        private final int index;
        private final SplittableRandom random;
        private final boolean isMeasured;
        private final ChainClient client;
        private final int store;

        Order(int index, SplittableRandom random, boolean isMeasured) {
            this.index = index;
            this.random = random;
            this.isMeasured = isMeasured;
            this.client = chain.getClients().get(index % chain.getClients().size());
            this.store = 1 + random.nextInt(chain.getStoreCount());
        }

        CompletableFuture<Boolean> waitUntil(long timeNs) {
            CompletableFuture<Boolean> timer = new CompletableFuture<>();
            client.schedule(timeNs - client.getTimeNs(), () -> timer.complete(true));
            return timer;
        }

        CompletableFuture<Boolean> placeOrder(int lineCount, long dueNs) {
            List<OrderLine> lines = random.ints(0, products.size())
                    .distinct()
                    .limit(lineCount)
                    .mapToObj(item -> new OrderLine(products.get(item).sku(), random.nextLong(1, MAX_QUANTITY + 1)))
                    .collect(Collectors.toCollection(ArrayList::new));
            boolean isExcessive = index % EXCESSIVE_ORDER_INTERVAL == EXCESSIVE_ORDER_INTERVAL - 1;
            if (isExcessive) {
                lines.set(0, new OrderLine(lines.getFirst().sku(), stock + 1));
            }
            return sendWrite("sales", 0, Map.of("lines", lines, "order", true), dueNs, isExcessive)
                    .thenCompose(isAccepted -> {
                        long closingNs = client.getTimeNs() + PICKING_TIME.toNanos();
                        return isAccepted
                                ? waitUntil(closingNs).thenCompose(_ -> closeOrder(lines, closingNs))
                                : CompletableFuture.completedFuture(false);
                    });
        }

        private CompletableFuture<Boolean> closeOrder(List<OrderLine> lines, long dueNs) {
            Map<String, ?> identity = Map.of("till", till, "sequence", 2L * index);
            if (index % CANCELLED_ORDER_INTERVAL == 0) {
                return sendWrite("voids", 1, Map.of("original", identity), dueNs, false);
            }
            lines.set(
                    0,
                    new OrderLine(products.get(random.nextInt(products.size())).sku(), 1));
            Map<String, Long> sold = soldByStore.computeIfAbsent(store, _ -> new ConcurrentHashMap<>());
            lines.forEach(line -> sold.merge(line.sku(), line.quantity(), Long::sum));
            return sendWrite(
                    "sales", 1, Map.of("lines", lines, "replaces", identity, "local_only", true), dueNs, false);
        }

        /** Returns whether the store has accepted the write. {@code step} is 0 for the order, and 1 for the write that closes it. */
        private CompletableFuture<Boolean> sendWrite(
                String collection, int step, Map<String, ?> fields, long dueNs, boolean expectsRefusal) {
            long sequence = 2L * index + step;
            Map<String, Object> body = new HashMap<>(fields);
            body.putAll(Map.of("till", till, "sequence", sequence));
            Call call = Call.ofJson("POST", "/v1/stores/" + store + "/" + collection, body);
            return sendAttempt(call, 1).thenApply(reply -> {
                if (isMeasured) {
                    (step == 0 ? orderLatenciesUs : closingLatenciesUs)
                            .recordValue(Math.max(0, client.getTimeNs() - dueNs) / 1_000);
                }
                checkedCount.increment();
                JsonNode answer = reply.parseBody();
                boolean hasOutcome = expectsRefusal
                        ? answer.path("cause").asString("").equals("not_in_store")
                        : reply.status() == 201;
                if (!hasOutcome
                        || answer.path("store").asInt(0) != store
                        || answer.path("sequence").asLong(-1) != sequence) {
                    errors.add(call + " with sequence " + sequence + " got " + reply);
                }
                return reply.isSuccess();
            });
        }

        private CompletableFuture<Reply> sendAttempt(Call call, int attemptNumber) {
            NodeId node = NodeId.ofHub(1, 1 + random.nextInt(chain.getShardCount()));
            return client.failAfter(ATTEMPT_TIMEOUT, client.send(node, call))
                    .handle((reply, failure) -> {
                        if (failure == null && !reply.isRetryable()) {
                            return CompletableFuture.completedFuture(reply);
                        }
                        if (attemptNumber == MAX_ATTEMPT_COUNT) {
                            throw new CommandException(call + " has failed " + attemptNumber + " times: "
                                    + (failure == null ? reply : failure));
                        }
                        retryCount.increment();
                        return waitUntil(client.getTimeNs() + RETRY_DELAY.toNanos())
                                .thenCompose(_ -> sendAttempt(call, attemptNumber + 1));
                    })
                    .thenCompose(result -> result);
        }
    }
}
