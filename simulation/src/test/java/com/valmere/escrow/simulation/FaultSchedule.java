package com.valmere.escrow.simulation;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Starts overlapping faults at random nodes. Each run uses a random subset of the kinds, which varies runs more. */
final class FaultSchedule {
    private record Fault(String name, long maxDurationMs, Function<NodeId, Runnable> start) {}

    private final Simulator simulator;
    private final Supplier<NodeId> targets;
    private final Consumer<String> trace;
    private final RandomGenerator random;
    private final List<Fault> faults = new ArrayList<>();
    private final List<Runnable> pendingRepairs = new ArrayList<>();

    FaultSchedule(Simulator simulator, Supplier<NodeId> targets, NodeFaults nodeFaults, Consumer<String> trace) {
        this.simulator = simulator;
        this.targets = targets;
        this.trace = trace;
        this.random = simulator.createRandom();
        NetworkFaults networkFaults = new NetworkFaults(simulator);
        Fault longCut = new Fault("cut site", 35_000, networkFaults::cutSite);
        faults.add(longCut);
        for (Fault fault : List.of(
                longCut,
                new Fault("cut site one way", 15_000, networkFaults::cutSiteOneWay),
                new Fault("cut region", 25_000, networkFaults::cutRegion),
                new Fault("flap site", 30_000, networkFaults::flapSite),
                new Fault("cut from group", 10_000, networkFaults::cutFromGroup),
                new Fault("cut group link one way", 10_000, networkFaults::cutGroupLinkOneWay),
                new Fault("stall bulk channel", 30_000, networkFaults::stallBulkChannel),
                new Fault("degrade links", 30_000, networkFaults::degradeLinks),
                new Fault("hold messages", 8_000, networkFaults::holdMessages),
                new Fault("crash", 5_000, nodeFaults::crashNode),
                new Fault("stop gracefully", 5_000, nodeFaults::stopNodeGracefully),
                new Fault("cut power during write", 5_000, nodeFaults::cutPowerDuringWrite),
                new Fault("cut power of group", 3_000, nodeFaults::cutPowerOfGroup),
                new Fault("pause", 10_000, nodeFaults::pauseNode),
                new Fault("shift wall clock", 20_000, nodeFaults::shiftWallClock),
                new Fault("slow disk", 15_000, nodeFaults::slowDisk),
                new Fault("fill disk", 8_000, nodeFaults::fillDisk),
                new Fault("wipe disk", 3_000, nodeFaults::wipeDisk),
                new Fault("back up or restore disk", 3_000, nodeFaults::backUpOrRestoreDisk),
                new Fault("flip bit", 3_000, nodeFaults::flipBit))) {
            if (random.nextBoolean()) {
                faults.add(fault);
            }
        }
    }

    void startRandomFault() {
        Fault fault = faults.get(random.nextInt(faults.size()));
        NodeId node = targets.get();
        long durationMs = random.nextLong(fault.maxDurationMs() / (random.nextBoolean() ? 1 : 10));
        trace.accept(fault.name() + ": " + node + " for " + durationMs + " ms");
        Runnable end = fault.start().apply(node);
        Runnable repair = new Runnable() {
            @Override
            public void run() {
                if (pendingRepairs.remove(this)) {
                    end.run();
                }
            }
        };
        pendingRepairs.add(repair);
        simulator.schedule(durationMs, repair);
    }

    void endAllFaults() {
        List.copyOf(pendingRepairs).forEach(Runnable::run);
    }
}
