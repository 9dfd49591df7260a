package com.valmere.escrow.hub.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Simulated hubs with a repository and one item, whose balance counts the acknowledged adjustments. */
abstract class BackupFixture {
    static final String SKU = "milk";
    static final List<NodeId> NODES = IntStream.rangeClosed(1, SimulatedHubs.SHARD_COUNT)
            .boxed()
            .flatMap(shard -> NodeId.ofHub(1, shard).getGroupMembers().stream())
            .toList();

    SimulatedHubs hubs;
    Simulator simulator;
    SimulatedRepository repository;
    int shard;
    int adjustmentCount;

    void startHubs(SimulatedHubs newHubs) {
        hubs = newHubs;
        simulator = hubs.simulator;
        repository = hubs.repository;
        shard = Skus.getShard(SKU, SimulatedHubs.SHARD_COUNT);
        hubs.importProduct(SKU, 0);
    }

    /** Returns the status. The adjustment takes effect later, unless the shard is superseded or its backup has stalled. */
    int tryAdjustItem() {
        return hubs.adjustItem(SKU, "key-" + ++adjustmentCount, "{'quantity':1,'reason':'count'}")
                .status();
    }

    void adjustItem(int count) {
        for (int i = 0; i < count; i++) {
            assertThat(tryAdjustItem()).isEqualTo(201);
        }
    }

    long readBalance() {
        return hubs.get("/v1/items/" + SKU).getLong("on_hand");
    }

    double readLeaderGauge(String name) {
        return simulator.getHost(hubs.awaitLeader(shard)).readGauge(name);
    }

    JsonNode readShardStatus() {
        return hubs.get("/v1/backup").body().get("shards").get(shard - 1);
    }

    List<String> listKeys(String directory) throws IOException {
        return repository.list("shard-" + shard + "/" + directory + "/");
    }

    void assertRestoreKeepsAdjustments() throws IOException {
        hubs.destroyAndRestore();
        assertThat(readBalance()).isEqualTo(adjustmentCount);
        adjustItem(1);
    }

    Map<NodeId, SimulatedDisk> copyDisks() {
        Map<NodeId, SimulatedDisk> copies = new HashMap<>();
        NODES.forEach(node -> copies.put(node, simulator.getHost(node).getDisk().copy()));
        return copies;
    }

    /** @param hasMarker false for {@code host trust --moved} */
    void startFromCopies(Map<NodeId, SimulatedDisk> copies, boolean hasMarker) throws IOException {
        for (NodeId node : NODES) {
            SimulatedDisk disk = copies.get(node).copy();
            simulator.getHost(node).crash();
            simulator.getHost(node).replaceDisk(disk);
            RaftReplicaFactory.trustDisk(disk, node);
            if (hasMarker) {
                TrustMarker.write(disk, false);
            }
        }
        simulator.runFor(1_000);
        NODES.forEach(hubs::startNode);
        simulator.runFor(10_000);
    }
}
