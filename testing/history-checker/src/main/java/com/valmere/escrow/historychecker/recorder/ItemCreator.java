package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import java.util.concurrent.ThreadLocalRandom;

/** Creates the items whose skus the tills are already delivering. Thread-safe. */
final class ItemCreator {
    private final Workload workload;
    private long nextItemTimeUs;

    ItemCreator(Workload workload) {
        this.workload = workload;
    }

    /** Returns whether every item up to the present exists. */
    synchronized boolean createItems() {
        while (nextItemTimeUs <= workload.client.getHistory().getTimeUs()) {
            String sku = workload.catalog.getNewSku(nextItemTimeUs);
            Node hub = workload.pickNode(0, ThreadLocalRandom.current());
            if (!workload.client
                    .sendRequest(
                            hub, "PUT", "/v1/items/" + sku, Json.createObject().put("name", sku))
                    .isSuccess()) {
                return false;
            }
            nextItemTimeUs += Catalog.NEW_ITEM_INTERVAL_US;
        }
        return true;
    }
}
