package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.AuditResult;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.protocol.GiftCardHasher;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Measures an import of gift cards, a night's expiries, and the replacement of lost cards. It checks each answer and each balance. */
public final class MembersScenario {
    private static final int BATCH_ROW_COUNT = 10_000;
    private static final int CONCURRENT_BATCH_COUNT = 4;
    private static final int CONCURRENT_EXPIRY_COUNT = 256;
    private static final int CONCURRENT_REPLACEMENT_COUNT = 64;
    private static final long OPENING_BALANCE = 1_000;
    private static final String ACCEPTED = "accepted";

    private final Chain chain;
    private final GiftCardHasher hasher;
    private final Consumer<String> progress;
    private final HubApi hub;
    private final Figures figures;

    /** Keeps the accounts, codes and tills of two runs on one chain apart. */
    private final String runId;

    private final AtomicInteger lastSequence = new AtomicInteger();
    private final Recorder latenciesUs = new Recorder(3);

    public MembersScenario(Chain chain, GiftCardHasher hasher, Consumer<String> progress) {
        this.chain = chain;
        this.hasher = hasher;
        this.progress = progress;
        this.hub = new HubApi(chain, 1);
        this.figures = new Figures("members", 1, chain.getStoreCount());
        this.runId = "%09d".formatted(chain.getTimeNs() / 1_000_000 % 1_000_000_000);
    }

    /** Requires that {@code replacementCount} is at most half of both {@code cardCount} and {@code expiryCount}. */
    public Figures run(int cardCount, int expiryCount, int replacementCount) {
        hub.waitForMode(CheckedRun.listStores(chain), "connected");
        importRows(
                "accounts",
                expiryCount,
                expiryCount,
                index ->
                        Map.of("account", getAccount(index), "points", OPENING_BALANCE, "home_store", getStore(index)));
        hub.waitForPropagation();

        progress.accept("Importing " + cardCount + " gift cards twice.");
        IntFunction<Object> cardRows = index -> Map.of(
                "code_hash", HexFormat.of().toHexDigits(hasher.computeKey(getCode(index))), "balance", OPENING_BALANCE);
        long startNs = chain.getTimeNs();
        importRows("gift-cards", cardCount, cardCount, cardRows);
        figures.putDecimal("imported_cards_per_s", cardCount * 1e9 / (double) (chain.getTimeNs() - startNs));
        importRows("gift-cards", cardCount, 0, cardRows);

        measureWrites(
                "expiry",
                expiryCount,
                CONCURRENT_EXPIRY_COUNT,
                index -> submitWrite(
                        1, "point-adjustments", createAdjustment(index, getExpiredPoints(index), "expiry"), ACCEPTED));
        measureWrites(
                "replacement",
                replacementCount,
                CONCURRENT_REPLACEMENT_COUNT,
                index -> replaceCard(2 * index).thenCompose(_ -> replaceAccount(2 * index)));

        progress.accept("Checking the balances.");
        AuditResult audit = chain.runAudit(true);
        audit.findings().forEach(figures.getErrors()::add);
        checkBalances(cardCount, expiryCount, replacementCount);
        return figures;
    }

    /** Ends with the cards {@code index} and {@code index + 1} both empty. */
    private CompletableFuture<Void> replaceCard(int index) {
        String lostCode = getCode(index);
        String newCode = "NEW" + lostCode;
        long balance = OPENING_BALANCE + 5;
        int store = getStore(index / 2);
        int otherStore = getStore(index / 2 + 1);
        return submitWrite(store, "gift-card-loads", Map.of("code", lostCode, "amount", 5), ACCEPTED)
                .thenCompose(_ -> submitWrite(store, "gift-card-blocks", Map.of("code", lostCode), ACCEPTED))
                .thenCompose(
                        _ -> submitWrite(otherStore, "sales", createPayment(Map.of(lostCode, 1L)), "gift_card_blocked"))
                .thenCompose(_ -> submitWrite(store, "gift-cards", Map.of("code", newCode, "empty", true), ACCEPTED))
                .thenCompose(_ -> submitWrite(
                        store,
                        "gift-card-transfers",
                        Map.of("code", lostCode, "to_code", newCode, "amount", balance),
                        ACCEPTED))
                .thenCompose(_ -> submitWrite(
                        store,
                        "sales",
                        createPayment(Map.of(newCode, balance, getCode(index + 1), OPENING_BALANCE)),
                        ACCEPTED));
    }

    /** Moves all points of the account {@code index} to the next one. */
    private CompletableFuture<Void> replaceAccount(int index) {
        int store = getStore(index + 1);
        Map<String, Object> transfer =
                new HashMap<>(createAdjustment(index, OPENING_BALANCE - getExpiredPoints(index), "transfer"));
        transfer.put("to_account", getAccount(index + 1));
        Map<String, ?> redemption = Map.of("lines", List.of(), "account", getAccount(index), "redeem_points", 1);
        return submitWrite(store, "account-blocks", Map.of("account", getAccount(index)), ACCEPTED)
                .thenCompose(_ -> submitWrite(getStore(index), "sales", redemption, "account_blocked"))
                .thenCompose(_ -> submitWrite(store, "point-adjustments", transfer, ACCEPTED))
                .thenCompose(_ ->
                        submitWrite(store, "point-adjustments", createAdjustment(index + 1, 1, "goodwill"), ACCEPTED));
    }

    private void checkBalances(int cardCount, int accountCount, int replacementCount) {
        Map<String, Long> balanceByAccount = new HashMap<>();
        hub.readList("/v1/balances", "balances")
                .forEach(row -> balanceByAccount.put(
                        row.path("account").asString(""),
                        row.required("balance").asLong()));
        for (int index = 0; index < accountCount; index++) {
            long expected = OPENING_BALANCE - getExpiredPoints(index);
            if (index < 2 * replacementCount) {
                expected = index % 2 == 0 ? 0 : expected + OPENING_BALANCE - getExpiredPoints(index - 1) + 1;
            }
            checkValue(
                    "the balance of account " + getAccount(index), balanceByAccount.get(getAccount(index)), expected);
        }
        // The used cards, and as many others.
        hub.runAll(
                Math.min(cardCount, 4 * replacementCount),
                CONCURRENT_EXPIRY_COUNT,
                index -> HubApi.callStore(
                                chain,
                                getStore(index),
                                Call.ofJson("POST", "/v1/gift-cards/lookup", Map.of("code", getCode(index))),
                                index)
                        .thenAccept(reply -> checkValue(
                                "the balance of card " + index,
                                reply.parseBody().path("balance").asLong(-1),
                                index < 2 * replacementCount ? 0 : OPENING_BALANCE)));
    }

    private void measureWrites(String phase, int taskCount, int concurrency, IntFunction<CompletableFuture<?>> task) {
        progress.accept("Running " + taskCount + " tasks of the " + phase + " phase.");
        long startNs = chain.getTimeNs();
        hub.runAll(taskCount, concurrency, task);
        Histogram latencies = latenciesUs.getIntervalHistogram();
        figures.putDecimal(
                phase + "_writes_per_s",
                (double) latencies.getTotalCount() * 1e9 / (double) (chain.getTimeNs() - startNs));
        figures.putDecimal(phase + "_p50_ms", (double) latencies.getValueAtPercentile(50) / 1e3);
        figures.putDecimal(phase + "_p99_ms", (double) latencies.getValueAtPercentile(99) / 1e3);
    }

    /** @param expectedOutcome {@link #ACCEPTED}, or a refusal's code */
    private CompletableFuture<Void> submitWrite(
            int store, String collection, Map<String, ?> fields, String expectedOutcome) {
        int sequence = lastSequence.incrementAndGet();
        Map<String, Object> body = new HashMap<>(fields);
        body.putAll(Map.of("till", "members-" + runId, "sequence", sequence));
        long startNs = chain.getTimeNs();
        return HubApi.callStore(chain, store, Call.ofJson("POST", "/v1/" + collection, body), sequence)
                .thenAccept(reply -> {
                    latenciesUs.recordValue((chain.getTimeNs() - startNs) / 1_000);
                    String outcome = reply.isSuccess()
                            ? ACCEPTED
                            : reply.parseBody().path("code").asString("");
                    if (!outcome.equals(expectedOutcome)) {
                        figures.getErrors()
                                .add(collection + " " + body + " got " + reply + ", expected " + expectedOutcome);
                    }
                });
    }

    private void importRows(String subject, int rowCount, long expectedAppliedCount, IntFunction<Object> rowFactory) {
        LongAdder appliedCount = new LongAdder();
        hub.runAll(Math.ceilDiv(rowCount, BATCH_ROW_COUNT), CONCURRENT_BATCH_COUNT, batch -> {
            List<Object> rows = IntStream.range(
                            batch * BATCH_ROW_COUNT, Math.min(rowCount, (batch + 1) * BATCH_ROW_COUNT))
                    .mapToObj(rowFactory)
                    .toList();
            Call call = Call.ofJson("POST", "/v1/imports/" + subject, Map.of("rows", rows))
                    .withIdempotencyKey(runId + "-" + lastSequence.incrementAndGet());
            return hub.send(call)
                    .thenAccept(counts ->
                            appliedCount.add(counts.required("applied_count").asLong()));
        });
        checkValue("applied_count of " + subject, appliedCount.sum(), expectedAppliedCount);
    }

    private void checkValue(String subject, @Nullable Long actual, long expected) {
        if (actual == null || actual != expected) {
            figures.getErrors().add(subject + " is " + actual + ", expected " + expected);
        }
    }

    private Map<String, ?> createAdjustment(int index, long points, String reason) {
        return Map.of("account", getAccount(index), "points", points, "reason", reason);
    }

    private static Map<String, ?> createPayment(Map<String, Long> amountByCode) {
        List<?> cards = new TreeMap<>(amountByCode)
                .entrySet().stream()
                        .map(entry -> Map.of("code", entry.getKey(), "amount", entry.getValue()))
                        .toList();
        return Map.of("lines", List.of(), "gift_cards", cards);
    }

    private static long getExpiredPoints(int index) {
        return 1L + index % 500;
    }

    private String getAccount(int index) {
        return runId + index;
    }

    private String getCode(int index) {
        return "CARD" + runId + index;
    }

    private int getStore(int index) {
        return 1 + index % chain.getStoreCount();
    }
}
