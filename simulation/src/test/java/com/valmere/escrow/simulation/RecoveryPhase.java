package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P5;

import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.ChainModel;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Waits, within P5's limit, until a chain without faults says that it has recovered. */
record RecoveryPhase(
        Simulator simulator,
        SimulatedCluster cluster,
        ApiClient client,
        ConvergenceCheck convergence,
        ChainModel model) {
    private static final long RECOVERY_LIMIT_MS = 60_000;
    private static final long POLL_INTERVAL_MS = 3_000;
    private static final int MAX_LISTED_REQUEST_COUNT = 3;

    void awaitRecovery() {
        long deadlineMs = simulator.getTimeMs() + RECOVERY_LIMIT_MS;
        List<String> unfinishedWork;
        do {
            // A graceful stop may finish after its fault has ended.
            cluster.getNodeIds().forEach(cluster::startNodeIfStopped);
            simulator.runFor(POLL_INTERVAL_MS);
            unfinishedWork = listUnfinishedWork();
            P5.check(simulator.getTimeMs() <= deadlineMs, "recovery takes over 60 s; unfinished: %s", unfinishedWork);
        } while (!unfinishedWork.isEmpty());
    }

    private List<String> listUnfinishedWork() {
        List<String> work = new ArrayList<>();
        cluster.getNodeIds().stream().filter(id -> !cluster.isReady(id)).forEach(id -> work.add(id + " is not ready"));
        client.getOpenRequests().stream()
                .limit(MAX_LISTED_REQUEST_COUNT)
                .forEach(request -> work.add(request + " has no answer"));
        if (work.isEmpty()) {
            work.addAll(convergence.listUnfinishedWork());
        }
        return work.isEmpty() ? listStaleAllowances() : work;
    }

    private List<String> listStaleAllowances() {
        List<String> staleAnswers = new ArrayList<>();
        RunPlan plan = convergence.plan();
        for (int store = plan.getFirstLastingStore(); store <= plan.storeCount(); store++) {
            for (String account : plan.accounts()) {
                JsonNode answer = client.awaitAnswer(
                                Request.ofGet(ApiClient.getStoreNodes(store), "/v1/accounts/" + account))
                        .body();
                if (!model.isSettledAccountSlice(account, answer.path("slice").asLong(0))) {
                    staleAnswers.add("store " + store + " has " + answer);
                }
            }
        }
        return staleAnswers;
    }
}
