package com.valmere.escrow.bench.statements;

import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.protocol.BalanceChanges;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Members;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import tools.jackson.databind.JsonNode;

/**
 * Reads random members' statements from hub 1 in an open loop. Latency counts from the due time. Once the stores have stopped, each
 * answer is compared with that member's final statement, which must add up to the ledger's balance.
 */
public final class StatementLoad {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(20);
    private static final int CONCURRENT_REQUEST_COUNT = 32;
    private static final int CONCURRENT_POLL_COUNT = 256;

    private record Entry(int store, long position, long change) {}

    private record Answer(int memberIndex, long balance, List<Entry> entries, boolean isLagging, boolean isWhole) {
        static Answer parseBody(int memberIndex, JsonNode body) {
            List<Entry> entries = body.required("operations")
                    .valueStream()
                    .map(entry -> new Entry(
                            entry.required("store").asInt(),
                            entry.required("position").asLong(),
                            entry.required("change").asLong()))
                    .toList();
            return new Answer(
                    memberIndex,
                    body.required("balance").asLong() - body.required("debt").asLong(),
                    entries,
                    !body.required("lagging_stores").isEmpty(),
                    body.required("next").isNull());
        }

        long sumChanges() {
            return entries.stream().mapToLong(Entry::change).sum();
        }
    }

    private final Chain chain;
    private final HubApi hub;
    private final Members members;
    private final Errors errors;
    private final SplittableRandom random;
    private final LocalDate firstDate = LocalDate.now(ZoneOffset.UTC);
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();

    /** Call it before the stores record their first operation. */
    public StatementLoad(Chain chain, Members members, long seed, Errors errors) {
        this.chain = chain;
        this.hub = new HubApi(chain, 1);
        this.members = members;
        this.errors = errors;
        this.random = new SplittableRandom(seed);
    }

    /** Waits until hub 1 has indexed what the ledger has merged of each of {@code stores}. */
    public void waitForIndex(List<Integer> stores) {
        Set<Integer> laggingStores = ConcurrentHashMap.newKeySet();
        laggingStores.addAll(stores);
        boolean isIndexed = hub.waitUntil(CATCH_UP_TIMEOUT, () -> {
            // Each read waits for the history of the store's latest sales, so they run concurrently.
            List<Integer> polledStores = List.copyOf(laggingStores);
            hub.runAll(
                    polledStores.size(),
                    CONCURRENT_POLL_COUNT,
                    index -> hub.send(createTotalsCall(polledStores.get(index), firstDate))
                            .thenAccept(body -> {
                                if (!body.required("is_lagging").asBoolean()) {
                                    laggingStores.remove(polledStores.get(index));
                                }
                            }));
            return laggingStores.isEmpty();
        });
        if (!isIndexed) {
            errors.add("the statement index lacks history after " + CATCH_UP_TIMEOUT.toMinutes() + " minutes");
        }
    }

    /** Sends reads for {@code duration}, waits for their answers, and passes each figure to {@code consumer}. */
    public void runReads(int requestsPerSecond, Duration duration, boolean isStale, ObjLongConsumer<String> consumer) {
        Recorder latenciesUs = new Recorder(3);
        LongAdder entryCount = new LongAdder();
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        long startTimeNs = chain.getTimeNs() + Duration.ofMillis(500).toNanos();
        for (int i = 0; i < requestsPerSecond * duration.toSeconds(); i++) {
            ChainClient client = chain.getClients().get(i % chain.getClients().size());
            NodeId node = NodeId.ofHub(1, 1 + random.nextInt(chain.getShardCount()));
            int memberIndex = random.nextInt(members.accountCount());
            Call call = Call.ofGet(formatPath(memberIndex) + (isStale ? "?consistency=stale" : ""));
            long dueTimeNs = startTimeNs + i * Duration.ofSeconds(1).toNanos() / requestsPerSecond;
            CompletableFuture<Boolean> due = new CompletableFuture<>();
            client.schedule(dueTimeNs - client.getTimeNs(), () -> due.complete(true));
            results.add(due.thenCompose(_ -> client.failAfter(REQUEST_TIMEOUT, client.send(node, call)))
                    .handle((reply, failure) -> {
                        if (failure != null || reply.isRetryable()) {
                            return false;
                        }
                        latenciesUs.recordValue(Math.max(0, client.getTimeNs() - dueTimeNs) / 1_000);
                        if (reply.isSuccess()) {
                            Answer answer = Answer.parseBody(memberIndex, reply.parseBody());
                            entryCount.add(answer.entries().size());
                            answers.add(answer);
                        } else {
                            errors.add(call + ": " + reply);
                        }
                        return true;
                    }));
        }
        chain.await(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
        Histogram histogram = latenciesUs.getIntervalHistogram();
        consumer.accept("reads", histogram.getTotalCount());
        consumer.accept("failed_reads", results.size() - histogram.getTotalCount());
        consumer.accept("entries", entryCount.sum());
        consumer.accept("read_p50_us", histogram.getValueAtPercentile(50));
        consumer.accept("read_p99_us", histogram.getValueAtPercentile(99));
    }

    /**
     * Call it once all of the {@code operationCount} operations are merged and archived.
     *
     * @param otherPoints what was imported into accounts that are not the members'
     */
    public void checkAnswers(int storeCount, long operationCount, long otherPoints) {
        waitForIndex(IntStream.rangeClosed(1, storeCount).boxed().toList());
        List<Answer> earlier = List.copyOf(answers);
        hub.runAll(earlier.size(), CONCURRENT_REQUEST_COUNT, index -> {
            Answer answer = earlier.get(index);
            return readWholeStatement(answer.memberIndex(), "", new ArrayList<>())
                    .thenAccept(last -> checkAnswer(answer, last));
        });
        checkTotals(storeCount, operationCount, otherPoints);
    }

    private CompletableFuture<Answer> readWholeStatement(int memberIndex, String query, List<Entry> entries) {
        return hub.send(Call.ofGet(formatPath(memberIndex) + query)).thenCompose(body -> {
            Answer page = Answer.parseBody(memberIndex, body);
            entries.addAll(page.entries());
            return page.isWhole()
                    ? CompletableFuture.completedFuture(
                            new Answer(memberIndex, page.balance(), entries, page.isLagging(), true))
                    : readWholeStatement(
                            memberIndex, "?after=" + body.required("next").asString(), entries);
        });
    }

    private void checkAnswer(Answer answer, Answer last) {
        long imported = members.getPoints(answer.memberIndex());
        boolean isComplete = answer.isWhole() && !answer.isLagging();
        if (imported + last.sumChanges() != last.balance()
                || (isComplete && imported + answer.sumChanges() != answer.balance())) {
            errors.add(formatPath(answer.memberIndex()) + " does not add up from " + imported + ": " + answer
                    + ", then " + last);
        }
        if (!last.entries().stream().filter(answer.entries()::contains).toList().equals(answer.entries())) {
            errors.add(formatPath(answer.memberIndex()) + " had entries that it lacks later: " + answer + ", then "
                    + last);
        }
    }

    /** The stores' totals must count every operation, and explain the points that the ledger owes. */
    private void checkTotals(int storeCount, long operationCount, long otherPoints) {
        LongAdder totalCount = new LongAdder();
        LongAdder points = new LongAdder();
        for (LocalDate date :
                firstDate.datesUntil(LocalDate.now(ZoneOffset.UTC).plusDays(1)).toList()) {
            hub.runAll(
                    storeCount,
                    CONCURRENT_REQUEST_COUNT,
                    index -> hub.send(createTotalsCall(index + 1, date)).thenAccept(body -> {
                        body.requiredAt("/total/operation_counts").forEach(count -> totalCount.add(count.asLong()));
                        for (BalanceChanges.Kind kind : BalanceChanges.Kind.values()) {
                            if (kind.getApiName().startsWith("points_")) {
                                points.add(kind.getSign()
                                        * body.requiredAt("/total/amounts")
                                                .path(kind.getApiName())
                                                .asLong(0));
                            }
                        }
                    }));
        }
        if (totalCount.sum() != operationCount) {
            errors.add("the day totals count " + totalCount + " operations, expected " + operationCount);
        }
        points.add(IntStream.range(0, members.accountCount())
                .mapToLong(members::getPoints)
                .sum());
        points.add(otherPoints);
        JsonNode liability = hub.execute(Call.ofGet("/v1/liabilities")).required("points");
        if (liability.required("balance").asLong() - liability.required("debt").asLong() != points.sum()) {
            errors.add("the liability is " + liability + ", but the imports and the day totals add up to " + points);
        }
    }

    private String formatPath(int memberIndex) {
        return "/v1/accounts/" + members.getAccount(memberIndex) + "/operations";
    }

    private static Call createTotalsCall(int store, LocalDate date) {
        return Call.ofGet("/v1/stores/" + store + "/totals?business_date=" + date);
    }
}
