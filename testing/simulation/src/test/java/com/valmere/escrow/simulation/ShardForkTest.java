package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The only two nodes of each shard that have merged a sale lose power, one just after the commit, and the other is rolled back. */
class ShardForkTest extends SalvageFixture {
    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 2_000})
    void theStoreStillHasTheSale(int powerLossDelayMs) {
        forkShards(() -> sellUntilMerged(powerLossDelayMs));

        assertRecovered(1);
    }

    @Test
    void storeReconnectsAfterARollbackOfLessThanOneUpload() {
        rollBackShards(2, () -> sellUntilMerged(100), () -> {});
        simulator.runFor(4 * SETTLE_TIME_MS);

        assertThat(isSuperseded()).isFalse();
        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/status"))
                        .get("mode")
                        .asString())
                .isEqualTo("connected");
        assertThat(callHub("GET", "/v1/backup", null).get("shards"))
                .anyMatch(shard -> shard.get("incarnation").asLong() > 0)
                .noneMatch(shard -> shard.get("awaits_finish_restore").asBoolean());
        assertRecovered(1);
    }

    @Test
    void anAdjustmentJustBeforeThePowerLossSurvives() {
        forkShards(() -> adjustItem("shipment"));

        assertAdjustmentSurvives();
    }

    @Test
    void anAdjustmentOnThePreservedBranchSurvives() {
        forkShards(() -> {
            adjustItem("shipment");
            simulator.runFor(2_000);
        });

        assertAdjustmentSurvives();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostAdjustmentThatACountOrAnotherKeyHasReplacedCountsOnce(boolean isCounted) {
        Runnable countItem = () -> postOperation(1, "/v1/counts", Map.of("lines", createLines(9_001)));
        forkShards(2, () -> adjustItem("shipment"), isCounted ? countItem : this::assertAdjustmentIsRefused);

        assertAdjustmentSurvives();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "1, 100", "2, 100"})
    void anImportJustBeforeThePowerLossSurvives(int rolledBackHub, int powerLossDelayMs) {
        forkShards(rolledBackHub, () -> {
            // This is the branch's only command, and its answer waits for no store.
            callHub("POST", "/v1/imports/accounts", Map.of("rows", List.of(Map.of("account", "777", "points", 5))));
            simulator.runFor(powerLossDelayMs);
        });

        assertThat(callHub("GET", "/v1/accounts/777", null).get("balance").asLong())
                .isEqualTo(5);
        assertCleanAudit();
    }

    @Test
    @WithoutRepository
    void theAuditNamesOnlyTheLostAdjustmentUntilItsBranchIsDeleted() throws IOException {
        forkShards(() -> {
            adjustItem("shipment");
            simulator.runFor(2_000);
        });

        assertThat(runAudit("").toString())
                .containsOnlyOnce("an adjustment of item")
                .contains("its shard has forked", "an adjustment of item apple by 1 with key shipment")
                .doesNotContain("an import", "a change of item", "cannot be listed");

        for (SimulatedHost host : listHosts(1)) {
            PreservedDirectories directories = new PreservedDirectories(host.getDisk());
            for (String name : directories.listNames()) {
                directories.deleteDirectory(name);
            }
        }
        assertCleanAudit();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "1, 100", "2, 100"})
    @WithoutRepository
    void theAuditNamesAnImportJustBeforeThePowerLoss(int rolledBackHub, int powerLossDelayMs) {
        forkShards(rolledBackHub, () -> {
            // This is the branch's only command, and its answer waits for no store.
            callHub("POST", "/v1/imports/accounts", Map.of("rows", List.of(Map.of("account", "777", "points", 5))));
            simulator.runFor(powerLossDelayMs);
        });

        assertThat(runAudit("").toString()).contains("an import of 1 accounts");
    }

    private void assertAdjustmentIsRefused() {
        byte[] body = "{\"quantity\":1,\"reason\":\"count\"}".getBytes(StandardCharsets.UTF_8);
        assertThat(simulator
                        .await(simulator
                                .getHost(NodeId.ofHub(3, 1))
                                .sendRequest(
                                        "POST",
                                        "/v1/items/apple/adjustments",
                                        Map.of("Idempotency-Key", "repeated-shipment"),
                                        body))
                        .status())
                .isEqualTo(503);
    }

    private void sellUntilMerged(int delayMs) {
        sellItems(1, 1);
        while (!hasMergedSale()) {
            simulator.runFor(1);
        }
        simulator.runFor(delayMs);
    }

    private boolean isSuperseded() {
        return listHubNodes().stream()
                .anyMatch(node -> simulator.getHost(node).readGauge("escrow_backup_superseded") > 0);
    }

    /** Follows the runbook if the fence has found the loss of an uploaded entry. */
    private void restoreIfSuperseded() {
        if (isSuperseded()) {
            try {
                HostSteps.restoreHubs(simulator, cluster);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            simulator.runFor(SETTLE_TIME_MS);
        }
    }

    private void assertAdjustmentSurvives() {
        assertThat(callHub("GET", "/v1/items/apple", null).get("on_hand").asLong())
                .isEqualTo(9_001);
    }

    private void forkShards(Runnable lostBranch) {
        forkShards(2, lostBranch);
    }

    private void forkShards(int rolledBackHub, Runnable lostBranch) {
        forkShards(rolledBackHub, lostBranch, () -> {});
    }

    private void forkShards(int rolledBackHub, Runnable lostBranch, Runnable winningBranch) {
        rollBackShards(rolledBackHub, lostBranch, winningBranch);
        restoreIfSuperseded();
    }

    /**
     * Runs {@code lostBranch} while hub 3 is down, and then rolls hub 1 or 2 back to before it. Runs {@code winningBranch} before
     * the other of those hubs returns.
     */
    private void rollBackShards(int rolledBackHub, Runnable lostBranch, Runnable winningBranch) {
        listHosts(3).forEach(SimulatedHost::losePower);
        simulator.runFor(SETTLE_TIME_MS);
        Map<SimulatedHost, SimulatedDisk> machineSnapshots = new LinkedHashMap<>();
        listHosts(rolledBackHub)
                .forEach(host -> machineSnapshots.put(host, host.getDisk().copyBlockDevice()));
        lostBranch.run();

        listHubNodes().forEach(node -> simulator.getHost(node).losePower());
        listHubNodes().forEach(simulator.getNetwork()::resetConnections);
        machineSnapshots.forEach(SimulatedHost::replaceDisk);
        for (int hub : List.of(rolledBackHub, 3, 3 - rolledBackHub)) {
            listHosts(hub).forEach(host -> cluster.startNode(host.getId()));
            simulator.runFor(SETTLE_TIME_MS);
            if (hub == 3) {
                winningBranch.run();
            }
        }
    }

    private boolean hasMergedSale() {
        return client.await(Request.ofGet(HUB_NODES.subList(0, 1), "/v1/items/apple?consistency=stale"))
                        .get("sold")
                        .asLong()
                > 0;
    }

    private List<SimulatedHost> listHosts(int hub) {
        return listHubNodes().stream()
                .filter(node -> node.replica() == hub)
                .map(simulator::getHost)
                .toList();
    }
}
