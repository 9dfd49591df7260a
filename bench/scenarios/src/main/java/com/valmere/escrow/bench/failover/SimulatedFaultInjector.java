package com.valmere.escrow.bench.failover;

import com.valmere.escrow.bench.chain.SimulatedChain;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.SimulatedCluster;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** Injects every fault into a simulated chain. */
record SimulatedFaultInjector(SimulatedChain chain) implements FaultInjector {
    private static final long SEND_DELAY_MS = 60;
    private static final long SLOW_SYNC_TIME_MS = 100;
    private static final double LOSS_PROBABILITY = 0.03;

    /** Linux's minimum retransmission timeout. A lost packet delays its message, and those behind it. */
    private static final long RETRANSMIT_DELAY_MS = 200;

    @Override
    public boolean supportsFault(Fault fault) {
        return true;
    }

    @Override
    public void injectFault(Fault fault, List<NodeId> nodes, long endNs) {
        Runnable repair = startFault(fault, nodes);
        chain.sleepUntil(endNs);
        repair.run();
    }

    private Runnable startFault(Fault fault, List<NodeId> nodes) {
        Simulator simulator = chain.getSimulator();
        SimulatedNetwork network = simulator.getNetwork();
        List<SimulatedHost> hosts = nodes.stream().map(simulator::getHost).toList();
        RandomGenerator random = simulator.createRandom();
        return switch (fault.effect) {
            case KILL -> {
                hosts.forEach(SimulatedHost::crash);
                yield () -> nodes.forEach(chain::restartNode);
            }
            case PAUSE -> {
                hosts.forEach(SimulatedHost::pause);
                yield () -> hosts.forEach(SimulatedHost::resume);
            }
            case STALLS -> hosts.getFirst().pauseRepeatedly(fault.getStallMs(), fault.getStallPeriodMs())::cancel;
            case CUT -> network.isolate(nodes::contains)::heal;
            case INBOUND_CUT ->
                network.cutOneWay((sender, recipient) -> !nodes.contains(sender) && nodes.contains(recipient))::heal;
            case UPLINK_CUT ->
                network.cutOneWay((sender, recipient) ->
                        sender.role() != recipient.role() && (nodes.contains(sender) || nodes.contains(recipient)))
                        ::heal;
            case DELAY ->
                delayMessages(
                        SEND_DELAY_MS, (sender, recipient) -> nodes.contains(sender) && !nodes.contains(recipient));
            case PACKET_LOSS ->
                delayMessages(
                        RETRANSMIT_DELAY_MS,
                        (sender, recipient) -> nodes.contains(sender) != nodes.contains(recipient)
                                && random.nextDouble() < LOSS_PROBABILITY);
            case SLOW_LINK ->
                delayMessages(
                        Fault.SLOW_LINK_ROUND_TRIP_MS / 2,
                        (sender, recipient) -> nodes.contains(sender) != nodes.contains(recipient));
            case SLOW_DISK -> {
                hosts.forEach(host -> host.setSyncTimeMs(SLOW_SYNC_TIME_MS));
                yield () -> hosts.forEach(host -> host.setSyncTimeMs(1));
            }
            case DISK_HANG -> {
                hosts.forEach(host -> host.setSyncTimeMs(Duration.ofDays(1).toMillis()));
                yield () -> nodes.forEach(chain::restartNode);
            }
            case BULK_WORK -> throw new IllegalArgumentException("the fault " + fault + " affects no node or link");
        };
    }

    private Runnable delayMessages(long delayMs, BiPredicate<NodeId, NodeId> isDelayed) {
        SimulatedNetwork network = chain.getSimulator().getNetwork();
        network.setConditions((sender, recipient) -> {
            LinkConditions link = SimulatedCluster.getDefaultConditions(sender, recipient);
            return isDelayed.test(sender, recipient)
                    ? link.withRoundTripMs(TimeUnit.MICROSECONDS.toMillis(2 * link.latencyUs()) + 2 * delayMs)
                    : link;
        });
        return () -> network.setConditions(SimulatedCluster::getDefaultConditions);
    }
}
