package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.wire.LedgerRequest;
import com.valmere.escrow.hub.wire.LedgerResponse;
import com.valmere.escrow.hub.wire.ReplicaTotals;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** Compares the totals of a shard's replicas at one index. It omits a replica that does not answer. */
record ReplicaComparison(int shard, BiFunction<NodeId, LedgerRequest, CompletableFuture<LedgerResponse>> caller) {
    private record Sample(NodeId node, ReplicaTotals totals) {}

    /** Returns a description of the difference. Each replica's latest index is tried, since any may lag or have just started. */
    CompletableFuture<Optional<String>> findDivergence() {
        return readSamples(0)
                .thenCompose(latest -> Futures.awaitAll(latest.stream()
                        .map(sample -> sample.totals().getLedgerIndex())
                        .filter(index -> index > 0)
                        .distinct()
                        .map(this::readSamples)))
                .thenApply(samplesByIndex -> samplesByIndex.stream()
                        .filter(samples ->
                                samples.stream().map(Sample::totals).distinct().count() > 1)
                        .max(Comparator.comparingInt(List::size))
                        .map(this::describeDivergence));
    }

    private CompletableFuture<List<Sample>> readSamples(long ledgerIndex) {
        LedgerRequest request =
                LedgerRequest.newBuilder().setGetTotals(ledgerIndex).build();
        return Futures.awaitAll(NodeId.ofHub(1, shard).getGroupMembers().stream()
                        .map(node -> caller.apply(node, request)
                                .handle((response, failure) -> failure == null && response.hasTotals()
                                        ? List.of(new Sample(node, response.getTotals()))
                                        : List.<Sample>of())))
                .thenApply(samples -> samples.stream().flatMap(List::stream).toList());
    }

    private String describeDivergence(List<Sample> samples) {
        return "the replicas of shard " + shard + " have diverged: at index "
                + samples.getFirst().totals().getLedgerIndex() + ", "
                + samples.stream()
                        .map(sample -> sample.node() + " has " + sample.totals().getMergedEntryCount()
                                + " merged entries, " + sample.totals().getSliceChangeCount()
                                + " grants and recalls, and "
                                + sample.totals().getKeyCount() + " keys")
                        .collect(Collectors.joining("; "))
                + ". Follow 'Repair diverged hubs' in docs/operations.md";
    }
}
