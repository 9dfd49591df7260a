package com.valmere.escrow.store;

import static com.valmere.escrow.store.StoreFixture.createBasket;
import static com.valmere.escrow.store.StoreFixture.createLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.simulator.LinkConditions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leases, epochs, gateways and reports. */
class HubLinkTest {
    private final StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 1_000);
    private final ScriptedShard shard = store.hubs.getShardOfKey(milk);

    @Test
    void aPartitionedStoreSellsItsSliceAndItsDeliveriesAndNoMore() {
        store.partitionStore();
        store.postOperation("/v1/deliveries", createBasket("milk", 5));

        assertThat(store.sellItem("milk", 1_005).getMode()).isEqualTo("partitioned");
        assertThat(store.sellItem("milk", 1).getSummary()).isEqualTo("insufficient_stock");

        store.reconnectStore();
        assertThat(store.getMergedTotals(milk).spent).isEqualTo(1_005);
        assertThat(store.getMergedTotals(milk).retained).isEqualTo(5);
        assertThat(shard.epoch).isEqualTo(2);
    }

    @Test
    void aStoreThatLostAllItsDisksRecordsNothing() throws IOException {
        store.sellItem("milk", 1);
        store.getMergedTotals(milk);
        for (NodeId member : StoreFixture.MEMBERS) {
            store.getHost(member).crash();
            store.getHost(member).wipeDisk();
            RaftReplicaFactory.formatDisk(store.getHost(member).getDisk(), member);
        }
        StoreFixture.MEMBERS.forEach(store::startNode);
        store.waitForMode("partitioned");

        assertThat(store.postOperation("/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 5))
                        .status())
                .isEqualTo(503);
        assertThat(store.sellItem("milk", 1).status()).isEqualTo(503);
    }

    @Test
    void aFollowerThatMayLagListsNoUnmergedOperations() {
        NodeId follower = store.getFollowers().getFirst();
        assertThat(store.await(store.sendGet(follower, "/v1/unmerged-operations"))
                        .status())
                .isEqualTo(200);

        store.simulator.getNetwork().isolate(follower::equals);

        assertThat(store.await(store.sendGet(follower, "/v1/unmerged-operations"))
                        .status())
                .isEqualTo(503);
    }

    @Test
    void aForwardedSaleThatIsLostWithoutAnElectionIsRepeated() {
        NodeId follower = store.getFollowers().getFirst();
        var cut = store.simulator.getNetwork().isolate(follower::equals);
        CompletableFuture<HttpResponse> sale =
                store.sendPost(follower, "/v1/sales", store.createBody(createBasket("milk", 1)));
        store.simulator.runFor(10);
        cut.heal();

        store.simulator.runFor(2_000);

        assertThat(sale).isCompletedWithValueMatching(response -> response.status() == 201);
        assertThat(store.getMergedTotals(milk).spent).isOne();
    }

    @Test
    void anElectionIsNotAModeChange() {
        for (int round = 0; round < 5; round++) {
            NodeId leader = store.getLeader();
            store.getHost(leader).crash();
            assertThat(store.sellItem("milk", 1).getMode()).isEqualTo("connected");
            store.startNode(leader);
            store.simulator.runFor(2_000);
        }

        assertThat(store.getMergedTotals(milk).spent).isEqualTo(5);
        assertThat(shard.epoch).isEqualTo(1);
    }

    /** A new leader must connect to a hub before its first report can be answered. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400})
    void theInheritedLeaseOutlastsThreeRoundTripsOfASlowLink(int offsetMs) {
        long roundTripMs = 600;
        store.setHubLink(LinkConditions.LOCAL.withRoundTripMs(roundTripMs));
        store.simulator.runFor(4_000 + offsetMs);
        store.getHost(store.getLeader()).crash();
        store.cutLink();

        store.simulator.runFor(3 * roundTripMs);

        assertThat(store.sellItem("milk", 1).getMode()).isEqualTo("connected");
    }

    @Test
    void receiptsRenewTheLeaseWhileReportsWaitAtTheShard() {
        store.hubs.isQueueing = true;
        store.sellItem("milk", 3);
        store.simulator.runFor(10_000);
        assertThat(store.get("/v1/status").getMode()).isEqualTo("connected");

        assertThat(store.hubs.hedgeCount).isZero();

        store.hubs.isQueueing = false;
        assertThat(store.getMergedTotals(milk).spent).isEqualTo(3);
        assertThat(shard.epoch).isOne();
    }

    @Test
    void aRoutineDirectiveIsAcknowledgedAtOnceOnlyWhenTheShardAwaitsIt() {
        store.simulator.runFor(2_000);
        int reportCount = shard.acceptedReports.size() + 1;
        store.simulator.runUntil(() -> shard.acceptedReports.size() == reportCount);
        shard.awaitedDirective = 0;
        store.hubs.pushDirectives(shard, Directive.newBuilder().setRecall(ScriptedHubs.createQuantity(milk, 900)));
        store.simulator.runFor(150);
        assertThat(shard.acceptedReports).hasSize(reportCount);

        shard.awaitedDirective = Long.MAX_VALUE;
        store.hubs.pushDirectives(shard);
        store.simulator.runFor(150);
        assertThat(shard.acceptedReports).hasSize(reportCount + 1);
        assertThat(shard.acceptedReports.getLast().getIsUrgent()).isTrue();
        assertThat(shard.getTotals(milk).released).isEqualTo(100);
    }

    @Test
    void anElectionDoesNotExtendTheLease() {
        store.cutLink();
        store.simulator.runFor(2_000);
        store.getHost(store.getLeader()).crash();
        store.simulator.runFor(1_010);

        assertThat(store.sellItem("milk", 1).getMode()).isEqualTo("partitioned");
    }

    @Test
    void aNoticeThatAPausedFollowerReadsLateDoesNotExtendTheLease() {
        store.simulator.runFor(2_000);
        NodeId leader = store.getLeader();
        List<NodeId> followers = store.getFollowers();
        followers.forEach(follower -> store.getHost(follower).pause());
        store.cutLink();
        store.simulator.runFor(2_000);
        followers.forEach(follower -> store.getHost(follower).resume());
        store.simulator.runFor(1);
        store.getHost(leader).crash();
        store.simulator.runFor(1_010);

        assertThat(store.sellItem("milk", 1).getMode()).isEqualTo("partitioned");
    }

    @Test
    void aLapsedLeaseShowsAsPartitionedWhileOverloadRefusesTheModeChange() {
        store.isOverloaded = true;
        store.cutLink();
        store.simulator.runFor(5_000);

        assertThat(store.get("/v1/status").getMode()).isEqualTo("partitioned");
    }

    @Test
    void aStoreThatCannotHearTheHubIsPartitionedAndBeginsNoEpoch() {
        store.simulator.getNetwork().cutOneWay((from, _) -> from.role() == NodeId.Role.HUB);
        store.waitForMode("partitioned");
        store.simulator.runFor(10_000);

        assertThat(store.get("/v1/status").getMode()).isEqualTo("partitioned");
        assertThat(shard.epoch).isEqualTo(1);
    }

    @Test
    void aReplyThatTheCutDelayedBeginsNoEpochThatWouldLapse() {
        store.partitionStore();
        store.simulator.getNetwork().healAll();
        store.setHubLink(LinkConditions.LOCAL.withRoundTripMs(2_800));
        store.simulator.runFor(3_000);

        store.setHubLink(LinkConditions.LOCAL.withRoundTripMs(800));
        store.simulator.runFor(10_000);

        assertThat(store.get("/v1/status").getMode()).isEqualTo("connected");
        assertThat(shard.epoch).isEqualTo(2);
    }

    @Test
    void aReportThatWaitsForABackgroundThreadCostsNoLease() {
        store.simulator.runFor(2_000);
        long mergedPosition = shard.mergedPosition;
        store.backgroundDelayMs = 7_000;
        for (int sale = 0; sale < 10; sale++) {
            store.sellItem("milk", 1);
        }
        store.simulator.runFor(6_000);
        assertThat(shard.mergedPosition).isLessThan(mergedPosition + 10);
        assertThat(store.get("/v1/status").getMode()).isEqualTo("connected");
        store.backgroundDelayMs = 0;

        assertThat(store.getMergedTotals(milk).spent).isEqualTo(10);
        assertThat(shard.epoch).isOne();
    }

    @Test
    void aLinkThatIsTooSlowToRenewALeaseStillMergesSales() {
        store.partitionStore();
        store.sellItem("milk", 3);
        store.setHubLink(LinkConditions.LOCAL.withRoundTripMs(2_000));
        store.simulator.getNetwork().healAll();

        assertThat(store.getMergedTotals(milk).spent).isEqualTo(3);
    }

    @Test
    void aSessionThatTheShardExpiredGetsANewEpoch() {
        shard.mode = SessionMode.SESSION_MODE_PARTITIONED;

        store.simulator.runUntil(() -> shard.epoch == 2);

        store.waitForMode("connected");
    }

    @Test
    void aGrantThatArrivesAfterTheFenceIsNotApplied() {
        store.setHubLink(LinkConditions.LOCAL.withRoundTripMs(16_000));
        store.hubs.pushGrant(milk, 50);
        store.simulator.runFor(1);
        store.waitForMode("partitioned");
        store.setHubLink(LinkConditions.LOCAL);

        store.simulator.runUntil(() -> shard.epoch == 2);
        store.simulator.runFor(20_000);

        assertThat(store.getSlice("milk")).isEqualTo(1_000);
    }

    @Test
    void aSilentHubIsReplacedWithinTheLeaseAndUsedAgainWhenItReturns() {
        var cut = store.simulator.getNetwork().isolate(NodeId.ofHub(1, 1)::equals);
        store.sellItem("milk", 1);
        store.simulator.runFor(5_000);
        assertThat(store.hubs.getCurrentHub()).isNotEqualTo(1);

        cut.heal();
        store.simulator.runUntil(() -> store.hubs.getCurrentHub() == 1);

        assertThat(store.getMergedTotals(milk).spent).isEqualTo(1);
        assertThat(shard.epoch).isEqualTo(1);
    }

    @Test
    void aRecoveringStoreKeepsTheGatewayThatFetchesItsHistory() {
        store.hubs.isArchiving = false;
        store.partitionStore();
        store.sellItem("milk", 1);
        store.simulator.getNetwork().healAll();
        var cut = store.simulator.getNetwork().isolate(NodeId.ofHub(1, 1)::equals);
        store.waitForMode("recovery");

        cut.heal();
        store.simulator.runFor(12_000);
        assertThat(store.hubs.getCurrentHub()).isNotEqualTo(1);

        store.hubs.isArchiving = true;
        store.simulator.runUntil(() -> store.hubs.getCurrentHub() == 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 500})
    void historyIsAnnouncedToANewGatewayAtOnce(long delayMs) {
        store.hubs.isArchiving = false;
        store.sellItem("milk", 1);
        store.simulator.runFor(delayMs);
        store.simulator.getNetwork().isolate(NodeId.ofHub(1, 1)::equals);

        store.simulator.runUntil(() -> store.hubs.getCurrentHub() != 1);
        store.simulator.runFor(50);

        assertThat(store.hubs.announcedHub).isEqualTo(store.hubs.getCurrentHub());
    }

    @Test
    void aSlowLinkStaysConnected() {
        store.setHubLink(LinkConditions.LOCAL.withRoundTripMs(600));
        for (int i = 0; i < 100; i++) {
            assertThat(store.sellItem("milk", 1).getMode()).isEqualTo("connected");
            store.simulator.runFor(100);
        }

        assertThat(store.getMergedTotals(milk).spent).isEqualTo(100);
        assertThat(shard.epoch).isEqualTo(1);
    }

    @Test
    void anInterruptedBacklogResumesWithoutANewSale() {
        store.partitionStore();
        for (int member = 0; member < 200; member++) {
            earnPoints(store, Integer.toString(member));
        }
        shard.acceptedReports.clear();
        store.simulator.getNetwork().healAll();
        store.simulator.runUntil(() ->
                shard.acceptedReports.stream().filter(HubLinkTest::isStagedPart).count() >= 3);
        store.cutLink();
        store.simulator.runFor(5_000);
        assertThat(shard.getTotals(milk).spent)
                .as("a staged part is not merged")
                .isZero();

        store.reconnectStore();

        assertThat(store.getMergedTotals(milk).spent).isEqualTo(200);
        assertThat(store.getMergedTotals(Keys.ofAccount("199")).credited).isEqualTo(3);
        assertThat(shard.acceptedReports)
                .allMatch(report -> report.getSums().getKeyCount()
                        <= StoreSettings.SMALL.reports().maxKeyCount() + 1);
    }

    @Test
    void anItemCreatedDuringACutIsNotRefusedDuringRecovery() {
        store.partitionStore();
        store.hubs.shards.forEach(scripted -> scripted.hasOpenClaim = true);
        store.simulator.getNetwork().healAll();
        store.simulator.runUntil(() -> store.hubs.shards.stream().allMatch(scripted -> scripted.epoch == 2));
        CompletableFuture<HttpResponse> sale = store.sendSale("tea", 1);
        store.simulator.runFor(200);

        store.addItem("tea", 1);

        assertThat(store.await(sale).status()).isEqualTo(201);
    }

    @Test
    void aBalanceIsNullInACutEvenBeforeTheLeaseLapses() {
        store.addAccount("42", 100, 30);
        assertThat(store.get("/v1/accounts/43").status()).isEqualTo(404);
        assertThat(store.get("/v1/accounts/43").body().get("code").asString()).isEqualTo("unknown_account");
        store.cutLink();

        assertThat(store.get("/v1/accounts/42").body())
                .hasToString(
                        "{\"account\":\"42\",\"balance\":null,\"slice\":30,\"blocked\":false,\"mode\":\"partitioned\"}");
    }

    /** Old and new leaders report over a link that loses, repeats and reorders messages, and flaps. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyAcknowledgedSaleIsMergedOnce(long seed) {
        StoreFixture faulty = new StoreFixture(seed, StoreSettings.SMALL);
        long key = faulty.addItem("milk", 1_000);
        faulty.setHubLink(LinkConditions.LOCAL.withRoundTripMs(40).withFaults(0.1, 700));
        RandomGenerator random = faulty.simulator.createRandom();
        List<Runnable> faults = new ArrayList<>(List.of(faulty::cutLink, faulty.simulator.getNetwork()::healAll));
        faults.add(() -> {
            NodeId leader = faulty.getLeader();
            faulty.getHost(leader).pause();
            faulty.simulator.runFor(1_500);
            faulty.getHost(leader).resume();
        });
        faults.add(() -> {
            NodeId leader = faulty.getLeader();
            faulty.getHost(leader).losePower();
            faulty.startNode(leader);
        });
        for (int sale = 0; sale < 300; sale++) {
            earnPoints(faulty, Integer.toString(random.nextInt(50)));
            faulty.simulator.runFor(random.nextInt(200));
            if (sale % 15 == 0) {
                faults.get(random.nextInt(faults.size())).run();
            }
        }

        faulty.reconnectStore();

        assertThat(faulty.getMergedTotals(key).spent).isEqualTo(300);
        assertThat(faulty.getSlice("milk")).isEqualTo(700);
    }

    static boolean isStagedPart(Report report) {
        return report.getIsPartial() && report.getEndPosition() > report.getStartPosition();
    }

    private static void earnPoints(StoreFixture fixture, String account) {
        Map<String, Object> sale =
                Map.of("lines", List.of(createLine("milk", 1)), "account", account, "earn_points", 3);
        assertThat(fixture.postOperation("/v1/sales", sale).status()).isEqualTo(201);
    }
}
