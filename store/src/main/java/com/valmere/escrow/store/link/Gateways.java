package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Backoff;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the hub node to which the store talks: its home shard's node at its home hub or, while that one fails, at
 * another hub. It avoids a gateway that it has demoted, with a backoff that grows each time. The choice affects only
 * latency, and replies count whichever gateway they come from.
 */
public final class Gateways {
    private static final Logger LOGGER = LoggerFactory.getLogger(Gateways.class);
    private static final long MIN_DEMOTION_MS = 30_000;
    private static final long MAX_DEMOTION_MS = 600_000;

    private final List<Backoff> demotionsByHub;
    private final int homeShard;
    private final int homeHub;
    private final int shardCount;
    private final BitSet shardsAnsweredAtHome = new BitSet();
    private int currentHub;
    private int alternativeHub;

    public Gateways(NodeContext context, int homeHub) {
        this.homeShard = Keys.getHomeShard(context.id().group(), context.shardCount());
        this.demotionsByHub = Stream.generate(() -> new Backoff(context.loop(), MIN_DEMOTION_MS, MAX_DEMOTION_MS))
                .limit(NodeId.REPLICA_COUNT)
                .toList();
        this.homeHub = homeHub;
        this.shardCount = context.shardCount();
        this.currentHub = homeHub;
        this.alternativeHub = homeHub;
    }

    public NodeId getGateway() {
        return NodeId.ofHub(currentHub, homeShard);
    }

    public void handleDisconnect(NodeId peer) {
        if (peer.equals(getGateway())) {
            switchHub(getFallback().replica());
        }
    }

    /** Leaves the current gateway, which answers reports but does not archive the store's history. */
    public void handleArchiveStall() {
        demoteGateway(getFallback(), "does not archive the history");
    }

    void demoteGateway(NodeId successor, String reason) {
        LOGGER.warn("switching to gateway {}, because {} {}", successor, getGateway(), reason);
        demotionsByHub.get(currentHub - 1).startDelay();
        switchHub(successor.replica());
    }

    boolean mayReturnHome() {
        return currentHub != homeHub && !isDemoted(homeHub);
    }

    /** Returns the home gateway. The store returns to it once it answers this round of probes for every shard. */
    NodeId beginHomeProbe() {
        shardsAnsweredAtHome.clear();
        return NodeId.ofHub(homeHub, homeShard);
    }

    /** Returns the other two gateways in round-robin order. */
    NodeId selectAlternative() {
        do {
            alternativeHub = getNextHub(alternativeHub);
        } while (alternativeHub == currentHub);
        return NodeId.ofHub(alternativeHub, homeShard);
    }

    /** @param wasSilent whether the shard had left reports through the current gateway unanswered for too long */
    void handleReply(NodeId gateway, int shard, boolean wasSilent) {
        int hub = gateway.replica();
        if (hub == currentHub) {
            return;
        }
        if (hub == homeHub && mayReturnHome()) {
            shardsAnsweredAtHome.set(shard);
        }
        if (wasSilent || (hub == homeHub && shardsAnsweredAtHome.cardinality() == shardCount)) {
            switchHub(hub);
        }
    }

    private NodeId getFallback() {
        int nextHub = getNextHub(currentHub);
        int otherHub = getNextHub(nextHub);
        return NodeId.ofHub(isDemoted(nextHub) && !isDemoted(otherHub) ? otherHub : nextHub, homeShard);
    }

    private boolean isDemoted(int hub) {
        return !demotionsByHub.get(hub - 1).hasElapsed();
    }

    private void switchHub(int hub) {
        currentHub = hub;
        shardsAnsweredAtHome.clear();
    }

    private static int getNextHub(int hub) {
        return hub % NodeId.REPLICA_COUNT + 1;
    }
}
