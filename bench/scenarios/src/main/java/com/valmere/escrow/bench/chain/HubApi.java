package com.valmere.escrow.bench.chain;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.client.failover.Attempt;
import com.valmere.escrow.client.failover.Failover;
import com.valmere.escrow.client.failover.IdempotentRequest;
import com.valmere.escrow.client.failover.RetryPolicy;
import com.valmere.escrow.runtime.NodeId;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Calls the API of one hub, on the chain's clock. A request is repeated, at the hub's next node, while its outcome is
 * unknown; any other error fails it with a {@link CommandException}.
 */
public final class HubApi {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(40);
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROPAGATION_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration MODE_TIMEOUT = Duration.ofMinutes(3);
    private static final int PAGE_SIZE = 5_000;

    private final Chain chain;
    private final List<NodeId> nodes;
    private final RetryPolicy retryPolicy;
    private final AtomicInteger requestCount = new AtomicInteger();

    public HubApi(Chain chain, int hub) {
        this(chain, hub, REQUEST_TIMEOUT);
    }

    /** @param requestTimeout how long a request is repeated */
    public HubApi(Chain chain, int hub, Duration requestTimeout) {
        this(
                chain,
                IntStream.rangeClosed(1, chain.getShardCount())
                        .mapToObj(shard -> NodeId.ofHub(hub, shard))
                        .toList(),
                requestTimeout);
    }

    private HubApi(Chain chain, List<NodeId> nodes, Duration requestTimeout) {
        this.chain = chain;
        this.nodes = nodes;
        this.retryPolicy = RetryPolicy.ofSequential(POLL_INTERVAL, requestTimeout);
    }

    /** Sends a read to the nodes of {@code store}, with the same retries. */
    public static CompletableFuture<JsonNode> readStore(Chain chain, int store, String path) {
        return new HubApi(chain, NodeId.ofStore(store, 1).getGroupMembers(), REQUEST_TIMEOUT).send(Call.ofGet(path));
    }

    /** Sends {@code call} to the nodes of {@code store}, with the same retries. Returns the last reply, even a refusal. */
    public static CompletableFuture<Reply> callStore(Chain chain, int store, Call call, int requestNumber) {
        HubApi api = new HubApi(chain, NodeId.ofStore(store, 1).getGroupMembers(), REQUEST_TIMEOUT);
        return api.startRequest(call, requestNumber).thenApply(NodeRequest::requireReply);
    }

    /** Returns the body of the successful response. */
    public JsonNode execute(Call call) {
        return chain.await(send(call));
    }

    public CompletableFuture<JsonNode> send(Call call) {
        return send(call, requestCount.getAndIncrement());
    }

    /** Returns all elements of the paged list {@code listName}. */
    public List<JsonNode> readList(String path, String listName) {
        List<JsonNode> elements = new ArrayList<>();
        chain.await(scanList(path, listName, null, elements::add));
        return elements;
    }

    /** Returns {@code field} of each store's slice of an item, with 0 as the default. */
    public CompletableFuture<Int2LongMap> readSlices(String sku, String field) {
        return send(Call.ofGet("/v1/items/" + ApiClient.encodePathSegment(sku) + "/slices"))
                .thenApply(page -> {
                    Int2LongMap slices = new Int2LongOpenHashMap();
                    for (JsonNode slice : page.required("slices")) {
                        slices.put(
                                slice.required("store").intValue(),
                                slice.required(field).asLong(0));
                    }
                    return slices;
                });
    }

    /** Passes the elements that follow {@code after} to {@code consumer}, in order, on some client's thread. */
    public CompletableFuture<Void> scanList(
            String path, String listName, @Nullable String after, Consumer<JsonNode> consumer) {
        String query = after == null ? "" : "&after=" + ApiClient.encodePathSegment(after);
        return send(Call.ofGet(path + "?limit=" + PAGE_SIZE + query)).thenCompose(page -> {
            page.required(listName).forEach(consumer);
            return page.hasNonNull("next")
                    ? scanList(path, listName, page.get("next").asString(), consumer)
                    : CompletableFuture.completedFuture(null);
        });
    }

    /** Passes every item to {@code consumer}, some twice, from several threads. The shards are read concurrently. */
    public CompletableFuture<Void> scanItems(Consumer<JsonNode> consumer) {
        return startAll(
                chain.getShardCount(),
                chain.getShardCount(),
                shardIndex -> scanShardItems(shardIndex + "-", shardIndex + "-0", consumer));
    }

    /** Passes the operations of {@code store} in the positions after {@code after}, through {@code last}, to {@code consumer}. */
    public CompletableFuture<Void> scanHistory(int store, long after, long last, Consumer<JsonNode> consumer) {
        return send(Call.ofGet("/v1/stores/" + store + "/operations?after=" + after + "&limit="
                        + Math.min(PAGE_SIZE, last - after)))
                .thenCompose(page -> {
                    page.required("operations")
                            .valueStream()
                            .filter(operation -> operation.required("position").longValue() <= last)
                            .forEach(consumer);
                    return page.hasNonNull("next") && page.get("next").longValue() < last
                            ? scanHistory(store, page.get("next").longValue(), last, consumer)
                            : CompletableFuture.completedFuture(null);
                });
    }

    /** Runs the tasks numbered 0 to {@code taskCount - 1}, at most {@code concurrency} at once, and waits for all. */
    public void runAll(int taskCount, int concurrency, IntFunction<CompletableFuture<?>> task) {
        chain.await(startAll(taskCount, concurrency, task));
    }

    /** Like {@link #runAll}, but returns without waiting. */
    public CompletableFuture<Void> startAll(int taskCount, int concurrency, IntFunction<CompletableFuture<?>> task) {
        AtomicInteger nextIndex = new AtomicInteger();
        CompletableFuture<Void> done = new CompletableFuture<>();
        AtomicInteger workerCount = new AtomicInteger(concurrency);
        for (int i = 0; i < concurrency; i++) {
            new Runnable() {
                @Override
                public void run() {
                    int index = nextIndex.getAndIncrement();
                    if (index < taskCount && !done.isDone()) {
                        task.apply(index).thenRun(this).exceptionally(failure -> {
                            done.completeExceptionally(failure);
                            return null;
                        });
                    } else if (workerCount.decrementAndGet() == 0) {
                        done.complete(null);
                    }
                }
            }.run();
        }
        return done;
    }

    /** Polls {@code condition}, and returns false if it is still false after {@code timeout}. */
    public boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long startNs = chain.getTimeNs();
        while (!condition.getAsBoolean()) {
            long elapsedNs = chain.getTimeNs() - startNs;
            if (elapsedNs > timeout.toNanos()) {
                return false;
            }
            chain.sleep(POLL_INTERVAL.plusNanos(elapsedNs / 50));
        }
        return true;
    }

    /** Returns once every connected store has applied all that the hubs issued before this call. */
    public void waitForPropagation() {
        Call call = Call.ofGet("/v1/propagation?timeout_ms=10000");
        if (!waitUntil(
                PROPAGATION_TIMEOUT,
                () -> execute(call).required("lagging_store_count").asInt() == 0)) {
            throw new CommandException("stores still lag after " + PROPAGATION_TIMEOUT.toMinutes() + " minutes");
        }
    }

    /** Returns once connected stores hold the slices that follow from all stock changes merged before this call. */
    public void waitForReallocation() {
        for (int step = 0; step < HubClient.REALLOCATION_STEP_COUNT; step++) {
            waitForPropagation();
        }
    }

    /** Waits until this hub shows each of {@code stores} in {@code mode}. */
    public void waitForMode(List<Integer> stores, String mode) {
        if (!waitUntil(MODE_TIMEOUT, () -> isInMode(stores, mode))) {
            throw new CommandException("not every store is " + mode + " after " + MODE_TIMEOUT.toSeconds() + " s");
        }
    }

    public long countEpochs() {
        return countEpochs(_ -> true);
    }

    /** Returns the sum of the selected stores' epochs, which rises with each lost lease. */
    public long countEpochs(IntPredicate isSelected) {
        return sumEpochs(readEpochs(), isSelected);
    }

    /** Returns each store's epoch. */
    public Map<Integer, Long> readEpochs() {
        return readList("/v1/stores", "stores").stream()
                .collect(Collectors.toMap(
                        store -> store.required("store").intValue(),
                        store -> store.required("epoch").longValue()));
    }

    public static long sumEpochs(Map<Integer, Long> epochsByStore, IntPredicate isSelected) {
        return epochsByStore.entrySet().stream()
                .filter(entry -> isSelected.test(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    public boolean isInMode(List<Integer> stores, String mode) {
        return readList("/v1/stores", "stores").stream()
                .filter(store -> store.required("mode").stringValue().equals(mode))
                .map(store -> store.required("store").intValue())
                .collect(Collectors.toSet())
                .containsAll(stores);
    }

    /** A cursor of the item list starts with the index of its shard. */
    private CompletableFuture<Void> scanShardItems(String cursorPrefix, String cursor, Consumer<JsonNode> consumer) {
        return send(Call.ofGet("/v1/items?limit=" + PAGE_SIZE + "&after=" + cursor))
                .thenCompose(page -> {
                    page.required("items").forEach(consumer);
                    String next = page.path("next").stringValue("");
                    return next.startsWith(cursorPrefix)
                            ? scanShardItems(cursorPrefix, next, consumer)
                            : CompletableFuture.completedFuture(null);
                });
    }

    private CompletableFuture<JsonNode> send(Call call, int requestNumber) {
        return startRequest(call, requestNumber).thenApply(NodeRequest::requireSuccess);
    }

    private CompletableFuture<NodeRequest> startRequest(Call call, int requestNumber) {
        ChainClient client =
                chain.getClients().get(requestNumber % chain.getClients().size());
        NodeRequest request = new NodeRequest(client, call);
        return Failover.startRequest(client, retryPolicy, nodes.size(), requestNumber % nodes.size(), request)
                .thenApply(_ -> request);
    }

    private final class NodeRequest implements IdempotentRequest<Reply> {
        private final ChainClient client;
        private final Call call;
        private @Nullable Attempt<Reply> lastAttempt;

        NodeRequest(ChainClient client, Call call) {
            this.client = client;
            this.call = call;
        }

        @Override
        public CompletableFuture<Reply> sendAttempt(int nodeIndex) {
            return client.failAfter(ATTEMPT_TIMEOUT, client.send(nodes.get(nodeIndex), call));
        }

        @Override
        public Decision handleAttempt(Attempt<Reply> attempt) {
            lastAttempt = attempt;
            return attempt.response() == null || attempt.response().isRetryable() ? Decision.RETRY : Decision.FINISH;
        }

        Reply requireReply() {
            Reply reply = Objects.requireNonNull(lastAttempt).response();
            if (reply == null) {
                throw new CommandException(call + " has no answer");
            }
            return reply;
        }

        JsonNode requireSuccess() {
            Attempt<Reply> attempt = Objects.requireNonNull(lastAttempt);
            Reply reply = attempt.response();
            if (reply == null || !reply.isSuccess()) {
                throw new CommandException(call + " failed at " + nodes.get(attempt.nodeIndex()) + ": "
                        + (reply != null ? reply : attempt.failure()));
            }
            return reply.parseBody();
        }
    }
}
