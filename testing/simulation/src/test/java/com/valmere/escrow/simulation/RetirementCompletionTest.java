package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The hubs show a retirement as complete only when they have every operation of the store. */
class RetirementCompletionTest extends SalvageFixture {
    @Test
    void issueThatIsDecidedAfterTheRetirementDelaysItsCompletion() {
        SimulatedNetwork.Cut reportFilter = simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> !isStore(sender, 1) || channel != Channel.SESSION);
        Request issue = createWrite(1, "/v1/gift-cards", Map.of("amount", 500));
        client.send(issue, _ -> {});
        simulator.runFor(1_500);
        blockUploads();
        callHub("POST", "/v1/stores/1/retire", Map.of("force", false));
        simulator.runFor(200);
        reportFilter.heal();

        long position = client.await(issue).get("position").asLong();
        JsonNode store = callHub("GET", "/v1/stores/1", null);
        for (int pollCount = 0; pollCount < 100 && !isSettled(store); pollCount++) {
            simulator.runFor(50);
            store = callHub("GET", "/v1/stores/1", null);
        }

        assertThat(isSettled(store)).isTrue();
        assertThat(store.get("highest_merged_position").asLong()).isGreaterThanOrEqualTo(position);
    }

    private static boolean isSettled(JsonNode store) {
        return store.get("is_retired").asBoolean()
                && store.get("pending_directive_count").asInt() == 0;
    }
}
