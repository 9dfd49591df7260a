package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.ChainModel;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulation.model.TillOperation.Change;
import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Tills that send all eight operations on a few contended keys, and repeat earlier requests. */
final class TillWorkload {
    private static final int TILL_COUNT = 3;
    private static final int RECENT_SALE_COUNT = 12;

    private final Simulator simulator;
    private final RunPlan plan;
    private final ApiClient client;
    private final ChainModel model;
    private final RandomGenerator random;
    private final List<OperationKind> typeMix = new ArrayList<>();
    private final List<TillOperation> sales = new ArrayList<>();
    private final List<String> giftCardCodes = new ArrayList<>();
    private final List<TillOperation> sent = new ArrayList<>();
    private long nextSequence;

    /** The outcomes of lower sequences may have expired. */
    private long firstRetainedSequence;

    TillWorkload(Simulator simulator, RunPlan plan, ApiClient client, ChainModel model) {
        this.simulator = simulator;
        this.plan = plan;
        this.client = client;
        this.model = model;
        this.random = simulator.createRandom();
        // A run omits some types, because credits in every run would hide what only lasting scarcity shows.
        for (OperationKind type : OperationKind.values()) {
            int weight = type == OperationKind.SALE ? 16 : random.nextInt(3);
            typeMix.addAll(Collections.nCopies(weight, type));
        }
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
            default ->
                sendOperation(
                        createRandomOperation(store, sales.isEmpty() ? OperationKind.SALE : drawElement(typeMix)));
        }
    }

    /** Sells or redeems {@code quantity} of one key, and runs the world until the store answers. */
    TillOperation awaitSale(int store, Key key, long quantity) {
        TillOperation sale = createOperation(store, OperationKind.SALE);
        sale.body.put("lines", List.of());
        switch (key.kind()) {
            case ITEM -> addLine(sale, key.name(), -quantity);
            case ACCOUNT -> addPoints(sale, key.name(), "redeem_points", -quantity);
            case GIFT_CARD -> addGiftCard(sale, key.name(), quantity);
        }
        sendOperation(sale);
        simulator.runUntil(sale::hasOutcome);
        return sale;
    }

    /** Sells one unit of the staple item at one node. */
    TillOperation sendStapleSale(NodeId node) {
        TillOperation sale = createOperation(node.group(), OperationKind.SALE);
        addLine(sale, RunPlan.STAPLE_SKU, -1);
        model.getHistory().recordRequest(sale);
        client.send(
                Request.ofWrite(List.of(node), "POST", sale.type.path, sale.body),
                answer -> model.recordOutcome(sale, answer.status(), answer.body()));
        return sale;
    }

    /** No later void or return names an earlier sale. */
    void forgetRecentSales() {
        sales.clear();
    }

    void forgetOperationsOf(int store) {
        sent.removeIf(operation -> operation.store == store);
    }

    void allowExpiryOfOutcomes() {
        firstRetainedSequence = nextSequence;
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
        model.getHistory().recordRequest(operation);
        sent.add(operation);
        if (operation.type == OperationKind.SALE) {
            sales.add(operation);
        }
        // A delay lets a void overtake its sale, and sequences arrive out of order.
        simulator.schedule(random.nextInt(10) == 0 ? random.nextInt(1_000) : 0, () -> sendRequest(operation));
    }

    private void sendRequest(TillOperation operation) {
        client.send(createRequest(operation, operation.body), answer -> {
            if (mayHaveExpired(operation, answer)) {
                return;
            }
            boolean isFirstAnswer = !operation.hasOutcome();
            model.recordOutcome(operation, answer.status(), answer.body());
            if (isFirstAnswer && operation.type == OperationKind.GIFT_CARD_ISSUE && operation.isAccepted()) {
                giftCardCodes.add(operation.getText("code"));
            }
        });
    }

    private void sendConflictingRequest(TillOperation operation) {
        if (operation.hasOutcome()) {
            Map<String, Object> body = new LinkedHashMap<>(operation.body);
            body.put("reference", "another request");
            client.send(
                    createRequest(operation, body),
                    answer -> P1.check(
                            answer.status() == 422 || mayHaveExpired(operation, answer),
                            "another body for %s got %s",
                            operation,
                            answer));
        }
    }

    private static Request createRequest(TillOperation operation, Map<String, Object> body) {
        return Request.ofWrite(ApiClient.getStoreNodes(operation.store), "POST", operation.type.path, body);
    }

    private TillOperation createOperation(int store, OperationKind type) {
        return new TillOperation(store, type, "till-" + random.nextInt(TILL_COUNT), nextSequence++);
    }

    private TillOperation createRandomOperation(int store, OperationKind type) {
        TillOperation recentSale = sales.isEmpty()
                ? null
                : drawElement(sales.subList(Math.max(0, sales.size() - RECENT_SALE_COUNT), sales.size()));
        boolean isAtSaleStore = type == OperationKind.VOID || (type == OperationKind.RETURN && random.nextBoolean());
        TillOperation operation = createOperation(isAtSaleStore ? recentSale.store : store, type);
        switch (type) {
            case SALE -> fillSale(operation);
            case VOID -> {
                operation.setOriginal(recentSale);
                operation.body.put("original", recentSale.getIdentity());
            }
            case RETURN -> fillReturn(operation, recentSale);
            case DELIVERY -> {
                addLine(operation, drawElement(plan.skus()), random.nextLong(1, 20));
                operation.body.put("reason", random.nextInt(4) == 0 ? "found" : "delivery");
            }
            case WRITE_OFF -> addLine(operation, drawElement(plan.skus()), -random.nextLong(1, 4));
            case ACCOUNT_SIGNUP -> operation.body.put("account", drawElement(plan.accounts()));
            case GIFT_CARD_ISSUE -> operation.body.put("amount", random.nextLong(1, 100));
            case SUPPLIER_CHARGE -> {
                operation.body.put("supplier", "supplier-1");
                operation.body.put("amount", random.nextLong(1, 10_000));
            }
        }
        return operation;
    }

    private void fillSale(TillOperation sale) {
        sale.body.put("lines", List.of());
        int paymentKind = random.nextInt(8);
        if (paymentKind < 2) {
            addPoints(sale, drawElement(plan.accounts()), "redeem_points", -random.nextLong(1, 40));
        } else if (paymentKind == 2 && !giftCardCodes.isEmpty()) {
            addGiftCard(sale, drawElement(giftCardCodes), random.nextLong(1, 40));
        }
        if (plan.earnsPoints() && random.nextInt(4) == 0) {
            String account = (String) sale.body.getOrDefault("account", drawElement(plan.accounts()));
            addPoints(sale, account, "earn_points", random.nextLong(1, 30));
        }
        for (int count = random.nextInt(sale.getChanges().isEmpty() ? 1 : 0, 3); count > 0; count--) {
            addLine(sale, drawElement(plan.skus()), -random.nextLong(1, 4));
        }
    }

    private void fillReturn(TillOperation saleReturn, TillOperation sale) {
        List<Change> soldLines = sale.getChanges().stream()
                .filter(change -> change.key().kind() == Key.Kind.ITEM)
                .toList();
        addLine(
                saleReturn,
                soldLines.isEmpty()
                        ? drawElement(plan.skus())
                        : drawElement(soldLines).key().name(),
                random.nextLong(1, 3));
        if (sale.body.containsKey("earn_points")) {
            addPoints(saleReturn, (String) sale.body.get("account"), "reverse_points", -random.nextLong(1, 20));
        }
        if (random.nextBoolean()) {
            Map<String, Object> original = sale.getIdentity();
            original.put("store", sale.store);
            saleReturn.body.put("original", original);
            saleReturn.setOriginal(sale);
        }
    }

    private static void addLine(TillOperation operation, String sku, long change) {
        List<Object> lines = new ArrayList<>((List<?>) operation.body.getOrDefault("lines", List.of()));
        lines.add(new Line(sku, Math.abs(change)));
        operation.body.put("lines", lines);
        operation.addChange(Key.ofItem(sku), change);
    }

    private static void addPoints(TillOperation operation, String account, String field, long change) {
        operation.body.put("account", account);
        operation.body.put(field, Math.abs(change));
        operation.addChange(Key.ofAccount(account), change);
    }

    private static void addGiftCard(TillOperation sale, String code, long amount) {
        sale.body.put("gift_card", new GiftCardPayment(code, amount));
        sale.addChange(Key.ofGiftCard(code), -amount);
    }

    private <T> T drawElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    record Line(String sku, long quantity) {}

    record GiftCardPayment(String code, long amount) {}
}
