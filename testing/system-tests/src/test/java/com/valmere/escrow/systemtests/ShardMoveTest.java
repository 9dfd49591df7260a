package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.ChainWaits;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** {@code escrow shard move} in a local cluster. {@link ShardMoveRunbookTest} has the interruptions. */
@ExtendWith(ChainExtension.class)
class ShardMoveTest {
    @Test
    @DedicatedChain
    void aLeaderMovesAndReturnsWhileATillSells(TestChain chain) throws IOException {
        String sku = chain.createItem(1_000_000);
        NodeId node = chain.waitForLeader(NodeId.ofHub(1, 1));
        int saleCount;
        try (SalesLoad load = new SalesLoad(List.of(chain.createTill(1)), sku)) {
            for (String host : List.of("127.0.0.2", "127.0.0.1", "127.0.0.3")) {
                load.waitForProgress();
                assertThat(chain.runCommand("shard", "move", "--shard", 1, "--hub", node.replica(), "--to", host)
                                .requireSuccess())
                        .contains(node + " has moved to http://" + host);
            }
            load.waitForProgress();
            saleCount = load.stopTills().size();
        }
        chain.runCommand("cluster", "down").requireSuccess();
        chain.runCommand("cluster", "up", "--hub-rtt-ms", 1).requireSuccess();

        try (DeploymentClient client = chain.getCluster().openClient()) {
            assertThat(client.getDeployment().getNode(node).advertisedHost()).isEqualTo("127.0.0.3");
            new ChainWaits(client).waitUntilMerged(1);
            assertThat(client.createHubClient(node.replica()).streamOperations(1))
                    .hasSize(saleCount);
        }
        chain.assertCleanAudit();
    }

    @Test
    void badArgumentsChangeNothing(TestChain chain) {
        Map<String, String> expectedErrors = Map.of(
                "--shard 3 --hub 1 --to 127.0.0.2", "has no node hub-1-3",
                "--shard 0 --hub 1 --to 127.0.0.2", "'0' is not a number from 1",
                "--shard 1 --hub 4 --to 127.0.0.2", "'4' is not a number from 1 to 3",
                "--shard 1 --hub 1 --to 127.0.0.2:80", "is not a host name",
                "--shard 1 --hub 1 --to hub4", "must be an address from 127.0.0.1 to 127.0.0.254",
                "--shard 1 --hub 1", "Give --to HOST",
                "--shard 1 --hub 1 --to 127.0.0.2 --cancel", "--cancel takes no --to",
                "--shard 1 --hub 1 --cancel", "has no unfinished move");

        expectedErrors.forEach((arguments, expectedError) -> assertThat(
                        chain.runCommand((Object[]) ("shard move " + arguments).split(" "))
                                .requireFailure(2))
                .contains(expectedError));

        assertThat(chain.runCommand("shard", "move", "--shard", 1, "--hub", 1, "--to", "127.0.0.1")
                        .requireSuccess())
                .contains("is on 127.0.0.1 already");
        assertThat(chain.getDirectory()).isDirectoryNotContaining("glob:**/moves*");
        assertThat(chain.getDirectory().resolve("nodes")).isDirectoryNotContaining("glob:**.standby");
    }
}
