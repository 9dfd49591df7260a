package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What must happen only once, across a restore of copies of the hubs. The supplier remembers an idempotency key for a day. */
class LossyRestoreDecisionTest extends ResetFixture {

    private Map<NodeId, SimulatedDisk> backups;

    @Override
    boolean hasRepository() {
        return false;
    }

    @Override
    long getDeduplicationWindowMs() {
        return Duration.ofDays(1).toMillis();
    }

    @ParameterizedTest
    @CsvSource({"0, false, done, 2", "0, true, done, 2", "2, false, in_doubt, 1", "2, true, in_doubt, 1"})
    void chargeIsSentAgainOnlyWhileTheSupplierRemembersItsKey(
            int backupAgeDays, boolean hasLostGrant, String expectedState, int expectedRequestCount)
            throws IOException {
        backUpHubs();
        if (hasLostGrant) {
            sellItems(1, 5_000);
        }
        postOperation(1, "/v1/supplier-charges", CHARGE);

        restoreHubs(backupAgeDays);
        finishRestore();

        assertThat(listActionStates()).containsExactly(expectedState);
        assertThat(supplierRequestCount).isEqualTo(expectedRequestCount);
    }

    @Test
    void chargesFromTheOutageAndAfterItRunOnce() throws IOException {
        backUpHubs();
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(1, "/v1/supplier-charges", CHARGE);

        restoreHubs(2);
        cut.heal();
        postOperation(2, "/v1/supplier-charges", CHARGE);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listActionStates()).containsExactly("done", "done");
        assertThat(supplierRequestCount).isEqualTo(2);
    }

    @Test
    void signupOfTheLostLedgerIsNotAcceptedAgain() throws IOException {
        SimulatedNetwork.Cut otherCut = simulator.getNetwork().isolate(node -> isStore(node, 2) || isStore(node, 3));
        backUpHubs();
        postOperation(1, "/v1/accounts", Map.of("account", "77"));
        simulator.runFor(3_000);
        SimulatedNetwork.Cut cut = cutStore();
        restoreHubs(0);
        otherCut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        assertThat(signUp(2, "77")).isEqualTo("blocked_while_partitioned");

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(signUp(2, "77")).isEqualTo("already_exists");
        assertThat(signUp(2, "79")).isEqualTo("201");
        assertThat(listDiscrepancies()).isEmpty();
    }

    @Test
    void cardThatWasIssuedAfterTheBackupHasItsBalanceOnce() throws IOException {
        backUpHubs();
        String code = issueCard(2, 500);
        assertThat(payByCard(1, code, 200)).isEqualTo(201);

        restoreHubs(0);
        finishRestore();

        assertThat(payByCard(3, code, 301)).isEqualTo(409);
        assertThat(payByCard(3, code, 300)).isEqualTo(201);
        simulator.runFor(SETTLE_TIME_MS);
        assertCleanAudit();
    }

    @Test
    void compensationNamesACardThatWasSpentUnderBothLedgers() throws IOException {
        String code = issueCard(1, 500);
        callHub("POST", "/v1/stores/1/retire", Map.of());
        backUpHubs();
        assertThat(payByCard(2, code, 500)).isEqualTo(201);
        List<StoppedLog> lostLogs = copyLogs(2);
        ApiClient.getStoreNodes(2).forEach(this::destroyNode);
        restoreHubs(0);
        assertThat(payByCard(3, code, 500)).isEqualTo(409);
        callHub("POST", "/v1/stores/2/retire", Map.of("force", true));
        assertThat(payByCard(3, code, 500)).isEqualTo(409);
        salvage.rebuildStores(List.of(2), List.of());
        assertThat(payByCard(3, code, 500)).isEqualTo(201);

        salvage.rebuildStores(List.of(2), lostLogs);
        simulator.runFor(SETTLE_TIME_MS);
        finishRestore();

        assertThat(callHub("GET", "/v1/compensations", null).get("compensations"))
                .singleElement()
                .satisfies(compensation -> {
                    assertThat(compensation.get("kind").asString()).isEqualTo("gift_card");
                    assertThat(compensation.has("account")).isFalse();
                    assertThat(compensation.get("quantity").asInt()).isEqualTo(500);
                    assertThat(compensation.get("gift_card_id"))
                            .isEqualTo(callHub("GET", "/v1/balances", null).findValue("gift_card_id"));
                });
    }

    private void backUpHubs() {
        simulator.runFor(3_000);
        backups = createBackups(listHubNodes());
    }

    private void restoreHubs(int backupAgeDays) throws IOException {
        simulator.runFor(3_000);
        shiftWallClocks(listHubNodes(), backupAgeDays);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }
}
