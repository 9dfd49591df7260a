package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P5;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Waits, within P5's limit, until a chain without faults says that it has recovered.
 *
 * @param lastPositions gives the position up to which a store must be merged and archived
 */
record RecoveryPhase(SimulatedChain chain, IntToLongFunction lastPositions) {
    private static final long RECOVERY_LIMIT_MS = 60_000;
    private static final long POLL_INTERVAL_MS = 3_000;
    private static final int MAX_LISTED_REQUEST_COUNT = 3;

    /** @param finalWork lists what else is unfinished, once every store is merged */
    void awaitRecovery(Supplier<List<String>> finalWork) {
        long deadlineMs = chain.simulator.getTimeMs() + RECOVERY_LIMIT_MS;
        Optional<List<String>> unfinishedWork;
        do {
            // A graceful stop may finish after its fault has ended.
            chain.cluster.getNodeIds().forEach(chain.cluster::startNodeIfStopped);
            chain.simulator.runFor(POLL_INTERVAL_MS);
            unfinishedWork = Stream.of(this::listUnansweredWork, this::listUnmergedWork, finalWork)
                    .map(Supplier::get)
                    .filter(work -> !work.isEmpty())
                    .findFirst();
            P5.check(
                    chain.simulator.getTimeMs() <= deadlineMs,
                    "recovery takes over 60 s; unfinished: %s",
                    unfinishedWork.orElse(List.of()));
        } while (unfinishedWork.isPresent());
    }

    private List<String> listUnansweredWork() {
        List<String> work = new ArrayList<>();
        chain.cluster.getNodeIds().stream()
                .filter(id -> !chain.cluster.isReady(id))
                .forEach(id -> work.add(id + " is not ready"));
        chain.client.getOpenRequests().stream()
                .limit(MAX_LISTED_REQUEST_COUNT)
                .forEach(request -> work.add(request + " has no answer"));
        return work;
    }

    /** Returns the stores that are not yet connected, merged and archived, as they and each hub report it. */
    private List<String> listUnmergedWork() {
        ApiClient client = chain.client;
        List<String> work = new ArrayList<>();
        for (int store : chain.listOpenStores()) {
            long position = lastPositions.applyAsLong(store);
            List<JsonNode> views = new ArrayList<>();
            for (NodeId node : ApiClient.getStoreNodes(store)) {
                views.add(client.await(Request.ofGet(List.of(node), "/v1/status")));
            }
            for (NodeId node : NodeId.ofHub(1, 1).getGroupMembers()) {
                views.add(client.await(Request.ofGet(List.of(node), "/v1/stores/" + store + "?consistency=stale")));
            }
            views.stream()
                    .filter(view -> !view.required("mode").asString().equals("connected")
                            || view.path("merged_position").asLong(position) < position
                            || view.path("archived_position").asLong(position) < position)
                    .forEach(view -> work.add(view + " at position " + position));
        }
        for (String sku : chain.plan.skus()) {
            client.awaitAnswer(Request.ofGet(chain.hubNodes, "/v1/items/" + sku + "/slices"))
                    .body()
                    .path("slices")
                    .valueStream()
                    .filter(slice -> chain.listOpenStores()
                            .contains(slice.required("store").asInt()))
                    .filter(slice -> !slice.required("has_applied_directives").asBoolean())
                    .forEach(slice -> work.add(sku + " " + slice));
        }
        return work;
    }
}
