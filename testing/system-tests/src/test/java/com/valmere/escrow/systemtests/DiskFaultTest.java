package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.NodeFaults;
import com.valmere.escrow.systemtests.harness.Receipt;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * Crashes and disk faults at store and hub nodes, while the tills of stores 1 and 2 sell. After each test, every hub
 * holds each acknowledged sale exactly once.
 */
@ExtendWith(ChainExtension.class)
class DiskFaultTest {
    private static final List<Integer> STORES = List.of(1, 2);
    private static final NodeId STORE_MEMBER = NodeId.ofStore(1, 1);
    /** Several times the longest election timeout. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(3);

    private interface Damage {
        void damageNode(NodeId node) throws IOException;
    }

    private TestChain chain;
    private LocalCluster cluster;
    private NodeFaults faults;
    private String sku;
    private List<Till> tills;
    private SalesLoad load;

    @BeforeEach
    void startLoad(TestChain runningChain) {
        chain = runningChain;
        cluster = chain.getCluster();
        faults = new NodeFaults(chain);
        sku = chain.createItem(10_000_000);
        tills = STORES.stream().map(chain::createTill).toList();
        load = new SalesLoad(tills, sku);
        waitForProgress();
    }

    @AfterEach
    void assertEachSaleIsAtEveryHubOnce() {
        List<Receipt> sales = load.stopTills();
        STORES.forEach(chain::waitUntilMerged);
        Set<String> tillNames = tills.stream().map(Till::getName).collect(Collectors.toSet());
        for (int hub : TestChain.HUBS) {
            HubClient client = chain.getHub(hub);
            assertThat(client.getItem(sku).sold()).isEqualTo(sales.size());
            assertThat(STORES.stream()
                            .flatMap(client::streamOperations)
                            .map(Receipt::parse)
                            .filter(sale -> tillNames.contains(sale.till())))
                    .containsExactlyInAnyOrderElementsOf(sales);
        }
        chain.assertCleanAudit();
    }

    @Test
    void leadersRecoverFromAPauseAFullDiskAndADamagedLog() throws IOException {
        List<NodeId> paused = getLeaders();
        String otherSku = chain.createItem(1_000);
        pauseNodes(paused);
        List<NodeId> successors = getLeaders();
        assertThat(successors).doesNotContainAnyElementsOf(paused);
        Till otherTill = chain.createTill(successors.getFirst().group());
        chain.getClient()
                .createNodeClient(successors.getFirst())
                .sendRequest(
                        "POST",
                        "/v1/sales",
                        otherTill.createBody(Map.of("lines", List.of(Till.createLine(otherSku, 1)))))
                .requireSuccess();
        otherTill.sellItem(otherSku, 1);
        for (NodeId node : paused) {
            cluster.resumeNode(node);
        }
        faults.waitUntilReady(paused);
        waitForProgress();

        List<NodeId> halted = getLeaders();
        for (NodeId node : halted) {
            faults.refuseWrites(node);
        }
        waitForProgress();
        restartNodes(halted, faults::tearLogTail);

        restartNodes(
                getLeaders(),
                node -> faults.flipBit(
                        faults.findFiles(node, "raft-log", "*.log").getFirst()));
    }

    @Test
    void damagedSnapshotsAreReplacedFromPeers() throws IOException {
        List<NodeId> nodes = getLeaders();

        // A peer takes a snapshot for the first repair, so that there is an image to damage afterwards.
        restartNodes(
                nodes, node -> Files.writeString(faults.getDataDirectory(node).resolve("snapshot/manifest"), "?"));
        restartNodes(
                nodes,
                node -> faults.flipBit(
                        faults.findFiles(node, "snapshot", "*.zst").getFirst()));

        NodeId storeNode = nodes.getFirst();
        cluster.killNodes(List.of(storeNode));
        Path eventLog = faults.findFiles(storeNode, "state", "*").getFirst();
        byte[] intactBytes = Files.readAllBytes(eventLog);
        restartNodes(List.of(storeNode), _ -> faults.flipBit(eventLog));
        waitUntilAsserted(() -> assertThat(Files.readAllBytes(eventLog)).startsWith(intactBytes));
    }

    @Test
    void aMajorityResumesAfterAChown() throws IOException {
        List<NodeId> nodes = getPeers(STORE_MEMBER);
        cluster.killNodes(nodes);
        for (NodeId node : nodes) {
            try (Stream<Path> paths = Files.walk(faults.getDataDirectory(node))) {
                for (Path path : paths.toList()) {
                    Files.setOwner(path, Files.getOwner(path));
                }
            }
        }

        cluster.startNodes(nodes);

        faults.waitUntilReady(nodes);
        waitForProgress();
    }

    @Test
    void aLostHubAndAnEmptyStoreNodeAreRebuilt() throws IOException {
        List<NodeId> nodes = List.of(NodeId.ofHub(1, 1), NodeId.ofHub(1, 2), chain.waitForLeader(STORE_MEMBER));

        restartNodes(nodes, node -> TestChain.deleteDirectory(faults.getDataDirectory(node)));

        // The rebuilt nodes must vote and store entries for the groups to go on.
        List<NodeId> peers =
                nodes.stream().map(node -> getPeers(node).getFirst()).toList();
        cluster.killNodes(peers);
        waitForProgress();
        cluster.startNodes(peers);
    }

    @Test
    void aNodeWithAnOldDirectoryWaitsForTheOnlyCompleteLog(@TempDir Path backups) throws IOException {
        List<NodeId> nodesA = getLeaders();
        List<NodeId> nodesB =
                nodesA.stream().map(node -> getPeers(node).getFirst()).toList();
        List<NodeId> nodesC =
                nodesA.stream().map(node -> getPeers(node).getLast()).toList();
        for (NodeId node : nodesB) {
            cluster.pauseNode(node);
            faults.copyDirectory(faults.getDataDirectory(node), backups.resolve(node.toString()));
            cluster.resumeNode(node);
        }
        cluster.killNodes(nodesC);
        waitForProgress();
        cluster.killNodes(nodesB);
        // Paused until the others listen, because a till stops retrying when no node accepts its connection.
        pauseNodes(nodesA);

        // The store's copy goes over the existing files, and the shard's into an empty directory.
        TestChain.deleteDirectory(faults.getDataDirectory(nodesB.getLast()));
        for (NodeId node : nodesB) {
            faults.copyDirectory(backups.resolve(node.toString()), faults.getDataDirectory(node));
        }
        cluster.startNodes(nodesB);
        cluster.startNodes(nodesC);
        faults.waitUntilListening(nodesB);
        faults.waitUntilListening(nodesC);
        cluster.killNodes(nodesA);
        Polling.sleep(OBSERVATION_TIME);

        assertThat(nodesB).noneMatch(faults::isReady);
        assertThat(nodesC).noneMatch(faults::isReady);
        cluster.startNodes(nodesA);
        faults.waitUntilReady(nodesB);
        waitForProgress();
    }

    /** Waits until the stores and the item's shard have committed more sales. */
    private void waitForProgress() {
        HubClient hub = chain.getHub(getLeaders().getLast().replica());
        long soldCount = hub.getItem(sku).sold();
        load.waitForProgress();
        waitUntilAsserted(() -> assertThat(hub.getItem(sku).sold()).isGreaterThan(soldCount));
    }

    /** Returns the leaders of store 1 and of the shard that commits the sales of the item. */
    private List<NodeId> getLeaders() {
        return List.of(
                chain.waitForLeader(STORE_MEMBER),
                chain.waitForLeader(NodeId.ofHub(1, Skus.getShard(sku, TestChain.SHARD_COUNT))));
    }

    private void pauseNodes(List<NodeId> nodes) throws IOException {
        for (NodeId node : nodes) {
            cluster.pauseNode(node);
        }
    }

    private void restartNodes(List<NodeId> nodes, Damage damage) throws IOException {
        cluster.killNodes(nodes);
        for (NodeId node : nodes) {
            damage.damageNode(node);
        }
        waitForProgress();
        cluster.startNodes(nodes);
        faults.waitUntilReady(nodes);
    }

    private static List<NodeId> getPeers(NodeId node) {
        return node.getGroupMembers().stream()
                .filter(peer -> !peer.equals(node))
                .toList();
    }
}
