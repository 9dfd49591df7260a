package com.valmere.escrow.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkWindowTest {
    private static final int CHUNK_SIZE_BYTES = FrameType.MAX_PAYLOAD_SIZE_BYTES;
    private static final int DURATION_MS = 60_000;

    private record Ack(double arrivalTimeMs, long receivedBytes) {}

    /** Models a link with an unbounded buffer. The fastest one wraps the 32-bit counter of the ACK frame. */
    @ParameterizedTest
    @CsvSource({"0.256, 20, 1100", "1, 20, 500", "3, 600, 420", "20, 20, 60", "20, 600, 400", "1000, 25, 40"})
    void fillsTheLinkAndKeepsItsQueueShort(double rateMbit, int roundTripMs, int maxQueueDelayMs) {
        checkTransfer(rateMbit, roundTripMs, maxQueueDelayMs, CHUNK_SIZE_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"0.256, 20, 1200", "1, 20, 500", "20, 40, 60"})
    void smallMessagesFillTheLinkToo(double rateMbit, int roundTripMs, int maxQueueDelayMs) {
        checkTransfer(rateMbit, roundTripMs, maxQueueDelayMs, 3_000);
    }

    private static void checkTransfer(double rateMbit, int roundTripMs, int maxQueueDelayMs, int chunkSizeBytes) {
        double bytesPerMs = rateMbit * 125.0;
        BulkWindow window = new BulkWindow(128 << 10);
        ArrayDeque<Ack> acks = new ArrayDeque<>();
        long sentBytes = 0;
        long acknowledgedBytes = 0;
        double linkFreeTimeMs = 0;
        for (int nowMs = 0; nowMs < DURATION_MS; nowMs++) {
            while (!acks.isEmpty() && acks.element().arrivalTimeMs() <= nowMs) {
                acknowledgedBytes = acks.remove().receivedBytes();
                window.recordAck((int) acknowledgedBytes, nowMs);
            }
            while (window.isOpen()) {
                window.recordChunk(chunkSizeBytes, true, nowMs);
                sentBytes += chunkSizeBytes;
                linkFreeTimeMs = Math.max(linkFreeTimeMs, nowMs) + chunkSizeBytes / bytesPerMs;
                acks.add(new Ack(linkFreeTimeMs + roundTripMs, sentBytes));
            }
            assertThat(linkFreeTimeMs - nowMs).isLessThan(maxQueueDelayMs);
        }

        assertThat(acknowledgedBytes / (bytesPerMs * DURATION_MS)).isGreaterThan(0.9);
    }
}
