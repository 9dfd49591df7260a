package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.Decisions;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The operator confirms a request whose outcome no disk has. */
class ConfirmedRequestTest extends OrderFixture {
    @Test
    void aCountExcludesTheOrdersThatWereOpen() throws IOException {
        voidOrder(placeOrder(1));
        Map<String, ?> order = placeOrder(2);
        long sequence = loseOutcome("/v1/counts", createFields(4, "corrects", null));
        voidOrder(order);
        placeOrder(1);

        confirmOperations(sequence);

        assertStock(3, 1);
        assertThat(readArchivedLine(sequence).required("difference").asLong()).isEqualTo(-1);
    }

    @Test
    void aCorrectionOfACorrectionRevisesTheFirstCount() throws IOException {
        Map<String, ?> correction = acceptWrite("/v1/counts", createFields(30, "corrects", countShelf(35)));
        acceptWrite("/v1/sales", createFields(3));

        confirmOperations(loseOutcome("/v1/counts", createFields(12, "corrects", correction)));

        assertStock(9, 0);
    }

    @Test
    void aCountWithinTheWindowIsACorrection() throws IOException {
        countShelf(35);
        long originalSequence = lastSequence;
        long sequence = loseOutcome("/v1/counts", createFields(4));

        confirmOperations(sequence);

        assertStock(4, 0);
        assertThat(readArchivedLine(sequence).at("/corrects/sequence").asLong()).isEqualTo(originalSequence);
    }

    @Test
    void aCountWithinTheWindowIsRefusedAfterAnAdjustment() throws IOException {
        countShelf(5);
        long sequence = loseOutcome("/v1/counts", createFields(4));
        client.await(new Request(
                listHubNodes(),
                "POST",
                "/v1/items/" + SKU + "/adjustments",
                Map.of("Idempotency-Key", "a"),
                Map.of("quantity", 1, "reason", "count")));

        assertRefused(sequence, "hub adjustment");
    }

    @Test
    void aSaleWithGoodsInHandIsBookedIfTheRecordCoversIt() throws IOException {
        confirmOperations(loseOutcome("/v1/sales", createFields(5, "goods_in_hand", true)));

        assertStock(0, 0);
    }

    @Test
    void aSaleWithGoodsInHandBeyondTheRecordIsRefused() throws IOException {
        long sequence = loseOutcome("/v1/sales", createFields(16, "goods_in_hand", true));

        assertRefused(sequence, "goods_in_hand");

        assertStoreItem(5, 0);
    }

    @Test
    void aPickupClosesItsOrderBeforeALaterCountAndVoid() throws IOException {
        Map<String, ?> order = placeOrder(2);
        long sequence = loseOutcome("/v1/sales", createFields(2, "replaces", order));
        countShelf(3);
        voidOrder(order);

        confirmOperations(sequence);

        assertStock(3, 0);
    }

    @Test
    void aPickupWithGoodsInHandCreditsAnIntactVoidOnce() throws IOException {
        Map<String, ?> order = placeOrder(5);

        assertRefused(
                loseOutcome("/v1/sales", createFields(6, "replaces", order, "goods_in_hand", true)), "goods_in_hand");
    }

    @Test
    void aVoidUndoesItsDelivery() throws IOException {
        Map<String, ?> delivery = acceptWrite("/v1/deliveries", createFields(40));

        confirmOperations(loseOutcome("/v1/voids", Map.of("original", delivery)));

        assertStock(5, 0);
    }

    @Test
    void aSalePrecedesALaterCountOfItsOwnLog() throws IOException {
        confirmOperations(loseOutcome("/v1/sales", createFields(2), () -> countShelf(3)));

        assertStock(3, 0);
    }

    @Test
    void aCountPrecedesTheLaterOperationsOfItsOwnLog() throws IOException {
        Map<String, ?> order = placeOrder(2);

        confirmOperations(loseOutcome("/v1/counts", createFields(4, "corrects", null), () -> {
            acceptWrite("/v1/sales", createFields(1));
            voidOrder(order);
            placeOrder(1);
        }));

        assertStock(2, 1);
        assertThat(listUncertainSkus()).containsExactly(SKU);
    }

    @Test
    void aPickupPrecedesALaterCountOfItsOwnLog() throws IOException {
        Map<String, ?> order = placeOrder(2);

        confirmOperations(loseOutcome("/v1/sales", createFields(1, "replaces", order), () -> countShelf(3)));

        assertStock(3, 0);
    }

    private long loseOutcome(String path, Map<String, ?> fields) throws IOException {
        return loseOutcome(path, fields, () -> {});
    }

    /** Sends the request in a cut, rebuilds the store from a disk that has only its Raft entry, and returns its sequence. */
    private long loseOutcome(String path, Map<String, ?> fields, Runnable laterOperations) throws IOException {
        acceptWrite("/v1/deliveries", Map.of("lines", createLines(1), "reference", "EARLIER"));
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        Map<String, Object> markedFields = new HashMap<>(fields);
        markedFields.put("reference", "LOST-OUTCOME");
        acceptWrite(path, markedFields);
        long sequence = lastSequence;
        simulator.runFor(UPLOAD_TIME_MS);
        laterOperations.run();
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedDisk disk = findStoreLeader().getDisk().copy();
        damageText(disk, "raft-log", "EARLIER");
        damageText(disk, Replica.STATE_DIRECTORY, "LOST-OUTCOME");
        if (fields.containsKey("replaces") && !fields.containsKey("goods_in_hand")) {
            damageText(disk, Replica.STATE_DIRECTORY, Identity.REPLACEMENT_TILL);
        }
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        rebuildStore(List.of(readLog("damaged", disk)));
        return sequence;
    }

    private void assertRefused(long sequence, String expectedReason) {
        Salvage decidingSalvage = new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, progressLines::add);
        decidingSalvage.setDecisions(new Decisions(1, createIdentities(sequence), List.of(), false));
        decidingSalvage.restartStores(List.of(1), List.of());
        simulator.runFor(SETTLE_TIME_MS);
        assertThatThrownBy(decidingSalvage::requireVerifiedLogs)
                .hasMessageContainingAll("t/" + sequence + " cannot be confirmed", expectedReason);
        assertThat(listUnconfirmedSequences()).containsExactly(sequence);
    }

    private JsonNode readArchivedLine(long sequence) {
        return callHub("GET", "/v1/stores/1/operations?limit=10000", null)
                .required("operations")
                .valueStream()
                .filter(operation -> operation.required("sequence").asLong() == sequence)
                .findFirst()
                .orElseThrow()
                .at("/lines/0");
    }
}
