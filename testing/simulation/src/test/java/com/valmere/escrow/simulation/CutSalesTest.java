package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Which units count as sold in a cut, after voids and replacements. */
class CutSalesTest extends OrderFixture {
    private Map<String, ?> order = Map.of();

    @ParameterizedTest
    @CsvSource({"3, 3, 3, 0", "2, 5, 5, 3", "2, 5, 4, 2", "2, 5, 1, 0", "4, 1, 3, 0", "1, 3, 5, 2"})
    void onlyTheIncreaseThatAnOrderKeepsOfACutIsCompensated(long before, long inCut, long after, long expected) {
        order = placeOrder(before);
        runInCut(() -> order = editOrder(order, inCut));
        pickUpOrder(editOrder(order, after), after);

        revealOverrun(5 - after);

        assertMissingUnits(expected, 10 - expected);
    }

    @Test
    void theVoidOfAHandoverTakesBackTheOrderOfACut() {
        runInCut(() -> order = placeOrder(4));
        voidOrder(acceptWrite("/v1/sales", createFields(4, "replaces", order)));

        revealOverrun(5);

        assertMissingUnits(0, 10);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3})
    void aLossIsCompensatedOnlyUpToTheIncreaseOfAHandover(long quantity) {
        order = placeOrder(2);
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK + 2));
        runInCut(() -> {
            pickUpOrder(order, quantity);
            countShelf(0);
        });

        assertMissingUnits(quantity - 2, 4 - quantity);
    }

    @Test
    void theVoidOfAConnectedSaleDoesNotHideASaleOfTheCutFromALoss() {
        Map<String, ?> sale = acceptWrite("/v1/sales", createFields(2));
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK + 3));
        runInCut(() -> {
            voidOrder(sale);
            acceptWrite("/v1/sales", createFields(2));
            countShelf(0);
        });

        assertMissingUnits(2, 1);
    }

    @Test
    void theVoidOfADeliveryCompensatesNoVoidedSaleOfItsCut() {
        Map<String, ?> delivery = acceptWrite("/v1/deliveries", createFields(4));
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK + 5 + 2));
        runInCut(() -> {
            for (int i = 0; i < 3; i++) {
                voidOrder(acceptWrite("/v1/sales", createFields(2)));
            }
            acceptWrite("/v1/voids", Map.of("original", delivery));
        });

        assertMissingUnits(0, 2);
    }

    private void runInCut(Runnable operations) {
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        operations.run();
        cut.heal();
        simulator.runFor(4 * SETTLE_TIME_MS);
    }

    /** Leaves a balance of -10 by the void of a delivery, if store 1 has {@code remainingStock}. */
    private void revealOverrun(long remainingStock) {
        postOperation(2, "/v1/deliveries", createFields(10));
        Map<String, ?> delivery = Map.of("till", "t", "sequence", lastSequence);
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK + remainingStock + 10));
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(2, "/v1/voids", Map.of("original", delivery));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void assertMissingUnits(long expectedCompensated, long expectedShortfall) {
        JsonNode item = callHub("GET", "/v1/items/" + SKU, null);
        assertThat(List.of("compensated", "shortfall"))
                .as("%s", item)
                .map(name -> item.required(name).asLong())
                .containsExactly(expectedCompensated, expectedShortfall);
        assertCleanAudit();
    }
}
