package com.valmere.escrow.runtime;

import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Compares two nodes by probing both at the same instants. A stall of the prober, or a delay on its own link, affects both
 * responses, and so counts against neither node.
 *
 * @param marginMs a response is late if it arrives this long after the other node's, or if only that one arrives
 */
public record LatencyComparison(int probeCount, long intervalMs, long marginMs) {
    /** The indexes of the probes to which each node responded late. */
    public record LateProbes(BitSet suspect, BitSet reference) {}

    /** The futures of {@code sendProbe} must complete on {@code loop}, within a timeout. */
    public CompletableFuture<LateProbes> compareNodes(
            EventLoop loop, NodeId suspect, NodeId reference, Function<NodeId, CompletableFuture<?>> sendProbe) {
        LateProbes lateProbes = new LateProbes(new BitSet(), new BitSet());
        Function<NodeId, CompletableFuture<Long>> measureArrival = node -> sendProbe
                .apply(node)
                .handle((_, failure) -> failure == null ? loop.getMonotonicTimeMs() : Long.MAX_VALUE);
        IntFunction<CompletableFuture<Boolean>> probeBoth = index -> measureArrival
                .apply(suspect)
                .thenCombine(measureArrival.apply(reference), (suspectMs, referenceMs) -> {
                    lateProbes.suspect().set(index, suspectMs - marginMs >= referenceMs);
                    lateProbes.reference().set(index, referenceMs - marginMs >= suspectMs);
                    return true;
                });
        return Futures.awaitAll(IntStream.range(0, probeCount)
                        .mapToObj(index ->
                                Futures.createTimer(loop, index * intervalMs).thenCompose(_ -> probeBoth.apply(index))))
                .thenApply(_ -> lateProbes);
    }
}
