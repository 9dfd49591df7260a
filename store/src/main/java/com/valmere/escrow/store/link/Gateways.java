package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.BitSet;

/**
 * Chooses the hub node to which the store talks: its home shard's node at its home hub or, while that one fails, at
 * another hub. The choice affects only latency, and replies count whichever gateway they come from.
 */
public final class Gateways {
    private final int homeShard;
    private final int homeHub;
    private final int shardCount;
    private final BitSet shardsAnsweredAtHome = new BitSet();
    private int currentHub;
    private int alternativeHub;

    public Gateways(NodeContext context, int homeHub) {
        this.homeShard = Keys.getHomeShard(context.id().group(), context.shardCount());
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
            switchHub(getNextHub(currentHub));
        }
    }

    boolean isAtHome() {
        return currentHub == homeHub;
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
        if (hub == homeHub) {
            shardsAnsweredAtHome.set(shard);
        }
        if (wasSilent || (hub == homeHub && shardsAnsweredAtHome.cardinality() == shardCount)) {
            switchHub(hub);
        }
    }

    private void switchHub(int hub) {
        currentHub = hub;
        shardsAnsweredAtHome.clear();
    }

    private static int getNextHub(int hub) {
        return hub % NodeId.REPLICA_COUNT + 1;
    }
}
