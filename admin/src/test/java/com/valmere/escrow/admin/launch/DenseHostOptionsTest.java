package com.valmere.escrow.admin.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.HostLayout;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DenseHostOptionsTest {
    private static final int STORE_COUNT = 3;
    private static final NodeId SHARED_HOST_NODE = NodeId.ofStore(1, 1);

    @TempDir
    Path root;

    /** The hubs and the first two replicas of each store share one host. Each third replica has its own. */
    @BeforeEach
    void createDeployment() throws IOException {
        List<NodeId> ids = new ArrayList<>(NodeId.ofHub(1, 1).getGroupMembers());
        for (int store = 1; store <= STORE_COUNT; store++) {
            ids.addAll(NodeId.ofStore(store, 1).getGroupMembers());
        }
        List<NodePlacement> nodes = new ArrayList<>();
        for (NodeId id : ids) {
            String host = id.role() == NodeId.Role.STORE && id.replica() == 3 ? "127.0.1." + id.group() : "127.0.0.1";
            nodes.add(NodePlacement.ofHost(id, 1, host, 2 * nodes.size() + 1, 2 * nodes.size() + 2));
        }
        new DeploymentDirectory(root)
                .create(new Deployment(new ChainSettings(1, STORE_COUNT, Timeouts.DEFAULT, null, null), nodes));
    }

    @Test
    void onlyAHostWithMoreThanTwoStoreNodesPerCoreDisablesTheOptimizingCompiler() {
        assertThat(createOptions(SHARED_HOST_NODE, 2)).contains("-XX:TieredStopAtLevel=1");
        assertThat(createOptions(SHARED_HOST_NODE, 3)).isEmpty();
        assertThat(createOptions(NodeId.ofStore(1, 3), 1)).isEmpty();
    }

    @Test
    void aRetiredNodeAndANodeWithoutADeploymentFileKeepTheDefaults() throws IOException {
        assertThat(createOptions(NodeId.ofStore(STORE_COUNT + 1, 1), 1)).isEmpty();

        Files.delete(root.resolve("deployment.json"));
        assertThat(createOptions(SHARED_HOST_NODE, 1)).isEmpty();
    }

    @Test
    void theStoresOfThreeDenseHostsPreferEachHostEqually(@TempDir Path otherRoot) throws IOException {
        List<String> hosts = List.of("a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3");
        DeploymentDirectory directory = new DeploymentDirectory(otherRoot);
        directory.create(new HostLayout(7100, List.of())
                .placeChain(new ChainSettings(1, 18, Timeouts.DEFAULT, null, null), List.of("hub"), hosts));

        List<Integer> storesOfHostsB = List.of(2, 5, 8, 11, 14, 17);
        List<Integer> expectedLeaders = List.of(1, 2, 3, 1, 2, 3);
        for (int i = 0; i < storesOfHostsB.size(); i++) {
            for (NodeId node : NodeId.ofStore(storesOfHostsB.get(i), 1).getGroupMembers()) {
                assertThat(DenseHostOptions.createJavaOptions(directory, node, 1))
                        .contains("-Descrow.preferred.leader=" + expectedLeaders.get(i));
            }
        }
    }

    private List<String> createOptions(NodeId node, int coreCount) {
        return DenseHostOptions.createJavaOptions(new DeploymentDirectory(root), node, coreCount);
    }
}
