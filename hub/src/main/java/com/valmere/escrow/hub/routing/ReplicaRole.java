package com.valmere.escrow.hub.routing;

import com.valmere.escrow.replication.Replica;

/** How far the archive can rely on its node's ledger replica. */
public enum ReplicaRole {
    /** Its state may lack any number of commands, and it will soon have them. */
    CATCHING_UP,
    /** It has not caught up, and cannot without a quorum. */
    ISOLATED,
    FOLLOWER,
    LEADER;

    public static ReplicaRole ofReplica(Replica<?> replica) {
        if (replica.isReady()) {
            return replica.isLeader() ? LEADER : FOLLOWER;
        }
        return !replica.hasQuorum() && replica.hasUsableState() ? ISOLATED : CATCHING_UP;
    }
}
