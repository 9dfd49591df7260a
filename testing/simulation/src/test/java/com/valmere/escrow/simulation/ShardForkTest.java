package com.valmere.escrow.simulation;

import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only two nodes of each shard that have merged a sale lose power, one just after the commit, and the other is rolled back. */
class ShardForkTest extends SalvageFixture {
    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 2_000})
    void theStoreStillHasTheSale(int powerLossDelayMs) {
        listHosts(3).forEach(SimulatedHost::losePower);
        simulator.runFor(SETTLE_TIME_MS);
        Map<SimulatedHost, SimulatedDisk> machineSnapshots = new LinkedHashMap<>();
        listHosts(2).forEach(host -> machineSnapshots.put(host, host.getDisk().copyBlockDevice()));
        sellItems(1, 1);
        while (!hasMergedSale()) {
            simulator.runFor(1);
        }
        simulator.runFor(powerLossDelayMs);

        listHubNodes().forEach(node -> simulator.getHost(node).losePower());
        listHubNodes().forEach(simulator.getNetwork()::resetConnections);
        machineSnapshots.forEach(SimulatedHost::replaceDisk);
        for (int hub : List.of(2, 3, 1)) {
            listHosts(hub).forEach(host -> cluster.startNode(host.getId()));
            simulator.runFor(SETTLE_TIME_MS);
        }

        assertRecovered(1);
    }

    private boolean hasMergedSale() {
        return client.await(Request.ofGet(HUB_NODES.subList(0, 1), "/v1/items/apple?consistency=stale"))
                        .get("sold")
                        .asLong()
                > 0;
    }

    private List<SimulatedHost> listHosts(int hub) {
        return listHubNodes().stream()
                .filter(node -> node.replica() == hub)
                .map(simulator::getHost)
                .toList();
    }
}
