package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Moves a running chain's backup to a real S3 server, and restores its hubs from there. */
@ExtendWith(ChainExtension.class)
class S3BackupTest {
    @Test
    @DedicatedChain
    void theHubsAreRestoredFromABucket(TestChain chain, @TempDir Path directory) throws Exception {
        try (SeaweedServer server = new SeaweedServer(directory)) {
            BackupLocation location = server.getLocation("chain");
            Till till = chain.createTill(1);
            String earlierSku = chain.createItem(100);
            till.sellItem(earlierSku, 3);

            chain.runCommand(
                            "backup",
                            "enable",
                            "--url",
                            location.url(),
                            "--backup-credential-file",
                            location.credentialFile())
                    .requireSuccess();
            String laterSku = chain.createItem(50);
            till.sellItem(laterSku, 2);
            List<NodePlacement> nodes = chain.getClient().getDeployment().getNodes(NodeId.Role.HUB);
            chain.getCluster().killNodes(nodes.stream().map(NodePlacement::id).toList());
            nodes.forEach(node ->
                    TestChain.deleteDirectory(chain.getCluster().getDirectory().getDataDirectory(node)));
            TestChain.deleteDirectory(chain.getDirectory().resolve("backup"));
            chain.runCommand("cluster", "restore").requireSuccess();

            chain.waitUntilMerged(1);
            assertThat(chain.getHubs().getItem(earlierSku).onHand()).isEqualTo(97);
            assertThat(chain.getHubs().getItem(laterSku).onHand()).isEqualTo(48);
            chain.runCommand("backup", "verify").requireSuccess();
            chain.assertCleanAudit();
        }
    }
}
