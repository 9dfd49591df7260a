package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the hub API shows of a gift card. */
class GiftCardTest extends SalvageFixture {
    private static final long RELEASE_TIME_MS = 32_000;

    /** With a stolen store's secret, a search against the hashes of many cards finds a text that spends one. */
    @Test
    void listsACardWithoutTheHashOfItsCode() {
        String code = issueCard(1, 500);

        JsonNode balances = callHub("GET", "/v1/balances", null);

        assertThat(balances.findValuesAsString("gift_card_id")).hasSize(1);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(balances + " " + callHub("GET", "/v1/stores/1/operations", null) + callHub("GET", "/v1/feed", null))
                .doesNotContain(HexFormat.of()
                        .toHexDigits(GiftCardHasher.createInsecure().computeKey(code)));
    }

    @Test
    void aCardStaysWithAStoreThatWasRetiredByForceUntilItReconnects() {
        String code = issueCard(1, 500);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        assertThat(payByCard(1, code, 300)).isEqualTo(201);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(payByCard(2, code, 300)).isEqualTo(409);

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(payByCard(2, code, 201)).isEqualTo(409);
        assertThat(payByCard(2, code, 200)).isEqualTo(201);
        assertThat(callHub("GET", "/v1/compensations", null).get("compensations"))
                .isEmpty();
    }

    @Test
    void anIdleCardIsSpendableElsewhereWhileItsLastHolderIsCutOff() {
        String code = issueCard(1, 500);
        simulator.runFor(RELEASE_TIME_MS);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(payByCard(1, code, 1)).isEqualTo(409);
        assertThat(payByCard(2, code, 500)).isEqualTo(201);

        postOperation(2, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
        cut.heal();
        simulator.runFor(RELEASE_TIME_MS);
        cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(payByCard(3, code, 500)).isEqualTo(201);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertCleanAudit();
    }

    @Test
    void aCutOffStoreKeepsACardThatItHasJustIssued() {
        String code = issueCard(1, 500);
        simulator.getNetwork().isolate(node -> isStore(node, 1));
        simulator.runFor(2 * RELEASE_TIME_MS);

        assertThat(payByCard(1, code, 500)).isEqualTo(201);
    }

    @Test
    void aHealDoesNotRepeatTheGrantForARefusedPayment() {
        String code = issueCard(1, 500);
        simulator.runFor(RELEASE_TIME_MS);
        SimulatedNetwork.Cut cut = simulator
                .getNetwork()
                .addFilter((sender, recipient, _, _) -> isStore(sender, 2) || !isStore(recipient, 2));
        assertThat(payByCard(2, code, 100)).isEqualTo(409);

        assertReturnedAtHeal(2, code, cut);
    }

    @Test
    void aCardThatBecameIdleInACutIsReturnedAtTheHeal() {
        String code = issueCard(1, 500);

        assertReturnedAtHeal(1, code, simulator.getNetwork().isolate(node -> isStore(node, 1)));
    }

    @Test
    void electionsDoNotDelayTheReturnOfAnIdleCard() {
        String code = issueCard(1, 500);
        for (int i = 0; i < 4; i++) {
            simulator.runFor(RELEASE_TIME_MS / 4);
            SimulatedHost leader = findStoreLeader();
            leader.pause();
            simulator.runFor(1_000);
            leader.resume();
        }
        simulator.getNetwork().isolate(node -> isStore(node, 1));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(payByCard(2, code, 500)).isEqualTo(201);
    }

    @Test
    void restartsDoNotDelayTheReturnOfAnIdleCard() {
        String code = issueCard(1, 500);
        for (int i = 0; i < 4; i++) {
            STORE_NODES.forEach(node -> simulator.getHost(node).crash());
            STORE_NODES.forEach(cluster::startNode);
            simulator.runFor(RELEASE_TIME_MS / 4);
        }
        cutStore();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(payByCard(3, code, 500)).isEqualTo(201);
    }

    @Test
    void preprintedCodesThatDifferInILOr1AreDistinctCards() {
        postOperation(1, "/v1/gift-cards", Map.of("code", "CARDI000000000004711", "amount", 500));

        assertThat(payByCard(1, "CARDL000000000004711", 500)).isEqualTo(409);

        postOperation(1, "/v1/gift-cards", Map.of("code", "CARD1000000000004711", "amount", 300));

        assertThat(payByCard(1, "CARDL000000000004711", 300)).isEqualTo(409);
        assertThat(payByCard(1, "card1-0000-0000-0004-711", 300)).isEqualTo(201);
        assertThat(payByCard(2, "CARDI000000000004711", 500)).isEqualTo(201);
    }

    /** Heals {@code cut} of {@code store} for 3 s, and then spends the whole card at store 3. */
    private void assertReturnedAtHeal(int store, String code, SimulatedNetwork.Cut cut) {
        simulator.runFor(RELEASE_TIME_MS);
        cut.heal();
        simulator.runFor(3_000);
        simulator.getNetwork().isolate(node -> isStore(node, store));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(payByCard(store, code, 1)).isEqualTo(409);
        assertThat(payByCard(3, code, 500)).isEqualTo(201);
    }
}
