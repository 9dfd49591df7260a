package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Shard 1 is down, and store 1 keeps selling standby units of shard 2, which suspends that session again and again. Meanwhile
 * its customers pay with gift cards that store 3 holds.
 */
class SuspensionTest extends ChainFixture {
    private static final int CARD_COUNT = 48;
    private static final int STANDBY_SALE_GAP_MS = 100;
    private static final List<String> SKUS = IntStream.range(0, 120)
            .mapToObj(index -> "item-" + index)
            .filter(sku -> Skus.getShard(sku, SHARD_COUNT) == 2)
            .toList();

    private final RandomGenerator random = simulator.createRandom();
    private final List<ApiClient.Answer> payments = new ArrayList<>();
    private final List<ApiClient.Answer> standbySales = new ArrayList<>();
    private long maxLatencyMs;

    @ParameterizedTest
    @CsvSource({"20, 200", "200, 50", "300, 50", "300, 200", "300, 600"})
    void eachPaymentAndStandbySaleIsAcceptedWithinTheBorrowTimeout(int roundTripMs, int meanPaymentGapMs) {
        importItems();
        List<String> codes = issueCardsAndFailShard();
        setHubRoundTrip(node -> isStore(node, 1) || isStore(node, 3), roundTripMs);
        simulator.getNetwork().isolate(node -> isStore(node, 2));
        postOperation(
                1,
                "/v1/sales",
                Map.of("lines", SKUS.stream().map(sku -> createLine(sku, 10)).toList()));
        simulator.runFor(1_000);

        long delayMs = 0;
        for (String code : codes) {
            delayMs += (long) (random.nextExponential() * meanPaymentGapMs);
            scheduleSale(delayMs, createPayment(code, 900), payments);
        }
        for (int index = 0; index < Math.min(delayMs / STANDBY_SALE_GAP_MS, 2L * SKUS.size()); index++) {
            scheduleSale(
                    (long) index * STANDBY_SALE_GAP_MS + random.nextInt(STANDBY_SALE_GAP_MS),
                    Map.of("lines", List.of(createLine(SKUS.get(index % SKUS.size()), 1))),
                    standbySales);
        }
        simulator.runFor(delayMs + 2_000);

        assertThat(payments)
                .hasSize(CARD_COUNT)
                .filteredOn(answer -> answer.status() != 201)
                .isEmpty();
        assertThat(standbySales).isNotEmpty().allMatch(answer -> answer.status() == 201);
        assertThat(maxLatencyMs).as("the borrow timeout and two commits").isLessThan(1_050);
    }

    /** Three round trips exceed the borrow timeout, and the payments leave no moment at which a suspension interrupts no late one. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void overlappingPaymentsAreAcceptedAtARoundTripOf400Ms() {
        eachPaymentAndStandbySaleIsAcceptedWithinTheBorrowTimeout(400, 100);
    }

    private void importItems() {
        List<?> products = SKUS.stream()
                .map(sku -> Map.of("sku", sku, "name", sku, "unit", "each", "stock", 0))
                .toList();
        callHub("POST", "/v1/imports/products", Map.of("rows", products));
        List<?> records = SKUS.stream()
                .flatMap(sku -> Stream.of(1, 2).map(store -> Map.of("store", store, "sku", sku, "stock", 10 * store)))
                .toList();
        callHub("POST", "/v1/imports/stock", Map.of("rows", records));
        simulator.runFor(5_000);
    }

    /** Returns the codes of cards of shard 2, whose slices are at store 3. */
    private List<String> issueCardsAndFailShard() {
        List<String> issuedCodes = Stream.generate(() -> issueGiftCard(3, 1_000))
                .limit(3L * CARD_COUNT)
                .toList();
        simulator.runFor(1_000);
        simulator.getHost(NodeId.ofHub(1, 1)).crash();
        simulator.getHost(NodeId.ofHub(2, 1)).crash();
        simulator.runFor(5_000);
        List<String> codes = issuedCodes.stream()
                .filter(code -> payByCard(1, code, 1) == 201)
                .limit(CARD_COUNT)
                .toList();
        for (String code : codes) {
            postOperation(3, "/v1/sales", createPayment(code, 999));
            postOperation(3, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
        }
        return codes;
    }

    private void scheduleSale(long delayMs, Map<String, ?> fields, List<ApiClient.Answer> answers) {
        simulator.schedule(delayMs, () -> {
            long startTimeMs = simulator.getTimeMs();
            int[] answerCount = {0};
            client.send(createWrite(1, "/v1/sales", fields), answer -> {
                if (answerCount[0]++ == 0) {
                    answers.add(answer);
                    maxLatencyMs = Math.max(maxLatencyMs, simulator.getTimeMs() - startTimeMs);
                }
            });
        });
    }

    private static Map<String, ?> createPayment(String code, int amount) {
        return Map.of("lines", List.of(), "gift_card", Map.of("code", code, "amount", amount));
    }

    private static Map<String, ?> createLine(String sku, int quantity) {
        return Map.of("sku", sku, "quantity", quantity);
    }
}
