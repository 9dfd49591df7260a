package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All hubs are rolled back past a grant that no upload has, and that has moved no merged position. */
class LostGrantTest extends ResetFixture {
    /** @param isNumberReused whether a borrow of store 2 causes a recall, with the lost grant's number, before store 1 reports */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theStoreRevealsTheRollback(boolean isNumberReused) {
        simulator.runFor(COMPACTION_TIME_MS);
        repository.setDown(true);
        Map<SimulatedHost, SimulatedDisk> machineSnapshots = new LinkedHashMap<>();
        listHubNodes().stream()
                .map(simulator::getHost)
                .forEach(host -> machineSnapshots.put(host, host.getDisk().copyBlockDevice()));
        long oldSlice = readSlice(1);
        prefetchApples(1, oldSlice + 100);
        assertThat(readSlice(1)).isGreaterThan(oldSlice);

        listHubNodes().forEach(node -> simulator.getHost(node).losePower());
        listHubNodes().forEach(simulator.getNetwork()::resetConnections);
        machineSnapshots.forEach(SimulatedHost::replaceDisk);
        repository.setDown(false);
        SimulatedNetwork.Cut cut = cutStore();
        listHubNodes().forEach(cluster::startNode);
        for (int attempt = 0; isNumberReused && attempt < 10; attempt++) {
            prefetchApples(2, 8_000);
        }
        cut.heal();
        simulator.runFor(4 * SETTLE_TIME_MS);

        assertAllConnected();
        assertThat(callHub("GET", "/v1/backup", null).get("shards"))
                .anyMatch(shard -> shard.get("incarnation").asLong() > 0);
        assertExactlySellable(9_000);
        assertCleanAudit();
    }

    private void prefetchApples(int store, long quantity) {
        client.awaitAnswer(Request.ofWrite(
                ApiClient.getStoreNodes(store),
                "POST",
                "/v1/prefetch",
                Map.of("lines", List.of(Map.of("sku", "apple", "quantity", quantity)))));
        simulator.runFor(500);
    }

    private long readSlice(int store) {
        return readStore(store, "/v1/items/apple").required("slice").asLong();
    }
}
