package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair either completes with every operation, or fails before it stops a store. */
class RepairCompletionTest extends SalvageFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void chargeQueuedBeforeALateDecisionRuns(boolean isGiftCard) throws IOException {
        SimulatedNetwork.Cut replyFilter = simulator
                .getNetwork()
                .addFilter((sender, recipient, channel, _) ->
                        sender.role() != NodeId.Role.HUB || !isStore(recipient, 1) || channel == Channel.ARCHIVE);
        Request intent = isGiftCard
                ? createWrite(1, "/v1/gift-cards", Map.of("amount", 500))
                : createWrite(1, "/v1/accounts", Map.of("account", "99"));
        client.send(intent, _ -> {});
        simulator.runFor(SETTLE_TIME_MS);
        client.await(createCharge(10));
        simulator.runFor(UPLOAD_TIME_MS);
        // The sale that is not archived keeps the store in recovery, so the charge stays queued.
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        sellItems(1, 1);
        replyFilter.heal();
        client.await(intent);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut reportFilter = blockReports();
        uploadFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listArchivedSequences()).containsExactly(2L, 3L, 1L);
        assertThat(supplierRequestCount).isZero();

        STORE_NODES.forEach(this::destroyNode);
        reportFilter.heal();
        rebuildStore(List.of());

        assertThat(supplierRequestCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @WithoutRepository
    void resyncFailsIfNoLogHasWhatTheBackupLacks(boolean hasOldDisks) throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> oldLogs = copyLogs();
        rebuildStore(List.of());
        sellItems(1, 10);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(STORES, hasOldDisks ? oldLogs : List.of());

        assertBalances(hasOldDisks ? 11 : 10);
        if (hasOldDisks) {
            salvage.requireVerifiedLogs();
        } else {
            assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("the stores [1] have positions");
        }
    }

    @ParameterizedTest
    @CsvSource({"true,false", "true,true", "false,true", "false,false"})
    @WithoutRepository
    void resyncReportsWhatTheBackupLacksOfEveryGeneration(boolean isFirstRebuild, boolean isSecondRebuild)
            throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        for (boolean isRebuild : List.of(isFirstRebuild, isSecondRebuild, false)) {
            sellItems(1, 1);
            simulator.runFor(UPLOAD_TIME_MS);
            if (isRebuild) {
                rebuildStore(List.of());
            } else {
                salvageStore();
            }
        }
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(STORES, List.of());

        int lostSaleCount = isSecondRebuild ? 2 : isFirstRebuild ? 1 : 0;
        assertBalances(3 - lostSaleCount);
        assertThat(progressLines)
                .filteredOn(line -> line.contains("neither the hubs nor any log"))
                .hasSize(lostSaleCount);
    }

    @Test
    void refusalOfAStoppedLogStaysFinalAfterEveryRebuild() throws IOException {
        sellItems(1, 1);
        Request sale = createSale(9_000);
        assertThat(client.awaitAnswer(sale).status()).isEqualTo(409);

        rebuildStore(copyLogs());
        assertThat(client.awaitAnswer(sale).status()).isEqualTo(410);

        rebuildStore(List.of());
        assertThat(client.awaitAnswer(sale).status()).isEqualTo(410);
        sellItems(1, 1);
    }

    @Test
    void undecidedSignupOfAnAccountThatAnotherStoreCreatedIsListed() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        Map<String, ?> signup = Map.of("account", "99");
        client.send(createWrite(1, "/v1/accounts", signup), _ -> {});
        postOperation(2, "/v1/accounts", signup);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();

        rebuildStore(logs);
        confirmOperations(1);

        assertThat(listDiscrepancies())
                .map(entry -> entry.get("kind").asString())
                .containsOnlyOnce("duplicate_signup");
    }

    @Test
    void salvageCompletesAfterAnEarlierSalvageIsPruned() {
        sellItems(1, 1);
        sellItems(1, 1);
        salvageStore();
        sellItems(1, 1);
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(7)).isEqualTo(3);
        simulator.runFor(COMPACTION_TIME_MS);

        salvageStore();

        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        assertBalances(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void salvageWithoutAHubLeavesTheStoreSelling(int hub) {
        sellItems(1, 1);
        listHubNodes().stream()
                .filter(node -> node.replica() == hub)
                .forEach(node -> simulator.getHost(node).crash());

        assertThatThrownBy(this::salvageStore).isInstanceOf(CommandException.class);

        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/status"))
                        .get("mode")
                        .asString())
                .isEqualTo("connected");
        sellItems(1, 1);
    }
}
