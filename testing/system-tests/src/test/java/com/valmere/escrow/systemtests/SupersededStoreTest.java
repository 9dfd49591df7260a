package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.NodeFaults;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(ChainExtension.class)
class SupersededStoreTest {
    @Test
    @DedicatedChain
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void commandsFailWithTheNextStepUntilAnOldCopyIsSalvaged(TestChain chain, @TempDir Path backups)
            throws IOException {
        List<NodeId> nodes = NodeId.ofStore(1, 1).getGroupMembers();
        NodeFaults faults = new NodeFaults(chain);
        String sku = chain.createItem(900);
        chain.getCluster().killNodes(nodes);
        for (NodeId node : nodes) {
            faults.copyDirectory(faults.getDataDirectory(node), backups.resolve(node.toString()));
        }
        assertThat(chain.runCommand("store", "salvage").requireFailure(1)).contains("not examined");
        chain.getCluster().startAll();
        chain.createTill(1).sellItem(sku, 1);
        chain.waitUntilMerged(1);
        chain.getCluster().killNodes(nodes);
        for (NodeId node : nodes) {
            TestChain.deleteDirectory(faults.getDataDirectory(node));
            faults.copyDirectory(backups.resolve(node.toString()), faults.getDataDirectory(node));
            chain.runCommand("host", "trust", "--host", "127.0.0.1", "--node", node)
                    .requireSuccess();
        }

        assertThat(chain.runCommand("cluster", "up").requireFailure(1))
                .contains("store 1 is superseded", "escrow store salvage");

        chain.runCommand("store", "salvage").requireSuccess();
        chain.runCommand("cluster", "up").requireSuccess();
    }
}
