package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.store.StoreSettings;
import com.valmere.escrow.store.log.LogSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/**
 * Store 1 has orders of 3 and 2 units, and has counted 2. A later gain repays backorders only as far as it has found the 3 units that
 * those orders lack.
 */
class UnfilledOrderTest extends OrderFixture {
    enum Credit {
        ORDER_VOID,
        ORDER_DECREASE,
        DELIVERY,
        RETURN
    }

    enum NeutralChange {
        NONE,
        ORDER_EDIT,
        PICKUP,
        VOIDED_SALE,
        VOIDED_DELIVERY,
        EXPIRY,
        REBUILD,
        SALVAGE
    }

    private static final long RETENTION_MS = 150_000;

    private Map<String, ?> largeOrder;
    private Map<String, ?> smallOrder;

    @Override
    StoreSettings getStoreSettings() {
        return new StoreSettings(
                new LogSettings(LogSettings.DEFAULT.segmentEntryCount(), RETENTION_MS),
                StoreSettings.DEFAULT.reports());
    }

    @BeforeEach
    void countBelowOrders() {
        callHub("PUT", "/v1/items/" + SKU, Map.of("oversell_limit", 100));
        largeOrder = placeOrder(3);
        smallOrder = placeOrder(2);
        countShelf(2);
    }

    @ParameterizedTest
    @EnumSource
    void aCountThatFindsOrderedGoodsRepaysBackorders(NeutralChange change) throws IOException {
        SimulatedNetwork.Cut cut = sellOtherStockInCut();
        if (change == NeutralChange.VOIDED_SALE) {
            voidOrder(acceptWrite("/v1/sales", createFields(2)));
        }
        healOtherStore(cut);
        switch (change) {
            case NONE, VOIDED_SALE -> {}
            case ORDER_EDIT -> editOrder(largeOrder, 3);
            case PICKUP -> pickUpOrder(smallOrder, 2);
            case VOIDED_DELIVERY -> voidOrder(acceptWrite("/v1/deliveries", createFields(30)));
            case EXPIRY -> expireOutcomes();
            case REBUILD -> rebuildStore(List.of());
            case SALVAGE -> salvageStore();
        }
        simulator.runFor(SETTLE_TIME_MS);
        assertDebt(3);

        countShelf(change == NeutralChange.PICKUP ? 3 : 5);

        assertDebt(0);
    }

    @ParameterizedTest
    @CsvSource({
        "ORDER_VOID, true, false, 2",
        "ORDER_VOID, false, false, 2",
        "ORDER_VOID, true, true, 2",
        "ORDER_DECREASE, true, false, 2",
        "DELIVERY, false, false, 5",
        "RETURN, true, false, 5"
    })
    void backorderedSalesAreNoFoundGoodsOnceACreditHasFilledTheOrders(
            Credit credit, boolean isBeforeSale, boolean isRebuilt, long shelfQuantity) throws IOException {
        SimulatedNetwork.Cut cut = sellOtherStockInCut();
        if (isBeforeSale) {
            fillOrders(credit);
        }
        acceptWrite("/v1/sales", createFields(2));
        if (!isBeforeSale) {
            fillOrders(credit);
        }
        healOtherStore(cut);
        if (isRebuilt) {
            rebuildStore(List.of());
        }
        assertDebt(2);

        countShelf(shelfQuantity);

        assertDebt(2);
    }

    private void fillOrders(Credit credit) {
        switch (credit) {
            case ORDER_VOID -> voidOrder(largeOrder);
            case ORDER_DECREASE -> {
                editOrder(largeOrder, 1);
                editOrder(smallOrder, 1);
            }
            case DELIVERY -> acceptWrite("/v1/deliveries", createFields(3));
            case RETURN -> acceptWrite("/v1/returns", createFields(3, "restock", true));
        }
    }

    /** Returns once the hubs have reclaimed the slice of store 2. */
    private SimulatedNetwork.Cut sellOtherStockInCut() {
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        simulator.runFor(2 * SETTLE_TIME_MS);
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK));
        return cut;
    }

    private void healOtherStore(SimulatedNetwork.Cut cut) {
        simulator.runFor(SETTLE_TIME_MS);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void expireOutcomes() {
        Map<String, ?> lastOperation = acceptWrite("/v1/deliveries", Map.of("lines", createLines(1)));
        // Only a command advances the retention clock.
        for (int round = 0; round < 5; round++) {
            simulator.runFor(2 * RETENTION_MS);
            sellItems(1, 1);
        }
        refuseWrite("/v1/voids", Map.of("original", lastOperation), "original_expired");
    }

    private void assertDebt(long expectedDebt) {
        simulator.runFor(SETTLE_TIME_MS);
        JsonNode item = callHub("GET", "/v1/items/" + SKU, null);
        assertThat(List.of("on_hand", "debt", "shortfall"))
                .map(field -> item.required(field).asLong())
                .as("%s", item)
                .containsExactly(0L, expectedDebt, 0L);
        assertCleanAudit();
    }
}
