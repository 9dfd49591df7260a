package com.valmere.escrow.replication;

/**
 * The timers and size limits of one Raft group.
 *
 * @param heartbeatIntervalMs the longest time for which a leader sends a follower nothing
 * @param leaderTimeoutMs how long a follower on an unloaded machine waits for its leader before it campaigns
 * @param maxLeaderTimeoutMs the bound to which that timeout grows on an overloaded machine
 * @param slowResponseMs a round trip this long, or a heartbeat this late, makes the followers measure their leader
 * @param latencyMarginMs how much later than a follower's response the leader's may arrive in that measurement
 * @param isCommitBroadcast whether followers learn at once what they may commit, or with the next append or heartbeat
 * @param maxInFlightEntryCount the limit of uncommitted entries, and of the unanswered appends to a follower
 * @param maxBatchBytes the limit of an entry and of an append message, unless a single command is larger
 * @param maxPendingBytes the limit of the commands that wait for an entry
 * @param segmentSizeBytes the preallocated size of a log file
 * @param snapshotIntervalBytes how many bytes of entries cause a snapshot
 * @param snapshotIntervalEntries how many entries cause a snapshot
 */
public record RaftSettings(
        long heartbeatIntervalMs,
        long leaderTimeoutMs,
        long maxLeaderTimeoutMs,
        long slowResponseMs,
        long latencyMarginMs,
        boolean isCommitBroadcast,
        int maxInFlightEntryCount,
        int maxBatchBytes,
        long maxPendingBytes,
        int segmentSizeBytes,
        long snapshotIntervalBytes,
        int snapshotIntervalEntries) {
    public static final int MAX_COMMAND_SIZE_BYTES = 12 << 20;

    /** For three nodes on one local network, and thousands of such groups. */
    public static final RaftSettings STORE =
            new RaftSettings(75, 200, 1_000, 10, 8, false, 4, 256 << 10, 4 << 20, 4 << 20, 32 << 20, 20_000);

    /** For three nodes with wide-area round trips, whose commands may take hundreds of milliseconds. */
    public static final RaftSettings SHARD =
            new RaftSettings(50, 300, 5_000, 60, 30, true, 32, 2 << 20, 64 << 20, 16 << 20, 128 << 20, 100_000);

    /** Returns these settings with a snapshot every {@code entryCount} entries, and log files small enough to match. */
    public RaftSettings withSnapshotInterval(int entryCount) {
        return new RaftSettings(
                heartbeatIntervalMs,
                leaderTimeoutMs,
                maxLeaderTimeoutMs,
                slowResponseMs,
                latencyMarginMs,
                isCommitBroadcast,
                maxInFlightEntryCount,
                maxBatchBytes,
                maxPendingBytes,
                Math.clamp(entryCount * 64L, 1 << 10, segmentSizeBytes),
                snapshotIntervalBytes,
                entryCount);
    }
}
