package com.valmere.escrow.replication.raft;

import com.valmere.escrow.runtime.NodeId;
import io.microraft.RaftEndpoint;

/** A {@link NodeId} as MicroRaft names it. */
record Member(NodeId nodeId) implements RaftEndpoint {
    static NodeId toNodeId(RaftEndpoint endpoint) {
        return ((Member) endpoint).nodeId();
    }

    @Override
    public Object getId() {
        return nodeId;
    }
}
