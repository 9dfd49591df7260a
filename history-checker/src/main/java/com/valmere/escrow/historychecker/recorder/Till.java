package com.valmere.escrow.historychecker.recorder;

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
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final int BACKLOG_ACCOUNT_COUNT = 40_000;
    private static final long SIGNUP_INTERVAL_US = 500_000;

    private final Workload workload;
    private final Catalog catalog;
    private final int store;
    private final String name;
    private final Random random;
    private final List<Write> reversibleSales = new ArrayList<>();
    private long sequence;

    Till(Workload workload, int store, int index, long seed) {
        this.workload = workload;
        this.store = store;
        catalog = workload.catalog;
        name = catalog.runId() + "-" + index;
        random = new Random(seed);
    }

    void sendOperation() {
        Write write = createOperation();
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

    private void sendConcurrently(Write... writes) {
        Tasks.runConcurrently(Arrays.stream(writes)
                .<Runnable>map(write -> () -> sendWithRetries(write))
                .toList());
    }

    /** Leaves some outcomes unknown until the end of the run. */
    private void sendWithRetries(Write write) {
        int remainingCount = 1 + random.nextInt(MAX_ATTEMPT_COUNT);
        while (workload.sendWrite(write, random).needsRetry() && --remainingCount > 0) {
            Tasks.sleepMs(100);
        }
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
            return createWrite("write-offs", createBasket());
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
        ObjectNode body = Json.createObject();
        addLine(body.putArray("lines"), skus);
        return createWrite("sales", body);
    }

    private Write createVoid(Write sale) {
        ObjectNode body = Json.createObject();
        body.set("original", sale.body().deepCopy().retain("till", "sequence"));
        return createWrite("voids", body);
    }

    /** Returns all of a sale of this till or of any store, or goods without an original. */
    private Write createReturn() {
        var candidate = random.nextBoolean()
                ? Workload.pickRecentElement(reversibleSales, random)
                : workload.pickStoreWrite(random).filter(write -> write.path().equals("/v1/sales"));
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
        return createWrite("returns", body);
    }

    private Write createConflict(Write write) {
        ObjectNode body = write.body().deepCopy();
        if (body.has("lines")) {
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
