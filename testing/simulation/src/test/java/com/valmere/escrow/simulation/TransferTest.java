package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The transfers that the hubs of a simulated chain list as discrepancies. Stores 1 and 2 have different home shards. */
class TransferTest extends SalvageFixture {
    @BeforeEach
    void stockStores() {
        IntStream.rangeClosed(1, 3)
                .forEach(store -> postOperation(store, "/v1/deliveries", Map.of("lines", createLines(5_000))));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aMismatchIsListedWhicheverStoreMergesLastAndAVoidClearsIt(int lateStore) {
        SimulatedNetwork.Cut cut = isolateStore(lateStore);
        sendApples(1, 2, "TR-1", 40);
        JsonNode delivery = receiveItem(2, 1, "TR-1", "apple", 400);
        assertThat(listTransfers())
                .isEqualTo(lateStore == 1 ? List.of("transfer_not_sent 1>2 TR-1 apple 0/400") : List.of());

        cut.heal();
        assertThat(listTransfers()).containsExactly("transfer_mismatch 1>2 TR-1 apple 40/400");
        assertThat(listDiscrepancies().getFirst().get("operations").findValuesAsString("type"))
                .containsExactly("write_off", "delivery");

        voidOperation(delivery);
        receiveItem(2, 1, "TR-1", "apple", 40);
        assertThat(listTransfers()).isEmpty();
        JsonNode feed = callHub("GET", "/v1/feed", null);
        assertThat(feed.findValuesAsString("to_store")).containsExactly("2");
        assertThat(feed.findValue("voided_delivery").get("reference").asString())
                .isEqualTo("TR-1");
        assertCleanAudit();
    }

    @Test
    void eachCorrectingBookingClearsItsMismatch() {
        sendApples(1, 2, "excess", 40);
        receiveItem(2, 1, "excess", "apple", 400);
        sendApples(3, 1, "partial", 40);
        receiveItem(1, 3, "partial", "apple", 30);
        sendApples(2, 1, "lost", 40);
        receiveItem(1, 2, "lost", "apple", 39);
        assertThat(listTransfers())
                .containsExactlyInAnyOrder(
                        "transfer_mismatch 1>2 excess apple 40/400",
                        "transfer_mismatch 3>1 partial apple 40/30",
                        "transfer_mismatch 2>1 lost apple 40/39");

        sendApples(2, 1, "excess", 360);
        receiveItem(1, 3, "partial", "apple", 10);
        receiveItem(2, 1, "lost", "apple", 1);

        assertThat(listTransfers()).isEmpty();
    }

    @Test
    void anUnreceivedTransferIsListedAfterThreeDaysUntilItIsVoided() {
        JsonNode writeOff = sendApples(1, 2, "TR-1", 40);
        shiftWallClocks(cluster.getNodeIds(), 2);
        assertThat(listTransfers()).isEmpty();

        shiftWallClocks(cluster.getNodeIds(), 4);
        assertThat(listTransfers()).containsExactly("transfer_overdue 1>2 TR-1 apple 40/0");

        voidOperation(writeOff);
        assertThat(listTransfers()).isEmpty();
    }

    @Test
    void aPendingLineCountsOnceItIsBookedAndAVoidUndoesIt() {
        SimulatedNetwork.Cut cut = isolateStore(2);
        JsonNode delivery = receiveItem(2, 1, "TR-1", "dates", 7);
        callHub("PUT", "/v1/items/dates", Map.of("name", "Dates"));
        cut.heal();
        assertThat(listTransfers()).containsExactly("transfer_not_sent 1>2 TR-1 dates 0/7");

        voidOperation(delivery);
        assertThat(listTransfers()).isEmpty();
    }

    @Test
    void aPruneOfOneSideListsNothing() {
        sendApples(1, 2, "TR-1", 40);
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 2);
        receiveItem(2, 1, "TR-1", "apple", 40);
        shiftWallClocks(cluster.getNodeIds(), 8);
        receiveItem(2, 1, "TR-2", "apple", 5);
        pruneHistory(7);
        simulator.runFor(COMPACTION_TIME_MS);

        assertThat(callHub("GET", "/v1/stores/1/operations", null).findValues("to_store"))
                .isEmpty();
        assertThat(callHub("GET", "/v1/stores/2/operations", null).findValuesAsString("reference"))
                .contains("TR-1");
        assertThat(listTransfers()).containsExactly("transfer_not_sent 1>2 TR-2 apple 0/5");
    }

    @Test
    void aHalfThatAnEarlierReleasePrunedExcusesOnlyTheTransfersOfTheNext72Hours() throws IOException {
        sendApples(1, 2, "matched", 40);
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 2);
        receiveItem(2, 1, "matched", "apple", 40);
        shiftWallClocks(cluster.getNodeIds(), 6);
        receiveItem(2, 1, "unsent", "apple", 5);
        pruneLikeVersion2();

        assertThat(listTransfers()).containsExactly("transfer_not_sent 1>2 unsent apple 0/5");
    }

    @Test
    void aPrunedHalfStillCountsHoweverLongTheTransferTookAlsoInARebuiltIndex() {
        sendApples(1, 2, "matched", 40);
        sendApples(1, 2, "short", 40);
        sendApples(1, 2, "wholly pruned", 40);
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        receiveItem(2, 1, "matched", "apple", 40);
        receiveItem(2, 1, "short", "apple", 30);
        pruneHistory(7);
        simulator.runFor(COMPACTION_TIME_MS);
        assertThat(callHub("GET", "/v1/stores/1/operations", null).findValues("to_store"))
                .isEmpty();
        assertThat(listTransfers()).containsExactly("transfer_mismatch 1>2 short apple 40/30");

        sendApples(1, 2, "later", 1);
        receiveItem(2, 1, "later", "apple", 1);
        simulator.runFor(COMPACTION_TIME_MS);
        for (NodeId node : NodeId.ofHub(1, 1).getGroupMembers()) {
            simulator.getHost(node).crash();
            simulator.getHost(node).wipeDisk();
            cluster.startNode(node);
            simulator.runFor(COMPACTION_TIME_MS);
        }
        assertThat(listTransfers()).containsExactly("transfer_mismatch 1>2 short apple 40/30");
        assertThat(listDiscrepancies().getFirst().get("operations").findValuesAsString("type"))
                .containsExactly("delivery");
    }

    @Test
    void transfersBeyondOnePartOfTheIndexAreListedOnceAlsoAfterAHubLosesItsDisk() {
        // With references of 250 characters, each store's rows exceed one part.
        for (int index = 0; index < 1_000; index++) {
            String reference = "%250d".formatted(index);
            sendApples(1, 2, reference, 1);
            receiveItem(2, 1, reference, "apple", index % 100 == 0 ? 2 : 1);
        }
        List<String> transfers = listTransfers();
        assertThat(transfers)
                .hasSize(10)
                .doesNotHaveDuplicates()
                .allMatch(text -> text.endsWith("00 apple 1/2") || text.endsWith(" 0 apple 1/2"));

        NodeId node = NodeId.ofHub(1, 2);
        simulator.getHost(node).crash();
        simulator.getHost(node).wipeDisk();
        cluster.startNode(node);

        assertThat(listTransfers()).isEqualTo(transfers);
    }

    @Test
    void anInvalidLinkIsRejectedWithItsField() {
        assertRejected("to_store", Map.of("reason", "transfer", "reference", "r", "to_store", 1));
        assertRejected("to_store", Map.of("reason", "transfer", "reference", "r", "to_store", 65_536));
        assertRejected("to_store", Map.of("reason", "expired", "reference", "r", "to_store", 2));
        assertRejected("from_store", Map.of("reason", "transfer", "reference", "r", "from_store", 2));
        assertRejected("reference", Map.of("reason", "transfer", "to_store", 2));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/stores/1/operations", null).findValuesAsString("type"))
                .doesNotContain("write_off");
    }

    private void assertRejected(String field, Map<String, ?> fields) {
        Map<String, Object> body = new HashMap<>(fields);
        body.put("lines", createLines(1));
        ApiClient.Answer answer = client.awaitAnswer(createWrite(1, "/v1/write-offs", body));
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.body().get("detail").asString()).startsWith(field);
    }

    private JsonNode sendApples(int store, int toStore, String reference, long quantity) {
        return postOperation(
                store, "/v1/write-offs", createTransfer("to_store", toStore, reference, "apple", quantity));
    }

    private JsonNode receiveItem(int store, int fromStore, String reference, String sku, long quantity) {
        return postOperation(
                store, "/v1/deliveries", createTransfer("from_store", fromStore, reference, sku, quantity));
    }

    private static Map<String, ?> createTransfer(
            String storeField, int otherStore, String reference, String sku, long quantity) {
        return Map.of(
                "reason",
                "transfer",
                storeField,
                otherStore,
                "reference",
                reference,
                "lines",
                List.of(Map.of("sku", sku, "quantity", quantity)));
    }

    private void voidOperation(JsonNode receipt) {
        postOperation(
                receipt.get("store").asInt(),
                "/v1/voids",
                Map.of(
                        "original",
                        Map.of("till", "t", "sequence", receipt.get("sequence").asLong())));
    }

    private SimulatedNetwork.Cut isolateStore(int store) {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, store));
        simulator.runFor(SETTLE_TIME_MS);
        return cut;
    }

    private List<String> listTransfers() {
        simulator.runFor(2 * SETTLE_TIME_MS);
        return listDiscrepancies().stream()
                .flatMap(entry -> entry.get("items")
                        .valueStream()
                        .map(item -> "%s %s>%s %s %s %s/%s"
                                .formatted(
                                        entry.get("kind").asString(),
                                        entry.get("from_store"),
                                        entry.get("to_store"),
                                        entry.get("reference").asString(),
                                        item.get("sku").asString(),
                                        item.get("sent"),
                                        item.get("received"))))
                .toList();
    }
}
