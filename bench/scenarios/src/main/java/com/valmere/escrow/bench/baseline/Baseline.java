package com.valmere.escrow.bench.baseline;

import com.valmere.escrow.bench.check.Acknowledgements;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.HistoryDigest;
import com.valmere.escrow.bench.load.Endpoint;
import com.valmere.escrow.bench.load.Outcome;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import tools.jackson.databind.node.ObjectNode;

/** A running database in the role of one store. Its client blocks, so each session has a thread. */
public final class Baseline implements AutoCloseable {
    private final BaselineKind kind;
    private final BaselineProcesses processes;
    private final Database database;
    private final Traffic traffic;
    private final ExecutorService threads;

    /**
     * A stack, so that at a low rate one session is reused and its caches stay warm. There is one session for each
     * thread.
     */
    private final Deque<Database.Session> idleSessions = new ConcurrentLinkedDeque<>();

    Baseline(BaselineKind kind, BaselineProcesses processes, Database database, Traffic traffic) {
        this.kind = kind;
        this.processes = processes;
        this.database = database;
        this.traffic = traffic;
        for (int i = 0; i < database.getSessionCount(); i++) {
            idleSessions.add(database.openSession());
        }
        threads = Executors.newFixedThreadPool(database.getSessionCount());
    }

    public Endpoint.Factory getEndpoints() {
        return (client, _, _) -> request -> {
            CompletableFuture<Outcome> outcome = CompletableFuture.supplyAsync(
                    () -> executeTransaction(Transaction.ofRequest(request, traffic)), threads);
            return outcome.whenCompleteAsync((_, _) -> {}, task -> client.schedule(0, task));
        };
    }

    public List<ProcessHandle> getProcesses() {
        return processes.getServers();
    }

    /** Checks that each node has every acknowledged operation exactly once, and the stock that follows from them. */
    public void checkNodes(Acknowledgements acknowledgements, Errors errors) {
        HistoryDigest expectedDigest = acknowledgements.digestsByStore().getOrDefault(1, HistoryDigest.EMPTY);
        long[] expectedStock = new long[traffic.getProducts().size()];
        Arrays.setAll(
                expectedStock,
                product -> traffic.getProducts().get(product).stock()
                        + acknowledgements.totals().balances()[product]);
        database.waitForReplicas();
        for (int node = 1; node <= NodeId.REPLICA_COUNT; node++) {
            AtomicReference<HistoryDigest> digest = new AtomicReference<>(HistoryDigest.EMPTY);
            database.scanHistory(node, (body, position) -> {
                ObjectNode entry = Json.MAPPER.readTree(body).asObject().put("position", position);
                digest.accumulateAndGet(HistoryDigest.ofHistoryEntry(entry), HistoryDigest::plus);
            });
            if (!expectedDigest.equals(digest.get())) {
                errors.add(kind + " node " + node + " has " + digest.get() + ", but acknowledged " + expectedDigest);
            }
            int product = Arrays.mismatch(database.readStock(node), expectedStock);
            if (product >= 0) {
                errors.add(kind + " node " + node + " has the wrong stock of "
                        + traffic.getProducts().get(product));
            }
        }
    }

    @Override
    public void close() throws IOException {
        try (processes) {
            threads.shutdownNow();
            idleSessions.forEach(Database.Session::close);
        }
    }

    private Outcome executeTransaction(Transaction transaction) {
        Database.Session session = idleSessions.pop();
        try {
            return parseOutcome(session.execute(transaction).split(" ", -1), transaction);
        } finally {
            idleSessions.push(session);
        }
    }

    private Outcome parseOutcome(String[] words, Transaction transaction) {
        ObjectNode body = Json.MAPPER.createObjectNode().put("mode", Mode.CONNECTED.getApiName());
        boolean isAccepted = words[1].equals("accepted");
        if (isAccepted) {
            body.put("position", Long.parseLong(words[2]));
        } else {
            body.put("code", words[1]);
        }
        if (words[1].equals("insufficient_stock")) {
            int product = Integer.parseInt(words[2]);
            body.putArray("short_lines")
                    .addObject()
                    .put("sku", traffic.getProducts().get(product).sku())
                    .put("requested", transaction.getDebit(product))
                    .put("available", Long.parseLong(words[3]));
        }
        return new Outcome(isAccepted, body, words[0].equals("replayed"), false);
    }
}
