package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The reason of a write-off reaches the history and the feed of a simulated chain. */
class WasteReasonTest extends ChainFixture {
    @Test
    void theHistoryAndTheFeedShowEachReasonOfACutOffStore() {
        List<String> reasons = List.of("expired", "damaged", "stolen", "recalled", "donated", "internal_use");
        postOperation(1, "/v1/deliveries", Map.of("lines", createLines(10)));
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        List<JsonNode> receipts = reasons.stream()
                .map(reason -> postOperation(1, "/v1/write-offs", Map.of("lines", createLines(1), "reason", reason)))
                .toList();
        long stolenSequence = receipts.get(2).get("sequence").asLong();
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", stolenSequence)));
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        for (String target : List.of("/v1/stores/1/operations", "/v1/feed?sources=1")) {
            JsonNode page = callHub("GET", target, null);
            assertThat(page.findValuesAsString("reason")).containsSequence(reasons);
            assertThat(page.findValue("voided_write_off").get("reason").asString())
                    .isEqualTo("stolen");
        }
        assertCleanAudit();
    }

    @Test
    void anUnknownReasonAndARetryWithAnotherReasonAreRejected() {
        assertThat(postWriteOff("eaten").body().get("detail").asString()).contains("reason", "expired");
        assertThat(postWriteOff("expired").status()).isEqualTo(201);
        assertThat(postWriteOff("expired").status()).isEqualTo(201);
        assertThat(postWriteOff("stolen").status()).isEqualTo(422);
    }

    private ApiClient.Answer postWriteOff(String reason) {
        Map<String, ?> body = Map.of("till", "waste", "sequence", 1, "lines", createLines(1), "reason", reason);
        return client.awaitAnswer(Request.ofWrite(ApiClient.getStoreNodes(1), "POST", "/v1/write-offs", body));
    }
}
