package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.store.StoreFixture.Answer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The right delivery or write-off after a mistyped one leaves the records as if it had been booked first. */
class RebookingTest {
    private StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 0);
    private final long eggs = store.addItem("eggs", 0);

    @Test
    void aCountedLineOfAVoidedDeliveryIsNotBookedTwice() {
        Answer mistyped = postMilkAndEggs(240, 12);
        postCount("eggs", 12);
        postVoid(mistyped);

        Answer rebooking = postMilkAndEggs(24, 12);

        assertThat(rebooking.body().at("/replaces/sequence"))
                .isEqualTo(mistyped.body().required("sequence"));
        assertSliceAndStock("milk", 24, 24);
        assertSliceAndStock("eggs", 12, 12);
        assertThat(store.getMergedTotals(milk).getBookChange()).isEqualTo(24);
        assertThat(store.getMergedTotals(eggs).getBookChange()).isEqualTo(12);
    }

    @ParameterizedTest
    @ValueSource(longs = {22, 24, 26})
    void aCountBetweenTheVoidAndTheRebookingAbsorbsIt(long countedQuantity) {
        postVoid(postLine("deliveries", "milk", 240));
        postCount("milk", countedQuantity);

        postLine("deliveries", "milk", 24);

        assertThat(getStock("milk")).isEqualTo(countedQuantity);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aCountedDeliveryOfAMistypedSkuIsNotBookedTwice() {
        postVoid(postLine("deliveries", "eggs", 24));
        postCount("milk", 24);

        postLine("deliveries", "milk", 24);

        assertThat(getStock("milk")).isEqualTo(24);
    }

    /** The right delivery had 24 units, of which 20 were stolen before the count. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRebookingAfterAnUnbookedLossIsNotBookedTwice() {
        postVoid(postLine("deliveries", "milk", 240));
        postCount("milk", 4);

        postLine("deliveries", "milk", 24);

        assertThat(getStock("milk")).isEqualTo(4);
    }

    @Test
    void aRebookedWriteOffOfTheWholeCountedStockNeedsNoSlice() {
        postLine("deliveries", "milk", 8);
        store.partitionStore();
        Answer mistyped = postLine("write-offs", "milk", 8);
        postCount("milk", 0);
        postVoid(mistyped);

        Answer rebooking = postLine("write-offs", "milk", 8, Map.of("reason", "expired"));

        assertThat(rebooking.status()).isEqualTo(201);
        assertSliceAndStock("milk", 0, 0);
    }

    @Test
    void aDeliveryAfterTheVoidOfADuplicateIsNew() {
        postLine("deliveries", "milk", 24);
        Answer duplicate = postLine("deliveries", "milk", 24);
        postCount("milk", 23);
        postVoid(duplicate);

        Answer delivery = postLine("deliveries", "milk", 24);

        assertThat(delivery.body().has("replaces")).isFalse();
        assertSliceAndStock("milk", 47, 47);
    }

    @Test
    void aDeliveryAfterARebookingIsNew() {
        Answer mistyped = postLine("deliveries", "milk", 240);
        postCount("milk", 30);
        postVoid(mistyped);
        postLine("deliveries", "milk", 24);

        postLine("deliveries", "milk", 6);

        assertThat(getStock("milk")).isEqualTo(36);
    }

    @Test
    void aDeliveryAfterAnUncountedRebookingIsNew() {
        postVoid(postLine("deliveries", "milk", 240));
        postLine("deliveries", "milk", 24);
        postCount("milk", 30);

        postLine("deliveries", "milk", 6);

        assertThat(getStock("milk")).isEqualTo(36);
    }

    @Test
    void aDeliveryOfTheMistypedSkuIsRebookedBeforeTheCountOfTheRightOne() {
        Answer mistyped = postLine("deliveries", "milk", 12);
        postCount("eggs", 12);
        postVoid(mistyped);

        Answer rebooking = postLine("deliveries", "eggs", 12, createReplaces(mistyped));

        assertThat(List.of(getStock("milk"), getStock("eggs"))).containsExactly(0L, 12L);
        assertThat(postVoid(rebooking).status()).isEqualTo(201);
        assertThat(getStock("eggs")).isEqualTo(12);
    }

    @Test
    void theVoidOfAnotherItemAbsorbsNoWriteOff() {
        postMilkAndEggs(10, 10);
        store.partitionStore();
        postVoid(postLine("write-offs", "milk", 1));
        postLine("write-offs", "milk", 1);
        postCount("eggs", 9);

        store.postOperation(
                "/v1/write-offs",
                Map.of("lines", List.of(StoreFixture.createLine("milk", 1), StoreFixture.createLine("eggs", 1))));

        assertThat(List.of(getStock("milk"), getStock("eggs"))).containsExactly(8L, 8L);
    }

    @Test
    void aRebookingReturnsNoRecalledUnitsToTheSlice() {
        Answer mistyped = postLine("deliveries", "milk", 10);
        store.getMergedTotals(milk);
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setRecall(KeyQuantities.newBuilder().addKeys(milk).addQuantities(0))
                        .setMergedPosition(mistyped.body().required("position").asLong()));
        store.partitionStore();

        postLine("deliveries", "milk", 12, createReplaces(mistyped));

        assertSliceAndStock("milk", 2, 12);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeliveryThatTheCountDoesNotExplainIsRefusedUntilItStatesWhatItIs(boolean isRebooking) {
        Answer mistyped = postLine("deliveries", "milk", 240);
        postCount("milk", 12);
        postVoid(mistyped);

        Answer refusal = postLine("deliveries", "milk", 24);
        postLine("deliveries", "milk", 24, isRebooking ? createReplaces(mistyped) : Map.of("infer_rebooking", false));

        assertThat(refusal.getSummary()).isEqualTo("ambiguous_rebooking");
        assertThat(refusal.body().at("/skus/0").asString()).isEqualTo("milk");
        assertThat(getStock("milk")).isEqualTo(isRebooking ? 12 : 36);
    }

    @Test
    void aCutOffStoreCannotSellTheSoldUnitsOfAReplacedDeliveryAgain() {
        store.partitionStore();
        Answer mistyped = postLine("deliveries", "milk", 240);
        store.sellItem("milk", 20);

        postLine("deliveries", "milk", 24, createReplaces(mistyped));

        assertSliceAndStock("milk", 4, 4);
        store.reconnectStore();
        assertThat(store.getMergedTotals(milk).drawn).isZero();
    }

    @Test
    void aRebookingIsReplacedAtThePositionOfTheFirstBooking() {
        Answer first = postLine("deliveries", "milk", 240);
        postCount("milk", 24);
        Answer second = postLine("deliveries", "milk", 42, createReplaces(first));

        postLine("deliveries", "milk", 24, createReplaces(second));

        assertThat(getStock("milk")).isEqualTo(24);
        assertThat(postLine("deliveries", "milk", 24, createReplaces(first)).getSummary())
                .isEqualTo("already_voided");
    }

    @Test
    void aRefusedReplacementOfAWriteOffVoidsNothing() {
        postLine("deliveries", "milk", 10);
        store.partitionStore();
        Answer mistyped = postLine("write-offs", "milk", 4);

        Answer refusal = postLine("write-offs", "milk", 11, createReplaces(mistyped));

        assertThat(refusal.body().at("/short_lines/0/available").asLong()).isEqualTo(10);
        assertSliceAndStock("milk", 6, 6);
        assertThat(postLine("write-offs", "milk", 10, createReplaces(mistyped)).status())
                .isEqualTo(201);
        assertSliceAndStock("milk", 0, 0);
    }

    @Test
    void replacesMustNameAnAcceptedOperationOfTheSameKind() {
        Answer delivery = postLine("deliveries", "milk", 10);

        assertThat(postLine("write-offs", "milk", 1, createReplaces(delivery)).getSummary())
                .isEqualTo("original_not_found");
        assertSliceAndStock("milk", 10, 10);
    }

    @Test
    void aStoreOfVersion4InfersNothingAndRejectsReplaces() {
        store = new StoreFixture(1, StoreSettings.SMALL, FormatVersion.V4);
        store.addItem("milk", 0);
        Answer mistyped = postLine("deliveries", "milk", 240);
        postCount("milk", 24);
        postVoid(mistyped);

        assertThat(postLine("deliveries", "milk", 24, createReplaces(mistyped)).status())
                .isEqualTo(422);
        assertThat(postLine("deliveries", "milk", 24).body().has("replaces")).isFalse();
    }

    private Answer postMilkAndEggs(long milkQuantity, long eggQuantity) {
        return store.postOperation(
                "/v1/deliveries",
                Map.of(
                        "lines",
                        List.of(
                                StoreFixture.createLine("milk", milkQuantity),
                                StoreFixture.createLine("eggs", eggQuantity))));
    }

    private void postCount(String sku, long quantity) {
        postLine("counts", sku, quantity);
    }

    private Answer postLine(String collection, String sku, long quantity) {
        return postLine(collection, sku, quantity, Map.of());
    }

    private Answer postLine(String collection, String sku, long quantity, Map<String, ?> fields) {
        Map<String, Object> body = new HashMap<>(StoreFixture.createBasket(sku, quantity));
        body.putAll(fields);
        return store.postOperation("/v1/" + collection, body);
    }

    private Answer postVoid(Answer original) {
        return store.postOperation("/v1/voids", Map.of("original", getIdentity(original)));
    }

    private static Map<String, ?> createReplaces(Answer original) {
        return Map.of("replaces", getIdentity(original));
    }

    private static Map<String, ?> getIdentity(Answer answer) {
        return Map.of("till", StoreFixture.TILL, "sequence", answer.body().required("sequence"));
    }

    private long getStock(String sku) {
        return store.get("/v1/items/" + sku).body().required("stock").asLong();
    }

    private void assertSliceAndStock(String sku, long sliceIfCut, long stock) {
        JsonNode item = store.get("/v1/items/" + sku).body();
        assertThat(List.of(
                        item.required("slice_if_cut").asLong(),
                        item.required("stock").asLong()))
                .containsExactly(sliceIfCut, stock);
    }
}
