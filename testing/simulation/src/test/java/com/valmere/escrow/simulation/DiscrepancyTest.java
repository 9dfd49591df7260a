package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The excess returns and parked points that the hubs of a simulated chain list. */
class DiscrepancyTest extends ChainFixture {
    private static final long CHECKPOINT_WAIT_MS = 40_000;

    @Test
    void listsReturnsAtTwoCutOffStoresThatTogetherExceedTheirOriginal() {
        int sequence = sellItems(1, 1).get("sequence").asInt();
        SimulatedNetwork.Cut firstCut = cutStore(2);
        SimulatedNetwork.Cut secondCut = cutStore(3);
        returnItems(2, 1, sequence);
        returnItems(3, 1, sequence);
        firstCut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listDiscrepancies()).isEmpty();
        // The node of the original forgets the first return, and must get it again.
        simulator.getHost(NodeId.ofHub(1, 1)).crash();
        cluster.startNode(NodeId.ofHub(1, 1));

        secondCut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listDiscrepancies()).singleElement().satisfies(excess -> {
            assertThat(excess.get("kind").asString()).isEqualTo("excess_return");
            assertThat(excess.get("lines").findValuesAsString("quantity")).containsExactly("1", "1", "1");
            assertThat(excess.get("reversals").findValuesAsString("store")).containsExactlyInAnyOrder("2", "3");
        });
    }

    @Test
    void listsAnExcessAsSoonAsItIsMergedAndRightAfterARestart() {
        returnItems(2, 2, sellItems(1, 1).get("sequence").asInt());
        while (callHub("GET", "/v1/stores/2", null).get("merged_position").asLong() == 0) {
            simulator.runFor(10);
        }
        assertThat(listDiscrepancies()).hasSize(1);

        for (NodeId node : List.of(NodeId.ofHub(1, 2), NodeId.ofHub(1, 1))) {
            simulator.getHost(node).crash();
            simulator.getHost(node).wipeDisk();
            cluster.startNode(node);

            assertThat(listDiscrepancies()).hasSize(1);
        }
    }

    @Test
    void aRestartResumesAtTheCheckpointAndKeepsTheListAndTheIndex() {
        int sequence = sellItems(1, 1).get("sequence").asInt();
        returnItems(2, 1, sequence);
        Map<String, ?> unknownSale = Map.of("store", 1, "till", "unknown-till", "sequence", 1);
        postOperation(2, "/v1/returns", Map.of("lines", createLines(1), "original", unknownSale));
        simulator.runFor(CHECKPOINT_WAIT_MS);
        List<NodeId> resendingNodes = new ArrayList<>();
        simulator.getNetwork().addFilter((sender, _, channel, payload) -> {
            if (channel == Channel.HISTORY && payload.toStringUtf8().contains("unknown-till")) {
                resendingNodes.add(sender);
            }
            return true;
        });

        for (NodeId node : List.of(NodeId.ofHub(1, 1), NodeId.ofHub(1, 2), NodeId.ofHub(2, 1), NodeId.ofHub(3, 1))) {
            simulator.getHost(node).losePower();
            cluster.startNode(node);
            simulator.runFor(SETTLE_TIME_MS);
        }
        returnItems(3, 1, sequence);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(resendingNodes).isEmpty();
        assertThat(listDiscrepancies())
                .map(excess -> excess.get("reversals").size())
                .containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void aCorruptCheckpointOrARefillCausesAScanFromTheStart() throws IOException {
        returnItems(2, 2, sellItems(1, 1).get("sequence").asInt());
        simulator.runFor(CHECKPOINT_WAIT_MS);

        for (int shard = 1; shard <= 2; shard++) {
            for (NodeId node : NodeId.ofHub(1, shard).getGroupMembers()) {
                simulator.getHost(node).crash();
                if (shard == 1) {
                    simulator.getHost(node).getDisk().flipBit("archive/reversals.checkpoint", 80);
                } else {
                    simulator.getHost(node).wipeDisk();
                }
                cluster.startNode(node);
                simulator.runFor(2 * SETTLE_TIME_MS);
            }
            assertThat(listDiscrepancies())
                    .map(excess -> excess.get("reversals").size())
                    .containsExactly(1);
        }
    }

    @Test
    void aReturnOfAnUnknownSaleLeavesTheListOnceItIsPruned() {
        returnItems(2, 1, 999);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listDiscrepancies()).hasSize(1);

        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(7)).isEqualTo(1);
        simulator.runFor(COMPACTION_TIME_MS + CHECKPOINT_WAIT_MS);

        assertThat(listDiscrepancies()).isEmpty();
    }

    @Test
    void aNodeRebuildsItsIndexWhenAFileOfItIsLost() throws IOException {
        int sequence = sellItems(1, 1).get("sequence").asInt();
        returnItems(2, 1, sequence);
        simulator.runFor(SETTLE_TIME_MS);
        for (NodeId node : NodeId.ofHub(1, 1).getGroupMembers()) {
            Disk index = simulator.getHost(node).getDisk().openDirectory("archive/reversals");
            index.delete(index.listFiles().getFirst());
        }

        returnItems(3, 1, sequence);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listDiscrepancies())
                .singleElement()
                .satisfies(excess -> assertThat(excess.get("reversals")).hasSize(2));
    }

    @Test
    void listDoesNotWaitForHistoryThatTheHomeShardHasNotMerged() {
        NodeId leader = NodeId.ofHub(1, 1).getGroupMembers().stream()
                .filter(node -> client.await(Request.ofGet(List.of(node), "/v1/status"))
                        .get("is_leader")
                        .asBoolean())
                .findFirst()
                .orElseThrow();
        // As a gateway, the leader would get the store's reports directly.
        simulator
                .getNetwork()
                .addFilter((sender, recipient, channel, _) -> !recipient.equals(leader)
                        || !(isStore(sender, 1)
                                || channel == Channel.SHARD_REPORT
                                || channel == Channel.SHARD_BULK_REPORT));
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        JsonNode store = callHub("GET", "/v1/stores/1", null);
        assertThat(store.get("highest_merged_position").asLong())
                .isGreaterThan(store.get("archived_position").asLong());

        assertThat(listDiscrepancies()).isEmpty();
    }

    @Test
    void aCheckedRefundOfAPrunedSaleIsNotListed() {
        String code = postOperation(1, "/v1/gift-cards", Map.of("amount", 100))
                .get("code")
                .asString();
        Map<String, ?> card = Map.of("code", code, "amount", 30);
        int sequence = postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "gift_card", card))
                .get("sequence")
                .asInt();
        simulator.runFor(SETTLE_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(7)).isEqualTo(2);
        simulator.runFor(COMPACTION_TIME_MS);

        Map<String, ?> original = Map.of("store", 1, "till", "t", "sequence", sequence);
        postOperation(1, "/v1/returns", Map.of("lines", createLines(1), "original", original, "gift_card", card));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listDiscrepancies()).isEmpty();
    }

    @Test
    void afterAPruneListsAnUnknownSaleButNoPrunedOne() {
        int prunedSequence = sellItems(1, 1).get("sequence").asInt();
        returnItems(2, 2, prunedSequence);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listDiscrepancies()).hasSize(1);
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(7)).isEqualTo(2);
        simulator.runFor(COMPACTION_TIME_MS);

        returnItems(3, 1, prunedSequence);
        returnItems(3, 1, 999);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listDiscrepancies())
                .map(excess -> excess.at("/original/sequence").asInt())
                .containsExactly(999);
    }

    @Test
    void listsParkedPointsAndReturnsOfVoidedOrUnknownSales() {
        postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "account", "404", "earn_points", 12));
        int voidedSequence = sellItems(1, 1).get("sequence").asInt();
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", voidedSequence)));
        returnItems(2, 1, voidedSequence);
        returnItems(2, 1, 999);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(listDiscrepancies())
                .map(entry -> entry.get("kind").asString() + " "
                        + entry.path("is_original_found").asString("") + " " + entry.get("points"))
                .containsExactlyInAnyOrder("excess_return true 0", "excess_return false 0", "parked_points  12");
    }

    @Test
    void reversalsAreOrderedByStoreWhateverTheirArrival() {
        int sequence = sellItems(1, 1).get("sequence").asInt();
        for (int store : List.of(3, 2)) {
            returnItems(store, 1, sequence);
            simulator.runFor(SETTLE_TIME_MS);
        }

        assertThat(listDiscrepancies().getFirst().get("reversals").findValuesAsString("store"))
                .containsExactly("2", "3");
    }

    @Test
    void listsEveryReversalOfASale() {
        int returnCount = 300;
        int sequence = sellItems(1, 1).get("sequence").asInt();
        cutStore(2);
        simulator.runFor(SETTLE_TIME_MS);
        for (int index = 0; index < returnCount; index++) {
            returnItems(2, 1, sequence);
        }

        simulator.getNetwork().healAll();
        simulator.runFor(SETTLE_TIME_MS);

        List<JsonNode> discrepancies = listDiscrepancies();
        assertThat(discrepancies.stream()
                        .flatMap(entry -> entry.path("reversals").valueStream())
                        .count())
                .as(
                        "reversals in %s",
                        discrepancies.stream().map(entry -> entry.get("kind")).toList())
                .isEqualTo(returnCount);
    }

    /** Returns, at {@code store}, items of a sale of store 1. */
    private void returnItems(int store, long quantity, int originalSequence) {
        Map<String, ?> original = Map.of("store", 1, "till", "t", "sequence", originalSequence);
        postOperation(store, "/v1/returns", Map.of("lines", createLines(quantity), "original", original));
    }

    private SimulatedNetwork.Cut cutStore(int store) {
        return simulator.getNetwork().isolate(node -> isStore(node, store));
    }
}
