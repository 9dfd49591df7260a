package com.valmere.escrow.store;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** A loop whose background tasks first wait for {@code backgroundDelayMs}, as on a saturated host. Writes of the Raft log do not. */
record StarvableLoop(EventLoop loop, LongSupplier backgroundDelayMs) implements EventLoop {
    static NodeContext wrapContext(NodeContext context, LongSupplier backgroundDelayMs) {
        return new NodeContext(
                context.id(),
                context.shardCount(),
                context.timeouts(),
                new StarvableLoop(context.loop(), backgroundDelayMs),
                context.network(),
                context.disk(),
                context.random(),
                context.metrics());
    }

    @Override
    public <T> CompletableFuture<T> runInBackground(Callable<T> task) {
        long delayMs = backgroundDelayMs.getAsLong();
        return delayMs == 0
                ? loop.runInBackground(task)
                : Futures.createTimer(loop, delayMs).thenCompose(_ -> loop.runInBackground(task));
    }

    @Override
    public <T> CompletableFuture<T> runLogWrite(Callable<T> write, BooleanSupplier isAwaited) {
        return loop.runLogWrite(write, isAwaited);
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public long getMonotonicTimeMs() {
        return loop.getMonotonicTimeMs();
    }

    @Override
    public long getWallTimeMs() {
        return loop.getWallTimeMs();
    }

    @Override
    public long getCpuTimeMs() {
        return loop.getCpuTimeMs();
    }

    @Override
    public long getProcessCpuTimeMs() {
        return loop.getProcessCpuTimeMs();
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        return loop.schedule(delayMs, task);
    }

    @Override
    public Timer scheduleRepeatedly(long intervalMs, Runnable task) {
        return loop.scheduleRepeatedly(intervalMs, task);
    }

    @Override
    public void halt(String reason, Throwable cause) {
        loop.halt(reason, cause);
    }
}
