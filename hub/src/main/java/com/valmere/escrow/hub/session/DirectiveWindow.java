package com.valmere.escrow.hub.session;

import com.valmere.escrow.hub.wire.SessionView;
import java.util.ArrayDeque;
import java.util.function.IntConsumer;

/**
 * Flow control for one session's directives: which have been sent, how many bytes of them the store has not yet
 * applied, and for how long it has applied none.
 */
final class DirectiveWindow {
    private record Batch(long lastDirective, int sizeBytes) {}

    private final ArrayDeque<Batch> unappliedBatches = new ArrayDeque<>();
    private final IntConsumer sizeChangeListener;
    private int unappliedSizeBytes;
    private long epoch = -1;
    private long appliedDirective;
    private long sentDirective;
    private long resendTimerStartMs;

    /** The time for which earlier transmissions of the unapplied directives went unanswered. */
    private long earlierStallMs;

    /** @param sizeChangeListener gets each change of {@link #getUnappliedSizeBytes} */
    DirectiveWindow(IntConsumer sizeChangeListener) {
        this.sizeChangeListener = sizeChangeListener;
    }

    /** Takes in the session's current epoch and acknowledgements. */
    void update(SessionView session, long nowMs) {
        if (session.getEpoch() != epoch) {
            epoch = session.getEpoch();
            appliedDirective = session.getAppliedDirective();
            rewind(nowMs);
            restartTimers(nowMs);
        } else if (session.getAppliedDirective() > appliedDirective) {
            appliedDirective = session.getAppliedDirective();
            sentDirective = Math.max(sentDirective, appliedDirective);
            while (!unappliedBatches.isEmpty() && unappliedBatches.element().lastDirective() <= appliedDirective) {
                addUnappliedBytes(-unappliedBatches.remove().sizeBytes());
            }
            restartTimers(nowMs);
        }
    }

    void recordSend(long lastDirective, int sizeBytes, long nowMs) {
        if (unappliedBatches.isEmpty()) {
            resendTimerStartMs = nowMs;
        }
        unappliedBatches.add(new Batch(lastDirective, sizeBytes));
        addUnappliedBytes(sizeBytes);
        sentDirective = lastDirective;
    }

    /** Treats every unapplied directive as lost, so that it is sent again. */
    void rewind(long nowMs) {
        earlierStallMs = getStallMs(nowMs);
        sentDirective = appliedDirective;
        unappliedBatches.clear();
        addUnappliedBytes(-unappliedSizeBytes);
    }

    void restartTimers(long nowMs) {
        earlierStallMs = 0;
        resendTimerStartMs = nowMs;
    }

    long getSentDirective() {
        return sentDirective;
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
