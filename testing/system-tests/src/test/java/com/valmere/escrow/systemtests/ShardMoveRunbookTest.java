package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.HttpClients;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.MoveFiles;
import com.valmere.escrow.admin.deployment.MovePlan;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.launch.NodeProcesses;
import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.node.move.MoveRequests;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.StartsChain;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Moves the replicas of one deployment of {@code escrow init}, in order. It has no proxy, so every node must learn each address. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@StartsChain
class ShardMoveRunbookTest extends RunbookFixture {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    @Test
    @Order(1)
    void aHostWithAnotherReplicaOrWithoutTheRepositoryIsRefused() throws IOException {
        assertThat(runMove(1, 1, "--to hub2").requireFailure(2)).contains("already runs a replica of shard 1");
        assertThat(runMove(1, 1, "--to remote.invalid").requireFailure(2)).contains("must both be loopback");
        assertThat(getMoveFiles().listPlans()).isEmpty();

        assertThat(runMove(1, 1, "--to hub5 --timeout-s 0").requireFailure(1)).contains("Repeat this command");
        assertThat(runMove(1, 2, "--to hub6").requireFailure(2)).contains("one replica at a time");
        installFiles(List.of("hub5"));
        hosts.runOnHosts(
                List.of("hub5"),
                "sed -i s,/mnt,/unmounted, /var/lib/escrow/nodes/hub-1-1/node.json\n" + readDeployStep(START_STEP));
        assertThat(runMove(1, 1, "--to hub5").requireFailure(1)).contains("cannot use the repository");

        assertThat(readReadinessStatus(NodeId.ofHub(1, 1))).isEqualTo(200);
        runMove(1, 1, "--cancel").requireSuccess();
        hosts.destroyHost("hub5");
    }

    @Test
    @Order(2)
    void aReplicaMovesWhileATillSellsAndNoLeaseIsLost() throws IOException {
        NodeId node = NodeId.ofHub(1, 1);
        ApiClient oldProcess = createClient(client.getDeployment().getNode(node));
        List<String> steps = readRunbook("Move a shard's replica");
        int saleCount;
        try (SalesLoad load = new SalesLoad(List.of(createTill(1)), SKU)) {
            load.waitForProgress();
            hosts.runAsOperator(steps.getFirst());
            startHost("hub4");
            assertThat(hosts.runAsOperator(steps.getLast())).contains("hub-1-1 has moved");
            load.waitForProgress();
            saleCount = load.stopTills().size();
        }
        reopenClient();
        waitUntilMerged(1);

        assertThat(client.createHubClient(1).streamOperations(1))
                .hasSize(saleCount)
                .allMatch(sale -> sale.required("mode").asString().equals("connected"));
        // A refill from the peers would have copied the ledger and the archive only after the old process had left.
        assertThat(hosts.getHostDirectory("hub4").resolve("logs/hub-1-1.log"))
                .content()
                .containsPattern("copied [1-9]\\d* bytes")
                .doesNotContain("it has no log", "is a copy");
        assertRetired(oldProcess);
        changeData(List.of("hub1"), "true");
        assertRetired(oldProcess);
        assertThat(hosts.runAsOperator(steps.getLast())).contains("already");
    }

    @Test
    @Order(3)
    void anOldProcessThatHasForgottenTheMoveRetires() throws IOException {
        NodePlacement oldNode = new DeploymentDirectory(hosts.getHostDirectory("hub1"))
                .readDeployment()
                .getNode(NodeId.ofHub(1, 1));
        Path learnedFile = hosts.getHostDirectory("hub1").resolve("nodes/hub-1-1/learned-moves.json");

        changeData(
                List.of("hub1"),
                "rm /var/lib/escrow/data/hub-1-1/move-* /var/lib/escrow/nodes/hub-1-1/learned-moves.json");

        assertRetired(createClient(oldNode));
        assertThat(learnedFile).exists();
        stopNode("hub1", "hub-1-1");
        assertChainSells();
    }

    @Test
    @Order(4)
    void aMoveIsCancelledOrRepeatedAfterItsSourceHasRetired() throws IOException {
        NodeId node = NodeId.ofHub(2, 1);
        try (SalesLoad load = new SalesLoad(List.of(createTill(1)), SKU)) {
            retireSource(node, "hub5");
            load.waitForProgress();
            assertThat(runMove(1, 2, "--cancel").requireSuccess()).contains("hub-2-1 stays");
            assertThat(readReadinessStatus(node)).isEqualTo(200);

            runMove(1, 2, "--to hub5 --prepare").requireSuccess();
            assertThat(runMove(1, 2, "--to hub5").requireFailure(1)).contains("files of an earlier move");
            hosts.killNodes("hub5");
            retireSource(node, "hub5");
            hosts.killNodes("hub5");
            stopNode("hub2", "hub-2-1");
            hosts.runOnHosts(List.of("hub5"), "systemctl start escrow.target");
            assertThat(runMove(1, 2, "--to hub5 --timeout-s 0").requireFailure(1))
                    .contains("add --lost");
            hosts.runOnHosts(List.of("hub2"), "systemctl start escrow.target");
            load.waitForProgress();
            load.stopTills();
        }

        // The store next finds hub 1's node at the only address that is still right, which it has learned without a
        // restart.
        signalStore("STOP");
        runMove(1, 2, "--to hub5").requireSuccess();
        stopNode("hub2", "hub-2-1");
    }

    @Test
    @Order(5)
    void aMoveIsRepeatedAfterItsCommitAndAPausedStoreLearnsOfIt() throws IOException {
        MovePlan plan = retireSource(NodeId.ofHub(3, 1), "hub6");
        getMoveFiles().commitPlan(plan);
        assertThat(runMove(1, 3, "--cancel").requireFailure(2)).contains("is committed");

        runMove(1, 3, "--to hub6").requireSuccess();
        stopNode("hub3", "hub-3-1");
        signalStore("CONT");

        reopenClient();
        assertChainSells();
        stopNode("hub4", "hub-1-1");
        createTill(1).sellItem(SKU, 1);
        long position = client.createStoreClient(1)
                .getJson("/v1/status")
                .required("position")
                .asLong();
        waitUntilAsserted(() -> assertThat(client.createHubClient(2).getStore(1).mergedPosition())
                .isGreaterThanOrEqualTo(position));
        hosts.runOnHosts(List.of("hub4"), "systemctl start escrow.target");
    }

    @Test
    @Order(6)
    void aLostHostsReplicaRefillsOnAnotherHost() throws IOException {
        hosts.destroyHost("hub1");
        runMove(2, 1, "--to hub4 --prepare").requireSuccess();
        startHost("hub4");

        runMove(2, 1, "--to hub4 --lost").requireSuccess();

        reopenClient();
        assertChainSells();
    }

    @Test
    @Order(7)
    void aStoreThatMissesTheMovesOfAllItsGatewaysLoadsTheirAddressesFromAFile() throws IOException {
        signalStore("STOP");
        for (int hub = 1; hub <= NodeId.REPLICA_COUNT; hub++) {
            runMove(1, hub, "--to hub" + hub + " --prepare").requireSuccess();
            startHost("hub" + hub);
            runMove(1, hub, "--to hub" + hub).requireSuccess();
            stopNode("hub" + (hub + NodeId.REPLICA_COUNT), "hub-" + hub + "-1");
        }
        signalStore("CONT");
        reopenClient();
        waitForMode(1, "partitioned");

        installFiles(STORE_1_HOSTS);

        assertChainSells();
    }

    @Test
    @Order(8)
    void certificatesAreExtendedAndTheMovedHubsAreRestored() throws IOException {
        hosts.runAsOperator("escrow credentials extend-certificates --dir chain\nescrow backup verify --dir chain");
        ItemDocument expected = recordWritesBeforeHubLoss();
        List<String> hubHosts = List.of("hub1", "hub2", "hub3", "hub4");
        for (String host : hubHosts) {
            hosts.destroyHost(host);
        }

        List<String> steps = readRunbook("Restore the hubs");
        hosts.runAsOperator(steps.getFirst());
        installFiles(hubHosts);
        hosts.runOnHosts(hubHosts, steps.get(1) + readDeployStep(START_STEP));

        assertRestoreIsComplete();
        assertWritesSurvivedHubLoss(expected);
    }

    /** The tests leave processes paused or stopped for the next one, and the last restarts every hub node. */
    @Override
    void restartAllNodes() {}

    /** Does what the command does up to its commit, as if it were killed there. */
    private MovePlan retireSource(NodeId node, String host) throws IOException {
        runMove(node.group(), node.replica(), "--to " + host + " --prepare").requireSuccess();
        startHost(host);
        MovePlan plan = getMoveFiles().findPlan(node).orElseThrow();
        ApiClient standby = createClient(plan.target());
        standby.sendRequest("POST", "/internal/move/copy", new MoveRequests.Copy(true, false))
                .requireSuccess();
        waitUntilAsserted(() -> assertThat(standby.getJson("/internal/move/copy")
                        .required("is_running")
                        .asBoolean())
                .isFalse());
        assertRetired(createClient(plan.source()));
        return plan;
    }

    private void assertRetired(ApiClient process) {
        waitUntilAsserted(() -> assertThatCode(() -> assertThat(
                                process.sendOnce("GET", "/v1/items/milk?consistency=stale", null, REQUEST_TIMEOUT)
                                        .toString())
                        .contains("503", "has moved"))
                .doesNotThrowAnyException());
    }

    private void assertChainSells() {
        waitForMode(1, "connected");
        createTill(1).sellItem(SKU, 1);
        waitUntilMerged(1);
        assertThat(hosts.runAsOperator("escrow audit --dir chain")).contains("Audit passed");
    }

    private CommandResult runMove(int shard, int hub, String options) {
        return hosts.runCommand("escrow shard move --dir chain --shard " + shard + " --hub " + hub + " " + options);
    }

    private void startHost(String host) {
        installFiles(List.of(host));
        hosts.runOnHosts(List.of(host), readDeployStep(START_STEP));
    }

    private void stopNode(String host, String node) {
        hosts.runOnHosts(List.of(host), "systemctl stop escrow.target --node " + node);
    }

    private void signalStore(String signalName) throws IOException {
        for (NodeId node : NodeId.ofStore(1, 1).getGroupMembers()) {
            new NodeProcesses(new DeploymentDirectory(hosts.getHostDirectory(STORE_1_HOSTS.get(node.replica() - 1))))
                    .sendSignal(client.getDeployment().getNode(node), signalName);
        }
    }

    private ApiClient createClient(NodePlacement process) {
        return new ApiClient(HttpClients.createDefault(), List.of(process.getUrl()), client.getAdminToken());
    }

    private MoveFiles getMoveFiles() {
        return new MoveFiles(hosts.getOperatorDirectory());
    }
}
