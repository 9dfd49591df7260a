package com.valmere.escrow.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.runtime.EventLoop;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyEventLoopTest {
    private static final long BLOCK_MS = 100;

    @AutoClose
    private final TestLoop testLoop = new TestLoop();

    private final NettyEventLoop loop = testLoop.loop;
    private final List<String> events = new CopyOnWriteArrayList<>();

    @Test
    void runsTasksInOrderAndNeverInline() throws InterruptedException {
        testLoop.run(() -> {
            loop.execute(() -> events.add("second"));
            loop.execute(() -> events.add("third"));
            events.add("first");
        });

        waitForEvents("first", "second", "third");
    }

    @Test
    void runsALogWriteWhileEveryBackgroundThreadIsBusy() throws Exception {
        try (NettyEventLoop busyLoop = new NettyEventLoop(1, (_, _) -> {})) {
            Object lock = new Object();
            synchronized (lock) {
                busyLoop.runInBackground(() -> {
                    synchronized (lock) {
                        return null;
                    }
                });
                CompletableFuture<String> write = busyLoop.runLogWrite(() -> "written", () -> true);
                assertThat(write.get(1, TimeUnit.MINUTES)).isEqualTo("written");
            }
        }
    }

    @Test
    void aLogWriteThatNothingAwaitsCompletesWhenTheLoopNextWakes() throws Exception {
        try (NettyEventLoop idleLoop = new NettyEventLoop(1, (_, _) -> {})) {
            CompletableFuture<String> write = idleLoop.runLogWrite(
                    () -> {
                        blockThread(BLOCK_MS);
                        return "written";
                    },
                    () -> {
                        events.add("asked");
                        return false;
                    });
            waitForEvents("asked");

            idleLoop.execute(() -> {});

            assertThat(write.get(1, TimeUnit.MINUTES)).isEqualTo("written");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, BLOCK_MS})
    void readsPendingInputBeforeATimerThatExpiredWhileItWasBlocked(long earlierBlockMs) throws Exception {
        try (Socket socket = connectToRecorder()) {
            testLoop.run(() -> {
                // Both timers are due in the same iteration, and the first one blocks.
                loop.schedule(0, () -> {
                    writeByte(socket);
                    blockThread(BLOCK_MS);
                });
                loop.schedule(0, () -> events.add("timer"));
                blockThread(earlierBlockMs);
            });

            waitForEvents("accepted", "input", "timer");
        }
    }

    @Test
    void runsALateTimerBeforeOneThatIsOnTime() throws InterruptedException {
        Runnable second = () -> events.add("second");
        testLoop.run(() -> {
            loop.schedule(0, () -> events.add("first"));
            blockThread(BLOCK_MS);
            loop.schedule(0, second);
        });

        waitForEvents("first", "second");
    }

    @Test
    void skipsALateTimerThatAnEarlierOneCancels() throws InterruptedException {
        EventLoop.Timer[] timer = new EventLoop.Timer[1];
        testLoop.run(() -> {
            loop.schedule(0, () -> timer[0].cancel());
            timer[0] = loop.schedule(0, () -> events.add("cancelled"));
            loop.schedule(0, () -> events.add("end"));
            blockThread(BLOCK_MS);
        });

        waitForEvents("end");
    }

    @Test
    void readsInputWhileATaskKeepsResubmittingItself() throws Exception {
        try (Socket socket = connectToRecorder()) {
            testLoop.run(() -> {
                writeByte(socket);
                resubmitUntilInput();
            });

            waitForEvents("accepted", "input", "done");
        }
    }

    @Test
    void flushesOutputBeforeASyncBlocks(@TempDir Path directory) throws Exception {
        try (var file = LocalDisk.open(directory, loop::flushOutput).openFile("log")) {
            testLoop.run(() -> {
                loop.requestFlush(() -> events.add("flushed"));
                try {
                    file.sync();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                events.add("synced");
            });
        }

        waitForEvents("flushed", "synced");
    }

    @Test
    void stopsATimerThatCancelsItself() throws InterruptedException {
        EventLoop.Timer[] timer = new EventLoop.Timer[1];
        testLoop.run(() -> timer[0] = loop.scheduleRepeatedly(1, () -> {
            events.add("tick");
            if (events.size() == 2) {
                timer[0].cancel();
                loop.schedule(30, () -> events.add("end"));
            }
        }));

        waitForEvents("tick", "tick", "end");
    }

    @Test
    void completesBackgroundWorkOnTheLoop() {
        Thread loopThread = testLoop.call(Thread::currentThread);

        CompletableFuture<List<Thread>> threads = testLoop.call(() -> loop.runInBackground(Thread::currentThread)
                .thenApply(worker -> List.of(worker, Thread.currentThread())));

        assertThat(threads.join()).doesNotHaveDuplicates().endsWith(loopThread);
    }

    @Test
    void dropsATaskAfterItIsClosed() {
        loop.close();

        loop.execute(() -> events.add("late"));

        assertThat(events).isEmpty();
    }

    @Test
    void haltsWhenATaskThrows() throws InterruptedException {
        IllegalStateException failure = new IllegalStateException();

        loop.execute(() -> {
            throw failure;
        });

        TestLoop.waitUntil(() -> testLoop.haltCauses.remove(failure));
    }

    @Test
    void namesAPortThatIsInUse() throws IOException {
        Address address = testLoop.listen(_ -> {});

        assertThatThrownBy(() -> loop.getSockets().bind(address, _ -> {}))
                .hasMessageStartingWith("port " + address.port() + " on 127.0.0.1 is already in use");
    }

    private void resubmitUntilInput() {
        loop.execute(events.contains("input") ? () -> events.add("done") : this::resubmitUntilInput);
    }

    private Socket connectToRecorder() throws IOException, InterruptedException {
        Address address = testLoop.listen(channel -> channel.pipeline().addLast(new SimpleChannelInboundHandler<>() {
            @Override
            public void channelActive(ChannelHandlerContext context) {
                events.add("accepted");
            }

            @Override
            protected void channelRead0(ChannelHandlerContext context, Object message) {
                events.add("input");
            }
        }));
        Socket socket = new Socket(address.resolve().getAddress(), address.port());
        waitForEvents("accepted");
        return socket;
    }

    private static void blockThread(long durationMs) {
        try {
            Thread.sleep(durationMs);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void writeByte(Socket socket) {
        try {
            socket.getOutputStream().write(1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void waitForEvents(String... expected) throws InterruptedException {
        TestLoop.waitUntil(() -> events.size() >= expected.length);
        assertThat(events).containsExactly(expected);
    }
}
