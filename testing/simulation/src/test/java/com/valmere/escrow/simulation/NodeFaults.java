package com.valmere.escrow.simulation;

import com.valmere.escrow.replication.log.CorruptLogException;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.NodeHaltedException;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Faults of processes, clocks and disks. Each method starts one at a node, and returns the action that ends it.
 *
 * <p>The promises assume that a group loses the disk of one node at a time, so a group gets no second loss until that
 * node is ready again. A node may halt only if its disk is full or its Raft log is corrupt.
 */
final class NodeFaults {
    private static final long MAX_CLOCK_ERROR_MS = Duration.ofDays(3).toMillis();
    private static final long MAX_BACKUP_AGE_MS = 4_000;
    private static final long RESTART_DELAY_MS = 1_000;

    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Map<NodeId, SimulatedDisk> backups = new HashMap<>();
    private final Set<NodeId> fullNodes = new HashSet<>();
    private final Set<NodeId> corruptNodes = new HashSet<>();
    private final Set<NodeId> restoringNodes = new HashSet<>();
    private final Set<NodeId> skewedNodes = new HashSet<>();

    NodeFaults(Simulator simulator, SimulatedCluster cluster) {
        this.simulator = simulator;
        this.cluster = cluster;
        this.random = simulator.createRandom();
        simulator.setHaltListener(this::handleHalt);
    }

    boolean hasFaultyDisk(NodeId node) {
        return fullNodes.contains(node) || corruptNodes.contains(node);
    }

    Runnable crashNode(NodeId node) {
        simulator.getHost(node).crash();
        return () -> cluster.startNodeIfStopped(node);
    }

    Runnable stopNodeGracefully(NodeId node) {
        CompletableFuture<Void> exit = cluster.stopNodeGracefully(node);
        return () -> {
            cluster.startNodeIfStopped(node);
            if (!exit.isDone()) {
                // As under a service manager, a restart waits for the handover.
                exit.thenRun(() -> simulator.schedule(0, () -> cluster.startNodeIfStopped(node)));
            }
        };
    }

    Runnable cutPowerDuringWrite(NodeId node) {
        SimulatedHost host = simulator.getHost(node);
        host.losePowerAtDiskOperation(random.nextInt(1, 60));
        return () -> {
            host.losePowerAtDiskOperation(0);
            cluster.startNodeIfStopped(node);
        };
    }

    Runnable cutPowerOfGroup(NodeId node) {
        node.getGroupMembers().forEach(member -> simulator.getHost(member).losePower());
        return () -> node.getGroupMembers().forEach(cluster::startNodeIfStopped);
    }

    Runnable pauseNode(NodeId node) {
        simulator.getHost(node).pause();
        return simulator.getHost(node)::resume;
    }

    Runnable shiftWallClock(NodeId node) {
        if (!skewedNodes.add(node)) {
            return () -> {};
        }
        long offsetMs = random.nextLong(-MAX_CLOCK_ERROR_MS, MAX_CLOCK_ERROR_MS);
        simulator.getHost(node).shiftWallClock(offsetMs);
        return () -> {
            simulator.getHost(node).shiftWallClock(-offsetMs);
            skewedNodes.remove(node);
        };
    }

    Runnable slowDisk(NodeId node) {
        simulator.getHost(node).setMaxBackgroundDelayMs(random.nextInt(20, 800));
        return () -> simulator.getHost(node).setMaxBackgroundDelayMs(2);
    }

    Runnable fillDisk(NodeId node) {
        SimulatedDisk disk = simulator.getHost(node).getDisk();
        disk.setFull(true);
        fullNodes.add(node);
        return () -> disk.setFull(false);
    }

    Runnable wipeDisk(NodeId node) {
        return damageDisk(node, SimulatedHost::wipeDisk);
    }

    /** Takes a backup on the first call for a node, and restores it on the second. */
    Runnable backUpOrRestoreDisk(NodeId node) {
        SimulatedDisk backup = backups.remove(node);
        if (backup == null) {
            backups.put(node, simulator.getHost(node).getDisk().copy());
            return () -> {};
        }
        return damageDisk(node, host -> host.replaceDisk(backup));
    }

    /**
     * The hard case of an old disk: two nodes commit while the third is down; both stop; one of them comes back with a
     * copy from before, together with the third. The one node that has everything comes back last.
     */
    Runnable restoreOldDiskWhilePeerIsDown(NodeId node) {
        if (!isGroupIntact(node)) {
            return () -> {};
        }
        List<NodeId> peers = node.getGroupMembers().stream()
                .filter(member -> !member.equals(node))
                .toList();
        SimulatedHost host = simulator.getHost(node);
        SimulatedDisk backup = host.getDisk().copy();
        restoringNodes.add(node);
        crashNode(peers.getFirst());
        EventLoop.Timer restore = simulator.schedule(random.nextLong(MAX_BACKUP_AGE_MS), () -> {
            crashNode(peers.getLast());
            host.crash();
            host.replaceDisk(backup);
            cluster.startNode(node);
            cluster.startNodeIfStopped(peers.getFirst());
        });
        return () -> {
            restore.cancel();
            restoringNodes.remove(node);
            node.getGroupMembers().forEach(cluster::startNodeIfStopped);
        };
    }

    /** Flips a bit in each of several files, under the running process or across a restart. */
    Runnable flipBits(NodeId node) {
        if (!isGroupIntact(node)) {
            return () -> {};
        }
        corruptNodes.add(node);
        SimulatedDisk disk = simulator.getHost(node).getDisk();
        double fileShare = random.nextDouble();
        disk.listAllPaths().stream()
                .filter(_ -> random.nextDouble() < fileShare)
                .forEach(path -> flipBit(disk, path));
        return random.nextBoolean() ? crashNode(node) : () -> {};
    }

    /** Destroys all three disks of a store, and its backups. The nodes stay down. */
    void destroyStore(int store) {
        for (NodeId node : ApiClient.getStoreNodes(store)) {
            simulator.getHost(node).losePower();
            simulator.getHost(node).wipeDisk();
            backups.remove(node);
            corruptNodes.remove(node);
        }
    }

    private void flipBit(SimulatedDisk disk, String path) {
        try {
            // Logs are preallocated, so a uniform offset would mostly miss their content.
            long sizeBits = Math.min(disk.getSizeBytes(path), 1L << random.nextInt(4, 20)) * Byte.SIZE;
            if (sizeBits > 0) {
                disk.flipBit(path, random.nextLong(sizeBits));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Corruption may stay unnoticed, so the peers of a corrupt node never lose their disks. */
    private boolean isGroupIntact(NodeId node) {
        return node.getGroupMembers().stream()
                .allMatch(member -> cluster.isReady(member)
                        && !restoringNodes.contains(member)
                        && (member.equals(node) || !corruptNodes.contains(member)));
    }

    private Runnable damageDisk(NodeId node, Consumer<SimulatedHost> damage) {
        if (!isGroupIntact(node)) {
            return () -> {};
        }
        Runnable restart = crashNode(node);
        damage.accept(simulator.getHost(node));
        return restart;
    }

    private void handleHalt(NodeHaltedException halt) {
        boolean isDiskFailure = Stream.<Throwable>iterate(halt, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> String.valueOf(cause.getMessage()).contains("No space left on device")
                        || (cause instanceof CorruptLogException && corruptNodes.contains(halt.getNode())));
        if (!isDiskFailure) {
            throw halt;
        }
        simulator.schedule(RESTART_DELAY_MS, () -> cluster.startNodeIfStopped(halt.getNode()));
    }
}
