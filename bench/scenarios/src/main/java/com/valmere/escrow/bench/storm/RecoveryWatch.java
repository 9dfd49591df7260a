package com.valmere.escrow.bench.storm;

import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.storm.Recovery.Milestone;
import com.valmere.escrow.bench.storm.Recovery.Sample;
import com.valmere.escrow.bench.storm.Recovery.StorePhase;
import com.valmere.escrow.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Polls each hub, from before the heal, and records when it shows the backlogs of a storm. Used once. */
final class RecoveryWatch {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final int CONCURRENT_READ_COUNT = 16;

    private final Chain chain;
    private final PlantedOverruns overruns;
    private final long deadlineNs;
    private final Map<Integer, Long> storePositions = new ConcurrentHashMap<>();
    private final Map<Integer, Long> hubPositions = new HashMap<>();

    /** The backlogs must be written, and their stores running and cut off. */
    RecoveryWatch(Chain chain, List<Integer> cutStores, PlantedOverruns overruns, long deadlineNs) {
        this.chain = chain;
        this.overruns = overruns;
        this.deadlineNs = deadlineNs;
        HubApi hub = new HubApi(chain, 1);
        hub.runAll(cutStores.size(), CONCURRENT_READ_COUNT, index -> readPosition(cutStores.get(index)));
        for (JsonNode store : hub.readList("/v1/stores", "stores")) {
            if (storePositions.containsKey(getStore(store))) {
                hubPositions.put(getStore(store), getHighestPosition(store));
            }
        }
    }

    /** Returns when every hub has reached every milestone, or at the deadline. */
    Recovery watchHubs() {
        List<Integer> hubs =
                IntStream.rangeClosed(1, NodeId.REPLICA_COUNT).boxed().toList();
        return new Recovery(
                hubPositions,
                storePositions,
                ParallelTasks.mapAll(hubs, hubs.size(), hub -> new HubWatch(hub).watchHub()));
    }

    private CompletableFuture<?> readPosition(int store) {
        return HubApi.readStore(chain, store, "/v1/status")
                .thenAccept(status ->
                        storePositions.put(store, status.required("position").longValue()));
    }

    private static int getStore(JsonNode store) {
        return store.required("store").intValue();
    }

    private static long getHighestPosition(JsonNode store) {
        return Math.max(
                store.required("merged_position").longValue(),
                store.required("archived_position").longValue());
    }

    private static boolean isConnected(JsonNode store) {
        return store.required("mode").stringValue().equals("connected");
    }

    /** Runs on a thread of its own. Only the times are also written by the threads of the chain's clients. */
    private final class HubWatch {
        private final int hub;
        private final HubApi api;
        private final Map<Milestone, Long> timesNs = new ConcurrentHashMap<>();
        private final List<Sample> samples = new ArrayList<>();
        private final Map<Integer, Map<StorePhase, Long>> timesNsByStore = new HashMap<>();

        HubWatch(int hub) {
            this.hub = hub;
            this.api = new HubApi(chain, hub, Duration.ofNanos(deadlineNs - chain.getTimeNs()));
        }

        Recovery.Hub watchHub() {
            while (timesNs.size() < Milestone.values().length && chain.getTimeNs() < deadlineNs) {
                long startNs = chain.getTimeNs();
                try {
                    pollHub();
                } catch (CompletionException e) {
                    // A hub that is unavailable until the deadline has missed its milestones.
                    if (chain.getTimeNs() < deadlineNs) {
                        throw e;
                    }
                }
                chain.sleepUntil(startNs + POLL_INTERVAL.toNanos());
            }
            return new Recovery.Hub(hub, Map.copyOf(timesNs), samples, timesNsByStore);
        }

        private void pollHub() {
            Map<Boolean, List<JsonNode>> storesByIsCut = api.readList("/v1/stores", "stores").stream()
                    .collect(Collectors.partitioningBy(store -> storePositions.containsKey(getStore(store))));
            List<JsonNode> stores = storesByIsCut.getOrDefault(true, List.of());
            Sample sample = new Sample(
                    chain.getTimeNs(),
                    recordPhase(stores, StorePhase.MERGED, store -> isComplete(store, "merged_position")),
                    recordPhase(stores, StorePhase.ARCHIVED, store -> isComplete(store, "archived_position")),
                    recordPhase(stores, StorePhase.CONNECTED, RecoveryWatch::isConnected),
                    storesByIsCut.getOrDefault(false, List.of()).stream()
                            .filter(store -> !isConnected(store))
                            .count());
            samples.add(sample);
            if (stores.stream()
                    .anyMatch(store -> getHighestPosition(store) > hubPositions.getOrDefault(getStore(store), 0L))) {
                recordMilestone(Milestone.FIRST_EVENT);
            }
            if (sample.archivedCount() == stores.size()) {
                recordMilestone(Milestone.READABLE);
                recordMilestone(Milestone.HISTORY);
            }
            if (sample.connectedCount() == stores.size()) {
                recordMilestone(Milestone.CONNECTED);
            }
            if (sample.mergedCount() == stores.size()
                    && !timesNs.containsKey(Milestone.BALANCES)
                    && chain.await(overruns.isSettled(api))) {
                recordMilestone(Milestone.BALANCES);
                List<Map.Entry<Integer, Long>> ends = List.copyOf(storePositions.entrySet());
                api.startAll(
                                ends.size(),
                                CONCURRENT_READ_COUNT,
                                index -> readBacklogEnd(
                                        ends.get(index).getKey(),
                                        ends.get(index).getValue()))
                        .thenRun(() -> recordMilestone(Milestone.READABLE));
            }
        }

        /** Completes when the hub's answers cover {@code position}. The hub delays an answer that does not. */
        private CompletableFuture<Void> readBacklogEnd(int store, long position) {
            if (timesNs.containsKey(Milestone.READABLE)) {
                return CompletableFuture.completedFuture(null);
            }
            return api.send(Call.ofGet("/v1/stores/" + store + "/operations?limit=1&after=" + (position - 1)))
                    .thenCompose(page -> page.required("complete_through").longValue() >= position
                            ? CompletableFuture.completedFuture(null)
                            : readBacklogEnd(store, position));
        }

        private boolean isComplete(JsonNode store, String positionField) {
            return store.required(positionField).longValue() >= storePositions.getOrDefault(getStore(store), 0L);
        }

        /** Returns the number of {@code stores} that have reached {@code phase}. */
        private long recordPhase(List<JsonNode> stores, StorePhase phase, Predicate<JsonNode> hasReached) {
            List<JsonNode> reachedStores = stores.stream().filter(hasReached).toList();
            for (JsonNode store : reachedStores) {
                timesNsByStore
                        .computeIfAbsent(getStore(store), _ -> new EnumMap<>(StorePhase.class))
                        .putIfAbsent(phase, chain.getTimeNs());
            }
            return reachedStores.size();
        }

        private void recordMilestone(Milestone milestone) {
            timesNs.putIfAbsent(milestone, chain.getTimeNs());
        }
    }
}
