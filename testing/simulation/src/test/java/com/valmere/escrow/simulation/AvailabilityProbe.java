package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulator.Simulator;
import java.util.List;

/**
 * Checks that tills keep selling. A sale that its slice covers must succeed at once whatever happens outside the store,
 * and soon if one other node of the store is faulty.
 */
record AvailabilityProbe(Simulator simulator, SimulatedCluster cluster, FaultSchedule faults, TillWorkload tills) {
    private static final long MAX_UNDISTURBED_WAIT_MS = 50;
    private static final long MAX_FAILOVER_WAIT_MS = 5_000;

    /** An earlier fault may still cause elections for this long. */
    private static final long SETTLING_TIME_MS = 5_000;

    void probeNode(NodeId node) {
        long sendTimeMs = simulator.getTimeMs();
        if (!node.getGroupMembers().stream()
                .allMatch(member -> cluster.isReady(member) || isDisturbed(member, sendTimeMs))) {
            return;
        }
        TillOperation sale = tills.sendStapleSale(node);
        simulator.schedule(MAX_UNDISTURBED_WAIT_MS, () -> checkSale(sale, node, sendTimeMs, 0));
        simulator.schedule(MAX_FAILOVER_WAIT_MS, () -> checkSale(sale, node, sendTimeMs, 1));
    }

    private void checkSale(TillOperation sale, NodeId node, long sendTimeMs, int maxDisturbedCount) {
        List<NodeId> disturbed = node.getGroupMembers().stream()
                .filter(member -> isDisturbed(member, sendTimeMs))
                .toList();
        P1.check(
                sale.isAccepted() || disturbed.contains(node) || disturbed.size() > maxDisturbedCount,
                "%s does not sell within %d ms, with faults at %s: %s",
                node,
                simulator.getTimeMs() - sendTimeMs,
                disturbed,
                sale);
    }

    private boolean isDisturbed(NodeId node, long sendTimeMs) {
        return faults.hasDisturbedSince(node, sendTimeMs - SETTLING_TIME_MS);
    }
}
