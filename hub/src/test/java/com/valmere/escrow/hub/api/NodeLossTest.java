package com.valmere.escrow.hub.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A read waits for an election, but not for the timeout of a request to a dead node. Times are virtual. */
class NodeLossTest {
    private final SimulatedHubs hubs = new SimulatedHubs(2, 1);
    private final NodeId leader = hubs.awaitLeader(1);

    @Test
    void aReadMovesToTheNewLeaderAsSoonAsItIsElected() {
        hubs.simulator.runFor(1_000);
        hubs.simulator.getHost(leader).crash();
        CompletableFuture<HttpResponse> response =
                hubs.sendAsync(NodeId.ofHub(leader.replica() % 3 + 1, 2), "GET", "/v1/stores", "");

        hubs.awaitLeader(1);
        hubs.simulator.runFor(400);

        assertThat(response).isCompletedWithValueMatching(answer -> answer.status() == 200);
    }

    @Test
    void storesAreListedWithoutWaitingForADeadNodeOfTheSameHub() {
        hubs.simulator.getHost(leader).crash();
        hubs.awaitLeader(1);
        NodeId sibling = NodeId.ofHub(leader.replica(), 2);
        hubs.send(sibling, "GET", "/v1/stores", "");

        for (int i = 0; i < 30; i++) {
            CompletableFuture<HttpResponse> response = hubs.sendAsync(sibling, "GET", "/v1/stores", "");
            hubs.simulator.runFor(300);
            assertThat(response).isCompletedWithValueMatching(answer -> answer.status() == 200);
        }
    }
}
