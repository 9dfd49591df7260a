package com.valmere.escrow.bench.failover;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.localcluster.proxy.Cut;
import com.valmere.escrow.localcluster.proxy.LinkEnd;
import com.valmere.escrow.localcluster.proxy.LinkShape;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Injects the faults that signals and the link proxy of a local cluster can produce. */
record ProcessFaultInjector(Chain chain, LocalCluster cluster) implements FaultInjector {
    @Override
    public boolean supportsFault(Fault fault) {
        return switch (fault.effect) {
            case KILL, PAUSE, STALLS, CUT, SLOW_LINK -> true;
            default -> false;
        };
    }

    @Override
    public void injectFault(Fault fault, List<NodeId> nodes, long endNs) throws IOException {
        LinkEnd site = LinkEnd.ofSite(nodes.getFirst());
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
                cluster.getLinks().addCuts(List.of(Cut.ofEnd(site)));
                chain.sleepUntil(endNs);
                cluster.getLinks().healEnds(Set.of(site));
            }
            case SLOW_LINK -> {
                cluster.getLinks().setShape(Set.of(site), new LinkShape(Fault.SLOW_LINK_ROUND_TRIP_MS, 0));
                chain.sleepUntil(endNs);
                cluster.getLinks().resetShapes(Set.of(site));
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
