package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A command completes its work on the other stores, and never reports success for a store that it cannot reach. */
@ExtendWith(ChainExtension.class)
class UnreachableStoreTest {
    @Test
    @DedicatedChain(storeCount = 2)
    void salvageRepairsTheOtherStoresAndFails(TestChain chain) throws IOException {
        chain.getCluster().killNodes(NodeId.ofStore(2, 1).getGroupMembers());
        chain.getHubs().fenceStore(1);

        assertThat(chain.runCommand("store", "salvage").requireFailure(1))
                .contains("data that was not examined, and that may hold operations which the hubs lack: 2");

        assertThat(Generations.getGeneration(chain.getHubs().getStore(1).mergedPosition()))
                .isPositive();
    }

    @Test
    @DedicatedChain(storeCount = 2)
    void retirementAfterAForcedOneFailsWhileTheStoreIsCutOff(TestChain chain) throws IOException {
        chain.partitionStore(2);
        chain.runCommand("store", "retire", "--store", 2, "--force").requireSuccess();

        assertThat(chain.runCommand("store", "retire", "--store", 2, "--timeout-s", 0)
                        .requireFailure(1))
                .contains("has not yet returned its slices and history");

        chain.runCommand("store", "retire", "--store", 2, "--lost").requireSuccess();
    }

    @Test
    @DedicatedChain(storeCount = 2)
    void forcedRetirementIsNamedUntilItsOperationsAreBooked(TestChain chain) throws IOException {
        chain.partitionStore(2);
        chain.getClient()
                .createStoreClient(2)
                .sendRequest(
                        "POST",
                        "/v1/deliveries",
                        Map.of("till", "t", "sequence", 1, "lines", List.of(Map.of("sku", "oolong", "quantity", 8))))
                .requireSuccess();
        chain.runCommand("store", "retire", "--store", 2, "--force").requireSuccess();
        assertFinding(chain, "store 2 was retired by force", "audit", "--timeout-s", 0);
        assertFinding(chain, "store 2 was retired by force", "store", "salvage");

        assertFinding(chain, "oolong", "store", "retire", "--store", 2, "--lost");
        assertFinding(chain, "oolong", "audit", "--timeout-s", 0);

        chain.getHubs().putItem("oolong", Map.of("name", "Oolong"));
        chain.runCommand("store", "retire", "--store", 2, "--lost").requireSuccess();
        assertThat(chain.getHubs().getItem("oolong").onHand()).isEqualTo(8);
        chain.runCommand("store", "retire", "--store", 2, "--timeout-s", 0).requireSuccess();
        chain.assertCleanAudit();
    }

    @Test
    @DedicatedChain(storeCount = 2)
    void retirementAbandonsNoPreservedLog(TestChain chain) throws IOException {
        NodeId node = NodeId.ofStore(2, 3);
        chain.getCluster().killNodes(List.of(node));
        Path markerFile = chain.getCluster()
                .getDirectory()
                .getDataDirectory(chain.getClient().getDeployment().getNode(node))
                .resolve("preserved/1.complete");
        Files.createDirectories(markerFile.getParent());
        Files.createFile(markerFile);

        assertThat(chain.runCommand("store", "retire", "--store", 2).requireFailure(1))
                .contains(node + " does not answer");

        chain.getCluster().startNodes(List.of(node));
        assertThat(chain.runCommand("store", "retire", "--store", 2, "--force").requireFailure(1))
                .contains(node + " preserves a log");
    }

    private static void assertFinding(TestChain chain, String expectedFinding, Object... arguments) throws IOException {
        var result = chain.runCommand(arguments);
        assertThat(result.output()).contains(expectedFinding);
        assertThat(result.exitCode()).isEqualTo(1);
    }
}
