package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.CommandResult.runProcess;
import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.cluster.api.HubClient;
import com.valmere.escrow.cluster.api.Till;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The backup and restore procedure of docs/operations.md. */
@ExtendWith(ChainExtension.class)
class HubRestoreTest {
    private static final List<Integer> BACKED_UP_HUBS = List.of(1, 2);

    @Test
    @DedicatedChain
    void salesAfterTheBackupComeBackFromTheStore(TestChain chain, @TempDir Path backup) throws IOException {
        String sku = chain.createItem(1_000);
        String account = chain.createAccount(500, 1);
        Till till = chain.createTill(1);
        till.sellItem(sku, 5).requireSuccess();
        chain.waitUntilMerged(1);
        for (int hub : BACKED_UP_HUBS) {
            chain.getCluster().stopNodes(listNodes(List.of(hub)));
            listNodes(List.of(hub))
                    .forEach(node -> copyDirectory(getDataDirectory(chain, node), backup.resolve(node.toString())));
            chain.getCluster().startAll();
        }

        till.sellItem(sku, till.getSlice(sku)).requireSuccess();
        till.postOperation("/v1/sales", Map.of("lines", List.of(), "account", account, "redeem_points", 120))
                .requireSuccess();
        long position = till.postOperation("/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 900))
                .requireSuccess()
                .path("position")
                .asLong();
        chain.waitUntilMerged(1);
        waitUntilAsserted(() -> assertThat(chain.getSupplier().listCharges()).hasSize(1));
        HubClient.Item expected = chain.getHubs().getItem(sku);

        restoreHubs(chain, backup);
        for (int hub : TestChain.HUBS) {
            waitUntilAsserted(() ->
                    assertThat(chain.getHub(hub).getStore(1).archivedPosition()).isGreaterThanOrEqualTo(position));
        }
        chain.getCluster().stopNodes(NodeId.ofStore(1, 1).getGroupMembers());
        chain.runCommand("store", "rebuild", "--store", 1, "--discard-data").requireSuccess();

        assertThat(chain.getHubs().getItem(sku))
                .extracting(HubClient.Item::sold, HubClient.Item::onHand)
                .containsExactly(expected.sold(), expected.onHand());
        assertThat(chain.getHubs().getAccount(account).balance()).isEqualTo(380);
        waitUntilAsserted(() -> assertThat(chain.getHubs().streamList("/v1/external-actions", "external_actions"))
                .map(action -> action.path("state").asString())
                .containsExactly("done"));
        assertThat(chain.getSupplier().listCharges()).hasSize(1);
        till.sellItem(sku, 1).requireSuccess();
        chain.waitUntilMerged(1);
        chain.assertCleanAudit();
    }

    private static void restoreHubs(TestChain chain, Path backup) throws IOException {
        chain.getCluster().killNodes(listNodes(TestChain.HUBS));
        listNodes(TestChain.HUBS).forEach(node -> TestChain.deleteDirectory(getDataDirectory(chain, node)));
        List<NodeId> restoredNodes = listNodes(BACKED_UP_HUBS);
        restoredNodes.forEach(node -> copyDirectory(backup.resolve(node.toString()), getDataDirectory(chain, node)));
        String nodeList = restoredNodes.stream().map(NodeId::toString).collect(Collectors.joining(","));
        chain.runCommand("host", "trust", "--host", "127.0.0.1", "--node", nodeList)
                .requireSuccess();
        chain.getCluster().startNodes(listNodes(TestChain.HUBS));
    }

    private static List<NodeId> listNodes(List<Integer> hubs) {
        return hubs.stream()
                .flatMap(hub ->
                        IntStream.rangeClosed(1, TestChain.SHARD_COUNT).mapToObj(shard -> NodeId.ofHub(hub, shard)))
                .toList();
    }

    private static Path getDataDirectory(TestChain chain, NodeId node) {
        return chain.getCluster()
                .getDirectory()
                .getDataDirectory(chain.getClient().getDeployment().getNode(node));
    }

    private static void copyDirectory(Path source, Path target) {
        runProcess(new ProcessBuilder("cp", "-a", source.toString(), target.toString()))
                .requireSuccess();
    }
}
