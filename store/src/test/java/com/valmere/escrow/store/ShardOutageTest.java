package com.valmere.escrow.store;

import static com.valmere.escrow.store.StoreFixture.createLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.FoundLimits;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.store.StoreFixture.Answer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that is partitioned from one shard may spend the whole slices of the other shard's keys too. */
class ShardOutageTest {
    private static final String OTHER_SKU = IntStream.range(0, 100)
            .mapToObj(index -> "item-" + index)
            .filter(sku -> Skus.getShard(sku, 2) != Skus.getShard("milk", 2))
            .findFirst()
            .orElseThrow();

    private final StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 0);
    private final ScriptedShard liveShard = store.hubs.getShardOfKey(milk);
    private final ScriptedShard failedShard = store.hubs.getShardOfKey(store.addItem(OTHER_SKU, 0));

    @BeforeEach
    void failOtherShard() {
        store.applyDirectives(milk, Directive.newBuilder().setStandbyGrant(ScriptedHubs.createQuantity(milk, 5)));
        failedShard.isAvailable = false;
        store.waitForMode("partitioned");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSaleWithinTheWholeSliceIsAcceptedAfterItsBorrowFails(boolean isDenied) {
        CompletableFuture<HttpResponse> sale = store.sendSale("milk", 5);
        store.simulator.runFor(100);
        if (isDenied) {
            store.hubs.pushDenial(milk, 0);
        }
        Answer receipt = store.await(sale);

        assertThat(receipt.getSummary()).isEqualTo("201");
        assertThat(receipt.getMode()).isEqualTo("partitioned");
        store.simulator.runFor(2_000);
        assertThat(liveShard.getTotals(milk).standbyChange).isEqualTo(-5);
        assertThat(liveShard.epoch).as("the epoch that opens the claim").isEqualTo(2);
    }

    @Test
    void aWriteOffWithinTheWholeSliceIsAccepted() {
        Answer receipt = store.postOperation("/v1/write-offs", StoreFixture.createBasket("milk", 5));

        assertThat(receipt.getSummary()).isEqualTo("201");
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 7})
    void aSaleWithGoodsInHandFindsOnlyTheUnitsAboveTheWholeSlice(int quantity) {
        store.applyDirectives(
                milk,
                Directive.newBuilder().setFoundLimits(FoundLimits.newBuilder().addLimits(12)));

        Answer receipt = store.postOperation(
                "/v1/sales", Map.of("lines", List.of(createLine("milk", quantity)), "goods_in_hand", true));

        assertThat(receipt.getSummary()).isEqualTo("201");
        store.simulator.runFor(2_000);
        assertThat(liveShard.getTotals(milk).found).isEqualTo(quantity - 5);
        assertThat(liveShard.getTotals(milk).standbyChange).isEqualTo(-5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSaleBorrowsInTheEpochAfterASuspension(boolean isSentBeforeSuspension) {
        CompletableFuture<HttpResponse> standbySale = store.sendSale("milk", 5);
        store.simulator.runFor(isSentBeforeSuspension ? 900 : 1_100);

        CompletableFuture<HttpResponse> sale = store.sendSale("milk", 8);
        store.simulator.runFor(300);

        assertThat(store.await(standbySale).getSummary()).isEqualTo("201");
        assertThat(sale).isNotDone();
        assertThat(liveShard.epoch).isEqualTo(2);
        assertThat(liveShard.borrows.getLast().getQuantity()).isEqualTo(8);
        store.hubs.pushGrant(milk, 8);
        assertThat(store.await(sale).getSummary()).isEqualTo("201");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSaleWhoseBorrowFailsAfterASuspensionIsRefusedAsPartitioned(boolean isShardAvailable) {
        store.sellItem("milk", 2);
        liveShard.isAvailable = isShardAvailable;

        Answer refusal = store.sellItem("milk", 4);

        assertThat(refusal.body().findValuesAsString("cause")).containsOnly("partitioned");
        assertThat(refusal.getMode()).isEqualTo("partitioned");
        assertThat(refusal.body().at("/short_lines/0/available").asLong()).isEqualTo(3);
        assertThat(store.sellItem("milk", 3).getSummary()).isEqualTo("201");
    }

    @Test
    void noSaleWaitsForASuspendedSessionWhoseShardIsSilentForALease() {
        store.sellItem("milk", 5);
        liveShard.isAvailable = false;
        store.simulator.runFor(3_000);

        CompletableFuture<HttpResponse> sale = store.sendSale("milk", 1);
        store.simulator.runFor(100);

        assertThat(sale).isDone();
        assertThat(store.await(sale).status()).isEqualTo(409);
    }

    @Test
    void theNextLeaderBorrowsAfterASuspension() {
        NodeId leader = store.getLeader();
        NodeId follower = store.getFollowers().getFirst();
        store.sellItem("milk", 5);
        store.setHubLink(LinkConditions.LOCAL.withRoundTripMs(100));
        store.getHost(leader).crash();

        CompletableFuture<HttpResponse> sale =
                store.sendPost(follower, "/v1/sales", store.createBody(StoreFixture.createBasket("milk", 8)));
        store.simulator.runUntil(
                () -> sale.isDone() || liveShard.borrows.getLast().getQuantity() == 8);
        store.hubs.pushGrant(milk, 8);

        assertThat(store.await(sale).getSummary()).isEqualTo("201");
    }

    @Test
    void aServedBorrowEndsNoLease() {
        CompletableFuture<HttpResponse> sale = store.sendSale("milk", 5);
        store.simulator.runFor(100);
        store.applyDirectives(milk, Directive.newBuilder().setPromotion(ScriptedHubs.createQuantity(milk, 5)));

        assertThat(store.await(sale).getSummary()).isEqualTo("201");
        store.simulator.runFor(2_000);
        assertThat(liveShard.epoch).isOne();
    }

    @Test
    void aRefusalListsOnlyTheLinesAboveTheirWholeSlicesAndEndsNoLease() {
        Answer mixedRefusal = store.postOperation(
                "/v1/sales", Map.of("lines", List.of(createLine("milk", 5), createLine(OTHER_SKU, 1))));
        Answer refusal = store.sellItem("milk", 6);

        assertThat(mixedRefusal.body().required("short_lines").findValuesAsString("sku"))
                .containsExactly(OTHER_SKU);
        assertThat(mixedRefusal.body().findValuesAsString("cause")).containsOnly("partitioned");
        assertThat(mixedRefusal.getMode()).isEqualTo("partitioned");
        assertThat(refusal.body().findValuesAsString("cause")).containsOnly("partitioned");
        assertThat(refusal.getMode()).isEqualTo("partitioned");
        assertThat(refusal.body().at("/short_lines/0/available").asLong()).isEqualTo(5);
        store.simulator.runFor(2_000);
        assertThat(liveShard.epoch).isOne();
    }

    @Test
    void aSuspendedSessionBeginsNoEpochWhileAnotherBacklogIsStaged() {
        for (int account = 1; account <= 600; account++) {
            store.postOperation(
                    "/v1/sales", Map.of("lines", List.of(), "account", Integer.toString(account), "earn_points", 1));
        }
        store.setHubLink(LinkConditions.LOCAL.withRoundTripMs(400));
        failedShard.isAvailable = true;
        int reportCount = failedShard.acceptedReports.size();

        assertThat(store.sellItem("milk", 5).getSummary()).isEqualTo("201");

        store.simulator.runUntil(() -> failedShard.acceptedReports.stream()
                .skip(reportCount)
                .anyMatch(report -> report.getEndPosition() >= 600));
        assertThat(liveShard.epoch).isOne();
        store.waitForMode("connected");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void theStoreReconnectsAlthoughEveryBorrowTimesOut(int shortSkuCount) {
        List<String> skus = List.of("milk", OTHER_SKU);
        skus.forEach(sku -> store.postOperation("/v1/deliveries", StoreFixture.createBasket(sku, 1_000)));

        for (int round = 0; round < 200; round++) {
            failedShard.isAvailable = round >= 100;
            skus.forEach(sku -> store.sendSale(sku, 1));
            skus.stream().limit(shortSkuCount).forEach(sku -> store.sendSale(sku, 2_000));
            store.simulator.runFor(50);
        }

        assertThat(store.get("/v1/status").getMode()).isEqualTo("connected");
    }
}
