package com.valmere.escrow.bench.chain;

import com.valmere.escrow.runtime.NodeId;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Sends HTTP requests from one Netty event loop. */
final class NettyClient implements ChainClient {
    private final EventLoop loop;
    private final long unixTimeOffsetNs;
    private final Function<NodeId, ConnectionPool> poolFactory;
    private final Map<NodeId, ConnectionPool> pools = new HashMap<>();

    NettyClient(EventLoop loop, long unixTimeOffsetNs, Function<NodeId, ConnectionPool> poolFactory) {
        this.unixTimeOffsetNs = unixTimeOffsetNs;
        this.loop = loop;
        this.poolFactory = poolFactory;
    }

    @Override
    public long getTimeNs() {
        return System.nanoTime() + unixTimeOffsetNs;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        if (loop.isShuttingDown()) {
            return;
        }
        if (delayNs > 0) {
            loop.schedule(task, delayNs, TimeUnit.NANOSECONDS);
        } else {
            loop.execute(task);
        }
    }

    @Override
    public CompletableFuture<Reply> send(NodeId node, Call call) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        if (loop.inEventLoop()) {
            sendOnLoop(node, call, reply);
        } else {
            schedule(0, () -> sendOnLoop(node, call, reply));
        }
        return reply;
    }

    private void sendOnLoop(NodeId node, Call call, CompletableFuture<Reply> reply) {
        if (!loop.isShuttingDown()) {
            pools.computeIfAbsent(node, poolFactory).sendCall(call, reply);
        }
    }
}
