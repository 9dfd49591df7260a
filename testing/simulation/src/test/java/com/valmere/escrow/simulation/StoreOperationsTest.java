package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Refunds and pending delivery lines reach the ledger, the history and the audit of a simulated chain. */
class StoreOperationsTest extends SalvageFixture {
    @Test
    void onlyTheStoreThatHoldsASaleRefundsIt() {
        String code = postOperation(1, "/v1/gift-cards", Map.of("amount", 2_000))
                .required("code")
                .asString();
        JsonNode sale = postOperation(
                1,
                "/v1/sales",
                Map.of(
                        "lines",
                        createLines(1),
                        "account",
                        ACCOUNT,
                        "redeem_points",
                        40,
                        "gift_card",
                        Map.of("code", code, "amount", 2_000)));

        assertThatThrownBy(() -> refundSale(2, sale, 40, code, 2_000)).hasMessageContaining("original_not_found");
        refundSale(1, sale, 40, code, 2_000);
        assertThatThrownBy(() -> refundSale(3, sale, 1, code, 300)).hasMessageContaining("original_not_found");
        assertThatThrownBy(() -> refundSale(3, sale, 0, "NEVER-ISSUED", 50)).hasMessageContaining("original_not_found");
        assertThatThrownBy(() -> refundSale(1, sale, 0, "NEVER-ISSUED", 50)).hasMessageContaining("exceeds_original");

        assertThat(postGiftCardLookup(code).required("balance").asLong()).isEqualTo(2_000);
        assertThat(callHub("GET", "/v1/accounts/" + ACCOUNT, null)
                        .required("balance")
                        .asLong())
                .isEqualTo(1_000);
        assertThat(listDiscrepancies()).isEmpty();
        assertCleanAudit();
    }

    @Test
    void aDeliveryOfAnItemThatWasCreatedDuringTheCutIsBookedAfterTheHeal() {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        JsonNode receipt =
                postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 24))));

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/tea", null).required("on_hand").asLong())
                .isEqualTo(24);
        assertThat(callHub("GET", "/v1/stores/1/operations", null).required("operations"))
                .satisfiesExactly(
                        delivery -> assertThat(delivery.required("pending_lines"))
                                .isEqualTo(receipt.required("pending_lines")),
                        booking -> {
                            assertThat(booking.required("lines")).isEqualTo(receipt.required("pending_lines"));
                            assertThat(booking.at("/original/sequence")).isEqualTo(receipt.required("sequence"));
                        });
        assertCleanAudit();
    }

    @Test
    void aRebuiltStoreBooksOnlyTheLinesThatWereStillPending() throws IOException {
        List<String> skus = List.of("booked", "discarded", "pending");
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(
                1,
                "/v1/deliveries",
                Map.of(
                        "lines",
                        skus.stream()
                                .map(sku -> Map.of("sku", sku, "quantity", 24))
                                .toList()));
        callHub("PUT", "/v1/items/booked", Map.of("name", "booked"));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        client.await(Request.ofWrite(STORE_NODES, "DELETE", "/v1/pending-deliveries/discarded", null));
        simulator.runFor(UPLOAD_TIME_MS);

        rebuildStore(List.of());
        skus.forEach(sku -> callHub("PUT", "/v1/items/" + sku, Map.of("name", sku)));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(skus)
                .map(sku -> callHub("GET", "/v1/items/" + sku, null)
                        .required("on_hand")
                        .asLong())
                .containsExactly(24L, 0L, 24L);
        assertCleanAudit();
    }

    private JsonNode postGiftCardLookup(String code) {
        return client.await(
                Request.ofWrite(ApiClient.getStoreNodes(1), "POST", "/v1/gift-cards/lookup", Map.of("code", code)));
    }

    private void refundSale(int store, JsonNode sale, long points, String code, long amount) {
        postOperation(
                store,
                "/v1/returns",
                Map.ofEntries(
                        Map.entry("lines", List.of()),
                        Map.entry(
                                "original",
                                Map.of(
                                        "store",
                                        1,
                                        "till",
                                        "t",
                                        "sequence",
                                        sale.required("sequence").asLong())),
                        Map.entry("account", ACCOUNT),
                        Map.entry("restore_points", points),
                        Map.entry("gift_card", Map.of("code", code, "amount", amount))));
        simulator.runFor(SETTLE_TIME_MS);
    }
}
