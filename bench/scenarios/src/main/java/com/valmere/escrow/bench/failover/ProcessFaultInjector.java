package com.valmere.escrow.bench.failover;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Injects the faults that signals and the link proxy of a local cluster can produce. */
record ProcessFaultInjector(Chain chain, LocalCluster cluster) implements FaultInjector {
    @Override
    public boolean supportsFault(Fault fault) {
        return switch (fault.effect) {
            case KILL, PAUSE, STALLS, CUT -> true;
            case INBOUND_CUT, UPLINK_CUT, DELAY, PACKET_LOSS, DISK_HANG -> false;
        };
    }

    @Override
    public void injectFault(Fault fault, List<NodeId> nodes, long endNs) throws IOException {
        switch (fault.effect) {
            case KILL -> {
                cluster.killNodes(nodes);
                chain.sleepUntil(endNs);
                cluster.startAll();
            }
            case PAUSE -> pauseNodes(nodes, endNs);
            case STALLS -> {
                long periodNs = TimeUnit.MILLISECONDS.toNanos(fault.getStallPeriodMs());
                for (long startNs = chain.getTimeNs(); startNs < endNs; startNs = chain.getTimeNs()) {
                    pauseNodes(nodes, startNs + TimeUnit.MILLISECONDS.toNanos(fault.getStallMs()));
                    chain.sleepUntil(startNs + periodNs);
                }
            }
            case CUT -> {
                cluster.getLinks().cutHub(nodes.getFirst().replica());
                chain.sleepUntil(endNs);
                cluster.getLinks().healHub(nodes.getFirst().replica());
            }
            default -> throw new IllegalArgumentException("a local cluster does not support the fault " + fault);
        }
    }

    private void pauseNodes(List<NodeId> nodes, long endNs) throws IOException {
        for (NodeId node : nodes) {
            cluster.pauseNode(node);
        }
        chain.sleepUntil(endNs);
        for (NodeId node : nodes) {
            cluster.resumeNode(node);
        }
    }
}
