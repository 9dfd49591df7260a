package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;
import static com.valmere.escrow.simulation.model.Promise.P3;
import static com.valmere.escrow.simulation.model.Promise.P5;
import static com.valmere.escrow.simulation.model.Promise.S3;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.ExcessReturnModel;
import com.valmere.escrow.simulation.model.History;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Compares a recovered chain with the clients' record, through the public API alone.
 *
 * @param hubCredits what the operator imported and adjusted
 */
record ConvergenceCheck(
        Simulator simulator,
        RunPlan plan,
        List<NodeId> hubNodes,
        ApiClient client,
        History history,
        Map<Key, Long> hubCredits) {
    private static final long TIMEOUT_MS = 90_000;
    private static final long POLL_INTERVAL_MS = 1_000;

    /** Returns the balance that each item, account and gift card must have. */
    Map<Key, Long> computeBalances() {
        Map<Key, Long> balances = new LinkedHashMap<>(hubCredits);
        for (TillOperation operation : history.findOperations(TillOperation::isAccepted)) {
            if (operation.type == OperationKind.ACCOUNT_SIGNUP) {
                balances.putIfAbsent(Key.ofAccount((String) operation.body.get("account")), 0L);
            } else if (operation.type == OperationKind.GIFT_CARD_ISSUE) {
                balances.put(Key.ofGiftCard(operation.getText("code")), 0L);
            }
        }
        balances.replaceAll((key, credits) -> credits + history.getMaxNetChange(key));
        return balances;
    }

    /** Throws {@link AssertionError} for the first difference. */
    void checkChain(long drainTimeMs) {
        Map<Key, Long> balances = computeBalances();
        for (int store = 1; store <= plan.storeCount(); store++) {
            checkStore(store);
        }
        for (int hub = 1; hub <= SimulatedCluster.HUB_COUNT; hub++) {
            checkHub(List.of(NodeId.ofHub(hub, 1)), balances);
        }
        // A throttled link stays blocked until its queue has drained, and an audit needs every link between the hubs.
        simulator.runUntil(() -> simulator.getTimeMs() >= drainTimeMs);
        checkAudit();
        for (NodeId node : NodeId.ofHub(1, 1).getGroupMembers()) {
            JsonNode page = client.await(Request.ofGet(List.of(node), "/v1/discrepancies?limit=10000"));
            new ExcessReturnModel(history)
                    .checkDiscrepancies(
                            page.required("discrepancies").valueStream().toList());
        }
        balances.forEach((key, balance) -> {
            if (key.kind() == Key.Kind.GIFT_CARD) {
                JsonNode card = client.await(Request.ofWrite(
                        ApiClient.getStoreNodes(plan.storeCount()),
                        "POST",
                        "/v1/gift-cards/lookup",
                        Map.of("code", key.name())));
                P1.check(card.path("balance").asLong(-1) == balance, "%s should have %d: %s", key, balance, card);
            }
        });
    }

    /** Returns the stores that are not yet connected, merged and archived, as they and each hub report it. */
    List<String> listUnfinishedWork() {
        List<String> work = new ArrayList<>();
        for (int store = 1; store <= plan.storeCount(); store++) {
            long position = history.getAccepted(store).isEmpty()
                    ? 0
                    : history.getAccepted(store).lastKey();
            List<JsonNode> views = new ArrayList<>();
            for (NodeId node : ApiClient.getStoreNodes(store)) {
                views.add(client.await(Request.ofGet(List.of(node), "/v1/status")));
            }
            for (NodeId node : NodeId.ofHub(1, 1).getGroupMembers()) {
                views.add(client.await(Request.ofGet(List.of(node), "/v1/stores/" + store + "?consistency=stale")));
            }
            views.stream()
                    .filter(view -> !view.required("mode").asString().equals("connected")
                            || view.path("merged_position").asLong(position) < position
                            || view.path("archived_position").asLong(position) < position)
                    .forEach(view -> work.add(view + " at position " + position));
        }
        for (String sku : plan.skus()) {
            client.awaitAnswer(Request.ofGet(hubNodes, "/v1/items/" + sku + "/slices"))
                    .body()
                    .path("slices")
                    .valueStream()
                    .filter(slice -> !slice.required("has_applied_directives").asBoolean())
                    .forEach(slice -> work.add(sku + " " + slice));
        }
        return work;
    }

    /** Lists the external actions once none is pending, or when the outbox's longest backoff must have passed. */
    List<JsonNode> awaitFinishedActions() {
        long deadlineMs = simulator.getTimeMs() + TIMEOUT_MS;
        while (true) {
            simulator.runFor(POLL_INTERVAL_MS);
            List<JsonNode> actions = listRecords("/v1/external-actions", "external_actions");
            if (simulator.getTimeMs() > deadlineMs
                    || actions.stream()
                            .noneMatch(action ->
                                    action.required("state").asString().equals("pending"))) {
                return actions;
            }
        }
    }

    private List<JsonNode> listRecords(String target, String member) {
        return client.await(Request.ofGet(hubNodes, target + "?limit=10000"))
                .required(member)
                .valueStream()
                .toList();
    }

    /**
     * Audits that faults interrupted occupy the hubs until they time out, so an audit is repeated while a hub is busy.
     * Any other error, and a difference in any attempt, fails the check.
     */
    private void checkAudit() {
        long deadlineMs = simulator.getTimeMs() + TIMEOUT_MS;
        List<JsonNode> hubs;
        do {
            simulator.runFor(POLL_INTERVAL_MS);
            hubs = client.runAudit(hubNodes.getFirst(), "").valueStream().toList();
            P1.check(simulator.getTimeMs() < deadlineMs, "no audit finishes: %s", hubs);
            hubs.forEach(hub -> P1.check(isBusy(hub) || isClean(hub), "the audit is not clean: %s", hub));
        } while (hubs.stream().anyMatch(ConvergenceCheck::isBusy));
    }

    private static boolean isBusy(JsonNode hubAudit) {
        return hubAudit.path("error").asString("").contains("busy with other audits");
    }

    private static boolean isClean(JsonNode hubAudit) {
        return !hubAudit.hasNonNull("error")
                && hubAudit.required("difference_count").asLong() == 0
                && hubAudit.required("pending_gift_card_count").asLong() == 0;
    }

    private void checkStore(int store) {
        for (Key key : hubCredits.keySet()) {
            if (key.kind() == Key.Kind.ITEM) {
                JsonNode record = listRecords("/v1/items/" + key.name() + "/slices", "slices")
                        .get(store - 1);
                // A retired store does not learn of new items, and has no slice of them.
                JsonNode item = client.awaitAnswer(
                                Request.ofGet(ApiClient.getStoreNodes(store), "/v1/items/" + key.name()))
                        .body();
                S3.check(
                        item.path("slice").asLong(0) == record.required("held").asLong(),
                        "store %d has %s, and the hub has %s",
                        store,
                        item,
                        record);
            }
        }
    }

    private void checkHub(List<NodeId> hub, Map<Key, Long> balances) {
        for (int store = 1; store <= plan.storeCount(); store++) {
            JsonNode page = client.await(Request.ofGet(hub, "/v1/stores/" + store + "/operations?limit=10000"));
            history.checkArchive(
                    store, page.required("operations").valueStream().toList(), Long.MAX_VALUE);
        }
        for (String account : plan.accounts()) {
            Answer answer = client.awaitAnswer(Request.ofGet(hub, "/v1/accounts/" + account + "?consistency=stale"));
            Long expected = balances.get(Key.ofAccount(account));
            P3.check(
                    (answer.status() == 200) == (expected != null),
                    "account %s should have %s: %s",
                    account,
                    expected,
                    answer);
            if (expected != null) {
                checkBalance(answer.body(), "balance", expected);
            }
        }
        balances.forEach((key, balance) -> {
            if (key.kind() == Key.Kind.ITEM) {
                JsonNode item = client.await(Request.ofGet(hub, "/v1/items/" + key.name() + "?consistency=stale"));
                checkBalance(item, "on_hand", balance);
                long sold = history.sumChanges(
                                key, operation -> operation.type == OperationKind.SALE && operation.isAccepted(), -1)
                        - history.sumChanges(
                                key, operation -> operation.type == OperationKind.VOID && operation.isAccepted(), 1);
                P1.check(item.required("sold").asLong() == sold, "%d units were sold: %s", sold, item);
                P5.check(item.required("compensated").asLong() >= -balance, "an overrun has no compensation: %s", item);
            }
        });
        long hubCardCount = listRecords("/v1/balances", "balances").stream()
                .filter(record -> record.required("kind").asString().equals("gift_card"))
                .count();
        long cardCount = balances.keySet().stream()
                .filter(key -> key.kind() == Key.Kind.GIFT_CARD)
                .count();
        P3.check(hubCardCount == cardCount, "tills issued %d gift cards, and the hub has %d", cardCount, hubCardCount);
    }

    private static void checkBalance(JsonNode record, String field, long expected) {
        P1.check(
                record.required(field).asLong() == Math.max(0, expected)
                        && record.required("debt").asLong() == Math.max(0, -expected),
                "the balance should be %d: %s",
                expected,
                record);
    }
}
