package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A product recall while stores are cut off. */
class BlockedItemTest extends SalvageFixture {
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

    @Test
    void aVoidOfAnEarlierSaleHidesNoSaleAndAVoidedSaleIsNotListed() {
        JsonNode earlierSale = sellItems(1, 3);
        simulator.runFor(SETTLE_TIME_MS);
        cutStore(1);
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", true));
        voidSale(earlierSale);
        voidSale(sellItems(1, 5));
        sellItems(1, 2);

        simulator.getNetwork().healAll();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listBlockedQuantities()).containsExactly(2);
    }

    @Test
    void aVoidOfASaleThatWasMergedBetweenTwoCutsHidesNoSale() {
        // The store commits its merged position after this sale, and then not for 30 s.
        simulator.runFor(4 * SETTLE_TIME_MS);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        cutStore(1);
        JsonNode mergedSale = sellItems(1, 5);
        simulator.getNetwork().healAll();
        while (callHub("GET", "/v1/items/cheese", null).get("sold").asLong() < 6) {
            simulator.runFor(1);
        }
        cutStore();
        voidSale(mergedSale);
        simulator.runFor(SETTLE_TIME_MS);
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", true));
        sellItems(1, 5);

        simulator.getNetwork().healAll();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listBlockedQuantities()).containsExactly(5);
    }

    @Test
    void aVoidedSaleFromBeforeTheLeaseLapsedIsNotListed() {
        cutStore();
        JsonNode sale = sellItems(1, 5);
        assertThat(sale.get("mode").asString()).isEqualTo("connected");
        simulator.runFor(SETTLE_TIME_MS);
        voidSale(sale);
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", true));

        simulator.getNetwork().healAll();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listBlockedQuantities()).isEmpty();
    }

    @Test
    void salesThatARebuildMergesAreListed() throws IOException {
        JsonNode earlierSale = sellItems(1, 3);
        simulator.runFor(SETTLE_TIME_MS);
        cutStore(1);
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", true));
        voidSale(earlierSale);
        voidSale(sellItems(1, 5));
        sellItems(1, 7);
        simulator.runFor(SETTLE_TIME_MS);
        var logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        simulator.getNetwork().healAll();

        rebuildStore(logs);

        assertThat(listBlockedQuantities()).containsExactly(7);
    }

    @Test
    void pickupsOfEarlierOrdersAreListedFromOneSumForEachItem() {
        int orderCount = 1_500;
        postOperation(1, "/v1/deliveries", Map.of("lines", createLines(orderCount)));
        simulator.runFor(SETTLE_TIME_MS);
        List<JsonNode> orders = Stream.generate(
                        () -> postOperation(1, "/v1/sales", Map.of("order", true, "lines", createLines(1))))
                .limit(orderCount)
                .toList();
        simulator.runFor(4 * SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", true));
        orders.forEach(order -> postOperation(
                1,
                "/v1/sales",
                Map.of(
                        "lines",
                        createLines(1),
                        "replaces",
                        Map.of(
                                "till",
                                "t",
                                "sequence",
                                order.required("sequence").asLong()))));
        IntSummaryStatistics reportSizes = new IntSummaryStatistics();
        simulator.getNetwork().addFilter((sender, _, channel, payload) -> {
            if (channel == Channel.SESSION && isStore(sender, 1)) {
                reportSizes.accept(payload.size());
            }
            return true;
        });

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listBlockedQuantities()).containsExactly(orderCount);
        assertThat(reportSizes.getMax()).isLessThan(orderCount);
    }

    private void voidSale(JsonNode sale) {
        long sequence = sale.required("sequence").asLong();
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", sequence)));
    }

    private List<Integer> listBlockedQuantities() {
        return listDiscrepancies().stream()
                .filter(discrepancy -> discrepancy.get("kind").asString().equals("blocked_item_sold"))
                .map(discrepancy -> discrepancy.get("quantity").asInt())
                .toList();
    }

    @Test
    void anUnblockBeforeTheReconnectionHidesNoSaleAndDoesNotApplyToTheNextCut() {
        cutStore(1);
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", true));
        sellItems(1, 3);
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", false));
        simulator.getNetwork().healAll();
        simulator.runFor(SETTLE_TIME_MS);

        sellDuringCut(5);

        assertThat(listDiscrepancies())
                .map(entry -> entry.get("quantity").asInt())
                .containsExactly(3);
    }

    @Test
    void anUnblockBeforeTheSessionExpiresHidesNoSaleAndDoesNotApplyToTheNextCut() {
        sellDuringUndeliveredBlock(3);
        simulator.getNetwork().healAll();
        simulator.runFor(SETTLE_TIME_MS);

        sellDuringCut(5);

        assertThat(listBlockedQuantities()).containsExactly(3);
    }

    @Test
    void anUnblockBeforeTheSessionExpiresHidesNoSaleFromARebuild() throws IOException {
        sellDuringUndeliveredBlock(3);
        var logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        simulator.getNetwork().healAll();

        rebuildStore(logs);

        assertThat(listBlockedQuantities()).containsExactly(3);
    }

    @Test
    void anAppliedBlockAndUnblockDoNotApplyToTheNextCut() {
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", true));
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", false));

        sellDuringCut(5);

        assertThat(listBlockedQuantities()).isEmpty();
    }

    private void sellDuringUndeliveredBlock(long quantity) {
        cutStore();
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", true));
        sellItems(1, quantity);
        assertThat(callHub("GET", "/v1/stores/1", null).get("mode").asString()).isEqualTo("connected");
        callHub("PUT", "/v1/items/cheese", Map.of("blocked", false));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void sellDuringCut(long quantity) {
        cutStore(1);
        sellItems(1, quantity);
        simulator.getNetwork().healAll();
        simulator.runFor(SETTLE_TIME_MS);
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
