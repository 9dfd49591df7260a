package com.valmere.escrow.replication.replica;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Decides when a snapshot is due, and how much of the log that it covers to keep. Confined to the event loop. */
final class LogCompactor {
    /** A follower that restarts usually misses less than this share of a snapshot interval. */
    private static final double DEFAULT_RETAINED_INTERVALS = 0.5;
    /** Bounds the disk that a peer's slow transfer or catch-up can use. */
    private static final double MAX_RETAINED_INTERVALS = 32;

    /** Bounds the log that a busy state machine accumulates. */
    private static final double MAX_ELAPSED_INTERVALS = 2;

    private static final long PIN_TIMEOUT_MS = 60_000;

    private record Pin(long index, long expiryTimeMs) {}

    private final NodeContext context;
    private final RaftSettings settings;
    private final RaftLog log;
    private final Map<NodeId, Pin> pins = new HashMap<>();
    private double elapsedIntervals;
    private double dueIntervals;
    private double jitterIntervals;

    LogCompactor(NodeContext context, RaftSettings settings, RaftLog log) {
        this.context = context;
        this.settings = settings;
        this.log = log;
    }

    /** The jitter prevents the replicas of a group from writing their snapshots at the same time. */
    void restartInterval() {
        elapsedIntervals = 0;
        dueIntervals = context.random().nextDouble(0.75, 1);
        jitterIntervals = dueIntervals - 0.5;
    }

    /**
     * A burst of commands moves the snapshot to a random time well after its end. At the end itself, all nodes would write
     * their snapshots together, beside the other work that has waited.
     */
    void countAppliedEntry(long index, boolean isStateMachineBusy) {
        elapsedIntervals += getIntervalShare(index);
        if (isStateMachineBusy) {
            dueIntervals = Math.clamp(elapsedIntervals + jitterIntervals, dueIntervals, MAX_ELAPSED_INTERVALS);
        }
    }

    void requestSnapshot() {
        elapsedIntervals = MAX_ELAPSED_INTERVALS;
    }

    boolean isSnapshotDue() {
        return elapsedIntervals >= dueIntervals;
    }

    /** Keeps the entries after {@code index}, which {@code peer} needs once its snapshot transfer has finished. */
    void retainLog(NodeId peer, long index) {
        pins.put(peer, new Pin(index, context.loop().getMonotonicTimeMs() + PIN_TIMEOUT_MS));
    }

    /** Discards entries up to the durable {@code snapshotIndex}, but tries to keep those after {@code neededIndex}. */
    void compactLog(long snapshotIndex, long neededIndex) throws IOException {
        pins.values().removeIf(pin -> pin.expiryTimeMs() < context.loop().getMonotonicTimeMs());
        for (Pin pin : pins.values()) {
            neededIndex = Math.min(neededIndex, pin.index());
        }
        long baseIndex = snapshotIndex;
        double retainedIntervals = 0;
        while (baseIndex > log.getBaseIndex()
                && retainedIntervals
                        < (baseIndex > neededIndex ? MAX_RETAINED_INTERVALS : DEFAULT_RETAINED_INTERVALS)) {
            retainedIntervals += getIntervalShare(baseIndex--);
        }
        log.discardThrough(baseIndex);
        log.runMaintenance(context.loop(), settings.segmentSizeBytes());
    }

    private double getIntervalShare(long index) {
        return Math.max(
                (double) log.getEntrySizeBytes(index) / settings.snapshotIntervalBytes(),
                1.0 / settings.snapshotIntervalEntries());
    }
}
