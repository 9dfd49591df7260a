package com.valmere.escrow.store.link;

import com.google.protobuf.Empty;
import com.valmere.escrow.runtime.Backoff;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.LatencyComparison;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import java.util.Collections;

/**
 * After a late report, compares the gateway with the other two, and demotes it if one of them is consistently faster. A
 * probe is a read barrier, so it covers the gateway's process, its disk and its links to the store and to the other hubs.
 * Confined to the event loop.
 */
final class SlowGatewayDetector {
    /** About three times a healthy answer's time from a shard leader in another hub. */
    static final long LATE_ANSWER_MS = 200;

    private static final LatencyComparison COMPARISON = new LatencyComparison(8, 170, 400);
    private static final long LATENCY_MARGIN_MS = 75;
    private static final int MIN_LATE_PROBE_COUNT = 5;

    private static final long MIN_INTERVAL_MS = 2_000;
    private static final long MAX_INTERVAL_MS = 8_000;

    private final EventLoop loop;
    private final Gateways gateways;
    private final Rpc<Empty, Empty> rpc;
    private final Backoff comparisonBackoff;

    SlowGatewayDetector(EventLoop loop, LinkResources resources) {
        this.loop = loop;
        this.gateways = resources.gateways();
        this.rpc = resources.uplinkRpc();
        this.comparisonBackoff = new Backoff(loop, MIN_INTERVAL_MS, MAX_INTERVAL_MS);
    }

    void handleLateAnswer() {
        if (comparisonBackoff.hasElapsed()) {
            comparisonBackoff.startDelay();
            NodeId suspect = gateways.getGateway();
            suspect.getPeers().forEach(reference -> compareGateways(suspect, reference));
        }
    }

    private void compareGateways(NodeId suspect, NodeId reference) {
        COMPARISON
                .compareNodes(
                        loop,
                        suspect,
                        reference,
                        node -> rpc.call(node, Empty.getDefaultInstance(), COMPARISON.timeoutMs()))
                .thenAccept(delaysMs -> {
                    if (delaysMs.stream()
                                            .filter(delayMs -> delayMs >= LATENCY_MARGIN_MS)
                                            .count()
                                    >= MIN_LATE_PROBE_COUNT
                            && Collections.min(delaysMs) > -LATENCY_MARGIN_MS
                            && suspect.equals(gateways.getGateway())) {
                        gateways.demoteGateway(reference, "is slow");
                    }
                });
    }
}
