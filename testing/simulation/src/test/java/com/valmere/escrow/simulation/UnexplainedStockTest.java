package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Units that outlast a stocktake stay in the balance, and are listed. */
class UnexplainedStockTest extends CompensationFixture {
    @Test
    void unlocatedUnitsAreListedOnceEveryCarrierHasCounted() {
        importRow("products", Map.of("sku", "tea", "name", "Tea", "unit", "each", "stock", 100));
        simulator.runFor(UPLOAD_TIME_MS);
        postTea(2, "/v1/sales", 1);
        countTea(1, 50);
        assertThat(listUnexplainedStock()).isEmpty();

        countTea(2, 39);

        assertThat(listUnexplainedStock()).containsExactly("tea unlocated=10 reserved=0");
        assertThat(readTea("on_hand")).isEqualTo(99);
        adjustTea(-10);
        countTea(1, 50);
        countTea(2, 39);
        assertThat(listUnexplainedStock()).isEmpty();
    }

    @Test
    void anAdjustmentIsListedOnlyAfterTheCountsThatFollowIt() {
        createTea();
        countTea(1, 5);
        adjustTea(20);
        assertThat(listUnexplainedStock()).isEmpty();

        countTea(1, 5);

        assertThat(listUnexplainedStock()).containsExactly("tea unlocated=20 reserved=0");
    }

    @Test
    void aReserveIsListedUntilItsHandover() {
        createTea();
        countTea(1, 10);
        postTea(2, "/v1/sales", 4);
        countTea(2, 0);
        countTea(1, 10);
        assertThat(listUnexplainedStock()).containsExactly("tea unlocated=-4 reserved=4");

        countTea(1, 6);

        assertThat(listUnexplainedStock()).isEmpty();
    }

    private void countTea(int store, long quantity) {
        postOperation(
                store,
                "/v1/counts",
                Map.of("lines", List.of(Map.of("sku", "tea", "quantity", quantity)), "infer_corrections", false));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void adjustTea(long quantity) {
        client.await(new Request(
                HUB_NODES,
                "POST",
                "/v1/items/tea/adjustments",
                Map.of("Idempotency-Key", "tea" + quantity),
                Map.of("quantity", quantity, "reason", "stocktake")));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private List<String> listUnexplainedStock() {
        return listDiscrepancies().stream()
                .filter(entry -> entry.required("kind").asString().equals("unexplained_stock"))
                .map(entry -> "%s unlocated=%s reserved=%s"
                        .formatted(
                                entry.required("sku").asString(),
                                entry.required("unlocated"),
                                entry.required("reserved_for_backorders")))
                .toList();
    }
}
