package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What waits for the repository, on virtual time. journal/backup-log.md has the figures. */
class BackupLatencyTest extends ChainFixture {
    private static final int SAMPLE_COUNT = 21;

    private int signupCount;

    @ParameterizedTest
    @ValueSource(longs = {2, 50, 400})
    void aSignupWaitsForTheUploadButABorrowDoesNot(long delayMs) {
        repository.setDelayMs(delayMs);
        long signupMs = measureMedianMs(this::signUp);
        long borrowMs = measureMedianMs(this::borrowStock);
        callHub("DELETE", "/v1/backup", null);
        long baseSignupMs = measureMedianMs(this::signUp);
        long baseBorrowMs = measureMedianMs(this::borrowStock);

        assertThat(signupMs - baseSignupMs).isBetween(delayMs, 2 * delayMs + 50);
        assertThat(borrowMs).isBetween(40L, baseBorrowMs + 10);
    }

    private void signUp() {
        postOperation(1, "/v1/accounts", Map.of("account", "90" + ++signupCount));
    }

    /** Sells most of the chain's stock, which the store must borrow, and voids that sale. */
    private void borrowStock() {
        int store = 1 + lastSequence / 2 % 3;
        postOperation(store, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "bread", "quantity", 8_000))));
        Request cancellation =
                createWrite(store, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
        client.send(cancellation, _ -> {});
    }

    private long measureMedianMs(Runnable request) {
        long[] durationsMs = new long[SAMPLE_COUNT];
        for (int i = 0; i < SAMPLE_COUNT; i++) {
            simulator.runFor(2_137);
            long startTimeMs = simulator.getTimeMs();
            request.run();
            durationsMs[i] = simulator.getTimeMs() - startTimeMs;
        }
        Arrays.sort(durationsMs);
        return durationsMs[SAMPLE_COUNT / 2];
    }
}
