package com.valmere.escrow.admin.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HubHeapLimitTest {
    private static final int SHARD_COUNT = 8;

    @Test
    void theHubNodesOfOneHostShareThreeQuartersOfItsMemory(@TempDir Path root) throws IOException {
        List<NodePlacement> nodes = new ArrayList<>();
        for (int shard = 1; shard <= SHARD_COUNT; shard++) {
            for (int hub = 1; hub <= NodeId.REPLICA_COUNT; hub++) {
                String host = hub == 3 ? "127.0.1." + shard : "127.0.0." + hub;
                nodes.add(NodePlacement.ofHost(NodeId.ofHub(hub, shard), hub, host, 2 * shard, 2 * shard + 1));
            }
        }
        DeploymentDirectory directory = new DeploymentDirectory(root);
        directory.create(
                new Deployment(new ChainSettings(SHARD_COUNT, SHARD_COUNT, Timeouts.DEFAULT, null, null), nodes));
        long budgetKib = HubHeapLimit.readHostMemoryKib() * 3 / 4;

        assertThat(HubHeapLimit.createJavaOption(directory, NodeId.ofHub(1, 2), 1))
                .endsWith("=" + budgetKib / SHARD_COUNT + "k");
        assertThat(HubHeapLimit.createJavaOption(directory, NodeId.ofHub(3, 2), 1))
                .endsWith("=" + budgetKib + "k");
        assertThat(HubHeapLimit.createJavaOption(directory, NodeId.ofHub(1, 2), SHARD_COUNT / 2))
                .endsWith("=" + budgetKib / 2 + "k");

        Files.delete(root.resolve("deployment.json"));
        assertThat(HubHeapLimit.createJavaOption(directory, NodeId.ofHub(3, 2), 1))
                .endsWith("=" + budgetKib / SHARD_COUNT + "k");
    }
}
