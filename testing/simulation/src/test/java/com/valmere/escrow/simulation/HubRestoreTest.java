package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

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

/** What must happen only once, across a restore of the hubs. The supplier remembers an idempotency key for a day. */
class HubRestoreTest extends ChainFixture {
    private static final Map<String, ?> CHARGE = Map.of("supplier", "dairy", "amount", 10);

    private Map<NodeId, SimulatedDisk> backups;

    @Override
    long getDeduplicationWindowMs() {
        return Duration.ofDays(1).toMillis();
    }

    @ParameterizedTest
    @CsvSource({"0, false, done, 2", "0, true, done, 2", "2, false, in_doubt, 1", "2, true, in_doubt, 1"})
    void chargeIsSentAgainOnlyWhileTheSupplierRemembersItsKey(
            int backupAgeDays, boolean needsResync, String expectedState, int expectedRequestCount) throws IOException {
        backUpHubs();
        if (needsResync) {
            sellItems(1, 5_000);
        }
        postOperation(1, "/v1/supplier-charges", CHARGE);

        restoreHubs(backupAgeDays);
        resyncStores(1, 2, 3);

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
    void signupThatBothLedgersAcceptedIsListed() throws IOException {
        // These stores see nothing after the backup, so the restored hubs assume a move, and accept signups.
        SimulatedNetwork.Cut otherCut = simulator.getNetwork().isolate(node -> isStore(node, 2) || isStore(node, 3));
        backUpHubs();
        postOperation(1, "/v1/accounts", Map.of("account", "77"));
        postOperation(1, "/v1/accounts", Map.of("account", "78"));
        simulator.runFor(3_000);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        restoreHubs(0);
        otherCut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        postOperation(2, "/v1/accounts", Map.of("account", "77"));
        postOperation(2, "/v1/accounts", Map.of("account", "79"));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        resyncStores(1);

        assertThat(listDiscrepancies())
                .singleElement()
                .asString()
                .startsWith("{\"kind\":\"duplicate_signup\",\"account\":\"77\",\"stores\":[1,2]");
    }

    @Test
    void cardThatWasIssuedAfterTheBackupHasItsBalanceOnce() throws IOException {
        backUpHubs();
        String code = issueCard(2, 500);
        assertThat(payByCard(1, code, 200)).isEqualTo(201);

        restoreHubs(0);
        resyncStores(1, 2, 3);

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
        restoreHubs(0);
        assertThat(payByCard(3, code, 500)).isEqualTo(201);

        resyncStores(2);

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

    private List<String> listActionStates() {
        return callHub("GET", "/v1/external-actions", null).findValuesAsString("state");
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

    private void resyncStores(int... stores) {
        for (String step : List.of("fence", "rebuild?resync=merge", "rebuild?resync=restart")) {
            for (int store : stores) {
                callHub("POST", "/v1/stores/" + store + "/" + step, null);
            }
            simulator.runFor(SETTLE_TIME_MS);
        }
    }

    private List<NodeId> listHubNodes() {
        return cluster.getNodeIds().stream()
                .filter(node -> node.role() == NodeId.Role.HUB)
                .toList();
    }
}
