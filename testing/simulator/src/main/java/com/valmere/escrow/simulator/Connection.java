package com.valmere.escrow.simulator;

import com.valmere.escrow.runtime.NodeId;

/** One direction of a connection: when its queues drain. Bulk messages wait for all others, but not the reverse. */
final class Connection {
    private static final long MICROS_PER_SECOND = 1_000_000;

    final NodeId sender;
    final NodeId recipient;

    private long urgentDrainTimeUs;
    private long bulkDrainTimeUs;
    private long urgentArrivalTimeUs;
    private long bulkArrivalTimeUs;

    Connection(NodeId sender, NodeId recipient) {
        this.sender = sender;
        this.recipient = recipient;
    }

    long getQueuedBytes(long nowUs, boolean isBulk, long bytesPerSecond) {
        long backlogUs = (isBulk ? bulkDrainTimeUs : urgentDrainTimeUs) - nowUs;
        return backlogUs <= 0 ? 0 : backlogUs * bytesPerSecond / MICROS_PER_SECOND;
    }

    /** Empties the queues. {@link #retainArrival} then restores the order behind the messages that have left them. */
    void clearQueues() {
        urgentDrainTimeUs = 0;
        bulkDrainTimeUs = 0;
        urgentArrivalTimeUs = 0;
        bulkArrivalTimeUs = 0;
    }

    void retainArrival(boolean isBulk, long arrivalTimeUs) {
        if (isBulk) {
            bulkArrivalTimeUs = Math.max(bulkArrivalTimeUs, arrivalTimeUs);
        } else {
            urgentArrivalTimeUs = Math.max(urgentArrivalTimeUs, arrivalTimeUs);
        }
    }

    /** Queues a message, and returns when it arrives: never before an earlier message of the same priority. */
    long enqueue(long nowUs, boolean isBulk, int sizeBytes, long bytesPerSecond, long latencyUs) {
        long durationUs = sizeBytes * MICROS_PER_SECOND / bytesPerSecond;
        bulkDrainTimeUs = Math.max(bulkDrainTimeUs, nowUs) + durationUs;
        if (isBulk) {
            bulkArrivalTimeUs = Math.max(bulkArrivalTimeUs, bulkDrainTimeUs + latencyUs);
            return bulkArrivalTimeUs;
        }
        urgentDrainTimeUs = Math.max(urgentDrainTimeUs, nowUs) + durationUs;
        urgentArrivalTimeUs = Math.max(urgentArrivalTimeUs, urgentDrainTimeUs + latencyUs);
        return urgentArrivalTimeUs;
    }
}
