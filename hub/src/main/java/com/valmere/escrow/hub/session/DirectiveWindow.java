package com.valmere.escrow.hub.session;

import com.valmere.escrow.hub.wire.SessionView;
import java.util.ArrayDeque;
import java.util.function.IntConsumer;

/**
 * Flow control for one session's directives: which have been sent, how many bytes of them the store has not yet
 * applied, and for how long it has applied none.
 *
 * <p>No timer can distinguish a slow link from a loss. So each bulk reply has an increasing marker, and the store
 * returns the last one that it received. The timers do not run while the oldest unapplied batch's marker is above that.
 */
final class DirectiveWindow {
    /** Bounds the wait of a recall for a store that never confirms a marker. A full window needs this at 256 kbit/s. */
    static final long MAX_TRANSIT_TIME_MS = 35_000;

    /** Admits one directive. */
    private static final int MIN_CONGESTION_WINDOW_BYTES = 1;

    /** @param bulkMarker 0 unless the batch was sent in a bulk reply */
    private record Batch(long lastDirective, int sizeBytes, long bulkMarker) {}

    private final ArrayDeque<Batch> unappliedBatches = new ArrayDeque<>();
    private final IntConsumer sizeChangeListener;
    private int unappliedSizeBytes;
    private int congestionWindowBytes = Integer.MAX_VALUE;
    private long epoch = -1;
    private long appliedDirective;
    private long reportedDirective;
    private long sentDirective;
    private long sentMarker;
    private long markerSendTimeMs;
    private long deliveredMarker;
    private long transitStartMs;
    private long resendTimerStartMs;

    /** The time for which earlier transmissions of the unapplied directives went unanswered. */
    private long earlierStallMs;

    /** @param sizeChangeListener gets each change of {@link #getUnappliedSizeBytes} */
    DirectiveWindow(IntConsumer sizeChangeListener) {
        this.sizeChangeListener = sizeChangeListener;
    }

    /** Records the session's current epoch and acknowledgements. */
    void update(SessionView session, long nowMs) {
        if (session.getEpoch() != epoch) {
            epoch = session.getEpoch();
            reportedDirective = 0;
            appliedDirective = session.getAppliedDirective();
            rewind(nowMs);
            restartTimers(nowMs);
        } else if (session.getAppliedDirective() > appliedDirective) {
            appliedDirective = session.getAppliedDirective();
            sentDirective = Math.max(sentDirective, appliedDirective);
            while (!unappliedBatches.isEmpty() && unappliedBatches.element().lastDirective() <= appliedDirective) {
                int sizeBytes = unappliedBatches.remove().sizeBytes();
                addUnappliedBytes(-sizeBytes);
                congestionWindowBytes = Math.clamp((long) congestionWindowBytes + sizeBytes, 0, Integer.MAX_VALUE);
            }
            restartTimers(nowMs);
        }
    }

    /**
     * Returns the marker of a bulk reply that is sent now. It is a timestamp, and therefore unlikely to equal an
     * earlier leader's.
     */
    long createMarker(long nowMs) {
        sentMarker = Math.max(sentMarker + 1, nowMs);
        markerSendTimeMs = nowMs;
        return sentMarker;
    }

    void recordSend(long lastDirective, int sizeBytes, long bulkMarker, long nowMs) {
        if (unappliedBatches.isEmpty()) {
            transitStartMs = nowMs;
            resendTimerStartMs = nowMs;
        }
        unappliedBatches.add(new Batch(lastDirective, sizeBytes, bulkMarker));
        addUnappliedBytes(sizeBytes);
        sentDirective = lastDirective;
    }

    /** Records the marker of a complete report. Only a store that receives lease renewals sends such a report. */
    void recordDelivery(long bulkMarker, long nowMs) {
        if (isOldestBatchInTransit() && nowMs - transitStartMs < MAX_TRANSIT_TIME_MS) {
            resendTimerStartMs = nowMs;
        }
        if (bulkMarker <= sentMarker) {
            deliveredMarker = Math.max(deliveredMarker, bulkMarker);
        }
    }

    /** Records an acknowledgement on its arrival. The time that it then waits for its commit is not caused by the store. */
    void recordAcknowledgement(long reportEpoch, long directive, long nowMs) {
        if (reportEpoch == epoch
                && directive > Math.max(reportedDirective, appliedDirective)
                && directive <= sentDirective) {
            reportedDirective = directive;
            restartTimers(nowMs);
        }
    }

    boolean isOldestBatchInTransit() {
        return !unappliedBatches.isEmpty() && unappliedBatches.getFirst().bulkMarker() > deliveredMarker;
    }

    /** Returns whether the oldest batch has either arrived or been lost, as its own marker or a later one shows. */
    boolean hasReturnedMarker() {
        return unappliedBatches.stream()
                .anyMatch(batch -> batch.bulkMarker() != 0 && batch.bulkMarker() <= deliveredMarker);
    }

    boolean isNewestBatchInTransit() {
        return !unappliedBatches.isEmpty() && unappliedBatches.getLast().bulkMarker() > deliveredMarker;
    }

    long getMarkerSendTimeMs() {
        return markerSendTimeMs;
    }

    /**
     * Treats every unapplied directive as lost, so that it is sent again. Bulk replies in transit may still be queued
     * at a gateway, so the congestion window then restarts at one directive, and grows by the bytes that the store applies.
     * Otherwise each new epoch or route would queue a full window, faster than a slow link drains it.
     */
    void rewind(long nowMs) {
        if (isNewestBatchInTransit()) {
            congestionWindowBytes = MIN_CONGESTION_WINDOW_BYTES;
        }
        earlierStallMs = getStallMs(nowMs);
        sentDirective = appliedDirective;
        unappliedBatches.clear();
        addUnappliedBytes(-unappliedSizeBytes);
    }

    void restartTimers(long nowMs) {
        earlierStallMs = 0;
        transitStartMs = nowMs;
        resendTimerStartMs = nowMs;
    }

    long getAppliedDirective() {
        return appliedDirective;
    }

    long getSentDirective() {
        return sentDirective;
    }

    /** Returns {@code maxSizeBytes}, or the congestion window if that is smaller. */
    int limitToCongestionWindow(int maxSizeBytes) {
        return Math.min(maxSizeBytes, congestionWindowBytes);
    }

    int getUnappliedSizeBytes() {
        return unappliedSizeBytes;
    }

    /** Returns the time since the last acknowledgement or resend, or 0 if nothing is in flight. */
    long getAcknowledgementWaitMs(long nowMs) {
        return unappliedBatches.isEmpty() ? 0 : nowMs - resendTimerStartMs;
    }

    /**
     * Returns how long directives have been in flight without the store applying one, resends included. The time that
     * a resend waits in the shard's queue is not caused by the store, and does not count.
     */
    long getStallMs(long nowMs) {
        return earlierStallMs + getAcknowledgementWaitMs(nowMs);
    }

    private void addUnappliedBytes(int sizeBytes) {
        unappliedSizeBytes += sizeBytes;
        sizeChangeListener.accept(sizeBytes);
    }
}
