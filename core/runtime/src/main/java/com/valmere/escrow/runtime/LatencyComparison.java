package com.valmere.escrow.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Compares two nodes by probing both at the same instants. A stall of the prober, or a delay on its own link, affects both
 * responses, and so counts against neither node.
 */
public record LatencyComparison(int probeCount, long intervalMs, long timeoutMs) {
    /**
     * Returns, for each probe, how many ms after the response of {@code reference} that of {@code suspect} arrived. If only
     * one node responds, the other is {@code timeoutMs} late.
     *
     * @param sendProbe returns a future that completes on {@code loop} within {@code timeoutMs}
     */
    public CompletableFuture<List<Long>> compareNodes(
            EventLoop loop, NodeId suspect, NodeId reference, Function<NodeId, CompletableFuture<?>> sendProbe) {
        long startTimeMs = loop.getMonotonicTimeMs();
        Function<NodeId, CompletableFuture<Long>> measureArrival = node -> sendProbe
                .apply(node)
                .handle((_, failure) -> failure == null ? loop.getMonotonicTimeMs() - startTimeMs : Long.MAX_VALUE);
        Supplier<CompletableFuture<Long>> probeBoth = () -> measureArrival
                .apply(suspect)
                .thenCombine(
                        measureArrival.apply(reference),
                        (suspectMs, referenceMs) -> Math.clamp(suspectMs - referenceMs, -timeoutMs, timeoutMs));
        return Futures.awaitAll(IntStream.range(0, probeCount)
                .mapToObj(index -> Futures.createTimer(loop, index * intervalMs).thenCompose(_ -> probeBoth.get())));
    }
}
