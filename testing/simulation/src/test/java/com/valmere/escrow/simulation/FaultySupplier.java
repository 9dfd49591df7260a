package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P4;

import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.model.RunObserver;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import com.valmere.escrow.simulator.Simulator;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A supplier that refuses connections, fails before or after it runs a charge, and loses replies. Checks P4. */
final class FaultySupplier implements HttpSender {
    private final Simulator simulator;
    private final RunObserver observer;
    private final boolean deduplicates;
    private final RandomGenerator random;
    private final Map<TillOperation, String> keyByCharge = new HashMap<>();
    private final Map<String, TillOperation> executedByKey = new HashMap<>();
    private boolean isFaulty;

    FaultySupplier(Simulator simulator, RunObserver observer, boolean deduplicates) {
        this.simulator = simulator;
        this.observer = observer;
        this.deduplicates = deduplicates;
        this.random = simulator.createRandom();
    }

    void setFaulty(boolean isFaulty) {
        this.isFaulty = isFaulty;
    }

    @Override
    public CompletableFuture<Result> post(
            Receiver receiver, String idempotencyKey, byte[] jsonBody, BooleanSupplier maySend) {
        CompletableFuture<Result> result = new CompletableFuture<>();
        simulator.schedule(random.nextInt(300), () -> {
            Result answer =
                    !maySend.getAsBoolean() ? EXPIRED : handleRequest(idempotencyKey, Json.MAPPER.readTree(jsonBody));
            simulator.schedule(
                    random.nextLong(answer instanceof Unanswered ? TIMEOUT_MS : 300), () -> result.complete(answer));
        });
        return result;
    }

    /** Checks the hub's final list of external actions against the charges among {@code accepted}, and against what ran. */
    void checkActions(List<JsonNode> actions, List<TillOperation> accepted) {
        List<TillOperation> listed = actions.stream().map(this::findCharge).toList();
        streamCharges().forEach(charge -> {
            int actionCount = Collections.frequency(listed, charge);
            P4.check(
                    actionCount == 1 || (actionCount == 0 && !accepted.contains(charge)),
                    "%s became %d actions",
                    charge,
                    actionCount);
        });
        for (JsonNode action : actions) {
            String state = action.required("state").asString();
            boolean hasRun = executedByKey.containsKey(keyByCharge.get(findCharge(action)));
            P4.check(
                    (state.equals("done") && hasRun) || (state.equals("in_doubt") && !deduplicates),
                    "the charge %s has run: %b",
                    action,
                    hasRun);
        }
    }

    private Result handleRequest(String idempotencyKey, JsonNode body) {
        TillOperation charge = findCharge(body);
        P4.check(
                keyByCharge.computeIfAbsent(charge, _ -> idempotencyKey).equals(idempotencyKey),
                "%s has two keys",
                charge);
        observer.recordChargeAttempt(charge);
        int fault = isFaulty ? random.nextInt(8) : -1;
        if (fault == 0) {
            return new NotSent("connection refused");
        }
        if (fault == 1) {
            return new Answered(random.nextBoolean() ? 503 : 429);
        }
        TillOperation earlier = executedByKey.put(idempotencyKey, charge);
        P4.check(
                earlier == null || (deduplicates && earlier.equals(charge)),
                "%s ran after %s with its key",
                charge,
                earlier);
        return fault == 2 ? new Unanswered("timeout") : new Answered(fault == 3 ? 500 : 200);
    }

    private TillOperation findCharge(JsonNode fields) {
        List<TillOperation> charges = streamCharges()
                .filter(operation -> !operation.isRefused()
                        && operation.store == fields.required("store").asInt()
                        && operation.till.equals(fields.required("till").asString())
                        && operation.sequence == fields.required("sequence").asLong()
                        && operation
                                .body
                                .get("amount")
                                .equals(fields.required("amount").asLong()))
                .toList();
        P4.check(charges.size() == 1, "no till sent the charge %s", fields);
        return charges.getFirst();
    }

    private Stream<TillOperation> streamCharges() {
        return observer.getOperations().stream().filter(operation -> operation.type == OperationKind.SUPPLIER_CHARGE);
    }
}
