package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LeaderBalanceTest extends ChainFixture {
    private static final NodeId PREFERRED_NODE = NodeId.ofHub(2, 2);
    private static final long BALANCE_TIME_MS = 130_000;

    @Test
    void eachShardReturnsToItsOwnHubWithoutFailingAWrite() {
        List<NodeId> preferredNodes = List.of(NodeId.ofHub(1, 1), PREFERRED_NODE);
        preferredNodes.forEach(this::restartAsFollower);

        for (long endTimeMs = simulator.getTimeMs() + BALANCE_TIME_MS; simulator.getTimeMs() < endTimeMs; ) {
            byte[] body = "{\"roaming_allowance_cap\":900}".getBytes(StandardCharsets.UTF_8);
            var response = simulator.getHost(NodeId.ofHub(3, 1)).sendRequest("PUT", "/v1/settings", Map.of(), body);
            assertThat(simulator.await(response).status()).isEqualTo(200);
        }

        assertThat(preferredNodes).allMatch(this::isLeader);
    }

    @Test
    void aNodeThatKeepsPausingGetsNoLeadership() {
        restartAsFollower(PREFERRED_NODE);

        for (long elapsedMs = 0; elapsedMs < BALANCE_TIME_MS; elapsedMs += 10_000) {
            simulator.getHost(PREFERRED_NODE).pause();
            sellItems(1, 1);
            simulator.runFor(2_000);
            simulator.getHost(PREFERRED_NODE).resume();
            simulator.runFor(8_000);
            assertThat(isLeader(PREFERRED_NODE)).isFalse();
        }
    }

    private void restartAsFollower(NodeId node) {
        simulator.getHost(node).crash();
        simulator.runFor(3_000);
        cluster.startNode(node);
        simulator.runFor(3_000);
        assertThat(isLeader(node)).isFalse();
    }

    private boolean isLeader(NodeId node) {
        return client.await(Request.ofGet(List.of(node), "/v1/status"))
                .required("is_leader")
                .asBoolean();
    }
}
