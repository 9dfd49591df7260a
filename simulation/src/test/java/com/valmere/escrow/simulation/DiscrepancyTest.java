package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The excess returns and parked points that the hubs of a simulated chain list. */
class DiscrepancyTest extends ChainFixture {
    @Test
    void listsReturnsAtTwoCutOffStoresThatTogetherExceedTheirOriginal() {
        sellItems(1, 1);
        Map<String, ?> goods =
                Map.of("lines", createLines(1), "original", Map.of("store", 1, "till", "t", "sequence", lastSequence));
        SimulatedNetwork.Cut firstCut = cutStore(2);
        SimulatedNetwork.Cut secondCut = cutStore(3);
        postOperation(2, "/v1/returns", goods);
        postOperation(3, "/v1/returns", goods);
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
        sellItems(1, 1);
        Map<String, ?> original = Map.of("store", 1, "till", "t", "sequence", lastSequence);
        postOperation(2, "/v1/returns", Map.of("lines", createLines(2), "original", original));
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
    void listsParkedPointsAndReturnsOfVoidedOrUnknownSales() {
        postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "account", "404", "earn_points", 12));
        int voidedSequence = sellItems(1, 1).get("sequence").asInt();
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", voidedSequence)));
        for (int sequence : List.of(voidedSequence, 999)) {
            postOperation(
                    2,
                    "/v1/returns",
                    Map.of("lines", createLines(1), "original", Map.of("store", 1, "till", "t", "sequence", sequence)));
        }
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(listDiscrepancies())
                .map(entry -> entry.get("kind").asString() + " "
                        + entry.path("is_original_found").asString("") + " " + entry.get("points"))
                .containsExactlyInAnyOrder("excess_return true 0", "excess_return false 0", "parked_points  12");
    }

    private SimulatedNetwork.Cut cutStore(int store) {
        return simulator.getNetwork().isolate(node -> isStore(node, store));
    }
}
