package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.check.HistoryDigest;
import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Polls every hub from its creation on, and notes when the last of them shows the backlogs of a storm. */
final class RecoveryWatch {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration TIMEOUT = Duration.ofMinutes(15);

    private final Chain chain;
    private final Map<Integer, HistoryDigest> backlogs;
    private final long startNs;
    private final CompletableFuture<Long> balancesMs;
    private final CompletableFuture<Long> historyMs;

    /** @param hasCompensations tells whether a hub shows every overrun as compensated */
    RecoveryWatch(
            Chain chain,
            Map<Integer, HistoryDigest> backlogs,
            Function<HubApi, CompletableFuture<Boolean>> hasCompensations) {
        this.chain = chain;
        this.backlogs = backlogs;
        this.startNs = chain.getTimeNs();
        this.balancesMs = pollAllHubs(hub -> hasBacklogs(hub, "merged_position")
                .thenCompose(
                        isMerged -> isMerged ? hasCompensations.apply(hub) : CompletableFuture.completedFuture(false)));
        this.historyMs = pollAllHubs(hub -> hasBacklogs(hub, "archived_position"));
    }

    void awaitRecovery(Figures figures) {
        figures.putCount("balances_ms", chain.await(balancesMs));
        figures.putCount("history_ms", chain.await(historyMs));
    }

    private CompletableFuture<Long> pollAllHubs(Function<HubApi, CompletableFuture<Boolean>> condition) {
        return IntStream.rangeClosed(1, NodeId.REPLICA_COUNT)
                .mapToObj(hub -> new HubApi(chain, hub))
                .map(hub -> pollUntil(() -> condition.apply(hub)))
                .reduce((first, second) -> first.thenCombine(second, Math::max))
                .orElseThrow();
    }

    private CompletableFuture<Long> pollUntil(Supplier<CompletableFuture<Boolean>> condition) {
        return condition.get().thenCompose(isTrue -> {
            long elapsedNs = chain.getTimeNs() - startNs;
            if (isTrue) {
                return CompletableFuture.completedFuture(TimeUnit.NANOSECONDS.toMillis(elapsedNs));
            }
            if (elapsedNs > TIMEOUT.toNanos()) {
                throw new CommandException(
                        "the hubs lack a backlog " + TIMEOUT.toMinutes() + " minutes after the heal");
            }
            CompletableFuture<Void> delay = new CompletableFuture<>();
            chain.getClients().getFirst().schedule(POLL_INTERVAL.toNanos(), () -> delay.complete(null));
            return delay.thenCompose(_ -> pollUntil(condition));
        });
    }

    private CompletableFuture<Boolean> hasBacklogs(HubApi hub, String positionField) {
        List<JsonNode> stores = new ArrayList<>();
        return hub.scanList("/v1/stores", "stores", null, stores::add)
                .thenApply(_ -> stores.stream()
                        .allMatch(store -> store.path(positionField).asLong(0)
                                >= backlogs.getOrDefault(store.required("store").intValue(), HistoryDigest.EMPTY)
                                        .lastPosition()));
    }
}
