package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Cards whose codes the chain has not generated: preprinted and imported ones. */
class PreprintedGiftCardTest extends BalanceFixture {
    private static final String CODE = "603571AB00001234";

    @Test
    void aCodeIsIssuedOnceInAnySpelling() {
        assertThat(issuePreprintedCard(1, "6035 71ab-0000 1234", 500)).isEqualTo(ACCEPTED);

        assertThat(issuePreprintedCard(1, CODE, 500)).isEqualTo("already_exists");
        assertThat(issuePreprintedCard(2, CODE, 500)).isEqualTo("already_exists");
        assertThat(importCard(900)).isZero();
        assertExactBalance(500);
    }

    @Test
    void anImportAppliesOnceAndSurvivesARestore() throws IOException {
        assertThat(importCard(900)).isOne();
        assertThat(spendCard(1, CODE, 100)).isEqualTo(ACCEPTED);
        HostSteps.destroyAndRestoreHubs(simulator, cluster);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(importCard(900)).isZero();
        assertThat(issuePreprintedCard(2, CODE, 800)).isEqualTo("already_exists");
        assertThat(callHub("GET", "/v1/feed", null).findValuesAsString("subject"))
                .containsOnlyOnce("gift_cards");
        assertExactBalance(800);
    }

    @Test
    void emptyCardsPassTheAudit() {
        importCard(0);
        postOperation(1, "/v1/gift-cards", Map.of("empty", true));
        simulator.runFor(SETTLE_TIME_MS);

        assertCleanAudit();
    }

    @Test
    @WithoutRepository
    void aLossyRestoreIssuesNoCodeThatACutOffStoreMayHaveIssued() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        issuePreprintedCard(1, CODE, 500);
        SimulatedNetwork.Cut cut = cutOffStore(1);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(issuePreprintedCard(2, CODE, 500)).isEqualTo("blocked_while_partitioned");

        healCut(cut);
        assertThat(issuePreprintedCard(2, CODE, 500)).isEqualTo("already_exists");
        assertExactBalance(500);
    }

    @Test
    @WithoutRepository
    void aCardThatTwoBranchesHaveSoldHasBothAmounts() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        issuePreprintedCard(1, CODE, 500);
        List<StoppedLog> lostLogs = copyLogs();
        restoreBackups(cluster.getNodeIds(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(issuePreprintedCard(2, CODE, 300)).isEqualTo(ACCEPTED);

        for (int i = 0; i < 2; i++) {
            salvage.restartStores(STORES, lostLogs);
            simulator.runFor(SETTLE_TIME_MS);
        }

        assertExactBalance(800);
    }

    private String issuePreprintedCard(int store, String code, long amount) {
        return submitWrite(store, "/v1/gift-cards", Map.of("code", code, "amount", amount));
    }

    /** Returns the number of applied rows. */
    private int importCard(long balance) {
        String codeHash =
                HexFormat.of().toHexDigits(GiftCardHasher.createInsecure().computeKey(CODE));
        Map<String, ?> row = Map.of("code_hash", codeHash, "balance", balance);
        return callHub("POST", "/v1/imports/gift-cards", Map.of("rows", List.of(row)))
                .get("applied_count")
                .asInt();
    }

    private void assertExactBalance(long balance) {
        assertThat(spendCard(3, CODE, balance + 1)).isEqualTo("insufficient_funds");
        assertThat(spendCard(3, CODE, balance)).isEqualTo(ACCEPTED);
        simulator.runFor(SETTLE_TIME_MS);
        assertCleanAudit();
    }
}
