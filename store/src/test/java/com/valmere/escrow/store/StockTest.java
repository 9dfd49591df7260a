package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.SliceDigest;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyList;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.RecordCorrections;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.store.StoreFixture.Answer;
import com.valmere.escrow.store.state.SliceDigests;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A store's own goods are in its stock record and its slice, of which a connected store spends only the exclusive part. */
class StockTest {
    private final StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 2);

    @Test
    void aDeliveryIsStandbyAndACutOffStoreSpendsItAfterTheExclusivePart() {
        assertItem(2, 2, null);
        postMilk("deliveries", 24);
        assertItem(2, 26, 24L);
        store.partitionStore();

        assertThat(store.sellItem("milk", 5).status()).isEqualTo(201);
        assertThat(postMilk("write-offs", 1).status()).isEqualTo(201);
        assertThat(store.sellItem("milk", 21).getSummary()).isEqualTo("insufficient_stock");

        assertItem(20, 20, 18L);
        store.reconnectStore();
        assertItem(0, 20, 18L);
        KeySum totals = store.getMergedTotals(milk);
        assertThat(List.of(totals.retained, totals.spent, totals.standbyChange, totals.stockChange))
                .containsExactly(24L, 6L, 20L, 18L);
        assertThat(totals.delivered).isEqualTo(24);
    }

    @Test
    void aTransferDoesNotMarkItsItemAsDelivered() {
        store.postOperation(
                "/v1/deliveries",
                Map.of("lines", StoreFixture.createBasket("milk", 1).get("lines"), "reason", "transfer"));
        store.simulator.runFor(2_000);

        assertThat(store.getMergedTotals(milk).stockChange).isEqualTo(1);
        assertThat(store.getMergedTotals(milk).delivered).isZero();
    }

    @Test
    void aConnectedSaleWaitsForAPromotionAndIsRetriedBeforeTheNextDemotion() {
        postMilk("deliveries", 24);
        CompletableFuture<HttpResponse> sale = store.sendSale("milk", 5);
        store.simulator.runFor(100);
        assertThat(sale).isNotDone();
        assertThat(store.hubs.getShardOfKey(milk).borrows.getLast().getQuantity())
                .isEqualTo(5);

        store.applyDirectives(
                milk,
                Directive.newBuilder().setPromotion(createQuantity(3)),
                Directive.newBuilder().setDemotion(createQuantity(0)));

        assertThat(store.await(sale).status()).isEqualTo(201);
        assertItem(0, 21, 19L);
    }

    @Test
    void aRecallTakesStandbyFirstAndADemotionKeepsTheSlice() {
        store.applyDirectives(
                milk,
                Directive.newBuilder().setStandbyGrant(createQuantity(8)),
                Directive.newBuilder().setRecall(createQuantity(5)));
        assertItem(2, 5, null);

        store.applyDirectives(milk, Directive.newBuilder().setDemotion(createQuantity(1)));

        assertItem(1, 5, null);
        KeySum totals = store.getMergedTotals(milk);
        assertThat(List.of(totals.released, totals.standbyChange)).containsExactly(5L, -4L);
    }

    @Test
    void recallLeavesADeliveryThatTheShardHasNotMerged() {
        postMilk("deliveries", 100);

        store.applyDirectives(
                milk, Directive.newBuilder().setRecall(createQuantity(0)).addMaxItemReleases(2));

        assertThat(store.getMergedTotals(milk).released).isEqualTo(2);
        store.partitionStore();
        assertThat(store.sellItem("milk", 100).status()).isEqualTo(201);
    }

    @Test
    void recallLeavesADeliveryThatFollowsUnmergedSales() {
        store.sellItem("milk", 2);
        postMilk("deliveries", 100);

        store.applyDirectives(
                milk, Directive.newBuilder().setRecall(createQuantity(0)).addMaxItemReleases(2));

        store.partitionStore();
        assertThat(store.sellItem("milk", 100).status()).isEqualTo(201);
    }

    @Test
    void recallReleasesOnlyTheDeliveriesThroughItsMergedPosition() {
        long position = postMilk("deliveries", 10).body().required("position").asLong();
        store.sellItem("milk", 2);
        postMilk("deliveries", 100);

        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setRecall(createQuantity(3))
                        .addMaxItemReleases(9)
                        .setMergedPosition(position));

        assertThat(store.getMergedTotals(milk).released).isEqualTo(7);
    }

    @Test
    void aPromotionBeyondTheStandbyPartReportsTheShortfall() {
        store.applyDirectives(
                milk,
                Directive.newBuilder().setStandbyGrant(createQuantity(3)),
                Directive.newBuilder().setPromotion(createQuantity(10)));

        assertItem(5, 5, null);
        assertThat(store.getMergedTotals(milk).standbyChange).isEqualTo(7);
    }

    @Test
    void aCountLowersTheExclusivePartFirstAndNeverRaisesTheSlice() {
        postMilk("deliveries", 10);

        assertThat(postMilk("counts", 7).body().required("type").asString()).isEqualTo("count");
        assertItem(0, 9, 7L);
        store.partitionStore();
        postMilk("counts", 50);
        assertItem(9, 9, 50L);
        postMilk("counts", 0);
        assertItem(0, 0, 0L);

        store.reconnectStore();
        KeySum totals = store.getMergedTotals(milk);
        assertThat(List.of(totals.released, totals.standbyChange)).containsExactly(12L, 0L);
        assertThat(totals.getBookChange()).isZero();
    }

    @Test
    void correctingAnExcessiveCountInAPartitionKeepsTheCountedUnitsInTheSlice() {
        postMilk("deliveries", 50);
        store.partitionStore();

        postMilk("counts", 500);
        postMilk("counts", 50);

        assertItem(50, 50, 50L);
    }

    @Test
    void aLaterCountSupersedesACorrection() {
        long position = postMilk("counts", 7).body().required("position").asLong();

        correctStock(position - 1, 100);
        correctStock(position, -9);

        assertItem(2, 2, -2L);
        assertThat(100 - 9 + store.getMergedTotals(milk).getBookChange())
                .as("the shard's copy of the record")
                .isEqualTo(-2);
    }

    @Test
    void theDigestCoversStandbyPartsAndStockRecords() {
        postMilk("deliveries", 24);
        store.sellItem("milk", 1);

        assertThat(SliceDigests.computeDigests(StoreFixture.STORE, store.getState(store.getLeader())))
                .map(SliceDigest::digest)
                .containsExactlyInAnyOrder(
                        0L,
                        SliceDigest.hashSlice(milk, 25)
                                + SliceDigest.hashStandby(milk, 24)
                                + SliceDigest.hashStock(milk, 23));
    }

    @Test
    void aDigestInTheBackgroundDescribesTheStateAtItsStart() {
        postMilk("deliveries", 24);
        SimulatedHost leader = store.getHost(store.getLeader());
        Answer expected = store.await(leader.sendGet("/v1/slice-digests"));
        leader.setMaxBackgroundDelayMs(20_000);
        CompletableFuture<HttpResponse> digests = leader.sendGet("/v1/slice-digests");
        CompletableFuture<HttpResponse> catalog = leader.sendGet("/v1/catalog?shard=" + Skus.getShard("milk", 2));
        store.simulator.runFor(2);
        leader.setMaxBackgroundDelayMs(1);

        assertThat(store.sellItem("milk", 1).status()).isEqualTo(201);
        assertThat(postMilk("deliveries", 1).status()).isEqualTo(201);

        assertThat(List.of(digests, catalog)).noneMatch(CompletableFuture::isDone);
        assertThat(store.await(digests).body()).isEqualTo(expected.body());
        assertThat(store.await(catalog).body().required("checksum").asInt())
                .isEqualTo(List.of("milk").hashCode());
    }

    @Test
    void anItemReadShowsABlock() {
        assertThat(store.get("/v1/items/milk").body().required("blocked").asBoolean())
                .isFalse();

        store.applyDirectives(
                milk, Directive.newBuilder().setBlock(KeyList.newBuilder().addKeys(milk)));

        assertThat(store.get("/v1/items/milk").body().required("blocked").asBoolean())
                .isTrue();
    }

    @Test
    void anImpossibleBusinessDateIsRejectedAndUsesNoSequence() {
        Map<String, Object> sale = store.createBody(StoreFixture.createBasket("milk", 1));
        sale.put("business_date", "31/02/banana");

        Answer rejection = store.post("/v1/sales", sale);

        assertThat(rejection.status()).isEqualTo(400);
        assertThat(rejection.body().required("field").asString()).isEqualTo("business_date");
        sale.put("business_date", "2027-02-28");
        assertThat(store.post("/v1/sales", sale).status()).isEqualTo(201);
    }

    private Answer postMilk(String collection, long quantity) {
        return store.postOperation("/v1/" + collection, StoreFixture.createBasket("milk", quantity));
    }

    private KeyQuantities createQuantity(long quantity) {
        return ScriptedHubs.createQuantity(milk, quantity);
    }

    private void correctStock(long position, long change) {
        store.applyDirectives(
                milk,
                Directive.newBuilder()
                        .setRecordCorrections(RecordCorrections.newBuilder()
                                .setPosition(position)
                                .addKeys(milk)
                                .addStockChanges(change)
                                .addFoundChanges(0)));
    }

    private void assertItem(long slice, long sliceIfCut, Long stock) {
        JsonNode item = store.get("/v1/items/milk").body();
        assertThat(List.of("slice", "slice_if_cut", "stock"))
                .map(name -> item.required(name).isNull()
                        ? null
                        : item.required(name).asLong())
                .containsExactly(slice, sliceIfCut, stock);
    }
}
