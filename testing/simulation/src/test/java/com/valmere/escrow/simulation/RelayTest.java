package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayTest extends OrderFixture {
    @Test
    void everyHubNodeReturnsTheStoresOutcome() {
        Object order =
                createWrite(1, "/v1/sales", createFields(4, "order", true)).body();
        Map<String, ?> identity = Map.of("till", "t", "sequence", lastSequence);
        byte[] receipt =
                relayWrite(HUB_NODES.getFirst(), "/v1/stores/1/sales", order).body();

        for (NodeId node : listHubNodes()) {
            HttpResponse replay = relayWrite(node, "/v1/stores/1/sales", order);
            assertThat(replay.status()).isEqualTo(201);
            assertThat(replay.body()).isEqualTo(receipt);
            assertThat(replay.headers()).containsEntry("Idempotent-Replayed", "true");
        }
        assertProblem(relaySale(1, createOrder(2)), 409, "insufficient_stock");
        assertStoreItem(1, 4);
        callHub(
                "POST",
                "/v1/stores/1/voids",
                createWrite(1, "/v1/voids", Map.of("original", identity)).body());
        assertStock(5, 0);
    }

    @Test
    void aCutOffStoreIsUnreachableAtOnce() {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        long startTimeMs = simulator.getTimeMs();

        assertProblem(relaySale(1, createOrder(4)), 503, "store_unreachable");

        assertThat(simulator.getTimeMs() - startTimeMs).isLessThan(500);
        cut.heal();
        assertStock(5, 0);
    }

    @Test
    void aLostReplyIsAnUnknownOutcomeAndItsRetryAReplay() {
        Object order = createOrder(4);
        SimulatedNetwork.Cut filter = simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> !isStore(sender, 1) || channel != Channel.STORE_RELAY);

        assertProblem(relaySale(1, order), 503, "outcome_unknown");
        filter.heal();

        assertThat(relaySale(1, order).headers()).containsEntry("Idempotent-Replayed", "true");
        assertStock(1, 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8, 10, 14})
    void aReplacementAcrossALeadersCrashIsAppliedOnce(int crashDelayMs) {
        Object edit = createWrite(1, "/v1/sales", createFields(5, "order", true, "replaces", placeOrder(4)))
                .body();
        SimulatedHost leader = findStoreLeader();
        CompletableFuture<HttpResponse> response = simulator
                .getHost(HUB_NODES.getFirst())
                .sendPost("/v1/stores/1/sales", Json.MAPPER.writeValueAsString(edit));
        simulator.runFor(crashDelayMs);

        leader.crash();

        assertThat(simulator.await(response).status()).isEqualTo(201);
        cluster.startNode(leader.getId());
        assertStock(0, 5);
    }

    @Test
    void theRelayFollowsAStoreToAnotherHub() {
        List<NodeId> lostNodes =
                listHubNodes().stream().filter(node -> node.replica() == 1).toList();
        lostNodes.forEach(node -> simulator.getHost(node).losePower());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(relayWrite(HUB_NODES.getLast(), "/v1/stores/1/sales", createOrder(4))
                        .status())
                .isEqualTo(201);
    }

    @Test
    void badInputChangesNothing() {
        assertProblem(relaySale(99, createOrder(1)), 404, "unknown_store");
        assertProblem(relaySale(1, createOrder(0)), 400, "invalid_field");
        assertProblem(relaySale(1, Map.of("reference", "x".repeat(1 << 20))), 413, "body_too_large");
        assertStock(5, 0);
    }

    private Object createOrder(long quantity) {
        return createWrite(1, "/v1/sales", createFields(quantity, "order", true))
                .body();
    }

    private HttpResponse relaySale(int store, Object body) {
        return relayWrite(HUB_NODES.getFirst(), "/v1/stores/" + store + "/sales", body);
    }

    private HttpResponse relayWrite(NodeId node, String path, Object body) {
        return simulator.await(simulator.getHost(node).sendPost(path, Json.MAPPER.writeValueAsString(body)));
    }

    private static void assertProblem(HttpResponse response, int expectedStatus, String expectedCode) {
        assertThat(Json.MAPPER.readTree(response.body()).path("code").asString())
                .isEqualTo(expectedCode);
        assertThat(response.status()).isEqualTo(expectedStatus);
    }
}
