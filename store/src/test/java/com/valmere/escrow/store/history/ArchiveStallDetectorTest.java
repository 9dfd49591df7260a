package com.valmere.escrow.store.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.wire.Fetch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveStallDetectorTest {
    @ParameterizedTest
    @CsvSource({"2048, 0", "0, 1"})
    void newBytesOfAnEarlierBlockAreProgress(int offsetStep, int expectedStallCount) {
        AtomicInteger stallCount = new AtomicInteger();
        ArchiveStallDetector detector = new ArchiveStallDetector(stallCount::incrementAndGet);
        detector.recordFetch(Fetch.newBuilder().setAfterPosition(10_000).build());

        for (int second = 0; second < 20; second++) {
            detector.recordFetch(
                    Fetch.newBuilder().setOffset(second * offsetStep).build());
            detector.recordHubMessage();
            detector.recordWait(1_000);
        }

        assertThat(stallCount).hasValue(expectedStallCount);
    }
}
