package com.valmere.escrow.transport.peer;

import java.util.ArrayDeque;

/**
 * Limits the unacknowledged bytes of a connection while it sends bulk chunks.
 *
 * <p>TCP alone would fill every buffer on a slow path, and a report would wait behind them for seconds. This window
 * follows the measured delivery rate, so that the link stays full with only a short queue on it.
 */
final class BulkWindow {
    private static final long MAX_WINDOW_BYTES = 16 << 20;
    private static final long MIN_QUEUE_DELAY_MS = 25;

    /** The window before the first ACK, and on the slowest links: 1 s at 256 kbit/s. */
    private static final long MIN_WINDOW_BYTES = 2L * FrameType.MAX_PAYLOAD_SIZE_BYTES;

    /** The longest queue that {@link #baseWindowBytes} may cause. A lease renewal waits behind it. */
    private static final long MAX_BASE_DELAY_MS = 350;

    /** A bulk chunk in flight, which ends at {@code endOffset} of the connection's payload bytes. */
    private record Sample(long endOffset, long inFlightBytes, long sendTimeMs, boolean isFullSize) {}

    private final long baseWindowBytes;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private long windowBytes = MIN_WINDOW_BYTES;
    private long sentBytes;
    private long acknowledgedBytes;
    private long minRoundTripMs = Long.MAX_VALUE;

    /** @param baseWindowBytes the smallest window on a link that delivers it within {@link #MAX_BASE_DELAY_MS} */
    BulkWindow(long baseWindowBytes) {
        this.baseWindowBytes = baseWindowBytes;
    }

    boolean isOpen() {
        return sentBytes - acknowledgedBytes < windowBytes;
    }

    void recordChunk(int sizeBytes, boolean isBulk, long nowMs) {
        sentBytes += sizeBytes;
        boolean isFullSize = sizeBytes == FrameType.MAX_PAYLOAD_SIZE_BYTES;
        if (isBulk && (isFullSize || !isOpen())) {
            samples.add(new Sample(sentBytes, sentBytes - acknowledgedBytes, nowMs, isFullSize));
        }
    }

    /** {@code receivedBytes} is the value of an ACK frame. */
    void recordAck(int receivedBytes, long nowMs) {
        long newBytes = Integer.toUnsignedLong(receivedBytes - (int) acknowledgedBytes);
        acknowledgedBytes = Math.min(sentBytes, acknowledgedBytes + newBytes);
        while (!samples.isEmpty() && samples.element().endOffset() <= acknowledgedBytes) {
            resizeWindow(samples.remove(), nowMs);
        }
    }

    private void resizeWindow(Sample sample, long nowMs) {
        long roundTripMs = Math.max(1, nowMs - sample.sendTimeMs());
        long floorBytes =
                Math.clamp(sample.inFlightBytes() * MAX_BASE_DELAY_MS / roundTripMs, MIN_WINDOW_BYTES, baseWindowBytes);
        if (!sample.isFullSize()) {
            // The ACK of a small chunk can wait for later ones, so its round trip is only an upper bound.
            windowBytes = windowBytes > baseWindowBytes ? windowBytes : floorBytes;
            return;
        }
        minRoundTripMs = Math.min(minRoundTripMs, roundTripMs);
        long targetRoundTripMs = minRoundTripMs + Math.max(MIN_QUEUE_DELAY_MS, minRoundTripMs / 2);
        long estimateBytes = sample.inFlightBytes() * targetRoundTripMs / roundTripMs;
        // A sender with little to send underestimates the link, so a prompt ACK never shrinks the window.
        long resizedBytes = roundTripMs <= targetRoundTripMs ? Math.max(windowBytes, estimateBytes) : estimateBytes;

        windowBytes = Math.clamp(resizedBytes, floorBytes, MAX_WINDOW_BYTES);
    }
}
