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
        long maxQuantity = Math.max(before, Math.max(inCut, after));
        Map<String, ?> delivery = sellMistypedDelivery(5 - maxQuantity);
        runInCut(() -> order = editOrder(order, inCut));
        pickUpOrder(editOrder(order, after), after);

        revealOverrun(delivery, maxQuantity - after);

        assertMissingUnits(expected, 10 - expected);
    }

    @Test
    void theVoidOfAHandoverTakesBackTheOrderOfACut() {
        Map<String, ?> delivery = sellMistypedDelivery(1);
        runInCut(() -> order = placeOrder(4));
        voidOrder(acceptWrite("/v1/sales", createFields(4, "replaces", order)));

        revealOverrun(delivery, 4);

        assertMissingUnits(0, 10);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3})
    void aLossIsCompensatedOnlyUpToTheIncreaseOfAHandover(long quantity) {
        order = placeOrder(2);

        runInCut(() -> {
            sellGoodsOfCutOffStore(2);
            pickUpOrder(order, quantity);
            countShelf(0);
        });

        assertMissingUnits(quantity - 2, 4 - quantity);
    }

    @Test
    void theVoidOfAConnectedSaleDoesNotHideASaleOfTheCutFromALoss() {
        Map<String, ?> sale = acceptWrite("/v1/sales", createFields(2));

        runInCut(() -> {
            sellGoodsOfCutOffStore(3);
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

    /** Store 2 books a delivery of 10 by mistake, and sells it, its own stock and {@code otherQuantity} units of store 1. */
    private Map<String, ?> sellMistypedDelivery(long otherQuantity) {
        postOperation(2, "/v1/deliveries", createFields(10));
        Map<String, ?> delivery = Map.of("till", "t", "sequence", lastSequence);
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK + otherQuantity + 10));
        return delivery;
    }

    /** Leaves a balance of -10 by the void of {@code delivery}, if the balance is {@code remainingStock}. */
    private void revealOverrun(Map<String, ?> delivery, long remainingStock) {
        simulator.runFor(SETTLE_TIME_MS);
        if (remainingStock > 0) {
            postOperation(2, "/v1/sales", createFields(remainingStock));
        }
        postOperation(2, "/v1/voids", Map.of("original", delivery));
        simulator.runFor(SETTLE_TIME_MS);
    }

    /** Store 1 is cut off, so its loss cannot be the handover of these units. */
    private void sellGoodsOfCutOffStore(long quantity) {
        callHub("PUT", "/v1/items/" + SKU, Map.of("oversell_limit", 100));
        simulator.runFor(4 * SETTLE_TIME_MS);
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK + quantity));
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
