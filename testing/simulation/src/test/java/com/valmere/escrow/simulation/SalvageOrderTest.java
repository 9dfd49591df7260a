package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A feed consumer reads the same found disks' operations before and after a restore of the hubs, in opposite orders. */
class SalvageOrderTest extends SalvageFixture {
    @Override
    boolean hasRepository() {
        return false;
    }

    @Test
    void aSaleAndItsVoidOnDifferentDisksHaveTheSameFeedIdsInEitherOrder() throws IOException {
        List<StoppedLog> saleLogs = recordAbandonedBranch(() -> sellItems(1, 1));
        List<StoppedLog> voidLogs = recordAbandonedBranch(this::voidFirstSale);

        List<JsonNode> entries = salvageInBothOrders(saleLogs, voidLogs);

        assertThat(entries).hasSameSizeAs(readFeed());
        assertThat(entries).filteredOn(SalvageOrderTest::undoesSale).hasSize(1);
    }

    @Test
    void aSaleThatTwoDisksVoidIsUndoneUnderOneFeedId() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> firstLogs = recordAbandonedBranch(this::voidFirstSale);
        List<StoppedLog> secondLogs = recordAbandonedBranch(this::voidFirstSale);

        assertThat(salvageInBothOrders(firstLogs, secondLogs))
                .filteredOn(SalvageOrderTest::undoesSale)
                .hasSize(1);
    }

    @Test
    void aVoidThatFoundItsSaleOnOnlyOneDiskUndoesItUnderOneFeedId() throws IOException {
        List<StoppedLog> saleLogs = recordAbandonedBranch(this::sellAndVoid);
        lastSequence--;
        List<StoppedLog> voidLogs = recordAbandonedBranch(this::voidFirstSale);

        assertThat(salvageInBothOrders(saleLogs, voidLogs))
                .filteredOn(SalvageOrderTest::undoesSale)
                .hasSize(1);
    }

    @Test
    void aVoidThatFoundItsSaleKeepsItAfterAnotherVoidThatFoundNone() throws IOException {
        List<StoppedLog> saleLogs = recordAbandonedBranch(this::sellAndVoid);
        List<StoppedLog> voidLogs = recordAbandonedBranch(this::voidFirstSale);

        assertThat(salvageInBothOrders(saleLogs, voidLogs)).hasSize(3);
    }

    private void sellAndVoid() {
        sellItems(1, 1);
        voidFirstSale();
    }

    private void voidFirstSale() {
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 1)));
    }

    /** Returns the entries of a consumer that skips each id which it already has. */
    private List<JsonNode> salvageInBothOrders(List<StoppedLog> firstLogs, List<StoppedLog> secondLogs)
            throws IOException {
        Map<NodeId, SimulatedDisk> hubBackups = createBackups(listHubNodes());
        salvage.restartStores(
                List.of(1),
                Stream.concat(firstLogs.stream(), secondLogs.stream()).toList());
        assertRecovered(0);
        List<JsonNode> earlierEntries = readFeed();

        restoreBackups(listHubNodes(), hubBackups);
        salvage.restartStores(
                STORES, Stream.concat(secondLogs.stream(), firstLogs.stream()).toList());
        assertRecovered(0);

        Set<JsonNode> ids = new HashSet<>();
        return Stream.concat(earlierEntries.stream(), readFeed().stream())
                .filter(entry -> ids.add(entry.get("id")))
                .toList();
    }

    private List<JsonNode> readFeed() {
        return callHub("GET", "/v1/feed?sources=1", null)
                .get("entries")
                .valueStream()
                .toList();
    }

    private static boolean undoesSale(JsonNode entry) {
        return entry.get("data").has("voided_sale");
    }
}
