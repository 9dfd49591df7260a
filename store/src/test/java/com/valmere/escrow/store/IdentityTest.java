package com.valmere.escrow.store;

import static com.valmere.escrow.store.StoreFixture.createBasket;
import static com.valmere.escrow.store.StoreFixture.createLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.store.StoreFixture.Answer;
import com.valmere.escrow.store.link.ReportSettings;
import com.valmere.escrow.store.log.LogSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A till and a sequence have one outcome, from any node, after any failure. */
class IdentityTest {
    /** An idle store commits the hubs' acknowledgement within 35 s, and next advances its retention clock 30 minutes later. */
    private static final long IDLE_EXPIRY_TIME_MS = 35_000 + 30 * 60_000;

    private final StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 1_000);

    @Test
    void aRetryAfterALostReplyAndAFailoverIsOneSale() {
        Map<String, Object> sale = store.createBody(createBasket("milk", 2));
        NodeId leader = store.getLeader();
        Answer first = store.await(store.sendPost(leader, "/v1/sales", sale));
        store.getHost(leader).crash();

        Answer retry = store.post("/v1/sales", sale);

        assertThat(first.isReplayed()).isFalse();
        assertThat(retry.isReplayed()).isTrue();
        assertThat(retry.body()).isEqualTo(first.body());
        assertThat(store.getMergedTotals(milk).spent).isEqualTo(2);
    }

    @Test
    void aFollowerCarriesARequestThroughAnElection() {
        NodeId follower = store.getFollowers().getFirst();
        store.getHost(store.getLeader()).pause();

        CompletableFuture<HttpResponse> sale =
                store.sendPost(follower, "/v1/sales", store.createBody(createBasket("milk", 1)));

        assertThat(store.await(sale).status()).isEqualTo(201);
    }

    @Test
    void aNodeWithoutAQuorumAnswersNeitherWritesNorReads() {
        store.getFollowers().forEach(follower -> store.getHost(follower).crash());

        assertThat(store.sellItem("milk", 1).getSummary()).isEqualTo("no_quorum");
        assertThat(store.get("/v1/items/milk").getSummary()).isEqualTo("no_quorum");
    }

    @Test
    void aRestartedCounterIsAConflict() {
        Map<String, Object> sale = store.createBody(createBasket("milk", 1));
        store.post("/v1/sales", sale);

        assertThat(store.post("/v1/write-offs", sale).getSummary()).isEqualTo("idempotency_conflict");
        sale.putAll(createBasket("milk", 2));
        assertThat(store.post("/v1/sales", sale).status()).isEqualTo(422);
        assertThat(store.getSlice("milk")).isEqualTo(999);
    }

    @Test
    void spellingsOfATillAndABarcodeAreOneRequest() {
        store.addItem("012345678905", 5);
        Answer first = store.post(
                "/v1/sales", Map.of("till", 7, "sequence", 1, "lines", List.of(createLine("012345678905", 1))));

        Answer retry = store.post(
                "/v1/sales", Map.of("till", "7", "sequence", 1, "lines", List.of(createLine("0012345678905", 1))));

        assertThat(retry.body()).isEqualTo(first.body());
        assertThat(store.get("/v1/items/00012345678905").body().path("sku").asString())
                .isEqualTo("012345678905");
    }

    @Test
    void aRefusalIsFinalEvenAfterItsCauseIsGone() {
        Map<String, Object> sale = store.createBody(createBasket("tea", 1));
        Answer refusal = store.post("/v1/sales", sale);
        store.addItem("tea", 10);

        Answer retry = store.post("/v1/sales", sale);

        assertThat(refusal.getSummary()).isEqualTo("unknown_item");
        assertThat(retry.isReplayed()).isTrue();
        assertThat(retry.body()).isEqualTo(refusal.body());
        assertThat(store.get("/v1/operations/7/1").body()).isEqualTo(refusal.body());
    }

    @Test
    void sequencesMayHaveGapsAndArriveOutOfOrder() {
        for (long sequence : List.of(50L, 3L, Long.MAX_VALUE, 0L)) {
            assertThat(store.postOperation("/v1/sales", withSequence(createBasket("milk", 1), sequence))
                            .status())
                    .isEqualTo(201);
        }

        assertThat(store.get("/v1/operations/7/3").body().path("position").asLong())
                .isEqualTo(2);
        assertThat(store.get("/v1/operations/7/4").status()).isEqualTo(404);
        assertThat(store.get("/v1/tills/7").body().path("last_sequence").asLong())
                .isEqualTo(Long.MAX_VALUE);
        assertThat(store.get("/v1/tills/8").body().path("last_sequence").isNull())
                .isTrue();
    }

    @Test
    void invalidInputNamesItsFieldAndUsesNoIdentity() {
        Answer invalid = store.await(store.sendPost(
                store.getFollowers().getFirst(), "/v1/sales", store.createBody(createBasket("milk", -1))));

        assertThat(invalid.status()).isEqualTo(400);
        assertThat(invalid.body().path("field").asString()).isEqualTo("lines[0].quantity");
        assertThat(store.get("/v1/operations/7/1").status()).isEqualTo(404);
        assertThat(store.get("/v1/operations/7/x").body().path("field").asString())
                .isEqualTo("sequence");
    }

    @Test
    void aWrongClockAffectsNeitherOrderNorLeasesNorDeduplication() {
        Map<String, Object> sale = store.createBody(createBasket("milk", 1));
        Answer first = store.post("/v1/sales", sale);
        shiftWallClocks(Duration.ofDays(-3));
        Answer second = store.sellItem("milk", 1);
        shiftWallClocks(Duration.ofDays(30));
        sellUnits(store, 100);
        store.simulator.runFor(40_000);

        assertThat(getRecordedTime(second)).isBefore(getRecordedTime(first));
        assertThat(second.body().path("position").asLong()).isEqualTo(2);
        assertThat(store.post("/v1/sales", sale).body()).isEqualTo(first.body());
        assertThat(store.hubs.shards).allMatch(shard -> shard.epoch == 1);
    }

    @Test
    void anExpiredIdentityIsNeverAppliedAgain() {
        StoreFixture shortLived =
                new StoreFixture(1, new StoreSettings(new LogSettings(10, 10_000), ReportSettings.DEFAULT));
        shortLived.addItem("milk", 100);
        sellUnits(shortLived, 10);
        shortLived.simulator.runFor(IDLE_EXPIRY_TIME_MS);

        assertThat(shortLived
                        .postOperation("/v1/sales", withSequence(createBasket("milk", 1), 10))
                        .status())
                .isEqualTo(410);
        assertThat(shortLived.get("/v1/operations/7/1").getSummary()).isEqualTo("identity_expired");
        assertThat(shortLived
                        .postOperation("/v1/voids", Map.of("original", Map.of("till", "7", "sequence", 1)))
                        .getSummary())
                .isEqualTo("original_expired");
        assertThat(shortLived.getSlice("milk")).isEqualTo(90);
    }

    @Test
    void retentionCountsFromTheAcknowledgementOfTheHubs() {
        long retentionMs = 120_000;
        StoreFixture shortLived =
                new StoreFixture(1, new StoreSettings(new LogSettings(10, retentionMs), ReportSettings.DEFAULT));
        shortLived.addItem("milk", 100);
        shortLived.partitionStore();
        sellUnits(shortLived, 10);
        shortLived.simulator.runFor(retentionMs);
        shortLived.reconnectStore();

        sellUnits(shortLived, 1);
        shortLived.simulator.runFor(retentionMs / 2);
        assertThat(shortLived.get("/v1/operations/7/1").status()).isEqualTo(200);

        shortLived.simulator.runFor(retentionMs);
        sellUnits(shortLived, 1);
        shortLived.simulator.runFor(35_000);
        assertThat(shortLived.get("/v1/operations/7/1").getSummary()).isEqualTo("identity_expired");
    }

    @Test
    void aVoidStillRefusesItsSaleAfterTheRetentionPeriod() {
        StoreFixture shortLived =
                new StoreFixture(1, new StoreSettings(new LogSettings(10, 10_000), ReportSettings.DEFAULT));
        shortLived.addItem("milk", 100);
        assertThat(shortLived
                        .postOperation("/v1/voids", Map.of("original", Map.of("till", "8", "sequence", 5)))
                        .status())
                .isEqualTo(201);
        sellUnits(shortLived, 10);
        shortLived.simulator.runFor(IDLE_EXPIRY_TIME_MS);
        assertThat(shortLived.get("/v1/operations/7/1").getSummary()).isEqualTo("identity_expired");

        Object lines = createBasket("milk", 1).get("lines");
        assertThat(List.of(4, 5))
                .map(sequence -> shortLived
                        .post("/v1/sales", Map.of("till", "8", "sequence", sequence, "lines", lines))
                        .getSummary())
                .containsExactly("201", "voided");
    }

    @Test
    void aWipedNodeGetsTheOutcomesWithItsSnapshot() {
        Map<String, Object> sale = store.createBody(createBasket("milk", 1));
        Answer first = store.post("/v1/sales", sale);
        NodeId wiped = store.getFollowers().getFirst();
        store.getHost(wiped).crash();
        store.getHost(wiped).wipeDisk();
        sellUnits(store, 200);

        store.startNode(wiped);
        store.simulator.runFor(5_000);

        assertThat(store.getState(wiped)
                        .getLog()
                        .findOutcome(new Identity("7", 1))
                        .getPosition())
                .isEqualTo(first.body().path("position").asLong());
        assertThat(store.getState(wiped).getSlices().getSlice(milk)).isEqualTo(799);
    }

    @Test
    void aDamagedSegmentIsReplacedAndItsOutcomeReplayed() throws IOException {
        Map<String, Object> sale = store.createBody(createBasket("milk", 1));
        Answer first = store.post("/v1/sales", sale);
        sellUnits(store, 120);
        store.simulator.runFor(2_000);
        var disk = store.getHost(store.getLeader()).getDisk();
        disk.flipBit(
                disk.listAllPaths().stream()
                        .filter(path -> path.endsWith("/0000000000000000000.log"))
                        .findFirst()
                        .orElseThrow(),
                20 * 8);

        assertThat(store.post("/v1/sales", sale).body()).isEqualTo(first.body());
        store.simulator.runFor(10_000);
        assertThat(StoreFixture.MEMBERS)
                .allSatisfy(member -> assertThat(store.getState(member).getLog().findOutcome(new Identity("7", 1)))
                        .isNotNull());
    }

    @Test
    void aPowerLossAtEveryNodeLosesNothing() {
        sellUnits(store, 130);
        StoreFixture.MEMBERS.forEach(member -> store.getHost(member).losePower());
        StoreFixture.MEMBERS.forEach(store::startNode);
        store.waitForMode("connected");

        for (long sequence = 1; sequence <= 130; sequence++) {
            assertThat(store.postOperation("/v1/sales", withSequence(createBasket("milk", 1), sequence))
                            .isReplayed())
                    .isTrue();
        }
        assertThat(store.getMergedTotals(milk).spent).isEqualTo(130);
    }

    private void shiftWallClocks(Duration offset) {
        StoreFixture.MEMBERS.forEach(member -> store.getHost(member).shiftWallClock(offset.toMillis()));
    }

    private static void sellUnits(StoreFixture fixture, int saleCount) {
        for (int i = 0; i < saleCount; i++) {
            assertThat(fixture.sellItem("milk", 1).status()).isEqualTo(201);
        }
    }

    private static Instant getRecordedTime(Answer answer) {
        return Instant.parse(answer.body().path("recorded_at").asString());
    }

    private static Map<String, Object> withSequence(Map<String, Object> fields, long sequence) {
        Map<String, Object> body = new HashMap<>(fields);
        body.put("sequence", sequence);
        return body;
    }
}
