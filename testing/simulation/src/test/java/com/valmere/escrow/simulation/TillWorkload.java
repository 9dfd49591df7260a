package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.ChainModel;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Tills that send operations, read their outcomes, and repeat earlier requests. */
final class TillWorkload {
    private final Simulator simulator;
    private final RunPlan plan;
    private final ApiClient client;
    private final ChainModel model;
    private final RandomGenerator random;
    private final OperationGenerator generator;
    private final List<TillOperation> sent = new ArrayList<>();

    /** The outcomes of lower sequences may have expired. */
    private long firstRetainedSequence;

    TillWorkload(Simulator simulator, RunPlan plan, ApiClient client, ChainModel model) {
        this.simulator = simulator;
        this.plan = plan;
        this.client = client;
        this.model = model;
        this.random = simulator.createRandom();
        this.generator = new OperationGenerator(plan, simulator.createRandom());
    }

    void sendRandomRequest() {
        int store = 1 + random.nextInt(plan.storeCount());
        switch (sent.isEmpty() ? -1 : random.nextInt(28)) {
            case 4, 5 -> readOutcome(drawElement(sent));
            case 6 -> readLastSequence(drawElement(sent));
            case 0, 1 -> sendRequest(drawElement(sent));
            case 2 -> sendConflictingRequest(drawElement(sent));
            case 3 ->
                client.send(
                        Request.ofWrite(
                                ApiClient.getStoreNodes(store),
                                "POST",
                                "/v1/prefetch",
                                Map.of("account", drawElement(plan.accounts()))),
                        _ -> {});
            default -> sendOperation(generator.drawOperation(store));
        }
    }

    /** Sells or redeems {@code quantity} of one key, and runs the world until the store answers. */
    TillOperation awaitSale(int store, Key key, long quantity) {
        generator.createBlockRemoval(store, key).ifPresent(this::awaitOperation);
        return awaitOperation(generator.createSale(store, key, quantity));
    }

    private TillOperation awaitOperation(TillOperation operation) {
        sendOperation(operation);
        simulator.runUntil(operation::hasOutcome);
        return operation;
    }

    /** Sells one unit of the staple item at one node. */
    TillOperation sendStapleSale(NodeId node) {
        TillOperation sale = generator.createSale(node.group(), Key.ofItem(RunPlan.STAPLE_SKU), 1);
        model.recordRequest(sale);
        client.send(
                Request.ofWrite(List.of(node), "POST", sale.type.path, sale.body),
                answer -> model.recordOutcome(sale, answer.status(), answer.body()));
        return sale;
    }

    void forgetRecentSales() {
        generator.forgetRecentSales();
    }

    void forgetOperationsOf(int store) {
        sent.removeIf(operation -> operation.store == store);
    }

    void allowExpiryOfOutcomes() {
        firstRetainedSequence = generator.getNextSequence();
    }

    private boolean mayHaveExpired(TillOperation operation, Answer answer) {
        return operation.sequence < firstRetainedSequence && (answer.status() == 410 || answer.status() == 404);
    }

    private void readOutcome(TillOperation operation) {
        if (operation.isAccepted()) {
            String target = "/v1/operations/" + operation.till + "/" + operation.sequence;
            client.send(
                    Request.ofGet(ApiClient.getStoreNodes(operation.store), target),
                    answer -> P1.check(
                            mayHaveExpired(operation, answer)
                                    || answer.body().path("position").asLong(0) == operation.getPosition(),
                            "a read of %s got %s",
                            operation,
                            answer));
        }
    }

    private void readLastSequence(TillOperation operation) {
        if (operation.hasOutcome()) {
            client.send(
                    Request.ofGet(ApiClient.getStoreNodes(operation.store), "/v1/tills/" + operation.till),
                    answer -> P1.check(
                            answer.body().path("last_sequence").asLong(-1) >= operation.sequence,
                            "the till of %s got %s",
                            operation,
                            answer));
        }
    }

    private void sendOperation(TillOperation operation) {
        model.recordRequest(operation);
        sent.add(operation);
        // A delay lets a void overtake its sale, and sequences arrive out of order.
        simulator.schedule(random.nextInt(10) == 0 ? random.nextInt(1_000) : 0, () -> sendRequest(operation));
    }

    private void sendRequest(TillOperation operation) {
        client.send(Request.ofOperation(operation), answer -> {
            if (mayHaveExpired(operation, answer)) {
                return;
            }
            boolean isFirstAnswer = !operation.hasOutcome();
            model.recordOutcome(operation, answer.status(), answer.body());
            if (isFirstAnswer && operation.isAccepted()) {
                generator.recordAccepted(operation);
            }
        });
    }

    private void sendConflictingRequest(TillOperation operation) {
        if (operation.hasOutcome()) {
            Map<String, Object> body = new LinkedHashMap<>(operation.body);
            body.put("reference", "another request");
            client.send(
                    Request.ofWrite(ApiClient.getStoreNodes(operation.store), "POST", operation.type.path, body),
                    answer -> P1.check(
                            answer.status() == 422 || mayHaveExpired(operation, answer),
                            "another body for %s got %s",
                            operation,
                            answer));
        }
    }

    private <T> T drawElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
