package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A return arrives before the order that it names. */
class EarlyOrderReturnTest extends OrderFixture {
    @Test
    void anOrderIsRefusedAfterAReturnOfItsItem() {
        Request order = createWrite(1, "/v1/sales", createFields(2, "order", true));
        Map<String, ?> identity = Map.of("till", "t", "sequence", lastSequence);
        returnLines(createFields(1).get("lines"));

        assertRefused(order);

        refuseWrite("/v1/sales", createFields(1, "replaces", identity), "original_not_found");
        assertStock(6, 0);
        voidOrder(identity);
        assertStock(6, 0);
    }

    @Test
    void aRefusedEditLeavesItsOrderOpen() {
        Map<String, ?> order = placeOrder(1);
        Request edit = createWrite(1, "/v1/sales", createFields(2, "order", true, "replaces", order));
        returnLines(createFields(2).get("lines"));

        assertRefused(edit);

        assertStock(6, 1);
    }

    @Test
    void aReturnOfAnotherItemDoesNotCountAgainstTheOrder() {
        Request order = createWrite(1, "/v1/sales", createFields(2, "order", true));
        Map<String, ?> identity = Map.of("till", "t", "sequence", lastSequence);
        returnLines(createLines(1));

        client.await(order);

        assertStoreItem(3, 2);
        voidOrder(identity);
        assertStoreItem(5, 0);
    }

    /** Names the last created write as the original. */
    private void returnLines(Object lines) {
        Map<String, ?> original = Map.of("store", 1, "till", "t", "sequence", lastSequence);
        acceptWrite("/v1/returns", Map.of("lines", lines, "original", original));
    }

    private void assertRefused(Request order) {
        JsonNode body = client.awaitAnswer(order).body();
        assertThat(body.path("code").asString()).as("%s", body).isEqualTo("exceeds_original");
    }
}
