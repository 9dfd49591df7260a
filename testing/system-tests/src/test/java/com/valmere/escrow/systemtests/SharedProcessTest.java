package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.node.DataDirectoryLock;
import com.valmere.escrow.node.IsolatedNode;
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
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Both nodes of a hub in one process. */
@ExtendWith(ChainExtension.class)
class SharedProcessTest {
    @Test
    @DedicatedChain
    void eachHubsProcessIsKilledAndRestartedWhileATillSells(TestChain chain) throws IOException {
        NodeFaults faults = new NodeFaults(chain);
        for (int hub : TestChain.HUBS) {
            shareProcess(chain, hub);
        }
        String sku = chain.createItem(1_000_000);
        List<Receipt> sales;
        try (SalesLoad load = new SalesLoad(List.of(chain.createTill(1)), sku)) {
            for (int hub : TestChain.HUBS) {
                load.waitForProgress();
                ProcessHandle process = getSharedProcess(chain, hub);
                process.destroyForcibly();
                waitUntilStopped(chain, hub);
                load.waitForProgress();
                chain.createItem(1);
                startSharedProcess(chain, hub).requireSuccess();
                faults.waitUntilReady(listNodes(hub));
            }
            load.waitForProgress();
            sales = load.stopTills();
        }

        chain.waitUntilMerged(1);
        for (int hub : TestChain.HUBS) {
            assertThat(chain.getHub(hub).streamOperations(1).map(Receipt::parse))
                    .containsExactlyInAnyOrderElementsOf(sales);
            assertThat(chain.getHub(hub).getItem(sku).sold()).isEqualTo(sales.size());
        }
        chain.assertCleanAudit();
    }

    @Test
    @DedicatedChain
    void oneNodeOfTheProcessStopsOrMovesAlone(TestChain chain) throws IOException {
        NodeFaults faults = new NodeFaults(chain);
        shareProcess(chain, 1);

        chain.runCommand("cluster", "stop", "hub-1-2").requireSuccess();

        assertThat(findPid(chain, NodeId.ofHub(1, 2))).isNull();
        faults.waitUntilReady(List.of(NodeId.ofHub(1, 1)));

        shareProcess(chain, 1);
        chain.runCommand("shard", "move", "--shard", 2, "--hub", 1, "--to", "127.0.0.2")
                .requireSuccess();

        faults.waitUntilReady(List.of(NodeId.ofHub(1, 1)));
        chain.assertCleanAudit();
    }

    @Test
    @DedicatedChain
    void aNodeThatHaltsOrCannotStartIsIsolatedAtTheNextStart(TestChain chain) throws IOException {
        NodeFaults faults = new NodeFaults(chain);
        NodeId faultyNode = NodeId.ofHub(1, 2);
        Path logFile = chain.getDirectory().resolve("logs", "hub-1.log");
        chain.getCluster().stopNodes(listNodes(1));

        try (var _ = new DataDirectoryLock(faults.getDataDirectory(faultyNode))) {
            assertThat(startSharedProcess(chain, 1).requireFailure(1))
                    .contains("is in use by another process", "the halt stops all nodes of this process");
            startSharedProcess(chain, 1).requireSuccess();
            faults.waitUntilReady(List.of(NodeId.ofHub(1, 1)));
            waitUntilAsserted(() -> assertThat(logFile)
                    .content()
                    .containsPattern("\"node\":\"hub-1-2\".*the child process exited with code 1"));
        }
        faults.waitUntilReady(listNodes(1));
        ProcessHandle parent = getSharedProcess(chain, 1);
        assertThat(parent.children()).hasSize(1);

        // The start needs the child's ports, so it also shows that the child has ended with its parent.
        parent.destroyForcibly();
        waitUntilStopped(chain, 1);
        startSharedProcess(chain, 1).requireSuccess();
        faults.waitUntilReady(listNodes(1));
        assertThat(getSharedProcess(chain, 1).children()).isEmpty();

        try (SalesLoad _ = new SalesLoad(List.of(chain.createTill(1)), chain.createItem(1_000_000))) {
            faults.refuseWrites(faultyNode);
        }
        assertThat(listNodes(1))
                .anyMatch(node -> Files.exists(IsolatedNode.getMarkerFile(
                        chain.getCluster().getDirectory().getConfigFile(node))));
        startSharedProcess(chain, 1).requireSuccess();
        faults.waitUntilReady(listNodes(1));
        List<ProcessHandle> children = getSharedProcess(chain, 1).children().toList();
        chain.assertCleanAudit();

        chain.getCluster().stopNodes(listNodes(1));
        assertThat(children).isNotEmpty().noneMatch(ProcessHandle::isAlive);
    }

    /** What the systemd unit escrow-node@hub-2 relies on. */
    @Test
    void aForegroundHubKeepsItsPidAndExitsCleanlyOnSigterm(TestChain chain) throws IOException, InterruptedException {
        chain.getCluster().stopNodes(listNodes(2));
        Path logFile = chain.getDirectory().resolve("logs", "foreground-hub.log");

        Process process = Distribution.buildCommand("node", "--dir", chain.getDirectory(), "hub-2")
                .redirectError(logFile.toFile())
                .start();
        try {
            new NodeFaults(chain).waitUntilReady(listNodes(2));
            assertThat(getSharedProcess(chain, 2).pid()).isEqualTo(process.pid());
            assertThat(chain.getClient()
                            .createNodeClient(NodeId.ofHub(2, 1))
                            .sendRequest("GET", "/metrics", null)
                            .getText())
                    .containsPattern("(?m)^escrow_process_nodes 2");
        } finally {
            process.toHandle().destroy();
        }

        assertThat(process.waitFor()).isZero();
        assertThat(logFile)
                .content()
                .containsPattern("\"node\":\"hub-2-1\".*connected to")
                .containsPattern("\"node\":\"hub-2-2\".*connected to")
                .containsPattern("\"node\":\"hub-2\".*stopped");
    }

    @Test
    void nodesThatCannotShareAProcessAreRefused(TestChain chain) {
        Map<String, String> expectedErrors = Map.of(
                "hub-1-1 hub-2-1", "only the nodes of one hub can share a process",
                "hub-1 store-1-1", "only the nodes of one hub can share a process",
                "hub-1-1 hub-1-3", "has no node hub-1-3",
                "hub-4", "a node id looks like");

        expectedErrors.forEach((names, expectedError) -> {
            ProcessBuilder command = Distribution.buildCommand("node", "--dir", chain.getDirectory());
            command.command().addAll(List.of(names.split(" ")));
            assertThat(CommandResult.runProcess(command).requireFailure(2)).contains(expectedError);
        });
    }

    private static List<NodeId> listNodes(int hub) {
        return List.of(NodeId.ofHub(hub, 1), NodeId.ofHub(hub, 2));
    }

    private static void shareProcess(TestChain chain, int hub) throws IOException {
        chain.getCluster().stopNodes(listNodes(hub));
        startSharedProcess(chain, hub).requireSuccess();
        new NodeFaults(chain).waitUntilReady(listNodes(hub));
        assertThat(getSharedProcess(chain, hub).isAlive()).isTrue();
    }

    private static CommandResult startSharedProcess(TestChain chain, int hub) {
        ProcessBuilder command = Distribution.buildCommand(
                "cluster", "start", "--dir", chain.getDirectory(), NodeId.ofHub(hub, 1), NodeId.ofHub(hub, 2));
        command.environment().put("ESCROW_HUB_PROCESSES", "shared");
        return CommandResult.runProcess(command);
    }

    /** Asserts that both nodes of {@code hub} have one process. */
    private static ProcessHandle getSharedProcess(TestChain chain, int hub) {
        Long pid = findPid(chain, NodeId.ofHub(hub, 1));
        assertThat(pid).isNotNull().isEqualTo(findPid(chain, NodeId.ofHub(hub, 2)));
        return ProcessHandle.of(Objects.requireNonNull(pid)).orElseThrow();
    }

    private static void waitUntilStopped(TestChain chain, int hub) {
        waitUntilAsserted(() -> assertThat(listNodes(hub)).allMatch(node -> findPid(chain, node) == null));
    }

    private static @Nullable Long findPid(TestChain chain, NodeId node) {
        return chain.getCluster().getStatuses(chain.getClient()).stream()
                .filter(status -> status.id().equals(node.toString()))
                .findFirst()
                .orElseThrow()
                .pid();
    }
}
