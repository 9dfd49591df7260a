package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the hub API shows of a gift card. */
class GiftCardTest extends ChainFixture {
    /** With a stolen store's secret, a search against the hashes of many cards finds a text that spends one. */
    @Test
    void listsACardWithoutTheHashOfItsCode() {
        String code = issueCard();

        JsonNode balances = callHub("GET", "/v1/balances", null);

        assertThat(balances.findValuesAsString("gift_card_id")).hasSize(1);
        assertThat(balances.toString())
                .doesNotContain(HexFormat.of()
                        .toHexDigits(GiftCardHasher.createInsecure().computeKey(code)));
    }

    @Test
    void namesTheCardThatAStoreOverdrewAfterItsForcedRetirement() {
        Map<String, ?> payment = Map.of("lines", List.of(), "gift_card", Map.of("code", issueCard(), "amount", 500));
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        postOperation(1, "/v1/sales", payment);
        postOperation(2, "/v1/sales", payment);

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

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

    private String issueCard() {
        String code = postOperation(1, "/v1/gift-cards", Map.of("amount", 500))
                .get("code")
                .asString();
        simulator.runFor(1_000);
        return code;
    }
}
