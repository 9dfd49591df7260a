package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.FoundLimits;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.store.StoreFixture.Answer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sale with goods in hand books what the store cannot obtain as found, within the found limit. */
class GoodsInHandTest {
    private final StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 2);

    @BeforeEach
    void setFoundLimit() {
        store.applyDirectives(
                milk,
                Directive.newBuilder().setFoundLimits(FoundLimits.newBuilder().addLimits(12)));
    }

    @Test
    void aCutOffStoreSpendsItsWholeSliceFirstAndAReplayHasTheSameFoundLines() {
        store.postOperation("/v1/deliveries", StoreFixture.createBasket("milk", 3));
        store.partitionStore();
        assertThat(sellMilk(1).body().required("found_lines")).isEmpty();
        Map<String, Object> request = createSale(10);

        Answer sale = store.post("/v1/sales", request);

        assertFound(sale, 6);
        store.reconnectStore();
        assertThat(store.post("/v1/sales", request).body()).isEqualTo(sale.body());
        KeySum totals = store.getMergedTotals(milk);
        assertThat(List.of(totals.spent, totals.found, totals.stockChange + totals.openFound, totals.standbyChange))
                .containsExactly(5L, 6L, -2L, 0L);
        assertThat(List.of(totals.openFound, totals.drawn, totals.foundSinceCount))
                .containsExactly(6L, 8L, 6L);
    }

    @Test
    void aConnectedStoreBorrowsWhatIsObtainableBeforeItBooksTheRest() {
        List<Borrow> borrows = store.hubs.getShardOfKey(milk).borrows;
        CompletableFuture<HttpResponse> sale = store.sendPost(store.getRunningNode(), "/v1/sales", createSale(20));
        store.simulator.runFor(100);

        store.hubs.pushDenial(milk, 9);
        store.simulator.runFor(100);
        assertThat(borrows).map(Borrow::getQuantity).containsExactly(20L, 9L);
        store.hubs.pushGrant(milk, 7);

        assertFound(store.await(sale), 11);
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "5, 3", "10, 8"})
    void onlyTheUnitsWithinTheBalanceOfADenialAreOpen(long balance, long expectedOpenFound) {
        CompletableFuture<HttpResponse> sale = store.sendPost(store.getRunningNode(), "/v1/sales", createSale(10));
        store.simulator.runFor(100);

        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setDenial(ScriptedHubs.createQuantity(milk, 2))
                        .addDenialBalances(balance));

        assertFound(store.await(sale), 8);
        KeySum totals = store.getMergedTotals(milk);
        assertThat(List.of(totals.openFound, totals.stockChange))
                .containsExactly(expectedOpenFound, -2 - expectedOpenFound);
    }

    @ParameterizedTest
    @CsvSource({"6, 6", "30, 10"})
    void foundUnitsThatTheRecordCoversAreNotFinal(long stock, long expectedDecrease) {
        store.postOperation("/v1/counts", StoreFixture.createBasket("milk", stock));
        CompletableFuture<HttpResponse> sale = store.sendPost(store.getRunningNode(), "/v1/sales", createSale(10));
        store.simulator.runFor(100);

        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setDenial(ScriptedHubs.createQuantity(milk, 2))
                        .addDenialBalances(2));

        assertFound(store.await(sale), 8);
        KeySum totals = store.getMergedTotals(milk);
        assertThat(List.of(totals.openFound, totals.stockChange)).containsExactly(0L, -expectedDecrease);
    }

    @Test
    void theVoidOfAWriteOffCancelsTheFinalFindThatItCaused() {
        store.postOperation("/v1/deliveries", StoreFixture.createBasket("milk", 20));
        store.applyDirectives(milk, Directive.newBuilder().setGrant(ScriptedHubs.createQuantity(milk, 18)));
        store.postOperation("/v1/write-offs", StoreFixture.createBasket("milk", 20));
        CompletableFuture<HttpResponse> sale = store.sendPost(store.getRunningNode(), "/v1/sales", createSale(5));
        store.simulator.runFor(100);
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setDenial(ScriptedHubs.createQuantity(milk, 0))
                        .addDenialBalances(0));
        assertFound(store.await(sale), 5);

        store.postOperation("/v1/voids", Map.of("original", Map.of("till", StoreFixture.TILL, "sequence", 2)));

        assertThat(store.get("/v1/items/milk").body().required("stock").asLong())
                .isEqualTo(15);
    }

    @Test
    void onlyAMergedCountRenewsTheLimit() {
        store.partitionStore();
        assertFound(sellMilk(14), 12);
        store.postOperation("/v1/voids", Map.of("original", Map.of("till", StoreFixture.TILL, "sequence", 1)));
        store.postOperation("/v1/counts", StoreFixture.createBasket("milk", 14));
        assertThat(store.getSlice("milk")).isEqualTo(14);
        assertThat(sellMilk(15).getSummary()).isEqualTo("insufficient_stock");

        store.reconnectStore();
        store.partitionStore();

        assertFound(sellMilk(26), 12);
    }

    @Test
    void aRefusalBooksNothingAndNamesOnlyWhatCannotBeFound() {
        store.addItem("console", 0);
        store.partitionStore();
        Map<String, Object> request = createSale(1);
        request.put("lines", List.of(StoreFixture.createLine("milk", 14), StoreFixture.createLine("console", 1)));

        Answer refusal = store.post("/v1/sales", request);

        assertThat(refusal.body().required("short_lines").findValuesAsString("sku"))
                .containsExactly("console");
        assertThat(store.sellItem("milk", 3).getSummary()).isEqualTo("insufficient_stock");
        assertFound(sellMilk(14), 12);
    }

    private Map<String, Object> createSale(long quantity) {
        return store.createBody(
                Map.of("lines", List.of(StoreFixture.createLine("milk", quantity)), "goods_in_hand", true));
    }

    private Answer sellMilk(long quantity) {
        return store.post("/v1/sales", createSale(quantity));
    }

    private static void assertFound(Answer sale, long quantity) {
        assertThat(sale.body().required("found_lines").toString())
                .isEqualTo("[{\"sku\":\"milk\",\"quantity\":" + quantity + "}]");
    }
}
