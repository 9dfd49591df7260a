package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A repair removes no state from a store whose disks are intact, and does not depend on another store's link. */
class IntactStoreRepairTest extends SalvageFixture {
    private static final int CARD_AMOUNT = 500;

    @ParameterizedTest
    @CsvSource({"true,false", "false,false", "true,true", "false,true"})
    void pendingIntentsAreAppliedOnce(boolean isDecided, boolean hasStoppedLogs) {
        sellItems(1, 1);
        SimulatedNetwork.Cut filter = simulator
                .getNetwork()
                .addFilter((sender, recipient, channel, _) ->
                        channel != Channel.SESSION || !isStore(isDecided ? recipient : sender, 1));
        Request signup = createWrite(1, "/v1/accounts", Map.of("account", "99"));
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", CARD_AMOUNT));
        Request duplicateSignup = createWrite(1, "/v1/accounts", Map.of("account", ACCOUNT));
        List.of(signup, issue, duplicateSignup).forEach(request -> client.send(request, _ -> {}));
        simulator.runFor(500);
        List<StoppedLog> logs = hasStoppedLogs ? copyLogs() : List.of();
        callHub("POST", "/internal/stores/1/fence", null);
        filter.heal();

        salvage.restartStores(List.of(1), logs);

        assertThat(client.awaitAnswer(signup).status()).isEqualTo(201);
        assertThat(client.awaitAnswer(duplicateSignup).status()).isEqualTo(409);
        String code = client.await(issue).required("code").asString();
        simulator.runFor(UPLOAD_TIME_MS);
        assertThat(listArchivedSequences()).containsExactlyInAnyOrder(1L, 2L, 3L);
        assertBalances(1);
        assertThat(payByCard(2, code, CARD_AMOUNT)).isEqualTo(201);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pendingLineOutlastsAPrune(boolean isStoreLost) throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 40))));
        cut.heal();
        sellItems(1, 1);
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        pruneHistory(7);
        simulator.runFor(COMPACTION_TIME_MS);

        if (isStoreLost) {
            rebuildStore(List.of());
        } else {
            salvageStore();
        }

        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(40);
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(8)).isEqualTo(3);
    }

    @Test
    @WithoutRepository
    void saleCanBeVoidedAfterARestoreFromBeforeAnEarlierSalvage() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        sellItems(1, 1);
        salvageStore();
        sellItems(1, 10);
        simulator.runFor(UPLOAD_TIME_MS);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());

        Request voidRequest = createWrite(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 2)));

        assertThat(client.awaitAnswer(voidRequest).status()).isEqualTo(201);
        assertRecovered(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @WithoutRepository
    void claimWaitsForTheStoresThatHaveNotReset(boolean isCreditLost) throws IOException {
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(UPLOAD_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 50))));
        String code = issueCard(1, CARD_AMOUNT);
        simulator.runFor(UPLOAD_TIME_MS);
        postOperation(2, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 20))));
        assertThat(payByCard(2, code, 60)).isEqualTo(201);
        SimulatedNetwork.Cut cut = cutStore();
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(List.of(2, 3), List.of());
        assertThat(listCompensations()).isEmpty();

        if (isCreditLost) {
            callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        } else {
            cut.heal();
            salvageStore();
        }
        simulator.runFor(SETTLE_TIME_MS);
        callHub("POST", "/v1/backup/finish-restore", null);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listCompensations())
                .map(compensation -> compensation.get("quantity").asLong())
                .containsExactlyInAnyOrderElementsOf(isCreditLost ? List.of(20L, 60L) : List.of());
    }

    @Test
    void storeThatIsCutBeforeItsFenceDoesNotStopTheOthers() {
        List<SimulatedNetwork.Cut> cuts = new ArrayList<>();
        Salvage interrupted = new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, line -> {
            if (line.equals("Pausing the tills.")) {
                cuts.add(cutStore());
            } else if (line.equals("Restarting the stores with new slices.") && !cuts.isEmpty()) {
                cuts.removeFirst().heal();
            }
        });

        interrupted.restartStores(STORES, List.of());

        STORES.forEach(store -> sellItems(store, 1));
        simulator.runFor(UPLOAD_TIME_MS);
        assertBalances(STORES.size());
    }

    private List<JsonNode> listCompensations() {
        return callHub("GET", "/v1/compensations", null)
                .get("compensations")
                .valueStream()
                .toList();
    }
}
