package com.valmere.escrow.runtime;

/** The protocols that share a connection. {@code id} is part of the frame format. */
public enum Channel {
    /** Raft messages, within a group. */
    RAFT(1, Scope.GROUP, false),
    /** Read barriers, within a group. */
    READ_INDEX(2, Scope.GROUP, false),
    /** The status that a rejoining node asks of its peers, within a group. */
    REJOIN(30, Scope.GROUP, false),
    /** A node's request that its peers compare its latency with each other's, within a group. */
    PEER_LATENCY(120, Scope.GROUP, false),
    /** A leader's notice that its heartbeats wait behind a computation, within a group. */
    LEADER_BUSY(121, Scope.GROUP, false),
    /** Snapshot files, within a group. */
    SNAPSHOT(3, Scope.GROUP, true),
    /** Till requests, from a store's follower to its leader. */
    FORWARD(4, Scope.GROUP, false),
    /** Reports and replies, between a store and its gateway. */
    SESSION(5, Scope.STORE_AND_HUB, false),
    /** Replies with many directives, from a gateway to a store. The replies that renew a lease overtake them. */
    SESSION_BULK(80, Scope.STORE_AND_HUB, true),
    /** Lease renewals that bypass the ledger, between a store and any of its three gateways. */
    RENEWAL(170, Scope.STORE_AND_HUB, false),
    /** Their requests, from a gateway to each node of a shard. */
    SHARD_RENEWAL_REQUEST(171, Scope.HUBS, false),
    /** Their grants, from a shard leader to a gateway. */
    SHARD_RENEWAL_GRANT(172, Scope.HUBS, false),
    /** A shard leader's check that a follower is still in its term, within a group. */
    LEADER_TERM(173, Scope.GROUP, false),
    /** Checks whether a store node reaches the hubs. */
    UPLINK(81, Scope.ANY, false),
    /** A store leader's hedged reports and their replies, on their way through a follower. */
    UPLINK_RELAY(122, Scope.GROUP, false),
    /** Reads the hubs' wall clock. */
    CLOCK(82, Scope.ANY, false),
    /** A store's sale statistics, to its gateway and on to the other hubs. */
    STATISTICS(100, Scope.ANY, true),
    /** Reads of those statistics, between hub nodes. */
    STATISTICS_QUERY(101, Scope.HUBS, true),
    /** Balance reads, from a store to its gateway. */
    BALANCE(6, Scope.STORE_AND_HUB, false),
    /** Reports, from a gateway to a shard leader. */
    SHARD_REPORT(7, Scope.HUBS, false),
    /** Reports with many keys, from a gateway to a shard leader. */
    SHARD_BULK_REPORT(20, Scope.HUBS, true),
    /** Replies, from a shard leader to a gateway. */
    SHARD_REPLY(21, Scope.HUBS, false),
    /** A shard leader's announcement of itself to every hub node. */
    SHARD_LEADER(22, Scope.HUBS, false),
    /** The node that leads each store, from a shard's leader to its group. */
    STORE_LEADERS(110, Scope.GROUP, false),
    /** Ledger commands and queries, between hub nodes. */
    LEDGER(8, Scope.HUBS, false),
    /** Batches of availability queries, between hub nodes. */
    AVAILABILITY(24, Scope.HUBS, true),
    /** Relayed sales and voids, from the hub node that received them to the store's gateway. Borrows overtake them. */
    GATEWAY_RELAY(25, Scope.HUBS, true),
    /** Relayed sales and voids, from a gateway to its store. */
    STORE_RELAY(26, Scope.STORE_AND_HUB, true),
    /** Waits for the backup and checks of a repository, between hub nodes. */
    BACKUP(23, Scope.HUBS, false),
    /** New entries of a node's log of administrative actions, within a group. */
    ACTION_COPY(140, Scope.GROUP, false),
    /** Reads of that log, within a store or between hub nodes. */
    ACTION_QUERY(141, Scope.ANY, true),
    /** The files of a hub node that moves, between its old process and its new one, which have the same id. */
    MOVE(150, Scope.HUBS, true),
    /** The table of the hub nodes that have moved. */
    MOVE_TABLE(151, Scope.ANY, false),
    /** Event log blocks, from a store to a hub and between hubs. */
    ARCHIVE(9, Scope.ANY, true),
    /** History reads, between hub nodes. */
    HISTORY(10, Scope.HUBS, true),
    /** The roaming allowance table. */
    ALLOWANCES(11, Scope.ANY, true);

    /** Which nodes may use a channel. The network drops any other message. */
    public enum Scope {
        GROUP,
        HUBS,
        STORE_AND_HUB,
        /** Any of the other scopes. Nodes of different stores never talk to each other. */
        ANY
    }

    private final int id;
    private final Scope scope;
    private final boolean isBulk;

    Channel(int id, Scope scope, boolean isBulk) {
        this.id = id;
        this.scope = scope;
        this.isBulk = isBulk;
    }

    public int getId() {
        return id;
    }

    /** Returns whether this channel's messages yield to those of the other channels. */
    public boolean isBulk() {
        return isBulk;
    }

    public boolean isAllowedBetween(NodeId first, NodeId second) {
        boolean isSameRole = first.role() == second.role();
        boolean isSameGroup = isSameRole && first.group() == second.group();
        boolean areHubs = isSameRole && first.role() == NodeId.Role.HUB;
        return switch (scope) {
            case GROUP -> isSameGroup;
            case HUBS -> areHubs;
            case STORE_AND_HUB -> !isSameRole;
            case ANY -> first.canCommunicateWith(second);
        };
    }
}
