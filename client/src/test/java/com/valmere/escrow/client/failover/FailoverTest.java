package com.valmere.escrow.client.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.valmere.escrow.client.failover.IdempotentRequest.Decision;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FailoverTest {
    private static final int REPLICA_COUNT = 3;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final RetryPolicy SEQUENTIAL = RetryPolicy.ofSequential(Duration.ofMillis(10), TIMEOUT);
    private static final RetryPolicy HEDGED = new RetryPolicy(
            SEQUENTIAL.backoff(), new RetryPolicy.Delay(2, Duration.ofMillis(100), Duration.ofMillis(200)), TIMEOUT);

    /** The test completes {@code response} with the decision that the request should make. */
    private record SentAttempt(int nodeIndex, long timeMs, CompletableFuture<Decision> response) {}

    private final VirtualScheduler scheduler = new VirtualScheduler();
    private final List<SentAttempt> attempts = new ArrayList<>();
    private final List<Integer> handledNodeIndexes = new ArrayList<>();
    private long minHedgeWaitNs;

    @Test
    void retriesTheNodesInRoundRobinOrder() {
        CompletableFuture<Boolean> result = startRequest(SEQUENTIAL);

        attempts.getLast().response().completeExceptionally(new IOException());
        scheduler.advanceTo(10);
        respondAndAdvance(1, Decision.RETRY_WITHOUT_BACKOFF, 10);
        respondAndAdvance(2, Decision.RETRY, 20);
        respondAndAdvance(3, Decision.FINISH, 2_000);

        assertThat(attempts).extracting(SentAttempt::nodeIndex).containsExactly(1, 2, 0, 1);
        assertThat(attempts).extracting(SentAttempt::timeMs).containsExactly(0L, 10L, 10L, 20L);
        assertThat(result).isCompletedWithValue(true);
    }

    @Test
    void hedgesAtGrowingIntervalsUntilTheTimeout() {
        CompletableFuture<Boolean> result = startRequest(HEDGED);

        scheduler.advanceTo(999);
        assertThat(result).isNotDone();
        scheduler.advanceTo(1_000);

        assertThat(attempts).extracting(SentAttempt::timeMs).containsExactly(0L, 100L, 200L, 300L, 450L, 650L, 850L);
        assertThat(result).isCompletedWithValue(false);
    }

    @Test
    void awaitsASequentialAttemptBeyondTheTimeoutButStartsNoOther() {
        CompletableFuture<Boolean> result = startRequest(SEQUENTIAL);
        scheduler.advanceTo(2_000);
        assertThat(result).isNotDone();

        respondAndAdvance(0, Decision.RETRY, 2_000);

        assertThat(attempts).hasSize(1);
        assertThat(result).isCompletedWithValue(false);
    }

    @Test
    void acceptsAnEarlierAttemptsResponseButDoesNotRetryItsFailure() {
        CompletableFuture<Boolean> result = startRequest(HEDGED);
        scheduler.advanceTo(200);

        respondAndAdvance(1, Decision.RETRY, 299);
        respondAndAdvance(0, Decision.FINISH, 500);
        respondAndAdvance(2, Decision.RETRY, 2_000);

        assertThat(attempts).hasSize(3);
        assertThat(handledNodeIndexes).containsExactly(2, 1, 0);
        assertThat(result).isCompletedWithValue(true);
    }

    @Test
    void letsTheRequestPostponeAHedge() {
        minHedgeWaitNs = Duration.ofMillis(250).toNanos();
        assertThat(startRequest(HEDGED)).isNotDone();

        scheduler.advanceTo(400);

        assertThat(attempts).extracting(SentAttempt::timeMs).containsExactly(0L, 300L);
    }

    @Test
    void rethrowsTheExceptionOfABlockingRequestOnTheCallersThread() {
        ScriptedRequest request = new ScriptedRequest() {
            @Override
            public CompletableFuture<Decision> sendAttempt(int nodeIndex) {
                return CompletableFuture.supplyAsync(
                        () -> Decision.FINISH, CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS));
            }

            @Override
            public Decision handleAttempt(Attempt<Decision> attempt) {
                throw new IllegalStateException(Thread.currentThread().getName());
            }
        };

        assertThatIllegalStateException()
                .isThrownBy(() -> Failover.runRequest(SEQUENTIAL, REPLICA_COUNT, 0, request))
                .withMessage(Thread.currentThread().getName());
    }

    private CompletableFuture<Boolean> startRequest(RetryPolicy policy) {
        return Failover.startRequest(scheduler, policy, REPLICA_COUNT, 1, new ScriptedRequest());
    }

    private void respondAndAdvance(int attemptIndex, Decision decision, long timeMs) {
        attempts.get(attemptIndex).response().complete(decision);
        scheduler.advanceTo(timeMs);
    }

    private class ScriptedRequest implements IdempotentRequest<Decision> {
        @Override
        public CompletableFuture<Decision> sendAttempt(int nodeIndex) {
            attempts.add(new SentAttempt(
                    nodeIndex, Duration.ofNanos(scheduler.timeNs).toMillis(), new CompletableFuture<>()));
            return attempts.getLast().response();
        }

        @Override
        public Decision handleAttempt(Attempt<Decision> attempt) {
            handledNodeIndexes.add(attempt.nodeIndex());
            return Objects.requireNonNullElse(attempt.response(), Decision.RETRY);
        }

        @Override
        public boolean shouldHedge(int nodeIndex, long waitNs, long delayNs) {
            return waitNs >= minHedgeWaitNs;
        }
    }

    private static final class VirtualScheduler implements Scheduler {
        private record Task(long dueNs, Runnable action) {}

        private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::dueNs));
        private long timeNs;

        @Override
        public long getTimeNs() {
            return timeNs;
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            tasks.add(new Task(timeNs + Math.max(0, delayNs), task));
        }

        void advanceTo(long timeMs) {
            long endNs = Duration.ofMillis(timeMs).toNanos();
            while (!tasks.isEmpty() && tasks.element().dueNs() <= endNs) {
                timeNs = tasks.element().dueNs();
                tasks.remove().action().run();
            }
            timeNs = endNs;
        }
    }
}
