package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Catalog.ItemClass;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import com.valmere.escrow.historychecker.recorder.Workload.Write;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.node.ObjectNode;

/** Sends random adjustments and reads. Thread-safe. */
final class Operator {
    private final Workload workload;
    private final RecordingClient client;
    private final Catalog catalog;
    private final Random random;
    private final AtomicLong adjustmentCount = new AtomicLong();

    Operator(Workload workload, long seed) {
        this.workload = workload;
        client = workload.client;
        catalog = workload.catalog;
        random = new Random(seed);
    }

    void sendAdjustment() {
        boolean isNegative = random.nextInt(5) == 0;
        String sku =
                Tasks.pickElement(random, isNegative ? catalog.listSkus(ItemClass.ADJUSTED) : catalog.listScarceSkus());
        adjustStock(
                sku,
                isNegative ? -random.nextLong(1, 20) : random.nextLong(10, 70),
                !isNegative && random.nextBoolean());
    }

    /** Adjusts a plentiful item, and reverses that once it is accepted. */
    void reverseAdjustment() {
        String path = "/v1/items/" + Tasks.pickElement(random, catalog.listSkus(ItemClass.PLENTIFUL)) + "/adjustments";
        long quantity = random.nextLong(1, 70) * (random.nextBoolean() ? 1 : -1);
        ObjectNode body = createAdjustmentBody(quantity);
        if (workload.sendWrite(workload.createWrite(0, path, body), random).isSuccess()) {
            ObjectNode reversal = createAdjustmentBody(-quantity).put("reverses", Json.getText(body, "reason"));
            workload.sendWrite(workload.createWrite(0, path, reversal), random);
        }
    }

    void restockSoldOutItem() {
        String sku = Tasks.pickElement(random, catalog.listContestedSkus());
        Event read = client.sendGet(workload.pickNode(0, random), "/v1/items/" + sku);
        if (read.isSuccess() && Json.getLong(read.response(), "on_hand") == 0) {
            long quantity =
                    random.nextLong(8, 30) * workload.deployment.listStores().size();
            adjustStock(sku, Json.getLong(read.response(), "debt") + quantity, true);
        }
    }

    /** The reason is also the idempotency key. */
    private ObjectNode createAdjustmentBody(long quantity) {
        return Json.createObject()
                .put("quantity", quantity)
                .put("reason", catalog.runId() + "-" + adjustmentCount.incrementAndGet());
    }

    private void adjustStock(String sku, long quantity, boolean isEven) {
        ObjectNode body = createAdjustmentBody(quantity);
        if (isEven) {
            body.put("allocation", "even");
        }
        Write write = workload.createWrite(0, "/v1/items/" + sku + "/adjustments", body);
        if (workload.sendWrite(write, random).needsRetry() || random.nextInt(4) == 0) {
            workload.sendWrite(write, random);
        }
    }

    void readHub(Node node) {
        switch (random.nextInt(7)) {
            case 0, 1 -> client.recordGet(Kind.HUB_PROGRESS_READ, node, "/v1/stores", Json.createObject());
            case 2 -> readItem(Kind.HUB_BALANCE_READ, node, catalog.listSkus(ItemClass.MONOTONIC));
            case 3 -> readItem(Kind.HUB_BALANCE_READ, node, catalog.listSkus(ItemClass.values()));
            case 5 -> readItem(Kind.HUB_BALANCE_READ, node, catalog.listScarceLocatedSkus());
            case 4 -> readAccount(Kind.HUB_BALANCE_READ, node);
            default ->
                workload.pickStoreWrite(random)
                        .ifPresent(write ->
                                readOperation(Kind.HUB_OPERATION_READ, node, "/v1/stores/" + write.store(), write));
        }
    }

    void readSlice(int store) {
        Node node = workload.pickNode(store, random);
        switch (random.nextInt(6)) {
            case 0 -> readAccount(Kind.SLICE_READ, node);
            case 1 ->
                workload.pickGiftCardCode(random)
                        .ifPresent(code -> client.recordPost(
                                Kind.SLICE_READ,
                                node,
                                "/v1/gift-cards/lookup",
                                Json.createObject().put("code", code)));
            default -> readItem(Kind.SLICE_READ, node, catalog.listExhaustibleSkus());
        }
    }

    void readOutcome() {
        workload.pickStoreWrite(random).ifPresent(write -> {
            Node node = workload.pickNode(write.store(), random);
            if (random.nextInt(3) == 0) {
                client.recordGet(
                        Kind.TILL_READ, node, "/v1/tills/" + Json.getText(write.body(), "till"), getIdentity(write));
            } else {
                readOperation(Kind.OUTCOME_READ, node, "/v1", write);
            }
        });
    }

    private void readItem(Kind kind, Node node, List<String> skus) {
        String sku = Tasks.pickElement(random, skus);
        client.recordGet(kind, node, "/v1/items/" + sku, Json.createObject().put("sku", sku));
    }

    private void readAccount(Kind kind, Node node) {
        String account = Tasks.pickElement(random, catalog.listAccounts());
        client.recordGet(
                kind, node, "/v1/accounts/" + account, Json.createObject().put("account", account));
    }

    private void readOperation(Kind kind, Node node, String pathPrefix, Write write) {
        String path = "%s/operations/%s/%d"
                .formatted(pathPrefix, Json.getText(write.body(), "till"), Json.getLong(write.body(), "sequence"));
        client.recordGet(kind, node, path, getIdentity(write));
    }

    private static ObjectNode getIdentity(Write write) {
        return write.body().deepCopy().retain("till", "sequence").put("store", write.store());
    }
}
