package com.valmere.escrow.bench.availability;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.chain.Reply;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Inventory;
import com.valmere.escrow.traffic.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Sends availability reads to the nodes of hub 1 in an open loop, and checks each answer. Latency counts from the due time. */
public final class AvailabilityLoad {
    /** The distinct cells that a workload's queries name, so that few of them are in a cache. */
    private static final int WORKING_SET_CELL_COUNT = 1_000_000;

    private static final int COMPARED_CELL_COUNT = 2_000;
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

    private final Chain chain;
    private final HubApi hub;
    private final QueryFactory queryFactory;
    private final int requestsPerSecond;
    private final Errors errors;
    private final Recorder latenciesUs = new Recorder(3);
    private final LongAdder failedCount = new LongAdder();
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final List<CheckedQuery> comparedQueries = new ArrayList<>();
    private volatile boolean isRunning;

    public AvailabilityLoad(Chain chain, Traffic traffic, Inventory inventory, int requestsPerSecond, Errors errors) {
        this.chain = chain;
        this.hub = new HubApi(chain, 1);
        this.queryFactory = new QueryFactory(
                traffic.getProducts(), inventory, traffic.stores().getStoreCount(), traffic.seed());
        this.requestsPerSecond = requestsPerSecond;
        this.errors = errors;
    }

    public void startReads(ReadWorkload workload) {
        List<ChainClient> clients = chain.getClients();
        int queryCount =
                Math.ceilDiv(WORKING_SET_CELL_COUNT, workload.skuCount * workload.maxStoreCount * clients.size());
        List<List<CheckedQuery>> queriesByClient = clients.stream()
                .map(_ -> Stream.generate(() -> queryFactory.createQuery(workload))
                        .limit(queryCount)
                        .toList())
                .toList();
        if (workload.maxStoreCount == 1) {
            queriesByClient.getFirst().stream()
                    .limit(COMPARED_CELL_COUNT / workload.skuCount)
                    .forEach(comparedQueries::add);
        }
        long intervalNs =
                Duration.ofSeconds((long) clients.size() * workload.rateDivisor).toNanos() / requestsPerSecond;
        isRunning = true;
        for (int i = 0; i < clients.size(); i++) {
            Sender sender = new Sender(clients.get(i), queriesByClient.get(i), intervalNs);
            pendingCount.incrementAndGet();
            clients.get(i).schedule(intervalNs * i / clients.size(), sender::sendDueRequests);
        }
    }

    public void stopReads() {
        isRunning = false;
        if (!hub.waitUntil(DRAIN_TIMEOUT, () -> pendingCount.get() == 0)) {
            errors.add(pendingCount + " availability reads have no answer after " + DRAIN_TIMEOUT.toMinutes()
                    + " minutes");
        }
    }

    /** Passes each figure since the previous call to {@code consumer}. */
    public void drainFigures(ObjLongConsumer<String> consumer) {
        Histogram histogram = latenciesUs.getIntervalHistogram();
        if (histogram.getTotalCount() + failedCount.sum() > 0) {
            consumer.accept("reads", histogram.getTotalCount());
            consumer.accept("failed_reads", failedCount.sumThenReset());
            consumer.accept("read_p50_us", histogram.getValueAtPercentile(50));
            consumer.accept("read_p99_us", histogram.getValueAtPercentile(99));
        }
    }

    /** Once all sales are merged, compares some queries with the stores' lists of records, and with their earlier answers. */
    public void compareWithStockLists() {
        for (CheckedQuery query : comparedQueries) {
            int store = query.getStores().getFirst();
            Map<String, Long> stockBySku = new HashMap<>();
            hub.readList("/v1/stores/" + store + "/stock", "stock")
                    .forEach(row -> stockBySku.put(
                            row.required("sku").asString(),
                            row.required("stock").asLong()));
            long[] stocks = query.parseStocks(
                    chain.await(chain.getClients().getFirst().send(NodeId.ofHub(1, 1), query.getCall()))
                            .body());
            for (int cell = 0; cell < stocks.length; cell++) {
                String sku = query.getSkus().get(cell);
                long expected = stockBySku.getOrDefault(sku, 0L);
                if (stocks[cell] != expected || query.getLowestStocks()[cell] < expected) {
                    errors.add("the stock of %s at store %d is %d, but its availability shows %d, and has shown %d"
                            .formatted(sku, store, expected, stocks[cell], query.getLowestStocks()[cell]));
                }
            }
        }
    }

    /** Confined to the thread of its client. It counts as one pending request until it has stopped. */
    private final class Sender {
        private final ChainClient client;
        private final List<CheckedQuery> queries;
        private final long intervalNs;
        private long startTimeNs;
        private int sentCount;

        Sender(ChainClient client, List<CheckedQuery> queries, long intervalNs) {
            this.client = client;
            this.queries = queries;
            this.intervalNs = intervalNs;
        }

        void sendDueRequests() {
            if (!isRunning) {
                pendingCount.decrementAndGet();
                return;
            }
            long nowNs = client.getTimeNs();
            startTimeNs = sentCount == 0 ? nowNs : startTimeNs;
            for (; getDueTimeNs() <= nowNs; sentCount++) {
                NodeId node = NodeId.ofHub(1, 1 + sentCount % chain.getShardCount());
                sendRequest(node, queries.get(sentCount % queries.size()), getDueTimeNs());
            }
            client.schedule(getDueTimeNs() - nowNs, this::sendDueRequests);
        }

        private long getDueTimeNs() {
            return startTimeNs + sentCount * intervalNs;
        }

        private void sendRequest(NodeId node, CheckedQuery query, long dueTimeNs) {
            long[] maxStocks = query.getMaxStocks();
            pendingCount.incrementAndGet();
            client.send(node, query.getCall()).whenComplete((reply, failure) -> {
                if (failure != null || reply.isRetryable()) {
                    failedCount.increment();
                } else {
                    latenciesUs.recordValue((client.getTimeNs() - dueTimeNs) / 1_000);
                    checkReply(query, reply, maxStocks);
                }
                pendingCount.decrementAndGet();
            });
        }

        private void checkReply(CheckedQuery query, Reply reply, long[] maxStocks) {
            try {
                query.checkAnswer(reply.body(), maxStocks);
            } catch (RuntimeException e) {
                errors.add(query.getCall() + " with status " + reply.status() + ": " + e.getMessage());
            }
        }
    }
}
