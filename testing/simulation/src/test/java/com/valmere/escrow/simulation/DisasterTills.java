package com.valmere.escrow.simulation;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.SurvivalModel;
import com.valmere.escrow.simulation.model.TillOperation;
import java.util.List;
import java.util.random.RandomGenerator;

/** Tills that keep sending through a disaster and its repair, and repeat requests as if their answers had been lost. */
final class DisasterTills {
    private static final int MAX_OPEN_REQUESTS_PER_STORE = 12;
    private static final int RECENT_OPERATION_COUNT = 300;

    private final SimulatedChain chain;
    private final SurvivalModel model;
    private final RandomGenerator random;
    private final OperationGenerator generator;

    DisasterTills(SimulatedChain chain, SurvivalModel model) {
        this.chain = chain;
        this.model = model;
        this.random = chain.simulator.createRandom();
        this.generator = new OperationGenerator(chain.plan, chain.simulator.createRandom());
    }

    void sendRandomRequest() {
        int store = 1 + random.nextInt(chain.plan.storeCount());
        List<NodeId> nodes = ApiClient.getStoreNodes(store);
        if (chain.client.getOpenRequests().stream()
                        .filter(request -> request.nodes().containsAll(nodes))
                        .count()
                >= MAX_OPEN_REQUESTS_PER_STORE) {
            return;
        }
        switch (random.nextInt(6)) {
            case 0 -> repeatRecentRequest();
            case 1 ->
                sendOperation(generator.createSale(store, Key.ofItem(RunPlan.STAPLE_SKU), random.nextLong(1, 10)));
            default -> sendOperation(generator.drawOperation(store));
        }
    }

    TillOperation awaitSale(int store, Key key, long quantity) {
        generator.createBlockRemoval(store, key).ifPresent(this::awaitOperation);
        return awaitOperation(generator.createSale(store, key, quantity));
    }

    private TillOperation awaitOperation(TillOperation operation) {
        sendOperation(operation);
        chain.simulator.runUntil(operation::hasOutcome);
        return operation;
    }

    /** No node could recognize the repetition of a lost operation, so none is repeated. */
    private void repeatRecentRequest() {
        model.getOperations().reversed().stream()
                .skip(random.nextInt(RECENT_OPERATION_COUNT))
                .findFirst()
                .filter(operation -> operation.hasOutcome() && !model.wasLost(operation))
                .ifPresent(this::sendRequest);
    }

    private void sendOperation(TillOperation operation) {
        operation.body.put("reference", DiskInventory.createReference(operation));
        sendRequest(operation);
    }

    private void sendRequest(TillOperation operation) {
        if (!chain.listOpenStores().contains(operation.store)) {
            return;
        }
        model.recordRequest(operation);
        chain.client.send(Request.ofOperation(operation), answer -> {
            boolean wasAccepted = operation.isAccepted();
            model.recordOutcome(operation, answer.status(), answer.body());
            if (operation.isAccepted() && !wasAccepted) {
                generator.recordAccepted(operation);
            }
        });
    }
}
