package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SeveralGiftCardsTest extends BalanceFixture {
    private final List<String> codes = new ArrayList<>();

    @BeforeEach
    void issueCards() {
        STORES.forEach(store -> codes.add(issueCard(store, 100)));
    }

    @Test
    void aSaleSpendsAllItsCardsOrNone() {
        ApiClient.Answer refusal = client.awaitAnswer(createWrite(1, "/v1/sales", createPayment(10, 20, 101)));
        assertThat(refusal.body().get("code").asString()).isEqualTo("insufficient_funds");
        assertThat(refusal.body().get("gift_card_index").asInt()).isEqualTo(2);
        assertCardBalances(100, 100, 100);

        postOperation(1, "/v1/sales", createPayment(10, 20, 100));
        assertCardBalances(90, 80, 0);

        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
        assertCardBalances(100, 100, 100);
        assertThat(callHub("GET", "/v1/stores/1/operations", null).findValues("gift_cards"))
                .hasSize(2);
    }

    @Test
    void noCardIsRefundedMoreThanItPaid() {
        postOperation(1, "/v1/sales", createPayment(50, 20));
        int saleSequence = lastSequence;

        assertThat(refundCards(saleSequence, 0, 21)).isEqualTo("exceeds_original");
        assertThat(refundCards(saleSequence, 0, 0, 1)).isEqualTo("exceeds_original");
        assertThat(refundCards(saleSequence, 0, 15)).isEqualTo(ACCEPTED);
        assertThat(refundCards(saleSequence, 1, 6)).isEqualTo("exceeds_original");
        assertThat(refundCards(saleSequence, 50, 5)).isEqualTo(ACCEPTED);
        assertThat(refundCards(saleSequence, 1)).isEqualTo("exceeds_original");

        assertCardBalances(100, 100, 100);
        assertThat(listDiscrepancies()).isEmpty();
    }

    @Test
    void aRefusalNamesTheBlockedCard() {
        submitWrite(2, "/v1/gift-card-blocks", Map.of("code", codes.get(1)));

        JsonNode refusal = client.awaitAnswer(createWrite(1, "/v1/sales", createPayment(1, 1, 1)))
                .body();

        assertThat(refusal.get("code").asString()).isEqualTo("gift_card_blocked");
        assertThat(refusal.get("gift_card_index").asInt()).isOne();
    }

    @Test
    void aSalvageCountsEachCardOnce() throws IOException {
        forkStore(() -> postOperation(1, "/v1/sales", createPayment(10, 20, 30)), () -> sellItems(1, 1));
        salvageStore();

        assertCardBalances(90, 80, 70);
    }

    private String refundCards(int saleSequence, long... amounts) {
        Map<String, Object> fields = new HashMap<>(createPayment(amounts));
        fields.put("original", Map.of("store", 1, "till", "t", "sequence", saleSequence));
        return submitWrite(1, "/v1/returns", fields);
    }

    /** Omits the cards whose amount is 0. */
    private Map<String, ?> createPayment(long... amounts) {
        List<?> cards = IntStream.range(0, amounts.length)
                .filter(index -> amounts[index] > 0)
                .mapToObj(index -> Map.of("code", codes.get(index), "amount", amounts[index]))
                .toList();
        return Map.of("lines", List.of(), "gift_cards", cards);
    }

    private void assertCardBalances(Integer... expectedBalances) {
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(codes)
                .map(code -> lookUpCard(2, code).get("balance").asInt())
                .containsExactly(expectedBalances);
        assertCleanAudit();
    }
}
