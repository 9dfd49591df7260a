package com.valmere.escrow.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.EventLoop;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class StallDetectorTest implements StallDetector.Listener {
    private record Task(long timeMs, Runnable action) {}

    private final List<Task> tasks = new ArrayList<>();
    private final StallDetector detector = new StallDetector(createLoop(), 300, true, this);
    private long nowMs;
    private int stallCount;

    @Test
    void aCongestedLinkStopsCountingAsStalled() {
        exchangeMessages(20, 2_000);

        assertThat(stallCount).isEqualTo(2);
    }

    @Test
    void aCutIsDetectedAtOnceWhenTheCongestionHasEnded() {
        exchangeMessages(20, 2_000);
        exchangeMessages(4, 50);
        stallCount = 0;

        exchangeMessages(1, 1_000);

        assertThat(stallCount).isOne();
    }

    private void exchangeMessages(int messageCount, long roundTripMs) {
        for (int index = 0; index < messageCount; index++) {
            detector.recordSend();
            for (long endTimeMs = nowMs + roundTripMs; nowMs < endTimeMs; nowMs++) {
                List<Task> dueTasks =
                        tasks.stream().filter(task -> task.timeMs() <= nowMs).toList();
                tasks.removeAll(dueTasks);
                dueTasks.forEach(task -> task.action().run());
            }
            detector.recordInput();
        }
    }

    /** Implements only {@code getMonotonicTimeMs} and {@code schedule}. */
    private EventLoop createLoop() {
        return (EventLoop) Proxy.newProxyInstance(
                EventLoop.class.getClassLoader(), new Class<?>[] {EventLoop.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("schedule")) {
                        return nowMs;
                    }
                    Task task = new Task(nowMs + (long) arguments[0], (Runnable) arguments[1]);
                    tasks.add(task);
                    return (EventLoop.Timer) () -> tasks.remove(task);
                });
    }

    @Override
    public void handleStall() {
        stallCount++;
    }

    @Override
    public void sendPing() {}

    @Override
    public void handleResume() {}

    @Override
    public void close(String reason) {
        throw new AssertionError(reason);
    }
}
