package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a cut, store 1 has blocked an account and a preprinted card that did not exist. */
class UnknownKeyBlockTest extends BalanceFixture {
    private static final String CODE = "6035710000001234";

    @BeforeEach
    void blockUnknownKeys() {
        SimulatedNetwork.Cut cut = cutOffStore(1);
        postOperation(1, "/v1/account-blocks", Map.of("account", NEW_ACCOUNT));
        postOperation(1, "/v1/gift-card-blocks", Map.of("code", CODE));
        healCut(cut);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLaterSignupOrIssueIsNotBlocked(int store) {
        createKeys(store);

        assertKeysAreSpendable();
    }

    @Test
    void aRestoreDoesNotRepeatTheBlocksOfAStoreThatMissedTheSignup() throws IOException {
        SimulatedNetwork.Cut cut = cutOffStore(1);
        createKeys(2);
        HostSteps.destroyAndRestoreHubs(simulator, cluster);
        healCut(cut);

        assertKeysAreSpendable();
    }

    @Test
    void aRollbackOfTheStoreDoesNotRepeatItsBlocks() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        createKeys(2);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        restoreBackups(STORE_NODES, backups);
        simulator.runFor(SETTLE_TIME_MS);
        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);

        assertKeysAreSpendable();
    }

    @Test
    void aSecondBlockInACutApplies() throws IOException {
        SimulatedNetwork.Cut cut = cutOffStore(1);
        createKeys(2);
        postOperation(1, "/v1/gift-card-blocks", Map.of("code", CODE));
        HostSteps.destroyAndRestoreHubs(simulator, cluster);
        healCut(cut);

        assertThat(STORES)
                .allSatisfy(store -> assertThat(spendCard(store, CODE, 1)).isEqualTo("gift_card_blocked"));
    }

    /** The account existed in an earlier system, so its card can have been lost. */
    @Test
    void anImportKeepsTheBlock() {
        callHub(
                "POST",
                "/v1/imports/accounts",
                Map.of("rows", List.of(Map.of("account", NEW_ACCOUNT, "points", 100, "home_store", 2))));

        assertThat(submitWrite(2, "/v1/accounts", Map.of("account", NEW_ACCOUNT)))
                .isEqualTo("already_exists");
        assertThat(redeemPoints(2, NEW_ACCOUNT, 1)).isEqualTo("account_blocked");
    }

    private void createKeys(int store) {
        assertThat(submitWrite(store, "/v1/accounts", Map.of("account", NEW_ACCOUNT)))
                .isEqualTo(ACCEPTED);
        assertThat(submitWrite(store, "/v1/gift-cards", Map.of("code", CODE, "amount", 100)))
                .isEqualTo(ACCEPTED);
        assertThat(adjustPoints(store, NEW_ACCOUNT, 100, "goodwill")).isEqualTo(ACCEPTED);
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private void assertKeysAreSpendable() {
        for (int store : STORES) {
            assertThat(redeemPoints(store, NEW_ACCOUNT, 1)).isEqualTo(ACCEPTED);
            assertThat(spendCard(store, CODE, 1)).isEqualTo(ACCEPTED);
        }
        assertThat(readAccount(NEW_ACCOUNT).get("blocked").asBoolean()).isFalse();
        simulator.runFor(SETTLE_TIME_MS);
        assertCleanAudit();
    }
}
