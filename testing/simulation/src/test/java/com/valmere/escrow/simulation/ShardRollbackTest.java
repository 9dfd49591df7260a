package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of the fault in {@link ShardForkTest}, if no operator restores the shards. */
class ShardRollbackTest extends SalvageFixture {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void storeReconnectsAfterARollbackOfLessThanOneUpload() {
        rollBackShards(() -> {
            sellItems(1, 1);
            Request read = Request.ofGet(HUB_NODES.subList(0, 1), "/v1/items/apple?consistency=stale");
            while (client.await(read).get("sold").asLong() == 0) {
                simulator.runFor(1);
            }
            simulator.runFor(100);
        });
        simulator.runFor(4 * SETTLE_TIME_MS);

        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/status"))
                        .get("mode")
                        .asString())
                .as(
                        "mode, with escrow_backup_superseded %s",
                        listHubNodes().stream()
                                .map(node -> simulator.getHost(node).readGauge("escrow_backup_superseded"))
                                .toList())
                .isEqualTo("connected");
        assertRecovered(1);
    }

    @Test
    @WithoutRepository
    @ExpectedToFail(withExceptions = AssertionError.class)
    void auditNamesALostAdjustment() {
        rollBackShards(() -> {
            adjustItem("shipment");
            simulator.runFor(2_000);
        });

        assertThat(callHub("GET", "/v1/items/apple", null).get("on_hand").asLong())
                .satisfiesAnyOf(
                        onHand -> assertThat(onHand).isEqualTo(9_001),
                        _ -> assertThat(runAudit("").toString()).contains("apple", "shipment"));
    }

    /** Runs {@code lostBranch} while hub 3 is down, and rolls hub 2 back to before it. Hub 1 restarts last. */
    private void rollBackShards(Runnable lostBranch) {
        listNodesOfHub(3).forEach(node -> simulator.getHost(node).losePower());
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> snapshots = new HashMap<>();
        for (NodeId node : listNodesOfHub(2)) {
            snapshots.put(node, simulator.getHost(node).getDisk().copyBlockDevice());
        }
        lostBranch.run();
        listHubNodes().forEach(node -> simulator.getHost(node).losePower());
        listHubNodes().forEach(simulator.getNetwork()::resetConnections);
        listNodesOfHub(2).forEach(node -> simulator.getHost(node).replaceDisk(snapshots.get(node)));
        for (int hub : List.of(2, 3, 1)) {
            listNodesOfHub(hub).forEach(cluster::startNode);
            simulator.runFor(SETTLE_TIME_MS);
        }
    }

    private List<NodeId> listNodesOfHub(int hub) {
        return listHubNodes().stream().filter(node -> node.replica() == hub).toList();
    }
}
