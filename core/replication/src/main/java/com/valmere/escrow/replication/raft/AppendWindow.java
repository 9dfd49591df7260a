package com.valmere.escrow.replication.raft;

import com.valmere.escrow.replication.wire.AppendResult;
import java.util.ArrayDeque;

/**
 * The appends that are in flight to one follower. Each has a sequence number, and a response answers all appends up to
 * the number that it repeats. No safety property depends on this class: the follower checks each append against its log.
 *
 * <p>The window holds one append until the follower has accepted one, and again after a rejection.
 */
final class AppendWindow {
    /** The sequence number of a heartbeat that needs no response. */
    static final long NO_SEQUENCE = 0;

    /** Bounds what a follower's catch-up puts ahead of the connection's other messages. */
    static final long MAX_IN_FLIGHT_BYTES = 2 << 20;

    private final int maxAppendCount;
    private final ArrayDeque<Long> unansweredSizes = new ArrayDeque<>();
    private long inFlightBytes;
    private long sentIndex;
    private long sentSequence;
    private long answeredSequence;
    private boolean isMatching;

    AppendWindow(int maxAppendCount, long sentIndex) {
        this.maxAppendCount = maxAppendCount;
        this.sentIndex = sentIndex;
    }

    /** Returns the index at which the follower's log ends, if it accepts all that is in flight. */
    long getSentIndex() {
        return sentIndex;
    }

    boolean isOpen() {
        return sentSequence - answeredSequence < (isMatching ? maxAppendCount : 1)
                && inFlightBytes < MAX_IN_FLIGHT_BYTES;
    }

    /** Returns the sequence number of a new append. */
    long trackAppend(int entryCount, long sizeBytes) {
        unansweredSizes.add(sizeBytes);
        inFlightBytes += sizeBytes;
        sentIndex += entryCount;
        return ++sentSequence;
    }

    /** Repeats the number of an unanswered append: if that or its response was lost, the heartbeat's replaces it. */
    long trackHeartbeat() {
        if (sentSequence > answeredSequence) {
            return sentSequence;
        }
        return isMatching ? NO_SEQUENCE : trackAppend(0, 0);
    }

    void handleAcceptance(AppendResult result) {
        sentIndex = Math.max(sentIndex, result.getMatchIndex());
        if (result.getFlowSequence() > answeredSequence) {
            markAnswered(result.getFlowSequence());
            isMatching = true;
            if (answeredSequence == sentSequence) {
                // A follower may take only part of an append.
                sentIndex = result.getMatchIndex();
            }
        }
    }

    /** Abandons the appends in flight. Returns false if an earlier response has already covered this one. */
    boolean handleRejection(AppendResult result) {
        if (result.getFlowSequence() != NO_SEQUENCE && result.getFlowSequence() <= answeredSequence) {
            return false;
        }
        markAnswered(sentSequence);
        isMatching = false;
        sentIndex = Math.min(sentIndex, result.getMatchIndex());
        return true;
    }

    private void markAnswered(long sequence) {
        answeredSequence = sequence;
        while (unansweredSizes.size() > Math.max(0, sentSequence - sequence)) {
            inFlightBytes -= unansweredSizes.remove();
        }
    }
}
