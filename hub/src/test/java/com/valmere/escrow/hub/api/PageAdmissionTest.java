package com.valmere.escrow.hub.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageAdmissionTest {
    private final SimulatedHubs hubs = new SimulatedHubs(2, 1);
    private final NodeId leader = hubs.awaitLeader(1);

    @ParameterizedTest
    @ValueSource(strings = {"/v1/items?", "/v1/balances?consistency=stale&", "/v1/external-actions?"})
    void refusesTheExcessOfLargePagesAndThenRecovers(String path) {
        assertThat(readConcurrently(path + "limit=10000", 500)).containsOnly(200, 429);
        assertThat(readConcurrently(path + "limit=10000", 60)).containsOnly(200);
    }

    @Test
    void servesManySmallPages() {
        assertThat(readConcurrently("/v1/items?limit=10", 500)).containsOnly(200);
    }

    @Test
    void aStaleReadDoesNotWaitForReadsThatLackAQuorum() {
        hubs.simulator.runFor(1_000);
        hubs.simulator.getNetwork().isolate(node -> node.replica() == leader.replica());
        for (int i = 0; i < 4; i++) {
            hubs.sendAsync(leader, "GET", "/v1/items?limit=10000", "");
        }

        CompletableFuture<HttpResponse> response = hubs.sendAsync(leader, "GET", "/v1/items?consistency=stale", "");
        hubs.simulator.runFor(1_000);

        assertThat(response).isCompletedWithValueMatching(answer -> answer.status() == 200);
    }

    private List<Integer> readConcurrently(String target, int requestCount) {
        hubs.simulator.runFor(1_000);
        List<CompletableFuture<HttpResponse>> responses = Stream.generate(
                        () -> hubs.sendAsync(leader, "GET", target, ""))
                .limit(requestCount)
                .toList();
        return responses.stream()
                .map(response -> hubs.simulator.await(response).status())
                .toList();
    }
}
