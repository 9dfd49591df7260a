package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.store.StoreSettings;
import com.valmere.escrow.store.log.LogSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class OrderTest extends OrderFixture {
    private static final long RETENTION_MS = 120_000;

    @Override
    StoreSettings getStoreSettings() {
        return new StoreSettings(new LogSettings(40, RETENTION_MS), StoreSettings.SMALL.reports());
    }

    @ParameterizedTest
    @ValueSource(strings = {"order", "local_only"})
    void aStoreRefusesGoodsThatLieAtAnotherStore(String member) {
        JsonNode refusal = refuseWrite("/v1/sales", createFields(10, member, true), "insufficient_stock");

        assertThat(refusal.at("/cause").asString()).isEqualTo("not_in_store");
        assertThat(refusal.at("/short_lines/0/available").asLong()).isEqualTo(5);
        assertStock(5, 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3, 5, 8})
    void aVoidAfterCountsLeavesTheCountedQuantity(long counted) {
        Map<String, ?> order = placeOrder(5);
        countShelf(counted);
        countShelf(counted);
        assertStock(counted - 5, 5);

        voidOrder(order);

        assertStock(counted, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCutOffStoreCannotSellTheOrderedUnitsThatACountHasMissed(boolean isEdited) {
        callHub("PUT", "/v1/items/" + SKU, Map.of("oversell_limit", 0));
        Map<String, ?> order = placeOrder(5);
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK));
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);

        countShelf(3);

        voidOrder(isEdited ? editOrder(order, 1) : order);

        assertThat(readSlice()).isEqualTo(3);
        postOperation(2, "/v1/deliveries", createFields(OTHER_STOCK));
        simulator.runFor(UPLOAD_TIME_MS);
        cut.heal();
        assertStock(3, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEditOfAnOrderThatACountHasMissedIsNoOverrun(boolean isCutOff) {
        Map<String, ?> order = placeOrder(5);
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK));
        countShelf(2);
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = isCutOff ? cutStore() : () -> {};
        simulator.runFor(SETTLE_TIME_MS);

        editOrder(order, 4);
        cut.heal();
        simulator.runFor(4 * SETTLE_TIME_MS);

        JsonNode item = callHub("GET", "/v1/items/" + SKU, null);
        assertThat(List.of("shortfall", "debt", "compensated"))
                .map(name -> item.required(name).asLong())
                .containsExactly(2L, 0L, 0L);
    }

    @Test
    void aReplacementInOneReportWithTheVoidOfADeliveryIsNoOverrun() {
        Map<String, ?> delivery = acceptWrite("/v1/deliveries", createFields(12));
        Map<String, ?> order = placeOrder(4);
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK + 13));
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut filter = simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> !isStore(sender, 1) || channel != Channel.SESSION);
        pickUpOrder(order, 4);
        acceptWrite("/v1/voids", Map.of("original", delivery));
        filter.heal();
        simulator.runFor(4 * SETTLE_TIME_MS);

        JsonNode item = callHub("GET", "/v1/items/" + SKU, null);
        assertThat(List.of("shortfall", "debt", "compensated"))
                .map(name -> item.required(name).asLong())
                .containsExactly(12L, 0L, 0L);
    }

    @Test
    void noReportEndsBetweenTheVoidAndTheSaleOfAReplacement() {
        List<Map<String, ?>> lines = new ArrayList<>();
        for (int i = 0; i < 8 * getStoreSettings().reports().maxKeyCount(); i++) {
            callHub("PUT", "/v1/items/item-" + i, Map.of("name", "item"));
            lines.add(Map.of("sku", "item-" + i, "quantity", 1));
        }
        simulator.runFor(UPLOAD_TIME_MS);
        acceptWrite("/v1/deliveries", Map.of("lines", lines));
        Map<String, ?> order = acceptWrite("/v1/sales", Map.of("lines", lines, "order", true));
        simulator.runFor(UPLOAD_TIME_MS);
        List<ByteString> messages = new ArrayList<>();
        simulator
                .getNetwork()
                .addFilter((sender, _, channel, payload) ->
                        !isStore(sender, 1) || channel != Channel.SESSION || messages.add(payload));

        long salePosition = postOperation(1, "/v1/sales", Map.of("lines", lines, "replaces", order))
                .required("position")
                .asLong();
        simulator.runFor(UPLOAD_TIME_MS);

        assertThat(messages)
                .flatMap(message -> StoreMessage.parseFrom(message).getReportsList())
                .map(Report::getEndPosition)
                .contains(salePosition)
                .doesNotContain(salePosition - 1);
    }

    @Test
    void aCorrectionExcludesTheOrdersOfItsCount() {
        Map<String, ?> order = placeOrder(4);
        Map<String, ?> count = countShelf(50);
        pickUpOrder(order, 3);
        placeOrder(1);

        acceptWrite("/v1/counts", createFields(5, "corrects", count));

        assertStock(1, 1);
    }

    @Test
    void anImportRowIncludesOrderedGoods() {
        Map<String, ?> order = placeOrder(4);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(Map.of("store", 1, "sku", SKU, "stock", 6))));
        pickUpOrder(order, 4);
        placeOrder(1);
        cut.heal();

        assertStock(1, 1);
    }

    @Test
    void aCustomerWhoTakesOrderedGoodsCreatesNoStock() {
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK));
        Map<String, ?> order = placeOrder(5);
        simulator.runFor(UPLOAD_TIME_MS);
        acceptWrite("/v1/sales", createFields(2, "goods_in_hand", true));
        simulator.runFor(UPLOAD_TIME_MS);

        voidOrder(order);
        postOperation(2, "/v1/deliveries", createFields(OTHER_STOCK));

        assertStock(3, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacementNeedsOnlyItsNetIncrease(boolean isCutOff) {
        Map<String, ?> order = placeOrder(4);
        postOperation(2, "/v1/sales", createFields(OTHER_STOCK));
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = isCutOff ? cutStore() : () -> {};
        simulator.runFor(SETTLE_TIME_MS);

        JsonNode refusal = refuseWrite("/v1/sales", createFields(9, "replaces", order), "insufficient_stock");
        assertThat(refusal.at("/short_lines/0/requested").asLong()).isEqualTo(9);
        assertThat(refusal.at("/short_lines/0/available").asLong()).isEqualTo(5);
        assertStoreItem(1, 4);
        pickUpOrder(editOrder(editOrder(order, 5), 2), 5);

        cut.heal();
        postOperation(2, "/v1/deliveries", createFields(OTHER_STOCK));
        assertStock(0, 0);
    }

    @Test
    void onlyAnOpenOrderCanBeReplaced() {
        Map<String, ?> order = placeOrder(2);
        Map<String, ?> returned = Map.of("store", 1, "till", "t", "sequence", lastSequence);
        Map<String, ?> sale = acceptWrite("/v1/sales", createFields(1));
        refuseWrite("/v1/returns", createFields(1, "original", returned), "not_a_sale");
        editOrder(order, 3);

        refuseWrite("/v1/sales", createFields(1, "replaces", order), "already_voided");
        refuseWrite("/v1/voids", Map.of("original", order), "already_voided");
        refuseWrite("/v1/sales", createFields(1, "replaces", sale), "not_an_order");
        refuseWrite("/v1/sales", createFields(1, "replaces", Map.of("till", "x", "sequence", 1)), "original_not_found");
        assertStock(1, 3);
    }

    @Test
    void contradictoryMembersAreInvalid() {
        assertInvalid("local_only", createFields(1, "order", true, "local_only", false));
        assertInvalid("order", createFields(1, "order", true, "account", ACCOUNT, "earn_points", 1));
        assertInvalid("order", createFields(1, "order", "yes"));
        assertInvalid("goods_in_hand", createFields(1, "local_only", true, "goods_in_hand", true));
        assertInvalid("replaces", createFields(1, "replaces", Map.of("till", "t", "sequence", lastSequence + 1)));
        assertInvalid("replaces.sequence", createFields(1, "replaces", Map.of("till", "t")));
        assertStock(5, 0);
    }

    @Test
    void anOrderAndAnOrdinarySaleAreDifferentRequests() {
        placeOrder(1);
        lastSequence--;

        refuseWrite("/v1/sales", createFields(1), "idempotency_conflict");
    }

    @Test
    void ordersOutliveTheRetentionPeriodAndARestart() {
        Map<String, ?> first = placeOrder(2);
        Map<String, ?> second = placeOrder(3);
        // A store applies the retention period with the progress that follows an operation.
        for (int i = 0; i < 4; i++) {
            simulator.runFor(RETENTION_MS);
            client.await(Request.ofWrite(
                    STORE_NODES, "POST", "/v1/sales", Map.of("till", "other", "sequence", i, "lines", createLines(1))));
        }
        assertThat(client.awaitAnswer(Request.ofGet(STORE_NODES, "/v1/operations/t/" + lastSequence))
                        .status())
                .isEqualTo(410);
        STORE_NODES.forEach(node -> simulator.getHost(node).losePower());
        STORE_NODES.forEach(cluster::startNode);
        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/orders")).required("orders"))
                .hasSize(2);

        countShelf(5);
        voidOrder(first);
        pickUpOrder(second, 3);

        refuseWrite("/v1/voids", Map.of("original", first), "already_voided");
        assertStock(2, 0);
    }

    @Test
    void aStoreRefusesOrdersBeyondItsLimitOfLines() {
        int orderCount = OpenOrders.MAX_LINE_COUNT / Limits.MAX_LINE_COUNT;
        acceptWrite("/v1/deliveries", createFields(OpenOrders.MAX_LINE_COUNT));
        List<?> lines = Collections.nCopies(Limits.MAX_LINE_COUNT, Map.of("sku", SKU, "quantity", 1));
        Map<String, ?> order = Map.of();
        for (int i = 0; i < orderCount; i++) {
            order = acceptWrite("/v1/sales", Map.of("lines", lines, "order", true));
        }

        refuseWrite("/v1/sales", createFields(1, "order", true), "too_many_orders");
        editOrder(order, Limits.MAX_LINE_COUNT);
        placeOrder(1);

        assertStock(4, OpenOrders.MAX_LINE_COUNT + 1);
    }

    private long readSlice() {
        return client.await(Request.ofGet(STORE_NODES, "/v1/items/" + SKU))
                .required("slice")
                .asLong();
    }

    private void assertInvalid(String expectedField, Map<String, ?> fields) {
        Answer answer = client.awaitAnswer(createWrite(1, "/v1/sales", fields));
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.body().required("field").asString()).isEqualTo(expectedField);
    }
}
