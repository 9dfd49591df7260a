package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.time.Duration;
import java.util.Random;
import tools.jackson.databind.node.ObjectNode;

/**
 * The only writer of one item's {@code name} and {@code blocked}. It never repeats a PUT, and abandons many, so each
 * later PUT races with those that are still in a hub. One thread drives it.
 */
final class ItemEditor {
    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(4);
    private static final int MAX_SHORT_TIMEOUT_MS = 60;

    private final Workload workload;
    private final String sku;
    private final Random random;
    private long editCount;

    ItemEditor(Workload workload, String sku, long seed) {
        this.workload = workload;
        this.sku = sku;
        random = new Random(seed);
    }

    /** Sends up to three PUTs that it abandons early and one that it waits for, then reads and sells the item. */
    void editItem() {
        for (int remainingCount = random.nextInt(4); remainingCount > 0; remainingCount--) {
            sendEdit(Duration.ofMillis(random.nextInt(1, MAX_SHORT_TIMEOUT_MS)));
        }
        sendEdit(LONG_TIMEOUT);
        sendSale();
        workload.client.recordGet(
                Kind.HUB_BALANCE_READ,
                workload.pickNode(0, random),
                "/v1/items/" + sku,
                Json.createObject().put("sku", sku));
    }

    private void sendEdit(Duration timeout) {
        editCount++;
        ObjectNode body = Json.createObject().put("blocked", random.nextBoolean());
        if (random.nextInt(4) > 0) {
            body.put("name", "edit " + editCount);
        }
        workload.client.recordPut(Kind.ITEM_EDIT, workload.pickNode(0, random), "/v1/items/" + sku, body, timeout);
    }

    private void sendSale() {
        ObjectNode body = Json.createObject().put("till", sku).put("sequence", editCount);
        body.putArray("lines").addObject().put("sku", sku).put("quantity", 1L);
        int store = Tasks.pickElement(random, workload.deployment.listStores());
        workload.sendWrite(workload.createWrite(store, "/v1/sales", body), random);
    }
}
