package com.valmere.escrow.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationWriterTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 100, 999, 1_000, 59_999, 60_000, 60_001, 86_400_000, -1, -60_000})
    void aTimeIsWrittenAsAnInstantPrintsIt(long offsetMs) {
        long unixTimeMs = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli() + offsetMs;

        assertThat(OperationWriter.formatTime(unixTimeMs))
                .isEqualTo(Instant.ofEpochMilli(unixTimeMs).toString());
    }
}
