package com.valmere.escrow.systemtests.harness;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;

/** Waits for states of the deployment that {@code client} reaches, local or not. */
public record ChainWaits(DeploymentClient client) {
    /** Waits until the store's leader reports {@code mode}. */
    public void waitForMode(int store, String mode) {
        waitUntilAsserted(() -> assertThat(
                        getStoreLeader(store).getJson("/v1/status").path("mode").asString())
                .as("mode of store %d", store)
                .isEqualTo(mode));
    }

    /** Waits until every hub has merged and archived all that {@code store} has recorded so far. */
    public void waitUntilMerged(int store) {
        long position =
                getStoreLeader(store).getJson("/v1/status").required("position").asLong();
        for (int hub : TestChain.HUBS) {
            waitUntilAsserted(() -> {
                HubClient.Store view = client.createHubClient(hub).getStore(store);
                assertThat(Math.min(view.mergedPosition(), view.archivedPosition()))
                        .as("%s at hub %d", view, hub)
                        .isGreaterThanOrEqualTo(position);
            });
        }
    }

    /** Waits until exactly one running node of the Raft group of {@code member} leads, and returns it. */
    public NodeId waitForLeader(NodeId member) {
        List<NodeId> leaders = new ArrayList<>();
        waitUntilAsserted(() -> {
            leaders.clear();
            member.getGroupMembers().stream().filter(this::isLeader).forEach(leaders::add);
            assertThat(leaders).as("leaders of the group of %s", member).hasSize(1);
        });
        return leaders.getFirst();
    }

    private ApiClient getStoreLeader(int store) {
        return client.createNodeClient(waitForLeader(NodeId.ofStore(store, 1)));
    }

    private boolean isLeader(NodeId node) {
        return client.probeStatus(client.getDeployment().getNode(node))
                .filter(status -> status.path("is_leader").asBoolean())
                .isPresent();
    }
}
