package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.NodeFaults;
import com.valmere.escrow.systemtests.harness.Receipt;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A hung disk returns no error, so only timeouts can detect it. */
@ExtendWith(ChainExtension.class)
@EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
class HungDiskTest {
    private static final int STORE = 1;
    private static final NodeId GATEWAY = NodeId.ofHub(1, Keys.getHomeShard(STORE, TestChain.SHARD_COUNT));
    private static final List<NodeId> FAULTY_NODES = List.of(GATEWAY, NodeId.ofStore(STORE, 3));

    @TempDir
    private Path directory;

    @Test
    @DedicatedChain
    void nodesWithAHungDiskAreNotReadyAndSalesReachTheOtherHubs(TestChain chain) throws IOException {
        NodeFaults faults = new NodeFaults(chain);
        Path flagFile = directory.resolve("hung");
        restartWithFaultyDisks(chain, flagFile);
        faults.waitUntilReady(FAULTY_NODES);
        String sku = chain.createItem(10_000_000);
        waitUntilAsserted(() -> assertThat(readGatewayHub(chain)).isEqualTo(GATEWAY.replica()));
        SalesLoad load = new SalesLoad(List.of(chain.createTill(STORE)), sku);

        Files.createFile(flagFile);
        waitUntilAsserted(() -> assertThat(FAULTY_NODES).noneMatch(faults::isReady));
        load.waitForProgress();
        List<Receipt> sales = load.stopTills();

        for (NodeId peer : GATEWAY.getPeers()) {
            HubClient hub = chain.getHub(peer.replica());
            waitUntilAsserted(() -> {
                assertThat(hub.getItem(sku).sold()).isEqualTo(sales.size());
                assertThat(hub.getStore(STORE).isArchived()).isTrue();
            });
            assertThat(hub.streamOperations(STORE)
                            .map(sale -> sale.required("position").longValue()))
                    .containsAll(sales.stream().map(Receipt::position).toList());
        }
        assertThat(FAULTY_NODES).noneMatch(faults::isReady);

        Files.delete(flagFile);
        faults.waitUntilReady(FAULTY_NODES);
        chain.assertCleanAudit();
    }

    private void restartWithFaultyDisks(TestChain chain, Path flagFile) throws IOException {
        assumeTrue(
                CommandResult.runProcess(new ProcessBuilder("sh", "-c", "command -v cc"))
                                .exitCode()
                        == 0,
                "a hung disk needs a C compiler");
        String library = directory.resolve("hung-disk.so").toString();
        CommandResult.runProcess(
                        new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library, "src/test/resources/hung-disk.c"))
                .requireSuccess();
        chain.getCluster().killNodes(FAULTY_NODES);
        for (NodeId node : FAULTY_NODES) {
            String host = chain.getClient().getDeployment().getNode(node).advertisedHost();
            ProcessBuilder command = Distribution.buildCommand(
                    "host", "start", "--dir", chain.getDirectory(), "--host", host, "--node", node);
            command.environment().putAll(Map.of("LD_PRELOAD", library, "HUNG_DISK_FLAG", flagFile.toString()));
            CommandResult.runProcess(command).requireSuccess();
        }
    }

    private static int readGatewayHub(TestChain chain) {
        return chain.getHubs()
                .streamList("/v1/links", "links")
                .filter(link -> link.required("store").asInt() == STORE)
                .findFirst()
                .orElseThrow()
                .path("gateway_hub")
                .asInt(0);
    }
}
