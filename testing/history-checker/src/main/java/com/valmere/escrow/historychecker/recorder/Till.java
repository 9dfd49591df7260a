package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Catalog.ItemClass;
import com.valmere.escrow.historychecker.recorder.Workload.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A till that sends random operations, with duplicates, conflicts and retries. One thread drives it. */
final class Till {
    private static final int TRANSFER_REFERENCE_COUNT = 8;
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final int MAX_UNDOABLE_COUNT = 6;
    private static final int BACKLOG_ACCOUNT_COUNT = 40_000;
    private static final long SIGNUP_INTERVAL_US = 500_000;

    private final Workload workload;
    private final Catalog catalog;
    private final int store;
    private final String name;
    private final Random random;
    private final List<Write> reversibleSales = new ArrayList<>();
    private final List<Write> orders = new ArrayList<>();
    private final List<Write> undoableWrites = new ArrayList<>();
    private long sequence;
    private volatile boolean isPartitioned;

    Till(Workload workload, int store, int index, long seed) {
        this.workload = workload;
        this.store = store;
        catalog = workload.catalog;
        name = catalog.runId() + "-" + index;
        random = new Random(seed);
    }

    void sendOperation() {
        Write write = switch (random.nextInt(9)) {
            case 0, 1 -> createStockOperation();
            case 2 -> createOrderOperation();
            case 3 -> workload.deployment.deskTokens().containsKey(store) ? createMemberOperation() : createOperation();
            default -> createOperation();
        };
        switch (random.nextInt(25)) {
            case 0, 1 -> sendConcurrently(write, write);
            case 2 -> sendConcurrently(write, createConflict(write));
            case 3 -> {
                sendWithRetries(write);
                sendWithRetries(createConflict(write));
            }
            case 4, 5 -> {
                sendWithRetries(write);
                workload.pickStoreWrite(random).ifPresent(earlier -> workload.sendWrite(earlier, random));
            }
            case 6 -> {
                Write sale = createSale();
                sendConcurrently(write, sale, createVoid(sale));
            }
            default -> sendWithRetries(write);
        }
    }

    /** Sends a sale that a cut-off store's slices cover, once, and returns whether it was accepted. */
    boolean sendBacklogSale() {
        ObjectNode body = Json.createObject()
                .put("account", catalog.getUnknownAccount(random.nextInt(BACKLOG_ACCOUNT_COUNT)))
                .put("earn_points", random.nextLong(1, 30));
        addLine(body.putArray("lines"), catalog.listSkus(ItemClass.PLENTIFUL, ItemClass.MONOTONIC));
        return workload.sendWrite(createWrite("sales", body), random).isSuccess();
    }

    /** Sells one unit more than the store may spend without a borrow, and then restores the stock. */
    void probeStandbyPart() {
        String sku = catalog.listSkus(ItemClass.PROBED).getFirst();
        ObjectNode line = Json.createObject().put("sku", sku);
        Event read = workload.client.recordGet(
                Kind.SLICE_READ, workload.pickNode(store, random), "/v1/items/" + sku, line.deepCopy());
        ObjectNode body = Json.createObject();
        body.putArray("lines").add(line.put("quantity", Json.getLong(read.response(), "slice") + 1));
        if (read.isSuccess()
                && workload.sendWrite(createWrite("sales", body.deepCopy()), random)
                                .status()
                        != 409) {
            workload.sendWrite(createWrite("deliveries", body), random);
        }
    }

    /** Sets or removes the store's own block of an item, or sells that item. */
    void probeLocalBlock() {
        List<String> skus = catalog.listSkus(ItemClass.LOCALLY_BLOCKED);
        ObjectNode block = Json.createObject().put("blocked", random.nextBoolean());
        skus.forEach(block.putArray("skus")::add);
        sendWithRetries(
                random.nextInt(3) == 0
                        ? createWrite("item-blocks", block)
                        : createWrite("sales", createSingleLineBody(skus)));
    }

    /** Sends a count, a delivery, a write-off or a sale, or undoes one of the last few that is no sale. */
    void probeUndo() {
        boolean isUndo = random.nextInt(MAX_UNDOABLE_COUNT) < undoableWrites.size();
        Write write = isUndo
                ? createUndo(undoableWrites.remove(/* index */ random.nextInt(undoableWrites.size())))
                : createUndoableOperation();
        if (RecordingClient.retryRequest(() -> workload.sendWrite(write, random))
                        .isSuccess()
                && !isUndo
                && !write.path().equals("/v1/sales")) {
            undoableWrites.add(write);
        }
    }

    private Write createUndoableOperation() {
        String collection = Tasks.pickElement(random, List.of("counts", "deliveries", "write-offs", "sales"));
        return createWrite(
                collection,
                collection.equals("counts")
                        ? createCountBody(ItemClass.UNDONE).putNull("corrects")
                        : createSingleLineBody(catalog.listSkus(ItemClass.UNDONE)));
    }

    private Write createUndo(Write original) {
        if (!original.path().equals("/v1/counts")) {
            return createVoid(original);
        }
        ObjectNode body = createCountBody(ItemClass.UNDONE);
        body.set("corrects", original.body().deepCopy().retain("till", "sequence"));
        return createWrite("counts", body);
    }

    private void sendConcurrently(Write... writes) {
        Tasks.runConcurrently(Arrays.stream(writes)
                .<Runnable>map(write -> () -> sendWithRetries(write))
                .toList());
    }

    /** Leaves some outcomes unknown until the end of the run. */
    private void sendWithRetries(Write write) {
        int remainingCount = 1 + random.nextInt(MAX_ATTEMPT_COUNT);
        Event attempt = workload.sendWrite(write, random);
        while (attempt.needsRetry() && --remainingCount > 0) {
            Tasks.sleepMs(100);
            attempt = workload.sendWrite(write, random);
        }
        isPartitioned = Json.getText(attempt.response(), "mode").equals("partitioned");
    }

    /** Returns an operation on an item that has stock records, or that the store may not know yet. */
    private Write createStockOperation() {
        int percentile = random.nextInt(100);
        List<String> skus = catalog.listSkus(ItemClass.LOCATED, ItemClass.COUNTED, ItemClass.FOUND);
        if (percentile < 40) {
            return createFinalSale(skus);
        } else if (percentile < 62) {
            return createGoodsInHandSale();
        } else if (percentile < 82) {
            ObjectNode body = createSingleLineBody(skus);
            return createWrite(
                    "deliveries",
                    percentile < 76 ? body.put("reason", "delivery") : addTransferFields(body, "from_store"));
        } else if (percentile < 86) {
            return createWrite("write-offs", addTransferFields(createSingleLineBody(skus), "to_store"));
        } else if (percentile < 92) {
            String sku = catalog.getNewSku(workload.client.getHistory().getTimeUs());
            return createWrite("deliveries", createSingleLineBody(List.of(sku)));
        }
        return createCount(random.nextBoolean() ? ItemClass.COUNTED : ItemClass.RECOUNTED);
    }

    /** The tills share a few references, so that both stores book under each, in both directions. */
    private ObjectNode addTransferFields(ObjectNode body, String storeField) {
        return body.put("reason", "transfer")
                .put(storeField, store == 1 ? 2 : 1)
                .put("reference", catalog.runId() + "-transfer-" + random.nextInt(TRANSFER_REFERENCE_COUNT));
    }

    /** No log orders a count and an order on two branches, so a disaster run does not count these items. */
    private Write createOrderOperation() {
        int percentile = random.nextInt(100);
        ObjectNode body = createSingleLineBody(catalog.listSkus(ItemClass.ORDERED));
        if (percentile < 10) {
            return createWrite("deliveries", body);
        }
        if (percentile < 15 && !workload.hasDisasters) {
            return createCount(ItemClass.ORDERED);
        }
        if (percentile < 20) {
            return createWrite("sales", body.put("local_only", true));
        }
        if (percentile >= 55 && !orders.isEmpty()) {
            int index = random.nextInt(orders.size());
            Write order = random.nextInt(4) == 0 ? orders.get(index) : orders.remove(index);
            if (percentile < 70) {
                return createVoid(order);
            }
            body.set("replaces", order.body().deepCopy().retain("till", "sequence"));
            if (percentile < 85) {
                return createWrite("sales", body);
            }
        }
        orders.add(createWrite("sales", body.put("order", true)));
        return orders.getLast();
    }

    /** Uses the found limit of items that are never counted only in a cut, after which the hubs can cancel a find. */
    private Write createGoodsInHandSale() {
        List<String> skus = isPartitioned && random.nextBoolean()
                ? catalog.listSkus(ItemClass.FOUND)
                : catalog.listSkus(ItemClass.RECOUNTED, ItemClass.STRICT);
        Write sale = createWrite("sales", createSingleLineBody(skus).put("goods_in_hand", true));
        reversibleSales.add(sale);
        return sale;
    }

    private Write createCount(ItemClass itemClass) {
        return createWrite("counts", createCountBody(itemClass));
    }

    private ObjectNode createCountBody(ItemClass itemClass) {
        ObjectNode body = Json.createObject();
        body.putArray("lines")
                .addObject()
                .put("sku", Tasks.pickElement(random, catalog.listSkus(itemClass)))
                .put("quantity", itemClass.getStockPerStore() + random.nextLong(-10, 11));
        return body;
    }

    private Write createMemberOperation() {
        Write write = new MemberOperations(workload, random).drawOperation(this::createWrite);
        if (write.path().equals("/v1/sales")) {
            reversibleSales.add(write);
        }
        return write;
    }

    private Write createOperation() {
        int percentile = random.nextInt(100);
        if (percentile < 38) {
            return createSale();
        } else if (percentile < 60) {
            return createFinalSale(
                    percentile < 54 ? catalog.listContestedSkus() : catalog.listSkus(ItemClass.MONOTONIC));
        } else if (percentile < 68) {
            return Workload.pickRecentElement(reversibleSales, random)
                    .map(this::createVoid)
                    .orElseGet(this::createSale);
        } else if (percentile < 76) {
            return createReturn();
        } else if (percentile < 83) {
            return createWrite("deliveries", createBasket().put("reason", percentile < 81 ? "delivery" : "found"));
        } else if (percentile < 86) {
            return createWrite(
                    "write-offs",
                    percentile == 83 ? createBasket() : createBasket().put("reason", "damaged"));
        } else if (percentile < 93) {
            // Every till derives the account from the time, so that signups race.
            long index = workload.client.getHistory().getTimeUs() / SIGNUP_INTERVAL_US;
            return createWrite("accounts", Json.createObject().put("account", catalog.getSignupAccount(index)));
        } else if (percentile < 95) {
            return createWrite("gift-cards", Json.createObject().put("amount", random.nextLong(20, 120)));
        }
        return createWrite(
                "supplier-charges",
                Json.createObject().put("supplier", "supplier-" + store).put("amount", random.nextLong(1, 100_000)));
    }

    private Write createSale() {
        ObjectNode body = createBasket();
        if (random.nextInt(3) == 0) {
            boolean isUnknown = random.nextInt(20) == 0;
            body.put(
                    "account",
                    isUnknown ? catalog.getUnknownAccount() : Tasks.pickElement(random, catalog.listAccounts()));
            body.put("earn_points", random.nextLong(1, 30));
            if (!isUnknown && random.nextInt(3) == 0) {
                body.put("redeem_points", random.nextLong(1, 150));
            }
        }
        if (random.nextInt(5) == 0) {
            workload.pickGiftCardCode(random)
                    .ifPresent(code ->
                            body.putObject("gift_card").put("code", code).put("amount", random.nextLong(1, 50)));
        }
        Write sale = createWrite("sales", body);
        reversibleSales.add(sale);
        return sale;
    }

    /** Returns a sale that is never voided. */
    private Write createFinalSale(List<String> skus) {
        return createWrite("sales", createSingleLineBody(skus));
    }

    private ObjectNode createSingleLineBody(List<String> skus) {
        ObjectNode body = Json.createObject();
        addLine(body.putArray("lines"), skus);
        return body;
    }

    private Write createVoid(Write original) {
        ObjectNode body = Json.createObject();
        body.set("original", original.body().deepCopy().retain("till", "sequence"));
        return createWrite("voids", body);
    }

    /** Returns all of a sale of this till or of any store, or goods without an original. */
    private Write createReturn() {
        var candidate = random.nextBoolean()
                ? Workload.pickRecentElement(reversibleSales, random)
                : workload.pickStoreWrite(random)
                        .filter(write -> write.path().equals("/v1/sales")
                                && !write.body().has("order"));
        if (candidate.isEmpty()) {
            return createWrite("returns", createBasket());
        }
        ObjectNode sale = candidate.get().body();
        ObjectNode body = sale.deepCopy().retain("lines", "account").put("restock", random.nextInt(4) > 0);
        body.set("original", sale.deepCopy().retain("till", "sequence").put("store", (long)
                candidate.get().store()));
        if (sale.has("earn_points")) {
            body.put("reverse_points", Json.getLong(sale, "earn_points"));
        }
        if (sale.has("redeem_points") && random.nextBoolean()) {
            body.put("restore_points", Json.getLong(sale, "redeem_points") + (random.nextInt(4) == 0 ? 1 : 0));
        }
        if (sale.get("gift_card") instanceof ObjectNode payment && random.nextBoolean()) {
            long amount = Json.getLong(payment, "amount") + (random.nextInt(4) == 0 ? 1 : 0);
            body.set("gift_card", payment.deepCopy().put("amount", amount));
        }
        if (sale.has("gift_cards")) {
            body.set("gift_cards", sale.get("gift_cards").deepCopy());
        }
        return createWrite("returns", body);
    }

    /** Two branches of a log may each accept one body, so a disaster run omits conflicts that a void could name. */
    private Write createConflict(Write write) {
        if (workload.hasDisasters && !write.path().equals("/v1/write-offs")) {
            return write;
        }
        ObjectNode body = write.body().deepCopy();
        if (!body.path("lines").isEmpty()) {
            ObjectNode line = (ObjectNode) body.get("lines").get(0);
            line.put("quantity", Json.getLong(line, "quantity") + 1);
        } else {
            body.put("reference", "conflict");
        }
        return workload.createWrite(store, write.path(), body);
    }

    private ObjectNode createBasket() {
        ObjectNode body = Json.createObject();
        ArrayNode lines = body.putArray("lines");
        for (int remainingCount = 1 + random.nextInt(3); remainingCount > 0; remainingCount--) {
            addLine(lines, random.nextInt(5) < 2 ? catalog.listScarceSkus() : catalog.listSkus(ItemClass.PLENTIFUL));
        }
        return body;
    }

    private void addLine(ArrayNode lines, List<String> skus) {
        lines.addObject().put("sku", Tasks.pickElement(random, skus)).put("quantity", random.nextLong(1, 7));
    }

    private Write createWrite(String collection, ObjectNode body) {
        sequence += 1 + random.nextInt(2);
        body.put("till", name).put("sequence", sequence);
        if (random.nextInt(8) == 0) {
            body.put("reference", "receipt " + sequence);
        }
        return workload.createWrite(store, "/v1/" + collection, body);
    }
}
