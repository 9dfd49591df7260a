package com.valmere.escrow.store;

import static com.valmere.escrow.store.ScriptedHubs.createQuantity;
import static com.valmere.escrow.store.StoreFixture.HUB_ROUND_TRIP_MS;
import static com.valmere.escrow.store.StoreFixture.createBasket;
import static com.valmere.escrow.store.StoreFixture.createLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyList;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.store.StoreFixture.Answer;
import com.valmere.escrow.store.state.StoreState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A connected store whose slice is short. */
class BorrowTest {
    private final StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 2);
    private final ScriptedShard shard = store.hubs.getShardOfKey(milk);

    @Test
    void aPrefetchBehindAnEpochsLargeFirstReportIsAnnouncedInAProbe() {
        StoreFixture recovering = new StoreFixture(1, StoreSettings.DEFAULT);
        int accountShard = Keys.getShard(Keys.ofAccount("77"), 2);
        List<String> skus = IntStream.range(0, 2_200)
                .mapToObj(index -> "item-" + index)
                .filter(sku -> Skus.getShard(sku, 2) == accountShard)
                .toList();
        skus.forEach(sku -> recovering.addItem(sku, 1));
        recovering.cutLink();
        recovering.waitForPartition();
        skus.forEach(sku -> recovering.sellItem(sku, 1));
        recovering.simulator.getNetwork().healAll();
        StoreState state = recovering.getState(recovering.getLeader());
        recovering.simulator.runUntil(() -> state.getSession(accountShard).isLive());
        recovering.hubs.isQueueing = true;
        recovering.simulator.runFor(100);

        recovering.post("/v1/prefetch", Map.of("account", "77"));
        recovering.simulator.runFor(StoreFixture.HUB_ROUND_TRIP_MS);

        assertThat(recovering.hubs.unsentBorrowShards).containsExactly(accountShard);
    }

    @Test
    void aCoveredPrefetchOfAnAccountReachesTheShardOnce() {
        long account = store.addAccount("77", 20_000, 20_000);

        store.post("/v1/prefetch", Map.of("account", "77"));
        store.simulator.runFor(3_000);

        assertThat(store.hubs.getShardOfKey(account).acceptedReports)
                .flatMap(report -> report.getBorrowsList())
                .filteredOn(borrow -> borrow.getKey() == account)
                .hasSize(1);
    }

    @Test
    void aSaleWaitsForItsGrantAndHoldsUpNoOther() {
        CompletableFuture<HttpResponse> waiting = store.sendSale("milk", 5);
        assertThat(waitForBorrow(1)).isEqualTo(5);

        Answer covered = store.sellItem("milk", 1);
        assertThat(covered.status()).isEqualTo(201);
        assertThat(covered.headers()).doesNotContainKey("Borrow-Wait-Ms");
        assertThat(waiting).isNotDone();

        store.hubs.pushGrant(milk, 4);
        assertThat(store.await(waiting).status()).isEqualTo(201);
        assertThat(store.await(waiting).headers()).containsKey("Borrow-Wait-Ms");
        assertThat(store.getSlice("milk")).isZero();
    }

    @Test
    void aSaleThatBorrowsTakesOneCommit() {
        // The first sale creates files, which takes fsyncs too.
        store.sellItem("milk", 2);
        store.simulator.runFor(1_000);
        SimulatedDisk disk = store.getHost(store.getLeader()).getDisk();
        long syncCount = disk.getSyncCount();

        CompletableFuture<HttpResponse> waiting = store.sendSale("milk", 5);
        waitForBorrow(1);
        store.hubs.pushGrant(milk, 5);

        assertThat(store.await(waiting).status()).isEqualTo(201);
        assertThat(disk.getSyncCount() - syncCount).isEqualTo(1);
    }

    @Test
    void aReplayedSaleDoesNotBorrow() {
        Map<String, Object> sale = store.createBody(createBasket("milk", 2));
        store.post("/v1/sales", sale);

        assertThat(store.post("/v1/sales", sale).isReplayed()).isTrue();
        store.simulator.runFor(1_000);
        assertThat(shard.borrows).isEmpty();
    }

    @Test
    void aKeyHasOneBorrowInFlightAndTheNextSumsTheWaitingSales() {
        CompletableFuture<HttpResponse> first = store.sendSale("milk", 3);
        waitForBorrow(1);
        List<CompletableFuture<HttpResponse>> later = List.of(store.sendSale("milk", 4), store.sendSale("milk", 5));
        store.simulator.runFor(3 * HUB_ROUND_TRIP_MS);
        assertThat(shard.borrows).hasSize(1);

        store.hubs.pushGrant(milk, 1);
        assertThat(store.await(first).status()).isEqualTo(201);
        assertThat(waitForBorrow(2)).isEqualTo(9);

        store.hubs.pushDenial(milk, 4);
        assertThat(waitForBorrow(3)).isEqualTo(4);
        store.hubs.pushGrant(milk, 4);
        assertThat(later.stream().map(store::await).map(Answer::getSummary))
                .containsExactly("201", "insufficient_stock");
    }

    @Test
    void aWaitingSaleIsRetriedBetweenAGrantAndARecall() {
        CompletableFuture<HttpResponse> waiting = store.sendSale("milk", 3);
        waitForBorrow(1);

        store.hubs.pushDirectives(
                shard,
                Directive.newBuilder().setGrant(createQuantity(milk, 5)),
                Directive.newBuilder().setRecall(createQuantity(milk, 1)));

        assertThat(store.await(waiting).status()).isEqualTo(201);
        store.waitForDirectives();
        assertThat(store.getMergedTotals(milk).released).isEqualTo(3);
        assertThat(store.getSlice("milk")).isEqualTo(1);
    }

    @Test
    void aRefusalListsOnlyTheLinesThatCannotBeObtained() {
        long tea = store.addItem("tea", 0);
        Map<String, Object> basket =
                Map.of("lines", List.of(createLine("milk", 6), createLine("tea", 1), createLine("milk", 4)));
        CompletableFuture<HttpResponse> waiting =
                store.sendPost(store.getLeader(), "/v1/sales", store.createBody(basket));
        store.simulator.runFor(3 * HUB_ROUND_TRIP_MS);

        store.hubs.pushDenial(milk, 7);
        store.simulator.runFor(3 * HUB_ROUND_TRIP_MS);
        store.hubs.pushGrant(tea, 1);

        assertThat(store.await(waiting).body().path("short_lines"))
                .hasToString("[{\"sku\":\"milk\",\"requested\":10,\"available\":7,\"cause\":\"exhausted\"}]");
        assertThat(store.getSlice("tea")).as("a basket is all or nothing").isEqualTo(1);
    }

    @Test
    void anUnansweredBorrowIsRefusedAtTheDeadline() {
        long startTimeMs = store.simulator.getTimeMs();

        Answer refusal = store.sellItem("milk", 3);

        assertThat(refusal.getSummary()).isEqualTo("insufficient_stock");
        assertThat(store.simulator.getTimeMs() - startTimeMs).isBetween(1_000L, 1_030L);
    }

    @Test
    void aBorrowAtTheStartOfACutEndsTheLeaseAndSpendsTheStandbyPart() {
        store.applyDirectives(milk, Directive.newBuilder().setStandbyGrant(createQuantity(milk, 3)));
        store.simulator.runFor(100);
        store.cutLink();

        Answer sale = store.sellItem("milk", 5);

        assertThat(sale.status()).isEqualTo(201);
        assertThat(sale.body().required("mode").asString()).isEqualTo("partitioned");
    }

    @Test
    void aPrefetchThatDetectsACutSparesTheSalesOfEveryShardTheTimeout() {
        List<String> skus =
                IntStream.range(0, 8).mapToObj(index -> "item-" + index).toList();
        for (String sku : skus) {
            long key = store.addItem(sku, 0);
            store.applyDirectives(key, Directive.newBuilder().setStandbyGrant(createQuantity(key, 1)));
        }
        store.simulator.runFor(100);
        store.cutLink();
        store.post("/v1/prefetch", createBasket("milk", 5));
        store.simulator.runFor(1_010);

        List<CompletableFuture<HttpResponse>> sales =
                skus.stream().map(sku -> store.sendSale(sku, 1)).toList();
        store.simulator.runFor(HUB_ROUND_TRIP_MS);

        assertThat(sales)
                .allSatisfy(
                        sale -> assertThat(sale).isCompletedWithValueMatching(response -> response.status() == 201));
    }

    @Test
    void aPrefetchAtTheEndOfACutIsBorrowedAfterIt() {
        store.partitionStore();
        store.post("/v1/prefetch", createBasket("milk", 5));

        store.reconnectStore();

        assertThat(waitForBorrow(1)).isEqualTo(5);
    }

    @Test
    void aLeaderWithoutAnUplinkBorrowsThroughAFollower() {
        NodeId leader = store.getLeader();
        store.simulator
                .getNetwork()
                .cutOneWay((sender, recipient) -> sender.role() != recipient.role()
                        && List.of(sender, recipient).contains(leader));
        store.hubs.pushGrant(milk, 1);

        Answer sale = store.sellItem("milk", 3);

        assertThat(sale.status()).isEqualTo(201);
        assertThat(sale.body().required("mode").asString()).isEqualTo("connected");
        assertThat(store.getLeader()).isEqualTo(leader);
    }

    @Test
    void aLostBorrowIsSentAgainBeforeTheDeadline() {
        var loss = store.simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.SESSION);
        CompletableFuture<HttpResponse> waiting = store.sendSale("milk", 3);
        store.simulator.runFor(3 * HUB_ROUND_TRIP_MS);
        loss.heal();

        waitForBorrow(1);
        store.hubs.pushGrant(milk, 1);

        assertThat(store.await(waiting).status()).isEqualTo(201);
    }

    @Test
    void aDuplicateOfAWaitingSaleGetsTheSameOutcome() {
        Map<String, Object> sale = store.createBody(createBasket("milk", 3));
        List<CompletableFuture<HttpResponse>> copies = StoreFixture.MEMBERS.stream()
                .map(member -> store.sendPost(member, "/v1/sales", sale))
                .toList();
        assertThat(waitForBorrow(1)).isEqualTo(3);

        store.hubs.pushGrant(milk, 10);

        List<Answer> answers = copies.stream().map(store::await).toList();
        assertThat(answers.stream().map(Answer::body).distinct()).hasSize(1);
        assertThat(answers.stream().filter(Answer::isReplayed)).hasSize(2);
        assertThat(store.getSlice("milk")).isEqualTo(9);
    }

    @Test
    void aWaitingSaleMovesToTheNextLeader() {
        NodeId leader = store.getLeader();
        CompletableFuture<HttpResponse> waiting =
                store.sendPost(store.getFollowers().getFirst(), "/v1/sales", store.createBody(createBasket("milk", 3)));
        waitForBorrow(1);

        store.getHost(leader).crash();
        waitForBorrow(2);
        store.hubs.pushGrant(milk, 1);

        assertThat(store.await(waiting).status()).isEqualTo(201);
    }

    @Test
    void aSoldOutItemIsRefusedWithoutABorrowUntilStockReturns() {
        KeyList keys = KeyList.newBuilder().addKeys(milk).build();
        store.hubs.pushDirectives(shard, Directive.newBuilder().setSoldOut(keys));
        store.waitForDirectives();

        assertThat(store.sellItem("milk", 3).getSummary()).isEqualTo("insufficient_stock");
        assertThat(shard.borrows).isEmpty();

        store.postOperation("/v1/deliveries", createBasket("milk", 5));
        store.sendSale("milk", 3);
        waitForBorrow(1);
        assertThat(shard.getTotals(milk).credited)
                .as("the delivery precedes the borrow")
                .isEqualTo(5);
    }

    @Test
    void aPrefetchBorrowsWhatIsShortAndWhatAnAccountCanGive() {
        assertThat(store.post("/v1/prefetch", createBasket("milk", 2)).status()).isEqualTo(202);
        store.post("/v1/prefetch", createBasket("milk", 6));
        assertThat(waitForBorrow(1)).isEqualTo(6);
        store.hubs.pushGrant(milk, 4);

        long account = store.addAccount("42", 90, 0);
        List<Borrow> borrows = store.hubs.getShardOfKey(account).borrows;
        borrows.clear();
        store.post("/v1/prefetch", Map.of("account", "42"));
        store.simulator.runUntil(() -> borrows.size() == 1);
        store.hubs.pushDenial(account, 90);
        store.simulator.runUntil(() -> borrows.size() == 2);
        assertThat(borrows.getLast().getQuantity()).isEqualTo(90);
    }

    @Test
    void aDeclinedPrefetchIsNotRepeatedAndRefusesNoSale() {
        long account = store.addAccount("42", 20_000, 0);
        List<Borrow> borrows = store.hubs.getShardOfKey(account).borrows;
        store.post("/v1/prefetch", Map.of("account", "42"));
        store.simulator.runUntil(() -> borrows.size() == 1);

        store.hubs.pushDenial(account, 20_000);
        store.simulator.runFor(1_500);
        assertThat(borrows).hasSize(1);

        CompletableFuture<HttpResponse> sale = store.sendPost(
                store.getLeader(),
                "/v1/sales",
                store.createBody(Map.of("lines", List.of(), "account", "42", "redeem_points", 8_000)));
        store.simulator.runUntil(() -> borrows.size() == 2);
        store.hubs.pushDenial(account, 20_000);
        store.hubs.pushGrant(account, 8_000);
        assertThat(store.await(sale).status()).isEqualTo(201);
    }

    @Test
    void overloadIsRefusedAtOnceAndRecordsNothing() {
        NodeId leader = store.getLeader();
        List<CompletableFuture<HttpResponse>> sales = Stream.generate(
                        () -> store.sendPost(leader, "/v1/sales", store.createBody(createBasket("milk", 3))))
                .limit(4_100)
                .toList();
        store.simulator.runFor(200);

        assertThat(sales.stream()
                        .filter(CompletableFuture::isDone)
                        .map(store::await)
                        .map(Answer::getSummary))
                .hasSize(4)
                .containsOnly("overloaded");
        assertThat(store.sellItem("milk", 1).body().path("position").asLong()).isEqualTo(1);
    }

    /** Returns the quantity of the shard's borrow number {@code borrowNumber}, counted from 1. */
    private long waitForBorrow(int borrowNumber) {
        store.simulator.runUntil(() -> shard.borrows.size() >= borrowNumber, 2_000);
        return shard.borrows.get(borrowNumber - 1).getQuantity();
    }
}
