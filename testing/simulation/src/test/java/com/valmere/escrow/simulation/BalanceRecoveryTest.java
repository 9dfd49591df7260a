package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Adjustments, loads, transfers and blocks each count once after a restore, a rebuild and a salvage. */
class BalanceRecoveryTest extends BalanceFixture {
    private static final String UNKNOWN_OUTCOME = "outcome_unknown";

    private String lostCode;
    private String newCode;

    @BeforeEach
    void createBalances() {
        signUpAccount();
        lostCode = issueCard(2, 500);
        newCode = issueCard(2, 1);
        simulator.runFor(UPLOAD_TIME_MS);
    }

    @Test
    void theHubsAreRestoredWithoutTheirLastMerges() throws IOException {
        repository.setDown(true);
        submitOperations(UNKNOWN_OUTCOME);
        HostSteps.destroyHubs(simulator, cluster);
        repository.setDown(false);
        HostSteps.restoreHubs(simulator, cluster);

        assertOperationsCountOnce();
    }

    @Test
    @WithoutRepository
    void theHubsAreRestoredFromAnOldCopy() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        submitOperations();
        restoreBackups(listHubNodes(), backups);

        assertOperationsCountOnce();
    }

    @Test
    void theStoreIsRebuiltFromItsDisksBeforeItsHistoryIsArchived() throws IOException {
        SimulatedNetwork.Cut filter = blockUploads();
        submitOperations();
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        filter.heal();
        rebuildStore(logs);

        assertOperationsCountOnce();
    }

    @Test
    void theStoreIsSalvagedAfterARollback() throws IOException {
        forkStore(this::submitOperations, () -> sellItems(1, 1));
        salvageStore();

        assertOperationsCountOnce();
    }

    @Test
    void aRebuildAppliesTheBlocksOfACut() throws IOException {
        SimulatedNetwork.Cut cut = cutOffStore(1);
        assertThat(adjustPoints(1, ACCOUNT, 50, "goodwill")).isEqualTo(ACCEPTED);
        assertThat(submitWrite(1, "/v1/account-blocks", Map.of("account", ACCOUNT)))
                .isEqualTo(ACCEPTED);
        assertThat(submitWrite(1, "/v1/gift-card-blocks", Map.of("code", lostCode)))
                .isEqualTo(ACCEPTED);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        rebuildStore(logs);

        assertBlocked();
        assertThat(readAccount(ACCOUNT).get("balance").asLong()).isEqualTo(1_050);
        assertCleanAudit();
    }

    @Test
    void aHolderRestoresTheBlockOfAStoreThatIsCutOff() throws IOException {
        repository.setDown(true);
        assertThat(submitOnce(1, "/v1/gift-card-blocks", Map.of("code", lostCode)))
                .isEqualTo(UNKNOWN_OUTCOME);
        HostSteps.destroyHubs(simulator, cluster);
        cutOffStore(1);
        repository.setDown(false);
        HostSteps.restoreHubs(simulator, cluster);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(spendCard(3, lostCode, 1)).isEqualTo("gift_card_blocked");
    }

    @Test
    void aStoreWhosePaymentARestoreHasLostLearnsALaterBlock() throws IOException {
        repository.setDown(true);
        spendCard(1, lostCode, 500);
        int saleSequence = lastSequence;
        SimulatedNetwork.Cut cut = cutOffStore(1);
        HostSteps.destroyHubs(simulator, cluster);
        repository.setDown(false);
        HostSteps.restoreHubs(simulator, cluster);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(submitWrite(3, "/v1/gift-card-blocks", Map.of("code", lostCode)))
                .isEqualTo(ACCEPTED);
        healCut(cut);
        cutOffStore(1);

        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", saleSequence)));

        assertThat(spendCard(1, lostCode, 1)).isEqualTo("gift_card_blocked");
    }

    @Test
    void aBlockIsAcknowledgedOnlyOnceItIsBackedUp() throws IOException {
        Map<String, Object> block = Map.of("code", lostCode);

        simulator.runFor(60_000);
        repository.setDown(true);
        assertThat(submitOnce(1, "/v1/gift-card-blocks", block)).isEqualTo(UNKNOWN_OUTCOME);

        SimulatedNetwork.Cut cut = cutOffStore(1);

        lastSequence--;
        assertThat(submitOnce(1, "/v1/gift-card-blocks", block)).isEqualTo(UNKNOWN_OUTCOME);
        repository.setDown(false);
        healCut(cut);
        simulator.runFor(SETTLE_TIME_MS);
        lastSequence--;
        assertThat(submitWrite(1, "/v1/gift-card-blocks", block)).isEqualTo(ACCEPTED);

        HostSteps.destroyHubs(simulator, cluster);
        cutOffStore(1);
        cutOffStore(2);
        HostSteps.restoreHubs(simulator, cluster);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(spendCard(3, lostCode, 1)).isEqualTo("gift_card_blocked");
    }

    private void submitOperations() {
        submitOperations(ACCEPTED);
    }

    private void submitOperations(String blockOutcome) {
        assertThat(List.of(
                        adjustPoints(1, ACCOUNT, 50, "goodwill"),
                        transferPoints(1, NEW_ACCOUNT, 600),
                        submitOnce(
                                1,
                                "/v1/point-adjustments",
                                Map.of("account", ACCOUNT, "points", 400, "reason", "closure")),
                        submitWrite(1, "/v1/gift-card-loads", Map.of("code", lostCode, "amount", 100)),
                        submitOnce(1, "/v1/gift-card-blocks", Map.of("code", lostCode)),
                        submitWrite(
                                1,
                                "/v1/gift-card-transfers",
                                Map.of("code", lostCode, "to_code", newCode, "amount", 550))))
                .containsExactly(ACCEPTED, ACCEPTED, blockOutcome, ACCEPTED, blockOutcome, ACCEPTED);
    }

    private void assertOperationsCountOnce() {
        simulator.runFor(2 * SETTLE_TIME_MS);
        assertBlocked();
        assertThat(readAccount(ACCOUNT).get("balance").asLong()).isEqualTo(50);
        assertThat(readAccount(NEW_ACCOUNT).get("balance").asLong()).isEqualTo(600);
        assertThat(lookUpCard(3, lostCode).get("balance").asLong()).isEqualTo(50);
        assertThat(lookUpCard(3, newCode).get("balance").asLong()).isEqualTo(551);
        assertThat(callHub("GET", "/v1/compensations", null).get("compensations"))
                .isEmpty();
        assertCleanAudit();
    }

    private void assertBlocked() {
        for (int store : STORES) {
            assertThat(redeemPoints(store, ACCOUNT, 1)).isEqualTo("account_blocked");
            assertThat(spendCard(store, lostCode, 1)).isEqualTo("gift_card_blocked");
        }
    }
}
