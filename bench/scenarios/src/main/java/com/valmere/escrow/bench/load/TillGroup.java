package com.valmere.escrow.bench.load;

import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.traffic.OperationSource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Some tills of one store, each with one operation at a time. Confined to the thread of its client. */
final class TillGroup {
    private static final double REPLAY_SHARE = 0.01;
    private static final long PREFETCH_LEAD_NS = Duration.ofSeconds(1).toNanos();

    private final Load load;
    private final Arrivals arrivals;
    private final ChainClient client;
    private final Endpoint endpoint;
    private final OperationSource source;
    private final LoadResult result;
    private final OutcomeRecorder recorder;
    private final Deque<Till> idleTills = new ArrayDeque<>();
    private final Deque<PrefetchedSale> prefetchedSales = new ArrayDeque<>();
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private int busyTillCount;
    private long timerNs = Arrivals.NEVER;

    private record PrefetchedSale(Operation sale, long dueNs) {}

    TillGroup(Load load, Arrivals arrivals, ChainClient client, Endpoint.Factory endpoints, LoadResult result) {
        this.load = load;
        this.arrivals = arrivals;
        this.client = client;
        this.result = result;
        this.endpoint = endpoints.createEndpoint(client, arrivals.store, result.errors()::add);
        this.source = load.traffic().createSource(arrivals.store, arrivals.group);
        this.recorder = new OutcomeRecorder(load, arrivals.store, source, result);
    }

    CompletableFuture<Void> start() {
        client.schedule(0, this::sendDueOperations);
        client.schedule(load.window().endNs() + Endpoint.OUTCOME_TIMEOUT.toNanos() - client.getTimeNs(), () -> {
            if (!done.isDone()) {
                addError(busyTillCount + " operations have no outcome " + Endpoint.OUTCOME_TIMEOUT.toSeconds()
                        + " s after the end");
                finish();
            }
        });
        return done;
    }

    private void sendDueOperations() {
        while (busyTillCount < arrivals.tillCount && !done.isDone()) {
            long nowNs = client.getTimeNs();
            long arrivalNs = arrivals.peekTimeNs(nowNs);
            long prefetchedNs = prefetchedSales.isEmpty()
                    ? Arrivals.NEVER
                    : prefetchedSales.element().dueNs();
            long dueNs = Math.min(arrivalNs, prefetchedNs);
            if (dueNs > nowNs) {
                waitUntil(dueNs, nowNs);
                return;
            }
            if (dueNs == prefetchedNs) {
                sendOperation(prefetchedSales.remove().sale(), arrivals.getIntendedTimeNs(dueNs, nowNs));
            } else {
                arrivals.advanceSchedule();
                handleArrival(dueNs);
            }
        }
    }

    private void waitUntil(long dueNs, long nowNs) {
        if (dueNs < timerNs) {
            timerNs = dueNs;
            client.schedule(dueNs - nowNs, () -> {
                if (timerNs == dueNs) {
                    timerNs = Arrivals.NEVER;
                    sendDueOperations();
                }
            });
        } else if (dueNs == Arrivals.NEVER && busyTillCount == 0) {
            finish();
        }
    }

    private void handleArrival(long intendedNs) {
        Operation operation;
        try {
            operation = source.createOperation(
                    TimeUnit.NANOSECONDS.toMillis(intendedNs - load.window().startNs()));
        } catch (IllegalStateException e) {
            addError(String.valueOf(e.getMessage()));
            finish();
            return;
        }
        if (load.prefetches() && operation instanceof Operation.Sale sale && sale.redeemPoints() > 0) {
            endpoint.prefetchAccount(sale.accountKey());
            prefetchedSales.add(new PrefetchedSale(sale, intendedNs + PREFETCH_LEAD_NS));
        } else {
            sendOperation(operation, intendedNs);
        }
    }

    private void sendOperation(Operation operation, long intendedNs) {
        Till till = idleTills.isEmpty()
                ? new Till(load.window().startNs(), arrivals.group, busyTillCount)
                : idleTills.pop();
        busyTillCount++;
        TillRequest request = till.createRequest(operation);
        boolean isReplayed = arrivals.drawBoolean(REPLAY_SHARE);
        long sentNs = client.getTimeNs();
        endpoint.submit(request)
                .thenCompose(outcome -> {
                    recorder.recordOutcome(request, outcome, intendedNs, sentNs, client.getTimeNs());
                    return isReplayed
                            ? endpoint.resubmit(request).thenAccept(replay -> recorder.recordReplay(outcome, replay))
                            : CompletableFuture.completedFuture(null);
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        addError(request.identity() + ": " + failure.getMessage());
                    }
                    busyTillCount--;
                    idleTills.push(till);
                    sendDueOperations();
                });
    }

    private void addError(String description) {
        result.errors().add("store " + arrivals.store + ": " + description);
    }

    private void finish() {
        endpoint.close();
        done.complete(null);
    }
}
