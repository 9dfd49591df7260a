package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocks and replacements of lost cards and accounts. */
class BalanceBlockTest extends BalanceFixture {
    @Test
    void aBlockedCardPaysNowhereAndItsBalanceMovesToAnother() {
        String lostCode = issueCard(1, 500);
        String newCode = postOperation(2, "/v1/gift-cards", Map.of("empty", true))
                .get("code")
                .asString();
        assertThat(submitWrite(3, "/v1/gift-card-loads", Map.of("code", lostCode, "amount", 200)))
                .isEqualTo(ACCEPTED);
        String key = lookUpCardKey();

        assertThat(submitWrite(2, "/v1/gift-card-blocks", Map.of("gift_card_key", key)))
                .isEqualTo(ACCEPTED);

        for (int store = 1; store <= 3; store++) {
            assertThat(spendCard(store, lostCode, 1)).isEqualTo("gift_card_blocked");
        }
        assertThat(submitWrite(3, "/v1/gift-card-loads", Map.of("code", lostCode, "amount", 1)))
                .isEqualTo("gift_card_blocked");
        assertThat(lookUpCard(3, lostCode).get("balance").asLong()).isEqualTo(700);
        assertThat(lookUpCard(3, lostCode).get("blocked").asBoolean()).isTrue();
        assertThat(submitWrite(
                        3, "/v1/gift-card-transfers", Map.of("gift_card_key", key, "to_code", newCode, "amount", 700)))
                .isEqualTo(ACCEPTED);
        assertThat(spendCard(3, newCode, 700)).isEqualTo(ACCEPTED);
        simulator.runFor(SETTLE_TIME_MS);
        assertCleanAudit();
    }

    @Test
    void anUnknownCardIsNeitherLoadedNorBlocked() {
        assertThat(submitWrite(1, "/v1/gift-card-loads", Map.of("code", "NO-SUCH-CARD", "amount", 1)))
                .isEqualTo("unknown_gift_card");
        assertThat(submitWrite(1, "/v1/gift-card-blocks", Map.of("code", "NO-SUCH-CARD")))
                .isEqualTo("unknown_gift_card");
    }

    @Test
    void aRefundToABlockedCardCannotBeSpent() {
        String code = issueCard(1, 500);
        spendCard(2, code, 500);
        int saleSequence = lastSequence;
        submitWrite(3, "/v1/gift-card-blocks", Map.of("code", code));
        cutOffStore(2);

        postOperation(2, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", saleSequence)));

        assertThat(spendCard(2, code, 1)).isEqualTo("gift_card_blocked");
    }

    @Test
    void aStoreThatIsCutOffAfterTheBlockHasNeitherSliceNorAllowance() {
        submitWrite(3, "/v1/account-blocks", Map.of("account", ACCOUNT));
        simulator.runFor(3_000);
        cutOffStore(1);
        cutOffStore(2);

        assertThat(redeemPoints(1, ACCOUNT, 1)).isEqualTo("account_blocked");
        assertThat(redeemPoints(2, ACCOUNT, 1)).isEqualTo("insufficient_points");
    }

    @Test
    void aStoreThatWasCutOffBeforeTheBlockSpendsOnlyItsSliceAndOnlyUntilTheHeal() {
        String code = issueCard(1, 500);
        String newCode = issueCard(2, 1);
        SimulatedNetwork.Cut cut = cutOffStore(1);
        assertThat(submitWrite(2, "/v1/gift-card-blocks", Map.of("code", code))).isEqualTo(ACCEPTED);
        Map<String, ?> transfer = Map.of("code", code, "to_code", newCode, "amount", 400);

        assertThat(submitWrite(2, "/v1/gift-card-transfers", transfer)).isEqualTo("insufficient_funds");
        assertThat(spendCard(1, code, 100)).isEqualTo(ACCEPTED);

        healCut(cut);
        assertThat(spendCard(1, code, 1)).isEqualTo("gift_card_blocked");
        assertThat(submitWrite(2, "/v1/gift-card-transfers", transfer)).isEqualTo(ACCEPTED);
        simulator.runFor(SETTLE_TIME_MS);
        assertCleanAudit();
    }

    @Test
    void aStoreAppliesTheBlocksThatItMissedBeforeItsRecoveryBegins() {
        String code = issueCard(1, 500);
        SimulatedNetwork.Cut cut = cutOffStore(1);
        postOperation(2, "/v1/gift-card-blocks", Map.of("code", code));
        postOperation(2, "/v1/account-blocks", Map.of("account", ACCOUNT));
        setHubRoundTrip(node -> isStore(node, 1), 600);

        cut.heal();
        Request status = Request.ofGet(ApiClient.getStoreNodes(1), "/v1/status");
        for (int i = 0; i < 1_000 && client.await(status).get("mode").asString().equals("partitioned"); i++) {
            simulator.runFor(10);
        }

        assertThat(client.await(status).get("mode").asString()).isEqualTo("recovery");
        assertThat(spendCard(1, code, 1)).isEqualTo("gift_card_blocked");
        assertThat(redeemPoints(1, ACCOUNT, 1)).isEqualTo("account_blocked");
    }

    @Test
    void aBlockInACutAppliesThereAtOnceAndElsewhereAfterTheHeal() {
        signUpAccount();
        SimulatedNetwork.Cut cut = cutOffStore(1);

        assertThat(submitWrite(1, "/v1/account-blocks", Map.of("account", ACCOUNT)))
                .isEqualTo(ACCEPTED);
        assertThat(redeemPoints(1, ACCOUNT, 1)).isEqualTo("account_blocked");
        assertThat(redeemPoints(2, ACCOUNT, 1)).isEqualTo(ACCEPTED);

        healCut(cut);
        assertThat(redeemPoints(2, ACCOUNT, 1)).isEqualTo("account_blocked");
        assertThat(transferPoints(2, NEW_ACCOUNT, 999)).isEqualTo(ACCEPTED);
        assertThat(redeemPoints(2, NEW_ACCOUNT, 999)).isEqualTo(ACCEPTED);
        simulator.runFor(SETTLE_TIME_MS);
        assertCleanAudit();
    }

    @Test
    void aBlockIsNotConfirmedWhileALiveHolderLacksIt() {
        String code = issueCard(1, 500);
        simulator.getNetwork().isolate(node -> isStore(node, 1));
        long startTimeMs = simulator.getTimeMs();

        assertThat(submitWrite(2, "/v1/gift-card-blocks", Map.of("code", code))).isEqualTo(ACCEPTED);

        assertThat(simulator.getTimeMs() - startTimeMs).as("the holder's lease").isGreaterThan(3_000);
    }

    /** Store 1 stays live for its lease, but gets no message. */
    @Test
    void aStoreThatIsCutOffBeforeItHasConfirmedABlockConfirmsItOnlyAfterTheHeal() {
        String code = issueCard(1, 500);
        simulator.getNetwork().addFilter((sender, recipient, _, _) -> isStore(sender, 1) || !isStore(recipient, 1));
        Map<String, ?> block = Map.of("code", code);
        assertThat(submitOnce(2, "/v1/gift-card-blocks", block)).isEqualTo("outcome_unknown");
        String outcomePath = "/v1/operations/t/" + lastSequence;
        SimulatedNetwork.Cut cut = cutOffStore(2);

        lastSequence--;
        assertThat(submitOnce(2, "/v1/gift-card-blocks", block)).isEqualTo("outcome_unknown");
        assertThat(simulator
                        .await(simulator.getHost(NodeId.ofStore(2, 1)).sendGet(outcomePath))
                        .status())
                .isEqualTo(503);

        healCut(cut);
        lastSequence--;
        assertThat(submitOnce(2, "/v1/gift-card-blocks", block)).isEqualTo(ACCEPTED);
    }

    @Test
    void aCardIsNotTransferredToItselfByItsKey() {
        String code = issueCard(1, 500);
        Map<String, ?> transfer = Map.of("gift_card_key", lookUpCardKey(), "to_code", code, "amount", 1);

        assertThat(submitWrite(1, "/v1/gift-card-transfers", transfer)).isEqualTo("invalid_field");
    }

    /** @param isBlockedInCut whether the block precedes the merge of the redemption */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoreThatHasOnlyUsedTheAllowanceLearnsTheBlock(boolean isBlockedInCut) {
        SimulatedNetwork.Cut cut = cutOffStore(2);
        assertThat(redeemPoints(2, ACCOUNT, 100)).isEqualTo(ACCEPTED);
        int saleSequence = lastSequence;
        if (!isBlockedInCut) {
            healCut(cut);
        }
        submitWrite(3, "/v1/account-blocks", Map.of("account", ACCOUNT));
        healCut(cut);
        simulator.runFor(2 * SETTLE_TIME_MS);
        cutOffStore(2);

        postOperation(2, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", saleSequence)));

        assertThat(redeemPoints(2, ACCOUNT, 1)).isEqualTo("account_blocked");
    }

    @Test
    void onlyAReplayNeedsNoHubForAKey() {
        String code = issueCard(1, 500);
        Map<String, ?> block = Map.of("gift_card_key", lookUpCardKey());
        assertThat(client.await(Request.ofWrite(ApiClient.getStoreNodes(2), "POST", "/v1/gift-cards/lookup", block))
                        .get("balance")
                        .asLong())
                .isEqualTo(500);
        assertThat(submitWrite(2, "/v1/gift-card-blocks", Map.of("gift_card_key", "gc_c000000000000001")))
                .isEqualTo("unknown_gift_card");
        assertThat(submitWrite(2, "/v1/gift-card-blocks", block)).isEqualTo(ACCEPTED);
        cutOffStore(2);

        lastSequence--;
        assertThat(submitWrite(2, "/v1/gift-card-blocks", block)).isEqualTo(ACCEPTED);
        assertThat(submitWrite(2, "/v1/gift-card-blocks", block)).isEqualTo("blocked_while_partitioned");
        assertThat(spendCard(2, code, 1)).isEqualTo("gift_card_blocked");
    }

    private String lookUpCardKey() {
        simulator.runFor(3_000);
        return callHub("GET", "/v1/stores/1/operations", null)
                .findValuesAsString("gift_card_key")
                .getFirst();
    }
}
