package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;
import static com.valmere.escrow.simulation.model.Promise.S3;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.OrderModel;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Reads a recovered chain through the public API, and checks that its parts agree with each other. */
record ChainInspector(SimulatedChain chain) {
    private static final long TIMEOUT_MS = 90_000;
    private static final long POLL_INTERVAL_MS = 1_000;

    /** Checks that each store has the slice, the exclusive part and the stock record of {@code sku} that the hub shows. */
    void checkStoreRecords(String sku) {
        List<JsonNode> records = listRecords("/v1/items/" + sku + "/slices", "slices");
        for (int store : chain.listOpenStores()) {
            JsonNode record = records.get(store - 1);
            // A retired store does not learn of new items, and has no slice of them.
            JsonNode item = chain.client
                    .awaitAnswer(Request.ofGet(ApiClient.getStoreNodes(store), "/v1/items/" + sku))
                    .body();
            S3.check(
                    item.path("slice").asLong(0) == record.required("exclusive").asLong()
                            && item.path("slice_if_cut").asLong(0)
                                    == record.required("held").asLong()
                            && (item.has("stock")
                                    ? item.get("stock").equals(record.required("stock"))
                                    : record.required("stock").asLong(0) == 0),
                    "store %d has %s, and the hub has %s",
                    store,
                    item,
                    record);
        }
    }

    void checkOpenOrders() {
        for (int store : chain.plan.hasOrders() ? chain.listOpenStores() : List.<Integer>of()) {
            JsonNode answer = chain.client.await(Request.ofGet(ApiClient.getStoreNodes(store), "/v1/orders"));
            OrderModel.checkOpenOrders(store, listOperations(chain.hubNodes, store), answer.required("orders"));
        }
    }

    /** Lists the external actions once none is pending, or when the outbox's longest backoff must have passed. */
    List<JsonNode> awaitFinishedActions() {
        long deadlineMs = chain.simulator.getTimeMs() + TIMEOUT_MS;
        while (true) {
            chain.simulator.runFor(POLL_INTERVAL_MS);
            List<JsonNode> actions = listRecords("/v1/external-actions", "external_actions");
            if (chain.simulator.getTimeMs() > deadlineMs
                    || actions.stream()
                            .noneMatch(action ->
                                    action.required("state").asString().equals("pending"))) {
                return actions;
            }
        }
    }

    List<JsonNode> listOperations(List<NodeId> hubNodes, int store) {
        return chain.client
                .await(Request.ofGet(hubNodes, "/v1/stores/" + store + "/operations?limit=10000"))
                .required("operations")
                .valueStream()
                .toList();
    }

    List<JsonNode> listRecords(String target, String member) {
        return chain.client
                .await(Request.ofGet(chain.hubNodes, target + "?limit=10000"))
                .required(member)
                .valueStream()
                .toList();
    }

    /**
     * Audits that faults interrupted occupy the hubs until they time out, so an audit is repeated while a hub is busy.
     * Any other error, and a difference in any attempt, fails the check.
     */
    void checkAudit() {
        long deadlineMs = chain.simulator.getTimeMs() + TIMEOUT_MS;
        List<JsonNode> hubs;
        do {
            chain.simulator.runFor(POLL_INTERVAL_MS);
            hubs = chain.client
                    .runAudit(chain.hubNodes.getFirst(), "")
                    .valueStream()
                    .toList();
            P1.check(chain.simulator.getTimeMs() < deadlineMs, "no audit finishes: %s", hubs);
            hubs.forEach(hub -> P1.check(isBusy(hub) || isClean(hub), "the audit is not clean: %s", hub));
        } while (hubs.stream().anyMatch(ChainInspector::isBusy));
    }

    private static boolean isBusy(JsonNode hubAudit) {
        return hubAudit.path("error").asString("").contains("busy with other audits");
    }

    static boolean isClean(JsonNode hubAudit) {
        return !hubAudit.hasNonNull("error")
                && hubAudit.required("difference_count").asLong() == 0
                && hubAudit.required("pending_gift_card_count").asLong() == 0;
    }
}
