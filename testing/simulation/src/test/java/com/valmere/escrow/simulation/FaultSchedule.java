package com.valmere.escrow.simulation;

import com.valmere.escrow.hub.backup.SimulatedRepository;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Starts overlapping faults. Each schedule uses a random subset of the kinds, which makes runs differ more. */
final class FaultSchedule {
    /** The nodes that a fault may keep from doing their part in their group. */
    private enum Scope {
        NONE,
        NODE,
        GROUP,
        CHAIN
    }

    private record FaultKind(String name, Scope scope, long maxDurationMs, Function<NodeId, Runnable> start) {}

    private static final class Fault {
        final Scope scope;
        final NodeId node;
        final Runnable repair;
        long endTimeMs = Long.MAX_VALUE;

        Fault(Scope scope, NodeId node, Runnable repair) {
            this.scope = scope;
            this.node = node;
            this.repair = repair;
        }
    }

    private final Simulator simulator;
    private final NodeFaults nodeFaults;
    private final Consumer<String> trace;
    private final RandomGenerator random;
    private final List<FaultKind> kinds = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();

    /** @param damagesDisks whether a fault may destroy what a node has synced */
    FaultSchedule(SimulatedChain chain, boolean damagesDisks) {
        this.simulator = chain.simulator;
        this.nodeFaults = chain.nodeFaults;
        this.trace = chain::trace;
        this.random = simulator.createRandom();
        NetworkFaults networkFaults = new NetworkFaults(simulator);
        FaultKind longCut = new FaultKind("cut site", Scope.NONE, 35_000, networkFaults::cutSite);
        kinds.add(longCut);
        addRandomSubset(
                longCut,
                new FaultKind("cut site one way", Scope.NONE, 15_000, networkFaults::cutSiteOneWay),
                new FaultKind("cut region", Scope.NONE, 25_000, networkFaults::cutRegion),
                new FaultKind("flap site", Scope.NONE, 30_000, networkFaults::flapSite),
                new FaultKind("stall bulk channel", Scope.NONE, 30_000, networkFaults::stallBulkChannel),
                new FaultKind("hold messages", Scope.NONE, 8_000, networkFaults::holdMessages),
                new FaultKind("throttle site", Scope.NONE, 30_000, networkFaults::throttleSite),
                new FaultKind("degrade store links", Scope.NONE, 30_000, _ -> networkFaults.degradeLinks(false)),
                new FaultKind("degrade all links", Scope.CHAIN, 15_000, _ -> networkFaults.degradeLinks(true)),
                new FaultKind("cut from group", Scope.NODE, 10_000, networkFaults::cutFromGroup),
                new FaultKind("cut group link one way", Scope.GROUP, 10_000, networkFaults::cutGroupLinkOneWay),
                new FaultKind("cut from group one way", Scope.NODE, 15_000, networkFaults::cutFromGroupOneWay),
                new FaultKind("crash", Scope.NODE, 5_000, nodeFaults::crashNode),
                new FaultKind("stop gracefully", Scope.NODE, 5_000, nodeFaults::stopNodeGracefully),
                new FaultKind("cut power during write", Scope.NODE, 5_000, nodeFaults::cutPowerDuringWrite),
                new FaultKind("cut power of group", Scope.GROUP, 3_000, nodeFaults::cutPowerOfGroup),
                new FaultKind("pause", Scope.NODE, 10_000, nodeFaults::pauseNode),
                new FaultKind("shift wall clock", Scope.NONE, 20_000, nodeFaults::shiftWallClock),
                new FaultKind("slow disk", Scope.NODE, 15_000, nodeFaults::slowDisk),
                new FaultKind("fill disk", Scope.NODE, 8_000, nodeFaults::fillDisk));
        SimulatedRepository repository = chain.repository;
        addRandomSubset(
                createRepositoryFault("stop repository", repository::setDown),
                createRepositoryFault("fill repository", repository::setFull),
                createRepositoryFault("lose repository responses", repository::setLosesResponses),
                createRepositoryFault("slow repository", isSlow -> repository.setDelayMs(isSlow ? 1_500 : 2)));
        if (damagesDisks) {
            addRandomSubset(
                    new FaultKind("wipe disk", Scope.NODE, 3_000, nodeFaults::wipeDisk),
                    new FaultKind("back up or restore disk", Scope.NODE, 3_000, nodeFaults::backUpOrRestoreDisk),
                    new FaultKind(
                            "restore old disk while peer is down",
                            Scope.GROUP,
                            12_000,
                            nodeFaults::restoreOldDiskWhilePeerIsDown),
                    new FaultKind("flip bits", Scope.NODE, 3_000, nodeFaults::flipBits));
        }
    }

    void startRandomFault(NodeId node) {
        FaultKind kind = kinds.get(random.nextInt(kinds.size()));
        long durationMs = random.nextLong(kind.maxDurationMs() / (random.nextBoolean() ? 1 : 10));
        trace.accept(kind.name() + ": " + node + " for " + durationMs + " ms");
        Fault fault = new Fault(kind.scope(), node, kind.start().apply(node));
        faults.add(fault);
        simulator.schedule(durationMs, () -> endFault(fault));
    }

    void endAllFaults() {
        faults.forEach(this::endFault);
    }

    /** Returns whether a fault has affected {@code node} at any time from {@code timeMs} until now. */
    boolean hasDisturbedSince(NodeId node, long timeMs) {
        return nodeFaults.hasFaultyDisk(node)
                || faults.stream().filter(fault -> fault.endTimeMs >= timeMs).anyMatch(fault -> switch (fault.scope) {
                    case NONE -> false;
                    case NODE -> fault.node.equals(node);
                    case GROUP -> fault.node.getGroupMembers().contains(node);
                    case CHAIN -> true;
                });
    }

    private static FaultKind createRepositoryFault(String name, Consumer<Boolean> setFaulty) {
        return new FaultKind(name, Scope.NONE, 15_000, _ -> {
            setFaulty.accept(true);
            return () -> setFaulty.accept(false);
        });
    }

    private void addRandomSubset(FaultKind... candidates) {
        Stream.of(candidates).filter(_ -> random.nextBoolean()).forEach(kinds::add);
    }

    private void endFault(Fault fault) {
        if (fault.endTimeMs == Long.MAX_VALUE) {
            fault.endTimeMs = simulator.getTimeMs();
            fault.repair.run();
        }
    }
}
