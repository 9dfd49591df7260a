package com.valmere.escrow.transport.peer;

import com.valmere.escrow.runtime.EventLoop;

/**
 * Detects a connection that went silent without closing. It acts only after a send that nothing followed from the peer,
 * so an idle connection costs no traffic and no wake-up. Confined to the event loop.
 */
final class StallDetector {

    private static final long STALL_TIMEOUT_MS = 600;
    private static final long MAX_STALL_TIMEOUT_MS = 12_000;

    /** After this many consecutive sends that needed no ping, the link is no longer congested. */
    private static final int UNCONGESTED_ANSWER_COUNT = 4;

    private static final long CLOSE_TIMEOUT_MS = 30_000;

    interface Listener {
        void sendPing();

        void handleStall();

        void handleResume();

        void close(String reason);
    }

    private enum State {
        /** The peer was heard after the last send. */
        CONFIRMED,
        AWAITING_INPUT,
        PINGED,
        STALLED
    }

    private final EventLoop loop;
    private final long pingDelayMs;
    private final long maxStallTimeoutMs;
    private final Listener listener;
    private long stallTimeoutMs = STALL_TIMEOUT_MS;
    private int promptAnswerCount;
    private State state = State.CONFIRMED;
    private long deadlineMs;
    private EventLoop.Timer timer = () -> {};
    private boolean isTimerSet;

    /**
     * @param mayBeCongested whether a stall that ends by itself doubles the timeout. Each stall causes a handshake, and on a
     *     slow link those cause the next stall.
     */
    StallDetector(EventLoop loop, long pingDelayMs, boolean mayBeCongested, Listener listener) {
        this.maxStallTimeoutMs = mayBeCongested ? MAX_STALL_TIMEOUT_MS : STALL_TIMEOUT_MS;
        this.loop = loop;
        this.pingDelayMs = pingDelayMs;
        this.listener = listener;
    }

    boolean isStalled() {
        return state == State.STALLED;
    }

    void recordSend() {
        if (state == State.CONFIRMED) {
            enterState(State.AWAITING_INPUT, pingDelayMs);
        }
    }

    void recordInput() {
        State previous = state;
        state = State.CONFIRMED;
        if (previous == State.PINGED || previous == State.STALLED) {
            stop();
            promptAnswerCount = 0;
        } else if (previous == State.AWAITING_INPUT && ++promptAnswerCount == UNCONGESTED_ANSWER_COUNT) {
            stallTimeoutMs = STALL_TIMEOUT_MS;
        }
        if (previous == State.STALLED) {
            stallTimeoutMs = Math.min(2 * stallTimeoutMs, maxStallTimeoutMs);
            listener.handleResume();
        }
    }

    void stop() {
        timer.cancel();
        isTimerSet = false;
    }

    /**
     * A pending timer is kept, and reschedules itself. A busy connection would otherwise create and cancel a timer for
     * each message.
     */
    private void enterState(State nextState, long timeoutMs) {
        state = nextState;
        deadlineMs = loop.getMonotonicTimeMs() + timeoutMs;
        if (!isTimerSet) {
            setTimer(timeoutMs);
        }
    }

    private void setTimer(long delayMs) {
        isTimerSet = true;
        timer = loop.schedule(delayMs, this::checkDeadline);
    }

    private void checkDeadline() {
        isTimerSet = false;
        long remainingMs = deadlineMs - loop.getMonotonicTimeMs();
        if (state != State.CONFIRMED && remainingMs > 0) {
            setTimer(remainingMs);
            return;
        }
        switch (state) {
            case CONFIRMED -> {}
            case AWAITING_INPUT -> {
                enterState(State.PINGED, stallTimeoutMs);
                listener.sendPing();
            }
            case PINGED -> {
                enterState(State.STALLED, CLOSE_TIMEOUT_MS);
                listener.handleStall();
            }
            case STALLED -> listener.close("no input for " + CLOSE_TIMEOUT_MS + " ms");
        }
    }
}
