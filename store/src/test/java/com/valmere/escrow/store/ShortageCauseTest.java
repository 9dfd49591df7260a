package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyList;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.store.StoreFixture.Answer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A refusal says whether the chain lacks the quantity, or the store could not reach it. */
class ShortageCauseTest {
    private final StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 0);

    @Test
    void eachShortLineHasItsOwnCauseAndTheTopLevelRepeatsTheFirst() {
        long tea = store.addItem("tea", 0);
        store.addItem("rice", 0);
        Map<String, Object> request = store.createBody(Map.of(
                "lines",
                Stream.of("milk", "tea", "rice")
                        .map(sku -> StoreFixture.createLine(sku, 1))
                        .toList()));
        CompletableFuture<HttpResponse> sale = store.sendPost(store.getRunningNode(), "/v1/sales", request);
        store.simulator.runFor(100);

        store.hubs.pushDenial(tea, 0);
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setDenial(ScriptedHubs.createQuantity(milk, 0))
                        .setCause(ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE));

        Answer refusal = store.await(sale);
        assertThat(getCause(refusal)).isEqualTo("held_elsewhere");
        assertThat(refusal.body().required("short_lines").findValuesAsString("cause"))
                .containsExactly("held_elsewhere", "exhausted", "borrow_timeout");
    }

    @ParameterizedTest
    @CsvSource({"SHORTAGE_CAUSE_EXHAUSTED, exhausted", "SHORTAGE_CAUSE_HELD_ELSEWHERE, held_elsewhere"})
    void aSoldOutMarkerKeepsItsCauseUntilTheStoreIsPartitioned(ShortageCause cause, String expected) {
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setSoldOut(KeyList.newBuilder().addKeys(milk))
                        .setCause(cause));

        assertThat(getCause(store.sellItem("milk", 1))).isEqualTo(expected);
        store.partitionStore();
        assertThat(getCause(store.sellItem("milk", 1))).isEqualTo("partitioned");
    }

    @ParameterizedTest
    @CsvSource({"3, held_elsewhere", "4, exhausted"})
    void theDenialOfSeveralSalesGivesEachTheCauseOfItsOwnQuantity(int quantity, String expected) {
        Map<String, Object> request =
                store.createBody(Map.of("lines", List.of(StoreFixture.createLine("milk", quantity))));
        CompletableFuture<HttpResponse> sale = store.sendPost(store.getRunningNode(), "/v1/sales", request);
        store.simulator.runFor(100);

        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setDenial(ScriptedHubs.createQuantity(milk, 1))
                        .addDenialBalances(3)
                        .setCause(ShortageCause.SHORTAGE_CAUSE_EXHAUSTED));

        assertThat(getCause(store.await(sale))).isEqualTo(expected);
    }

    @Test
    void aMarkerOfUnitsHeldElsewhereDoesNotDecideTheCauseOfALargerQuantity() {
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setSoldOut(KeyList.newBuilder().addKeys(milk))
                        .setCause(ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE));
        CompletableFuture<HttpResponse> sale = store.sendSale("milk", 100);
        store.simulator.runFor(100);

        store.hubs.pushDenial(milk, 0);

        assertThat(getCause(store.await(sale))).isEqualTo("exhausted");
    }

    @Test
    void aLateMarkerDoesNotDecideTheCauseOfALargerSaleThatWaits() {
        CompletableFuture<HttpResponse> sale = store.sendSale("milk", 100);
        store.simulator.runFor(100);

        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setSoldOut(KeyList.newBuilder().addKeys(milk))
                        .setCause(ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE));
        store.simulator.runFor(100);
        store.hubs.pushDenial(milk, 0);

        assertThat(getCause(store.await(sale))).isEqualTo("exhausted");
    }

    @Test
    void theDenialOfAPrefetchDoesNotRefuseASaleThatFollowsADelivery() {
        assertSaleFollowsDeniedPrefetch(1, false);
    }

    @Test
    void theDenialsOfARepeatedPrefetchDoNotRefuseASaleThatFollowsADelivery() {
        assertSaleFollowsDeniedPrefetch(2, true);
    }

    /** @param hasMergedPosition whether the markers have the field, which a shard below version 3 omits */
    private void assertSaleFollowsDeniedPrefetch(int prefetchBorrowCount, boolean hasMergedPosition) {
        List<Borrow> borrows = store.hubs.getShardOfKey(milk).borrows;
        store.post("/v1/prefetch", StoreFixture.createBasket("milk", 1));
        store.simulator.runUntil(() -> borrows.size() == prefetchBorrowCount);
        long prefetchPosition = store.hubs.getShardOfKey(milk).mergedPosition;
        store.postOperation("/v1/deliveries", StoreFixture.createBasket("milk", 24));
        CompletableFuture<HttpResponse> sale = store.sendSale("milk", 1);
        store.simulator.runUntil(() -> borrows.size() == prefetchBorrowCount + 1);

        for (int index = 0; index < prefetchBorrowCount; index++) {
            Directive.Builder marker =
                    Directive.newBuilder().setSoldOut(KeyList.newBuilder().addKeys(milk));
            store.applyDirectives(milk, hasMergedPosition ? marker.setMergedPosition(prefetchPosition) : marker);
        }
        store.applyDirectives(milk, Directive.newBuilder().setPromotion(ScriptedHubs.createQuantity(milk, 24)));

        assertThat(store.await(sale).status()).isEqualTo(201);
    }

    @Test
    void aGiftCardWhoseBorrowTimesOutIsNotReportedAsEmpty() {
        Answer refusal = store.postOperation(
                "/v1/sales", Map.of("lines", List.of(), "gift_card", Map.of("code", "A", "amount", 5)));

        assertThat(refusal.getSummary()).isEqualTo("insufficient_funds");
        assertThat(getCause(refusal)).isEqualTo("borrow_timeout");
    }

    private static String getCause(Answer refusal) {
        return refusal.body().required("cause").asString();
    }
}
