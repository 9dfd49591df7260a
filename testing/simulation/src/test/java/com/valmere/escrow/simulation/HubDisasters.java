package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.DiskInventory.Backup;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Faults that destroy or roll back more disks than a shard tolerates, each followed by the runbook's steps on the hosts. */
record HubDisasters(SimulatedChain chain, DiskInventory disks, RandomGenerator random, boolean hasRepository) {
    private static final long MAX_DOWNTIME_MS = 2_000;
    private static final long MAX_OLD_COPY_DURATION_MS = 8_000;
    /** Lets the last uploads of the lost nodes reach the repository. */
    private static final long UPLOAD_DRAIN_TIME_MS = 1_000;

    /** Loses every hub or, with a repository, possibly one shard. */
    void loseHubs(Supplier<Map<NodeId, Backup>> copies) throws IOException {
        if (!hasRepository) {
            restoreCopies(copies);
            return;
        }
        if (random.nextInt(3) == 0) {
            revertHubs(copies.get());
            restoreNodes(chain.hubNodes);
        } else {
            restoreNodes(random.nextInt(3) == 0 ? drawShardNodes() : chain.hubNodes);
        }
    }

    /** Promotes the last disk of a shard, and restores the shard if that disk is older than the repository. */
    void loseOtherDisks(NodeId survivor) throws IOException {
        chain.trace("lose the disks of both peers of " + survivor);
        List<NodeId> nodes = survivor.getGroupMembers();
        for (NodeId node : nodes) {
            if (node.equals(survivor)) {
                disks.crashWithHealthyDisk(node);
                HostSteps.promoteDisk(chain.simulator, node);
            } else {
                disks.wipeDisk(node);
            }
        }
        if (!hasRepository && random.nextInt(4) == 0) {
            chain.trace("the survivor has not refilled its archive");
            disks.deleteArchive(survivor);
        }
        restartNodes(nodes);
    }

    /** Restores each shard that {@code escrow backup status} shows as superseded. Requires a chain without faults. */
    void restoreSupersededShards() throws IOException {
        for (int shard = 1; hasRepository && shard <= chain.plan.shardCount(); shard++) {
            List<NodeId> nodes = NodeId.ofHub(1, shard).getGroupMembers();
            if (!chain.simulator.tryRunUntil(() -> nodes.stream().anyMatch(chain.cluster::isReady), 30_000)) {
                ApiClient.Answer status =
                        chain.client.awaitAnswer(Request.ofGet(nodes, "/v1/backup?consistency=stale"));
                P1.check(
                        status.body()
                                .path("shards")
                                .path(shard - 1)
                                .path("is_superseded")
                                .asBoolean(false),
                        "shard %d is neither ready nor superseded: %s",
                        shard,
                        status);
                restoreNodes(nodes);
            }
        }
    }

    private List<NodeId> drawShardNodes() {
        return NodeId.ofHub(1, 1 + random.nextInt(chain.plan.shardCount())).getGroupMembers();
    }

    /** Runs the hubs from old disks for a while, as after the rollback of their virtual machines. */
    private void revertHubs(Map<NodeId, Backup> copy) {
        chain.trace("revert the hubs to old disks");
        chain.hubNodes.forEach(node -> disks.restoreBackup(node, copy.get(node), SimulatedDisk::copyBlockDevice));
        restartNodes(chain.hubNodes);
        chain.simulator.runFor(random.nextLong(MAX_OLD_COPY_DURATION_MS));
    }

    private void restoreNodes(List<NodeId> nodes) throws IOException {
        chain.trace("restore " + nodes + " from the repository");
        nodes.forEach(disks::wipeDisk);
        chain.simulator.runFor(UPLOAD_DRAIN_TIME_MS);
        // The end of an earlier fault may have restarted a node.
        nodes.stream().map(chain.simulator::getHost).forEach(SimulatedHost::crash);
        chain.repository.setDown(false);
        chain.repository.setFull(false);
        chain.repository.setLosesResponses(false);
        for (int shard : nodes.stream().map(NodeId::group).distinct().toList()) {
            chain.repository.restoreShard(shard, false);
        }
        restartNodes(nodes);
    }

    /** Hubs 1 and 2 get copies of one time, and hub 3 stays empty. In one case of three, the shards' copies differ. */
    private void restoreCopies(Supplier<Map<NodeId, Backup>> copies) throws IOException {
        chain.trace("restore the hubs from old copies");
        boolean doShardsDiffer = random.nextInt(3) == 0;
        Map<Integer, Map<NodeId, Backup>> copiesByShard = new HashMap<>();
        for (NodeId node : chain.hubNodes) {
            Map<NodeId, Backup> copy =
                    copiesByShard.computeIfAbsent(doShardsDiffer ? node.group() : 1, _ -> copies.get());
            if (node.replica() == NodeId.REPLICA_COUNT) {
                disks.wipeDisk(node);
            } else {
                disks.restoreBackup(node, copy.get(node), SimulatedDisk::copy);
                HostSteps.trustDisk(chain.simulator, node);
            }
        }
        restartNodes(chain.hubNodes);
    }

    private void restartNodes(List<NodeId> nodes) {
        IntStream.rangeClosed(1, chain.plan.storeCount()).forEach(disks::recordDiskLoss);
        Disasters.restartNodes(chain, nodes, random.nextLong(MAX_DOWNTIME_MS));
    }
}
