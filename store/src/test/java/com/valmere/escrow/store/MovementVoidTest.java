package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.RecordCorrections;
import com.valmere.escrow.store.StoreFixture.Answer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A void leaves the record, the slice and the sums as if its delivery or write-off had never been booked. */
class MovementVoidTest {
    private StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 0);

    @Test
    void aVoidedDeliveryLeavesNoGoodsAndDoesNotCountAsDelivered() {
        postMilk("deliveries", 6);
        Answer mistyped = postMilk("deliveries", 2_400);

        assertThat(postVoid(mistyped).status()).isEqualTo(201);

        assertSliceAndStock(6, 6);
        KeySum totals = store.getMergedTotals(milk);
        assertThat(List.of(totals.credited, totals.delivered, totals.stockChange, totals.withdrawn, totals.spent))
                .containsExactly(6L, 6L, 6L, 2_400L, 0L);
        assertThat(postVoid(mistyped).getSummary()).isEqualTo("already_voided");
    }

    @Test
    void aCutOffStoreSellsTheGoodsOfAVoidedWriteOff() {
        postMilk("deliveries", 20);
        store.partitionStore();
        Answer mistyped = postMilk("write-offs", 20);

        postVoid(mistyped);

        assertSliceAndStock(20, 20);
        assertThat(store.sellItem("milk", 20).status()).isEqualTo(201);
    }

    @Test
    void aCountSinceTheOriginalAbsorbsItsVoid() {
        postMilk("deliveries", 6);
        Answer mistyped = postMilk("deliveries", 2_400);
        postMilk("counts", 6);

        postVoid(mistyped);

        assertSliceAndStock(6, 6);
        KeySum totals = store.getMergedTotals(milk);
        assertThat(totals.getBookChange()).isEqualTo(6);
        assertThat(totals.differences.stream()
                        .mapToLong(CountDifference::getLoss)
                        .sum())
                .isZero();
    }

    @Test
    void aVoidAlsoUndoesThePendingLinesOfItsDelivery() {
        store.partitionStore();
        Answer delivery = store.postOperation(
                "/v1/deliveries",
                Map.of("lines", List.of(StoreFixture.createLine("tea", 4), StoreFixture.createLine("rice", 5))));
        store.reconnectStore();
        long tea = store.addItem("tea", 0);
        assertThat(store.getMergedTotals(tea).stockChange).isEqualTo(4);

        postVoid(delivery);

        assertThat(store.getMergedTotals(tea).stockChange).isZero();
        assertThat(store.getMergedTotals(store.addItem("rice", 0)).stockChange).isZero();
    }

    @Test
    void aVoidOfARefusedWriteOffMovesNothing() {
        postMilk("deliveries", 2);
        store.partitionStore();
        Answer refusal = postMilk("write-offs", 3);

        assertThat(postVoid(refusal).status()).isEqualTo(201);

        assertSliceAndStock(2, 2);
    }

    @Test
    void aDeliveryOfVersion3CannotBeVoidedAfterTheUpgrade() {
        store = new StoreFixture(1, StoreSettings.SMALL, FormatVersion.V3);
        store.addItem("milk", 0);
        Answer counted = postMilk("deliveries", 5);
        postMilk("counts", 5);
        Answer uncounted = postMilk("deliveries", 7);
        assertThat(postVoid(uncounted).getSummary()).isEqualTo("not_a_sale");
        store.hubs.setFormatVersion(FormatVersion.V4);
        store.simulator.runUntil(
                () -> store.getState(StoreFixture.MEMBERS.getFirst()).isAtLeast(FormatVersion.V4));

        assertThat(postVoid(counted).getSummary()).isEqualTo("original_expired");
        assertThat(postVoid(uncounted).getSummary()).isEqualTo("original_expired");

        assertSliceAndStock(12, 12);
    }

    @Test
    void aVoidDoesNotChangeARowThatTheHubsApplied() {
        store = new StoreFixture(1, StoreSettings.SMALL, FormatVersion.V3);
        long itemKey = store.addItem("milk", 0);
        Answer delivery = postMilk("deliveries", 240);
        RecordCorrections.Builder row = RecordCorrections.newBuilder()
                .setPosition(1)
                .addKeys(itemKey)
                .addStockChanges(24 - 240)
                .addFoundChanges(0);
        store.applyDirectives(itemKey, Directive.newBuilder().setRecordCorrections(row));
        store.hubs.setFormatVersion(FormatVersion.V4);
        store.simulator.runUntil(
                () -> store.getState(StoreFixture.MEMBERS.getFirst()).isAtLeast(FormatVersion.V4));

        assertThat(postVoid(delivery).getSummary()).isEqualTo("original_expired");
        assertThat(postVoid(postMilk("deliveries", 7)).status()).isEqualTo(201);

        assertThat(store.get("/v1/items/milk").body().required("stock").asLong())
                .isEqualTo(24);
    }

    private Answer postMilk(String collection, long quantity) {
        return store.postOperation("/v1/" + collection, StoreFixture.createBasket("milk", quantity));
    }

    private Answer postVoid(Answer original) {
        return store.postOperation(
                "/v1/voids",
                Map.of(
                        "original",
                        Map.of(
                                "till",
                                StoreFixture.TILL,
                                "sequence",
                                original.body().required("sequence"))));
    }

    private void assertSliceAndStock(long sliceIfCut, long stock) {
        JsonNode item = store.get("/v1/items/milk").body();
        assertThat(List.of(
                        item.required("slice_if_cut").asLong(),
                        item.required("stock").asLong()))
                .containsExactly(sliceIfCut, stock);
    }
}
