package com.valmere.escrow.simulation.oracle;

import com.valmere.escrow.simulation.oracle.Knowledge.Mistake;
import com.valmere.escrow.simulation.oracle.OracleChain.Answer;
import com.valmere.escrow.simulation.oracle.Shelves.Purchase;
import com.valmere.escrow.simulation.oracle.Step.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The staff and the customers of one item: turns each step into physical movements and into the manual's requests. */
final class ItemRun {
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    final String sku;
    final ItemJudge judge;

    private final OracleChain chain;
    private final Shelves shelves;
    private final Knowledge knowledge;
    private final List<String> saleAnswers = new ArrayList<>();
    private long lastSequence;
    private long unitsInTransit;

    ItemRun(OracleChain chain, int storeCount, String sku) {
        this.chain = chain;
        this.sku = sku;
        judge = new ItemJudge(storeCount);
        shelves = judge.shelves;
        knowledge = judge.knowledge;
    }

    /** Returns each accepted debit with its finds. Two runs are comparable only if these lists are equal. */
    List<String> listSaleAnswers() {
        return saleAnswers;
    }

    CompletableFuture<Void> createItem(Step firstStep) {
        if (firstStep.kind() != Kind.IMPORT) {
            return callHub("PUT", "/v1/items/" + sku, Map.of("name", sku));
        }
        judge.bookUnits(Shelves.WAREHOUSE, firstStep.quantity());
        judge.enableFinds();
        knowledge.markCountsAmbiguous();
        Map<String, ?> row = Map.of("sku", sku, "name", sku, "unit", "each", "stock", firstStep.quantity());
        return callHub("POST", "/v1/imports/products", Map.of("rows", List.of(row)));
    }

    /** The caller applies a chain-wide step to the chain. */
    CompletableFuture<Void> executeStep(Step step) {
        judge.startTraceLine(step);
        knowledge.recordStep(step);
        int store = step.store();
        long quantity = step.quantity();
        return switch (step.kind()) {
            case IMPORT, CLOCK -> DONE;
            case ROW -> importRow(store, quantity);
            case ADJUST -> adjustItem(step);
            case DELIVERY -> deliverGoods(step);
            case SALE, FALSE_IN_HAND -> sellGoods(step.kind(), store, quantity);
            case SHELF_SALE, IN_HAND, ORDER ->
                sellGoods(step.kind(), store, Math.min(quantity, getRemovableUnits(store)));
            case SELL_OUT -> sellOut(store, quantity);
            case VOID ->
                shelves.findNewestPurchase(store).map(this::voidPurchase).orElse(DONE);
            case PICKUP ->
                shelves.findOldestOrder(store).map(this::collectOrder).orElse(DONE);
            case WRITE_OFF, SEND -> writeOffGoods(step);
            case RECEIVE -> receiveTransfer(store);
            case COUNT -> countShelf(store, quantity);
            case UNDO ->
                knowledge
                        .findOldestMistake(store)
                        .map(mistake -> undoMistake(mistake, quantity == 1))
                        .orElse(DONE);
            case BLOCK -> callHub("PUT", "/v1/items/" + sku, Map.of("blocked", quantity == 1));
            case THEFT -> runAction(() -> judge.stealUnits(store, Math.min(quantity, shelves.getUnits(store))));
            case UNBOOKED ->
                runAction(() -> {
                    shelves.addUnits(store, quantity);
                    knowledge.addUnknownGain(store, quantity);
                });
            case DISTRIBUTE ->
                runAction(() -> {
                    long units = Math.min(quantity, shelves.getUnits(Shelves.WAREHOUSE));
                    shelves.addUnits(Shelves.WAREHOUSE, -units);
                    shelves.addUnits(store, units);
                });
            case SHIP ->
                runAction(() -> shelves.shipGoods(
                        store,
                        seller -> seller == store || (knowledge.isConnected(seller) && knowledge.isConnected(store))));
            case CUT -> runAction(() -> knowledge.startBacklog(store, lastSequence + 1));
            case HEAL -> runAction(() -> judge.compensations.addBacklog(store, knowledge.mergeBacklog(store)));
        };
    }

    /** A connected store leaves the goods that other stores' customers wait for. A cut-off store cannot know them. */
    private long getRemovableUnits(int store) {
        long units = shelves.getUnorderedUnits(store);
        return knowledge.isConnected(store) ? Math.clamp(knowledge.getTrueBalance(), 0, units) : units;
    }

    private CompletableFuture<Void> importRow(int store, long quantity) {
        judge.bookUnits(store, quantity);
        judge.enableFinds();
        Map<String, ?> row = Map.of("store", store, "sku", sku, "stock", shelves.getUnits(store));
        return callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(row)));
    }

    private CompletableFuture<Void> adjustItem(Step step) {
        knowledge.markCountsAmbiguous();
        long sequence = ++lastSequence;
        return postAdjustment(sequence, Map.of("quantity", step.typedQuantity(), "reason", "supply"))
                .thenAccept(answer -> {
                    if (answer.isAccepted()) {
                        judge.bookUnits(Shelves.WAREHOUSE, step.quantity());
                        recordTypingError(
                                step.kind(), OracleChain.HUB, sequence, step.quantity(), step.typedQuantity());
                    }
                });
    }

    private CompletableFuture<Void> deliverGoods(Step step) {
        judge.enableFinds();
        return postOperation(step.store(), "/v1/deliveries", createLines(step.typedQuantity()), _ -> {
            judge.bookUnits(step.store(), step.quantity());
            recordTypingError(step.kind(), step.store(), lastSequence, step.quantity(), step.typedQuantity());
        });
    }

    private CompletableFuture<Void> writeOffGoods(Step step) {
        int store = step.store();
        long quantity = Math.min(step.quantity(), getRemovableUnits(store));
        long typedQuantity = step.typedQuantity() == step.quantity() ? quantity : step.typedQuantity();
        if (typedQuantity == 0) {
            return DONE;
        }
        Map<String, Object> fields = createLines(typedQuantity);
        fields.put("reason", step.kind() == Kind.SEND ? "transfer" : "damaged");
        return postOperation(store, "/v1/write-offs", fields, answer -> {
            judge.checkUncoveredTransfer(
                    typedQuantity,
                    answer.body().at("/uncovered_lines/0/quantity").asLong(0));
            judge.bookUnits(store, -quantity);
            unitsInTransit += step.kind() == Kind.SEND ? quantity : 0;
            if (!knowledge.isConnected(store)) {
                knowledge.getBacklog(store).writtenOffUnits += quantity;
            }
            if (quantity > 0) {
                saleAnswers.add(new Step(step.kind(), store, quantity).toString());
            }
            recordTypingError(Kind.WRITE_OFF, store, lastSequence, quantity, typedQuantity);
        });
    }

    private CompletableFuture<Void> receiveTransfer(int store) {
        if (unitsInTransit == 0) {
            return DONE;
        }
        Map<String, Object> fields = createLines(unitsInTransit);
        fields.put("reason", "transfer");
        return postOperation(store, "/v1/deliveries", fields, _ -> {
            judge.bookUnits(store, unitsInTransit);
            unitsInTransit = 0;
        });
    }

    private CompletableFuture<Void> sellOut(int store, long excess) {
        return sellGoods(Kind.SALE, store, knowledge.getMinBalance())
                .thenCompose(_ -> sellGoods(Kind.SALE, store, Math.max(0, knowledge.getMaxBalance()) + excess));
    }

    private CompletableFuture<Void> sellGoods(Kind kind, int store, long quantity) {
        if (quantity <= 0) {
            return DONE;
        }
        boolean isInHand = kind == Kind.IN_HAND || kind == Kind.FALSE_IN_HAND;
        Map<String, Object> fields = createLines(quantity);
        if (isInHand || kind == Kind.ORDER) {
            fields.put(isInHand ? "goods_in_hand" : "order", true);
        }
        return sendOperation(store, "/v1/sales", fields).thenAccept(answer -> {
            if (answer.isAccepted()) {
                long foundUnits = answer.body().at("/found_lines/0/quantity").asLong(0);
                String description = "sold " + quantity + (foundUnits > 0 ? ", found " + foundUnits : "");
                judge.appendToTrace(description);
                saleAnswers.add(kind + " " + store + " " + description);
                judge.recordPurchase(
                        new Purchase(store, lastSequence, quantity, kind == Kind.ORDER, isInHand),
                        kind == Kind.FALSE_IN_HAND);
                judge.recordFind(store, kind == Kind.IN_HAND ? foundUnits : 0);
            } else if (kind != Kind.ORDER) {
                judge.checkRefusedSale(quantity, answer.body());
            }
        });
    }

    private CompletableFuture<Void> voidPurchase(Purchase purchase) {
        Map<String, ?> fields = Map.of("original", createIdentity(purchase.sequence));
        return postOperation(purchase.store, "/v1/voids", fields, _ -> judge.recordVoid(purchase));
    }

    private CompletableFuture<Void> collectOrder(Purchase order) {
        if (shelves.getUnits(order.store) < order.quantity) {
            return DONE;
        }
        Map<String, Object> fields = createLines(order.quantity);
        fields.put("replaces", createIdentity(order.sequence));
        return postOperation(order.store, "/v1/sales", fields, _ -> shelves.collectOrder(order));
    }

    private CompletableFuture<Void> countShelf(int store, long typingError) {
        long quantity = shelves.getUnits(store);
        long typedQuantity = Math.max(0, quantity + typingError);
        Map<String, Object> fields = createLines(typedQuantity);
        fields.putAll(Collections.singletonMap("corrects", null));
        judge.appendToTrace("counted " + typedQuantity);
        if (typedQuantity > 0) {
            judge.enableFinds();
        }
        return postOperation(store, "/v1/counts", fields, _ -> {
            recordTypingError(Kind.COUNT, store, lastSequence, quantity, typedQuantity);
            judge.recordCount(store, typedQuantity == quantity);
        });
    }

    private void recordTypingError(Kind kind, int store, long sequence, long quantity, long typedQuantity) {
        if (quantity != typedQuantity) {
            // A void precedes the new booking, so the hubs may merge it alone.
            long maxError = kind == Kind.COUNT ? Math.abs(typedQuantity - quantity) : Math.max(typedQuantity, quantity);
            knowledge.addMistake(new Mistake(kind, store, sequence, quantity, typedQuantity, maxError));
        }
    }

    private CompletableFuture<Void> undoMistake(Mistake mistake, boolean isVoidSeparate) {
        boolean isRebooked = mistake.kind() != Kind.COUNT && mistake.trueQuantity() != 0;
        String path = mistake.kind() == Kind.DELIVERY ? "/v1/deliveries" : "/v1/write-offs";
        Map<String, Object> fields = createLines(mistake.trueQuantity());
        // After a refusal of the new booking, the mistake stays open.
        if (isRebooked && !isVoidSeparate) {
            fields.put("replaces", createIdentity(mistake.sequence()));
            return postOperation(mistake.store(), path, fields, _ -> judge.recordUndo(mistake));
        }
        return sendUndo(mistake).thenCompose(answer -> {
            if (!answer.isAccepted()) {
                judge.addFailure(Outcome.UNDO_RESTORES_STATE, "the undo is refused: " + answer.body());
                return DONE;
            }
            return isRebooked
                    ? postOperation(mistake.store(), path, fields, _ -> judge.recordUndo(mistake))
                    : runAction(() -> judge.recordUndo(mistake));
        });
    }

    private CompletableFuture<Answer> sendUndo(Mistake mistake) {
        if (mistake.kind() == Kind.ADJUST) {
            String originalKey = "adjustment-" + mistake.sequence();
            return postAdjustment(
                    ++lastSequence,
                    Map.of("quantity", -mistake.typedQuantity(), "reason", "typing error", "reverses", originalKey));
        }
        if (mistake.kind() == Kind.COUNT) {
            Map<String, Object> fields = createLines(mistake.trueQuantity());
            fields.put("corrects", createIdentity(mistake.sequence()));
            return sendOperation(mistake.store(), "/v1/counts", fields);
        }
        return sendOperation(mistake.store(), "/v1/voids", Map.of("original", createIdentity(mistake.sequence())));
    }

    private CompletableFuture<Void> postOperation(
            int store, String path, Map<String, ?> fields, Consumer<Answer> acceptanceListener) {
        return sendOperation(store, path, fields).thenAccept(answer -> {
            if (answer.isAccepted()) {
                acceptanceListener.accept(answer);
            }
        });
    }

    private CompletableFuture<Answer> sendOperation(int store, String path, Map<String, ?> fields) {
        Map<String, Object> body = new HashMap<>(fields);
        body.putAll(createIdentity(++lastSequence));
        return chain.sendRequest(store, "POST", path, Map.of(), body).thenApply(this::traceRefusal);
    }

    private CompletableFuture<Answer> postAdjustment(long sequence, Map<String, ?> body) {
        Map<String, String> headers = Map.of("Idempotency-Key", "adjustment-" + sequence);
        return chain.sendRequest(OracleChain.HUB, "POST", "/v1/items/" + sku + "/adjustments", headers, body)
                .thenApply(this::traceRefusal);
    }

    private Answer traceRefusal(Answer answer) {
        if (answer.status() == 409) {
            judge.appendToTrace("refused: "
                    + answer.body()
                            .path("cause")
                            .asString(answer.body().path("code").asString()));
        } else {
            answer.requireBody();
        }
        return answer;
    }

    private CompletableFuture<Void> callHub(String method, String target, Map<String, ?> body) {
        return chain.sendRequest(OracleChain.HUB, method, target, Map.of(), body)
                .thenAccept(Answer::requireBody);
    }

    private Map<String, Object> createLines(long quantity) {
        return new HashMap<>(Map.of("lines", List.of(Map.of("sku", sku, "quantity", quantity))));
    }

    private Map<String, ?> createIdentity(long sequence) {
        return Map.of("till", sku, "sequence", sequence);
    }

    private static CompletableFuture<Void> runAction(Runnable action) {
        action.run();
        return DONE;
    }
}
