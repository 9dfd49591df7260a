package com.valmere.escrow.store;

import static com.valmere.escrow.store.StoreFixture.STORE;
import static com.valmere.escrow.store.StoreFixture.TILL;
import static com.valmere.escrow.store.StoreFixture.createBasket;
import static com.valmere.escrow.store.StoreFixture.createLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.store.StoreFixture.Answer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voids and returns never undo more than their original did. */
class ReversalTest {
    private final StoreFixture store = new StoreFixture();
    private final long cheese = store.addItem("cheese", 1_000);
    private final long account = store.addAccount("42", 100, 100);

    @Test
    void aVoidGivesBackRedeemedPointsAndTakesBackEarnedOnes() {
        long sequence = sellWithPoints(10, 7, 40);
        assertThat(getBalance()).isEqualTo(67);

        assertThat(voidSale(sequence).status()).isEqualTo(201);

        assertThat(getBalance()).isEqualTo(100);
        KeySum totals = store.getMergedTotals(cheese);
        assertThat(List.of(totals.spent, totals.credited, totals.unsold, totals.retained))
                .containsExactly(10L, 10L, 10L, 10L);
        assertThat(voidSale(sequence).getSummary()).isEqualTo("already_voided");
        assertThat(returnCheese(STORE, sequence, 1, 0).getSummary()).isEqualTo("exceeds_original");
    }

    @Test
    void aVoidInACutRefillsTheSlices() {
        store.cutLink();
        store.waitForPartition();
        voidSale(sellWithPoints(1_000, 0, 100));

        assertThat(store.getSlice("cheese")).isEqualTo(1_000);
        assertThat(store.get("/v1/accounts/42").body().path("slice").asLong()).isEqualTo(100);
        store.reconnectStore();
        assertThat(store.getMergedTotals(account).retained).isEqualTo(100);
    }

    @Test
    void aVoidThatOvertakesItsSaleRefusesIt() {
        Map<String, Object> lateSale = store.createBody(createSale(5, 5, 5));

        assertThat(voidSale((Long) lateSale.get("sequence")).status()).isEqualTo(201);

        assertThat(store.post("/v1/sales", lateSale).getSummary()).isEqualTo("voided");
        assertThat(voidSale((Long) lateSale.get("sequence")).getSummary()).isEqualTo("already_voided");
        assertThat(store.getMergedTotals(cheese)).usingRecursiveComparison().isEqualTo(new KeySum());
        assertThat(getBalance()).isEqualTo(100);
    }

    @Test
    void aVoidRefusesASaleThatWaitsForABorrow() {
        CompletableFuture<HttpResponse> waiting = store.sendSale("cheese", 1_001);
        store.simulator.runFor(100);

        voidSale(1);
        store.hubs.pushGrant(cheese, 1);

        assertThat(store.await(waiting).getSummary()).isEqualTo("voided");
    }

    @Test
    void aVoidOfARefusedSaleMovesNothingAndAVoidOfACountIsRefused() {
        store.partitionStore();
        store.sellItem("cheese", 1_001);
        store.postOperation("/v1/deliveries", createBasket("cheese", 1));
        store.postOperation("/v1/counts", createBasket("cheese", 1));

        assertThat(voidSale(1).status()).isEqualTo(201);
        assertThat(voidSale(3).getSummary()).isEqualTo("not_a_sale");
        assertThat(store.getSlice("cheese")).isEqualTo(1_001);
    }

    @Test
    void partialReturnsAddUpAcrossSegments() {
        long sequence = sellWithPoints(450, 9, 0);

        assertThat(returnCheese(STORE, sequence, 200, 4).status()).isEqualTo(201);
        for (int i = 0; i < 100; i++) {
            store.sellItem("cheese", 1);
        }
        assertThat(returnCheese(STORE, sequence, 251, 0).getSummary()).isEqualTo("exceeds_original");
        assertThat(returnCheese(STORE, sequence, 250, 6).getSummary()).isEqualTo("exceeds_original");
        assertThat(returnCheese(STORE, sequence, 250, 5).status()).isEqualTo(201);
        assertThat(returnCheese(STORE, sequence, 1, 0).getSummary()).isEqualTo("exceeds_original");
        assertThat(voidSale(sequence).getSummary()).isEqualTo("exceeds_original");

        assertThat(store.getMergedTotals(cheese).credited).isEqualTo(450);
        assertThat(getBalance()).isEqualTo(100);
    }

    @Test
    void aReturnWhoseOriginalIsElsewhereOrUnseenIsAccepted() {
        long sequence = sellWithPoints(1, 0, 0);

        assertThat(returnCheese(STORE + 1, sequence, 5, 0).status()).isEqualTo(201);
        assertThat(returnCheese(STORE, 999, 5, 0).status()).isEqualTo(201);
    }

    @Test
    void aReturnThatOvertakesItsSaleCountsAgainstIt() {
        Map<String, Object> lateSale = store.createBody(createSale(5, 5, 0));
        long sequence = (Long) lateSale.get("sequence");
        assertThat(returnCheese(STORE, sequence, 3, 0).status()).isEqualTo(201);

        assertThat(store.post("/v1/sales", lateSale).status()).isEqualTo(201);

        assertThat(returnCheese(STORE, sequence, 3, 0).getSummary()).isEqualTo("exceeds_original");
        assertThat(voidSale(sequence).getSummary()).isEqualTo("exceeds_original");
        assertThat(returnCheese(STORE, sequence, 2, 0).status()).isEqualTo(201);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlyReturnOfAnotherItemAndAccountDoesNotCountAgainstTheSale(boolean isVoid) {
        store.addItem("bread", 10);
        store.addAccount("43", 100, 100);
        Map<String, Object> lateSale = store.createBody(createSale(5, 5, 40));
        long sequence = (Long) lateSale.get("sequence");
        Map<String, Object> unrelated =
                Map.of("lines", List.of(createLine("bread", 1)), "account", "43", "reverse_points", 3);
        assertThat(postReturn(sequence, unrelated).status()).isEqualTo(201);
        assertThat(store.post("/v1/sales", lateSale).status()).isEqualTo(201);

        Answer reversal = isVoid ? voidSale(sequence) : refundCheese(sequence, 5, 5, 40);

        assertThat(reversal.status()).isEqualTo(201);
        assertThat(getBalance()).isEqualTo(100);
        assertThat(postReturn(sequence, unrelated).getSummary()).isEqualTo("exceeds_original");
        assertThat(refundPoints(sequence, 1).getSummary()).isEqualTo("exceeds_original");
    }

    @Test
    void anEarlyReturnAboveItsSaleLeavesOnlyThePaymentRefundable() {
        Map<String, Object> lateSale = store.createBody(createSale(5, 5, 40));
        long sequence = (Long) lateSale.get("sequence");
        assertThat(returnCheese(STORE, sequence, 9, 9).status()).isEqualTo(201);
        assertThat(store.post("/v1/sales", lateSale).status()).isEqualTo(201);

        assertThat(voidSale(sequence).getSummary()).isEqualTo("exceeds_original");
        assertThat(refundCheese(sequence, 1, 0, 40).getSummary()).isEqualTo("exceeds_original");
        assertThat(postReturn(sequence, Map.of("lines", List.of(), "account", "42", "reverse_points", 1))
                        .getSummary())
                .isEqualTo("exceeds_original");
        assertThat(refundPoints(sequence, 40).status()).isEqualTo(201);
        assertThat(refundPoints(sequence, 1).getSummary()).isEqualTo("exceeds_original");
    }

    @Test
    void aVoidAfterAnEarlyReturnRefusesTheUnsentSale() {
        Map<String, Object> lateSale = store.createBody(createSale(5, 5, 40));
        long sequence = (Long) lateSale.get("sequence");
        assertThat(returnCheese(STORE, sequence, 3, 0).status()).isEqualTo(201);

        assertThat(voidSale(sequence).status()).isEqualTo(201);

        assertThat(store.post("/v1/sales", lateSale).getSummary()).isEqualTo("voided");
        assertThat(returnCheese(STORE, sequence, 1, 0).getSummary()).isEqualTo("exceeds_original");
        assertThat(getBalance()).isEqualTo(100);
    }

    @Test
    void aVoidOfARefusedSaleSucceedsAfterAnEarlyReturn() {
        store.partitionStore();
        Map<String, Object> lateSale = store.createBody(createSale(2_000, 5, 0));
        long sequence = (Long) lateSale.get("sequence");
        assertThat(returnCheese(STORE, sequence, 3, 1).status()).isEqualTo(201);
        assertThat(store.post("/v1/sales", lateSale).status()).isEqualTo(409);

        assertThat(voidSale(sequence).status()).isEqualTo(201);
    }

    @Test
    void damagedGoodsAreNotRestocked() {
        store.postOperation("/v1/returns", Map.of("lines", List.of(createLine("cheese", 3)), "restock", false));

        assertThat(store.getMergedTotals(cheese).credited).isZero();
    }

    private long getBalance() {
        return store.get("/v1/accounts/42").body().required("balance").asLong();
    }

    private static Map<String, Object> createSale(long grams, long earnPoints, long redeemPoints) {
        return Map.of(
                "lines",
                List.of(createLine("cheese", grams)),
                "account",
                "42",
                "earn_points",
                earnPoints,
                "redeem_points",
                redeemPoints);
    }

    private long sellWithPoints(long grams, long earnPoints, long redeemPoints) {
        Answer sale = store.postOperation("/v1/sales", createSale(grams, earnPoints, redeemPoints));
        assertThat(sale.status()).isEqualTo(201);
        return sale.body().required("sequence").asLong();
    }

    private Answer voidSale(long sequence) {
        return store.postOperation("/v1/voids", Map.of("original", Map.of("till", TILL, "sequence", sequence)));
    }

    private Answer refundPoints(long sequence, long points) {
        return postReturn(sequence, Map.of("lines", List.of(), "account", "42", "restore_points", points));
    }

    private Answer refundCheese(long sequence, long grams, long reversePoints, long restorePoints) {
        return postReturn(
                sequence,
                Map.of(
                        "lines",
                        List.of(createLine("cheese", grams)),
                        "account",
                        "42",
                        "reverse_points",
                        reversePoints,
                        "restore_points",
                        restorePoints));
    }

    private Answer postReturn(long sequence, Map<String, Object> fields) {
        Map<String, Object> body = new HashMap<>(fields);
        body.put("original", Map.of("store", STORE, "till", TILL, "sequence", sequence));
        return store.postOperation("/v1/returns", body);
    }

    private Answer returnCheese(int originalStore, long sequence, long grams, long points) {
        Map<String, Object> original = Map.of("store", originalStore, "till", TILL, "sequence", sequence);
        return store.postOperation(
                "/v1/returns",
                Map.of(
                        "lines",
                        List.of(createLine("cheese", grams)),
                        "account",
                        "42",
                        "reverse_points",
                        points,
                        "original",
                        original));
    }
}
