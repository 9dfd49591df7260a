package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A product recall while stores are cut off. */
class BlockedItemTest extends ChainFixture {
    @Test
    void storeThatMissedTheBlockIsListedAndSoAreItsSales() {
        sellItems(3, 1);
        cutStore(1);
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", true));
        cutStore(2);
        long position = sellItems(1, 4).get("position").asLong();
        assertThat(listLaggingStores()).containsExactly(1);

        simulator.getNetwork().healAll();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listLaggingStores()).isEmpty();
        assertThat(listDiscrepancies()).singleElement().satisfies(discrepancy -> {
            assertThat(discrepancy.get("kind").asString()).isEqualTo("blocked_item_sold");
            assertThat(discrepancy.get("store").asInt()).isEqualTo(1);
            assertThat(discrepancy.get("sku").asString()).isEqualTo("cheese");
            assertThat(discrepancy.get("quantity").asInt()).isEqualTo(4);
            assertThat(position)
                    .isBetween(
                            discrepancy.get("after_position").asLong() + 1,
                            discrepancy.get("last_position").asLong());
        });
    }

    private void cutStore(int store) {
        simulator.getNetwork().isolate(node -> isStore(node, store));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private List<Integer> listLaggingStores() {
        return callHub("GET", "/v1/items/cheese/slices", null)
                .get("slices")
                .valueStream()
                .filter(slice -> !slice.get("has_applied_directives").asBoolean())
                .map(slice -> slice.get("store").asInt())
                .toList();
    }
}
