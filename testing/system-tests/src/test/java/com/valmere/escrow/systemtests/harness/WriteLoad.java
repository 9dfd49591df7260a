package com.valmere.escrow.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.ApiResponse;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** Sends numbered writes of one kind from a thread of its own, and records which were acknowledged. */
public final class WriteLoad implements AutoCloseable {
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(50);
    private static final int PROGRESS_WRITE_COUNT = 5;

    private final Set<Integer> acknowledgedNumbers = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> task;
    private volatile boolean isStopped;

    /** @param sender is called again with the same number while no node answers it */
    public WriteLoad(IntFunction<ApiResponse> sender) {
        task = CompletableFuture.runAsync(
                () -> sendUntilStopped(sender), Thread.ofPlatform().daemon()::start);
    }

    /** Waits until several more writes are acknowledged. */
    public void waitForProgress() {
        int expectedCount = acknowledgedNumbers.size() + PROGRESS_WRITE_COUNT;
        Waits.waitUntilAsserted(() -> {
            task.getNow(null);
            assertThat(acknowledgedNumbers).hasSizeGreaterThanOrEqualTo(expectedCount);
        });
    }

    /** Lets the last write finish, and returns the numbers of the acknowledged ones. All others were refused. */
    public Set<Integer> stopWrites() {
        close();
        task.join();
        return Set.copyOf(acknowledgedNumbers);
    }

    @Override
    public void close() {
        isStopped = true;
    }

    private void sendUntilStopped(IntFunction<ApiResponse> sender) {
        for (int number = 1; !isStopped; Polling.sleep(WRITE_INTERVAL)) {
            try {
                if (sender.apply(number).isSuccess()) {
                    acknowledgedNumbers.add(number);
                }
                number++;
            } catch (CommandException _) {
                // The outcome is unknown, so the same write is sent again.
            }
        }
    }
}
