package com.valmere.escrow.hub.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.hub.outbox.HttpSender.Answered;
import com.valmere.escrow.hub.outbox.HttpSender.NotSent;
import com.valmere.escrow.hub.outbox.HttpSender.Result;
import com.valmere.escrow.hub.outbox.HttpSender.Unanswered;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulator.Simulator;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

class OutboxTest {
    private static final URI SUPPLIER_URL = URI.create("http://supplier.test/");
    private static final URI WEBHOOK_URL = URI.create("http://webhook.test/");
    private static final Result TIMEOUT = new Unanswered("timeout");

    private record Request(URI url, String key, JsonNode body) {}

    private final List<Request> requests = new ArrayList<>();
    private Function<Request, Result> receiver = _ -> new Answered(200);
    private long responseTimeMs = 30;

    /** While not null, collects requests that have not left their node. */
    private List<CompletableFuture<Void>> heldRequests;

    private int openRequestCount;
    private int maxOpenRequestCount;
    private Simulator simulator;
    private SimulatedHubs hubs;
    private ScriptedStore store;

    private void startChain(long seed, long deduplicationWindowMs) {
        simulator = new Simulator(seed, SimulatedHubs.SHARD_COUNT);
        Receiver supplier = new Receiver(SUPPLIER_URL, deduplicationWindowMs);
        hubs = new SimulatedHubs(
                simulator, new HubSettings(1, supplier, Receiver.ofDeduplicating(WEBHOOK_URL), this::post));
        store = ScriptedStore.connectStores(simulator, 1).getFirst();
    }

    private CompletableFuture<Result> post(Receiver target, String key, byte[] body, BooleanSupplier maySend) {
        if (heldRequests != null) {
            CompletableFuture<Void> release = new CompletableFuture<>();
            heldRequests.add(release);
            return release.thenCompose(_ -> post(target, key, body, maySend));
        }
        if (!maySend.getAsBoolean()) {
            return CompletableFuture.completedFuture(HttpSender.EXPIRED);
        }
        requests.add(new Request(target.url(), key, Json.MAPPER.readTree(body)));
        maxOpenRequestCount = Math.max(maxOpenRequestCount, ++openRequestCount);
        Result result = receiver.apply(requests.getLast());
        CompletableFuture<Result> future = new CompletableFuture<>();
        simulator.schedule(result.equals(TIMEOUT) ? HttpSender.TIMEOUT_MS : responseTimeMs, () -> {
            openRequestCount--;
            future.complete(result);
        });
        return future;
    }

    @Test
    void retriesUnderOneKeyWithBackoffUntilTheSupplierIsBack() {
        startChain(1, Long.MAX_VALUE);
        receiver = _ -> new Answered(503);
        addCharges("acme", 1, 1);
        simulator.runFor(120_000);
        assertThat(getOnlyAction().get("state").asString()).isEqualTo("pending");
        assertThat(requests).hasSizeBetween(12, 30);

        receiver = _ -> new Answered(201);
        simulator.runFor(11_000);

        assertThat(getOnlyAction().get("state").asString()).isEqualTo("done");
        assertThat(requests).containsOnly(requests.getFirst());
        assertThat(requests.getFirst().body())
                .hasToString("{\"store\":1,\"till\":\"7\",\"sequence\":1,\"supplier\":\"acme\",\"amount\":100}");
    }

    @ParameterizedTest
    @ValueSource(longs = {3_200, 6_000})
    void aChargeRunsOnceWithASlowRepository(long delayMs) {
        startChain(1, 0);
        hubs.repository.setDelayMs(delayMs);
        addCharges("acme", 1, 1);
        simulator.runFor(60_000);

        assertThat(requests).hasSize(1);
        assertThat(getOnlyAction().get("state").asString()).isEqualTo("done");
    }

    @Test
    void actionsThatHangDelayNoOther() {
        startChain(1, Long.MAX_VALUE);
        receiver = request -> request.body().get("supplier").asString().equals("slow") ? TIMEOUT : new Answered(200);
        addCharges("slow", 1, 100);
        simulator.runFor(45_000);

        addCharges("acme", 101, 1);
        simulator.runFor(500);

        assertThat(listActions("done")).hasSize(1);
        assertThat(maxOpenRequestCount).isEqualTo(DeliveryQueue.MAX_CONCURRENT_ATTEMPT_COUNT);
    }

    @Test
    void rejectedActionFailsUntilAnOperatorRetriesIt() {
        startChain(1, Long.MAX_VALUE);
        receiver = _ -> new Answered(400);
        addCharges("acme", 1, 1);
        simulator.runFor(30_000);
        assertThat(listActions("failed")).hasSize(1);
        assertThat(requests).hasSize(1);

        receiver = _ -> new Answered(200);
        assertThat(changeOnlyAction("retry", "")).isEqualTo(200);
        simulator.runFor(1_000);

        assertThat(listActions("done")).hasSize(1);
        assertThat(requests).hasSize(2).containsOnly(requests.getFirst());
        assertThat(changeOnlyAction("retry", "")).isEqualTo(409);
    }

    @Test
    void failedActionIsCountedUntilAnOperatorResolvesIt() {
        startChain(1, 0);
        receiver = request -> request.body().get("sequence").asInt() == 1 ? new Answered(400) : TIMEOUT;
        addCharges("acme", 1, 3);
        simulator.runFor(30_000);
        assertThat(hubs.get("/v1/summary").getLong("failed_action_count")).isEqualTo(1);

        changeOnlyAction("resolve", "{'state':'failed'}");

        assertThat(hubs.get("/v1/summary").getLong("failed_action_count")).isZero();
        assertThat(listActions("failed&is_resolved=false")).isEmpty();
        assertThat(listActions("failed&is_resolved=true")).hasSize(1);
        assertThat(hubs.get("/v1/summary").getLong("in_doubt_action_count")).isEqualTo(2);
    }

    @Test
    void repeatedRetryWithIfMatchSendsTheActionOnce() {
        startChain(1, 0);
        receiver = _ -> TIMEOUT;
        addCharges("acme", 1, 1);
        simulator.runFor(30_000);
        String path = "/v1/external-actions/" + getOnlyAction().get("id");
        String tag = hubs.get(path).headers().get("ETag");

        for (int expectedStatus : new int[] {200, 412}) {
            assertThat(hubs.send(hubs.getAnyNode(), "POST", path + "/retry", "", "If-Match", tag)
                            .status())
                    .isEqualTo(expectedStatus);
            simulator.runFor(30_000);
        }

        assertThat(requests).hasSize(2);
    }

    @Test
    void repeatedRetryWithoutIfMatchSendsTheActionOnce() {
        startChain(1, 0);
        receiver = _ -> TIMEOUT;
        addCharges("acme", 1, 1);
        simulator.runFor(30_000);

        for (int expectedStatus : new int[] {200, 428}) {
            assertThat(changeOnlyAction("retry", "")).isEqualTo(expectedStatus);
            simulator.runFor(30_000);
        }

        assertThat(requests).hasSize(2);
        String path = "/v1/external-actions/" + getOnlyAction().get("id");
        String tag = hubs.get(path).headers().get("ETag");
        assertThat(hubs.send(hubs.getAnyNode(), "POST", path + "/retry", "", "If-Match", tag)
                        .status())
                .isEqualTo(200);
    }

    @Test
    void lostReplyOfAReceiverWithoutDeduplicationIsInDoubtAndNeverResent() {
        startChain(1, 0);
        receiver = _ -> requests.size() < 3 ? new NotSent("refused") : TIMEOUT;
        addCharges("acme", 1, 1);
        simulator.runFor(60_000);
        assertThat(listActions("in_doubt")).hasSize(1);
        assertThat(getOnlyAction().get("detail").asString()).contains("(no answer: ");

        assertThat(changeOnlyAction("resolve", "{'state':'done','note':'on the statement'}"))
                .isEqualTo(200);
        simulator.runFor(30_000);

        assertThat(getOnlyAction().get("detail").asString()).endsWith("on the statement");
        assertThat(listActions("done")).hasSize(1);
        assertThat(requests).hasSize(3);
    }

    @Test
    void openAttemptIsInDoubtOnceItsKeyHasExpired() {
        startChain(1, AttemptRules.KEY_EXPIRY_MARGIN_MS + 20_000);
        receiver = _ -> requests.size() == 1 ? new Answered(500) : new NotSent("refused");
        addCharges("acme", 1, 1);

        simulator.runFor(15_000);
        assertThat(listActions("pending")).hasSize(1);
        simulator.runFor(20_000);
        assertThat(listActions("in_doubt")).hasSize(1);
        assertThat(getOnlyAction().get("detail").asString())
                .isEqualTo("an attempt has no known outcome, and the idempotency key has expired");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void crashDuringARetryDoesNotQuoteThePreviousAttempt(boolean wasDeferred) {
        startChain(1, 0);
        receiver =
                _ -> requests.size() > 1 ? new Answered(200) : wasDeferred ? new Answered(429) : new NotSent("refused");
        addCharges("acme", 1, 1);
        NodeId leader = hubs.awaitLeader(1);
        simulator.runUntil(() -> requests.size() == 2);

        simulator.getHost(leader).losePower();
        simulator.runFor(100);
        hubs.startNode(leader);
        simulator.runFor(60_000);

        assertThat(getOnlyAction().get("detail").asString())
                .isEqualTo("an attempt has no known outcome, and the receiver cannot deduplicate");
    }

    @Test
    void rejectionAfterALostReplyIsInDoubt() {
        startChain(1, Long.MAX_VALUE);
        receiver = _ -> requests.size() == 1 ? new Unanswered("reset") : new Answered(422);
        addCharges("acme", 1, 1);
        simulator.runFor(5_000);

        assertThat(listActions("in_doubt")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void noChargeIsSentTwiceWithoutDeduplicationWhileLeadersCrash(long seed) {
        startChain(seed, 0);
        RandomGenerator random = simulator.createRandom();
        for (int round = 0; round < 6; round++) {
            addCharges("acme", round * 100 + 1, 100);
            simulator.runFor(random.nextInt(250));
            NodeId leader = hubs.awaitLeader(1);
            simulator.getHost(leader).losePower();
            simulator.runFor(100);
            hubs.startNode(leader);
        }
        simulator.runFor(10_000);

        assertThat(requests).doesNotHaveDuplicates();
        assertThat(listActions("in_doubt"))
                .isNotEmpty()
                .hasSize(600 - listActions("done").size());
        assertThat(requests)
                .extracting(Request::key)
                .containsAll(listActions("done").stream()
                        .map(action -> action.get("idempotency_key").asString())
                        .toList());
    }

    @Test
    void pausedLeaderSendsNothingOnceAnOperatorCanRetry() {
        startChain(1, 0);
        NodeId leader = hubs.awaitLeader(1);
        List<CompletableFuture<Void>> pausedRequests = new ArrayList<>();
        heldRequests = pausedRequests;
        addCharges("acme", 1, 1);
        simulator.runUntil(() -> !pausedRequests.isEmpty());
        heldRequests = null;
        simulator.getHost(leader).pause();
        NodeId follower = leader.getPeers().getFirst();
        simulator.runFor(3_000);
        JsonNode action;
        do {
            action = hubs.send(follower, "GET", "/v1/external-actions", "")
                    .body()
                    .at("/external_actions/0");
        } while (!action.path("state").asString().equals("in_doubt"));
        hubs.send(follower, "POST", "/v1/external-actions/" + action.get("id") + "/retry", "");

        simulator.getHost(leader).resume();
        pausedRequests.getFirst().complete(null);
        simulator.runFor(10_000);

        assertThat(requests).hasSize(1);
        assertThat(listActions("done")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"200, 300, false", "200, 9500, false", "429, 3000, false", "200, 300, true", "200, 9500, true"})
    void gracefulStopLeavesNoChargeInDoubt(int firstStatus, long firstResponseTimeMs, boolean stopsFollowers) {
        startChain(1, 0);
        NodeId leader = hubs.awaitLeader(1);
        List<NodeId> stoppedNodes = stopsFollowers ? leader.getGroupMembers() : List.of(leader);
        receiver = _ -> new Answered(firstStatus);
        responseTimeMs = firstResponseTimeMs;
        addCharges("acme", 1, 100);
        simulator.runUntil(() -> requests.size() == DeliveryQueue.MAX_CONCURRENT_ATTEMPT_COUNT);
        receiver = _ -> new Answered(200);
        responseTimeMs = 30;

        stoppedNodes.forEach(hubs::stopNodeGracefully);
        simulator.runFor(Outbox.SHUTDOWN_TIMEOUT_MS + 500);
        assertThat(stoppedNodes).noneMatch(id -> simulator.getHost(id).isRunning());
        stoppedNodes.forEach(hubs::startNode);
        simulator.runFor(20_000);

        assertThat(listActions("done")).hasSize(100);
        assertThat(requests).hasSize(firstStatus == 200 ? 100 : 100 + DeliveryQueue.MAX_CONCURRENT_ATTEMPT_COUNT);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_000, 60_000})
    void deposedLeaderReportsItsSuccessesAfterAPartition(long partitionMs) {
        startChain(1, 0);
        NodeId leader = hubs.awaitLeader(1);
        responseTimeMs = 1_000;
        addCharges("acme", 1, 10);
        simulator.runUntil(() -> requests.size() == 10);

        simulator.getNetwork().isolate(leader::equals);
        simulator.runFor(partitionMs);
        simulator.getNetwork().healAll();
        simulator.runFor(20_000);

        assertThat(listActions("done")).hasSize(10);
        assertThat(requests).hasSize(10);
    }

    @Test
    void returningLeaderObeysARetryAfterThatAnotherLeaderReceived() {
        startChain(1, 0);
        NodeId firstLeader = hubs.awaitLeader(1);
        receiver = _ -> new Answered(429);
        addCharges("acme", 1, 1);
        simulator.runFor(20_000);
        simulator.getHost(firstLeader).pause();
        receiver = _ -> new Answered(429, 3_000_000, false);
        simulator.runFor(5_000);
        simulator.getHost(firstLeader).resume();
        simulator.runFor(5_000);
        requests.clear();

        for (NodeId leader = hubs.awaitLeader(1); !leader.equals(firstLeader); leader = hubs.awaitLeader(1)) {
            simulator.getHost(leader).crash();
            simulator.runFor(3_000);
            hubs.startNode(leader);
            simulator.runFor(3_000);
        }
        simulator.runFor(20_000);

        assertThat(requests).isEmpty();
    }

    @Test
    void refusedCredentialHoldsTheBacklogUntilItIsAccepted() {
        startChain(1, 0);
        receiver = _ -> new Answered(401);
        addCharges("acme", 1, 200);
        simulator.runFor(12 * DeliveryQueue.CREDENTIAL_PROBE_INTERVAL_MS);
        assertThat(listActions("pending")).hasSize(200);
        assertThat(requests).hasSizeLessThanOrEqualTo(DeliveryQueue.MAX_CONCURRENT_ATTEMPT_COUNT + 12);

        requests.clear();
        receiver = _ -> new Answered(200);
        simulator.runFor(2 * DeliveryQueue.CREDENTIAL_PROBE_INTERVAL_MS);

        assertThat(listActions("done")).hasSize(200);
        assertThat(requests).hasSize(200);
    }

    @Test
    void actionThatAlwaysGets401StopsNoOther() {
        startChain(1, 0);
        receiver = request -> new Answered(request.body().get("sequence").asInt() <= 5 ? 401 : 200);
        addCharges("acme", 1, 5);
        simulator.runFor(20_000);

        addCharges("acme", 6, 10);
        simulator.runFor(2 * DeliveryQueue.CREDENTIAL_PROBE_INTERVAL_MS);

        assertThat(listActions("done")).hasSize(10);
    }

    @Test
    void retryAfterPausesEveryActionOfTheReceiverAcrossAnElection() {
        startChain(1, 0);
        receiver = _ -> requests.size() == 1 ? new Answered(429, 60_000, false) : new Answered(200);
        addCharges("acme", 1, 1);
        simulator.runFor(1_000);
        addCharges("acme", 2, 1);
        simulator.runFor(20_000);
        crashLeaderAndKeepStoreConnected();
        simulator.runFor(35_000);
        assertThat(requests).hasSize(1);

        simulator.runFor(10_000);

        assertThat(listActions("done")).hasSize(2);
    }

    @Test
    void retryAfterOfAFailedActionAppliesAfterAnElection() {
        startChain(1, 0);
        receiver = _ -> requests.size() == 1 ? new Answered(403, 60_000, false) : new Answered(200);
        addCharges("acme", 1, 1);
        simulator.runFor(1_000);
        addCharges("acme", 2, 1);
        simulator.runFor(20_000);
        crashLeaderAndKeepStoreConnected();
        simulator.runFor(30_000);
        assertThat(requests).hasSize(1);

        simulator.runFor(15_000);

        assertThat(listActions("failed")).hasSize(1);
        assertThat(listActions("done")).hasSize(1);
    }

    @Test
    void retryAfterOfAResolvedActionAppliesAtNodesThatLoadASnapshot() {
        startChain(1, 0);
        receiver = _ -> requests.size() == 1 ? new Answered(403, 3_000_000, false) : new Answered(200);
        addCharges("acme", 1, 1);
        simulator.runFor(1_000);
        assertThat(changeOnlyAction("resolve", "{'state':'done'}")).isEqualTo(200);
        addCharges("acme", 2, 1);

        NodeId firstLeader = hubs.awaitLeader(1);
        for (NodeId node : firstLeader.getGroupMembers()) {
            if (!node.equals(firstLeader)) {
                hubs.stopNodeGracefully(node);
                simulator.runUntil(() -> !simulator.getHost(node).isRunning());
                hubs.startNode(node);
                simulator.runFor(3_000);
            }
        }
        crashLeaderAndKeepStoreConnected();
        simulator.runFor(60_000);

        assertThat(requests).hasSize(1);
    }

    @Test
    void compensationIsListedWhileTheRepositoryIsDownAndOnlyItsNoticeWaits() {
        causeOverrun(true);
        simulator.runFor(60_000);
        JsonNode compensation = hubs.get("/v1/compensations").body().at("/compensations/0");
        assertThat(compensation.get("quantity").asLong()).isEqualTo(3);
        assertThat(hubs.get("/v1/feed?consistency=stale").body().findValuesAsString("type"))
                .doesNotContain("compensation");
        assertThat(requests).isEmpty();

        hubs.repository.setDown(false);
        simulator.runFor(20_000);

        assertThat(requests).map(Request::body).containsExactly(compensation);
        assertThat(hubs.get("/v1/feed").body().findValuesAsString("type")).containsOnlyOnce("compensation");
    }

    @Test
    void compensationReachesTheWebhook() {
        causeOverrun(false);

        assertThat(requests).singleElement().satisfies(request -> {
            assertThat(request.url()).isEqualTo(WEBHOOK_URL);
            assertThat(request.body())
                    .isEqualTo(hubs.get("/v1/compensations").body().at("/compensations/0"));
            assertThat(request.body().get("quantity").asLong()).isEqualTo(3);
        });
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void requestThatIsDelayedAfterItsDeadlineCheckDoesNotRepeatARetriedCharge() {
        startChain(1, 0);
        List<Request> deliveredRequests = new ArrayList<>();
        receiver = request -> {
            simulator.schedule(60_000, () -> deliveredRequests.add(request));
            return TIMEOUT;
        };
        addCharges("acme", 1, 1);
        simulator.runFor(30_000);

        receiver = request -> {
            deliveredRequests.add(request);
            return new Answered(200);
        };
        changeOnlyAction("retry", "");
        simulator.runFor(60_000);

        assertThat(deliveredRequests).hasSize(1);
    }

    private void causeOverrun(boolean isRepositoryDown) {
        startChain(1, Long.MAX_VALUE);
        hubs.importProduct("toy", 0);
        hubs.adjustItem("toy", "a", "{'quantity':5,'reason':'launch','allocation':'even'}");
        simulator.getNetwork().isolate(store.id::equals);
        hubs.adjustItem("toy", "b", "{'quantity':-5,'reason':'count'}");
        hubs.repository.setDown(isRepositoryDown);
        store.beginNewEpoch();
        store.sell("toy", 3);
        simulator.getNetwork().healAll();
        simulator.runFor(3_000);
    }

    private void addCharges(String supplier, int firstSequence, int count) {
        store.getSession(1).reportFields(report -> {
            for (int sequence = firstSequence; sequence < firstSequence + count; sequence++) {
                report.addSupplierCharges(SupplierCharge.newBuilder()
                        .setPosition(sequence)
                        .setTill("7")
                        .setSequence(sequence)
                        .setSupplier(supplier)
                        .setAmount(100));
            }
        });
        simulator.runUntil(store.getSession(1)::isMerged);
    }

    /** A scripted store does not fail over, and the charges of a partitioned store wait. */
    private void crashLeaderAndKeepStoreConnected() {
        NodeId leader = hubs.awaitLeader(1);
        store.gatewayHub = leader.replica() % NodeId.REPLICA_COUNT + 1;
        simulator.getHost(leader).crash();
    }

    private List<JsonNode> listActions(String state) {
        return hubs.listAll("/v1/external-actions?limit=50&state=" + state, "external_actions");
    }

    private JsonNode getOnlyAction() {
        return hubs.get("/v1/external-actions").body().at("/external_actions/0");
    }

    private int changeOnlyAction(String verb, String body) {
        return hubs.send("POST", "/v1/external-actions/" + getOnlyAction().get("id") + "/" + verb, body)
                .status();
    }
}
