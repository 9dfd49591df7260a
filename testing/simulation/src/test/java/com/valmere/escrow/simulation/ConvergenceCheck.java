package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;
import static com.valmere.escrow.simulation.model.Promise.P3;
import static com.valmere.escrow.simulation.model.Promise.P5;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.ChainModel;
import com.valmere.escrow.simulation.model.ExcessReturnModel;
import com.valmere.escrow.simulation.model.History;
import com.valmere.escrow.simulation.model.ItemBlockModel;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import com.valmere.escrow.simulation.model.TransferModel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Compares a recovered chain with the clients' record, through the public API. */
final class ConvergenceCheck {
    private final SimulatedChain chain;
    private final ChainModel model;
    private final History history;
    private final ChainInspector inspector;

    ConvergenceCheck(SimulatedChain chain, ChainModel model) {
        this.chain = chain;
        this.model = model;
        this.history = model.getHistory();
        this.inspector = new ChainInspector(chain);
    }

    /** Returns the balance that each item, account and gift card must have. */
    Map<Key, Long> computeBalances() {
        Map<Key, Long> balances = new LinkedHashMap<>(chain.operator.getHubCredits());
        for (TillOperation operation : history.findOperations(TillOperation::isAccepted)) {
            if (operation.type == OperationKind.ACCOUNT_SIGNUP) {
                // An accepted signup precedes every import of its account, which is then skipped.
                balances.put(Key.ofAccount((String) operation.body.get("account")), 0L);
            } else if (operation.type == OperationKind.GIFT_CARD_ISSUE) {
                balances.put(Key.ofGiftCard(operation.getText("code")), 0L);
            }
        }
        balances.replaceAll((key, credits) -> credits
                + history.getMaxNetChange(key)
                - history.sumChanges(key, TillOperation::isPendingDelivery, 1)
                + (key.kind() == Key.Kind.ITEM ? model.sumRecordCredits(key) : 0));
        return balances;
    }

    /** Throws {@link AssertionError} for the first difference. */
    void checkChain(long drainTimeMs) {
        Map<Key, Long> balances = computeBalances();
        balances.keySet().stream()
                .filter(key -> key.kind() == Key.Kind.ITEM)
                .map(Key::name)
                .forEach(inspector::checkStoreRecords);
        inspector.checkOpenOrders();
        new ItemBlockModel(history).checkSales();
        for (int hub = 1; hub <= SimulatedCluster.HUB_COUNT; hub++) {
            checkHub(List.of(NodeId.ofHub(hub, 1)), balances);
        }
        // A throttled link stays blocked until its queue has drained, and an audit needs every link between the hubs.
        chain.simulator.runUntil(() -> chain.simulator.getTimeMs() >= drainTimeMs);
        inspector.checkAudit();
        for (NodeId node : NodeId.ofHub(1, 1).getGroupMembers()) {
            JsonNode page = chain.client.await(Request.ofGet(List.of(node), "/v1/discrepancies?limit=10000"));
            List<JsonNode> discrepancies =
                    page.required("discrepancies").valueStream().toList();
            new ExcessReturnModel(history).checkDiscrepancies(discrepancies);
            new TransferModel(history)
                    .checkDiscrepancies(
                            discrepancies, chain.simulator.getHost(node).getWallTimeMs());
        }
        balances.forEach((key, balance) -> {
            if (key.kind() == Key.Kind.GIFT_CARD) {
                JsonNode card = chain.client.await(Request.ofWrite(
                        ApiClient.getStoreNodes(chain.plan.storeCount()),
                        "POST",
                        "/v1/gift-cards/lookup",
                        Map.of("code", key.name())));
                P1.check(card.path("balance").asLong(-1) == balance, "%s should have %d: %s", key, balance, card);
                checkBlock(key, card);
            }
        });
        new FinanceCheck(chain, history).checkReads(balances);
    }

    /** Returns what must still happen at the stores once they are merged. */
    List<String> listUnfinishedWork() {
        return Stream.of(listStaleAllowances(), listUnbookedDeliveries(), listPreservedLogs())
                .flatMap(List::stream)
                .toList();
    }

    /** Faults within the promises must leave nothing that needs a salvage. */
    private List<String> listPreservedLogs() {
        return chain.listOpenStores().stream()
                .flatMap(store -> ApiClient.getStoreNodes(store).stream())
                .flatMap(node -> chain.client
                        .await(Request.ofGet(List.of(node), "/internal/logs"))
                        .required("preserved_logs")
                        .valueStream()
                        .map(log -> node + " preserves " + log))
                .toList();
    }

    /** Also teaches the model the bookings and import rows, which no till has sent. A new one counts as unfinished, because a shard may lack it. */
    private List<String> listUnbookedDeliveries() {
        List<String> deliveries = history.findOperations(TillOperation::isPendingDelivery).stream()
                .filter(delivery -> chain.operator
                        .listSkusOf(delivery.store)
                        .contains(delivery.getChanges().getFirst().key().name()))
                .map(delivery -> delivery + " is not booked")
                .collect(Collectors.toCollection(ArrayList::new));
        for (int store = 1; store <= chain.plan.storeCount(); store++) {
            history.recordListing(store, inspector.listOperations(chain.hubNodes, store))
                    .forEach(operation -> deliveries.add(operation + " is new"));
        }
        return deliveries;
    }

    private List<String> listStaleAllowances() {
        List<String> staleAnswers = new ArrayList<>();
        for (int store = chain.plan.getFirstLastingStore(); store <= chain.plan.storeCount(); store++) {
            for (String account : chain.plan.accounts()) {
                JsonNode answer = chain.client
                        .awaitAnswer(Request.ofGet(ApiClient.getStoreNodes(store), "/v1/accounts/" + account))
                        .body();
                if (!model.isSettledAccountSlice(account, answer.path("slice").asLong(0))) {
                    staleAnswers.add("store " + store + " has " + answer);
                }
            }
        }
        return staleAnswers;
    }

    private void checkHub(List<NodeId> hub, Map<Key, Long> balances) {
        for (int store = 1; store <= chain.plan.storeCount(); store++) {
            history.checkArchive(store, inspector.listOperations(hub, store), Long.MAX_VALUE);
        }
        for (String account : chain.plan.accounts()) {
            Answer answer =
                    chain.client.awaitAnswer(Request.ofGet(hub, "/v1/accounts/" + account + "?consistency=stale"));
            Long expected = balances.get(Key.ofAccount(account));
            P3.check(
                    (answer.status() == 200) == (expected != null),
                    "account %s should have %s: %s",
                    account,
                    expected,
                    answer);
            if (expected != null) {
                checkBalance(answer.body(), "balance", expected);
                checkBlock(Key.ofAccount(account), answer.body());
            }
        }
        balances.forEach((key, balance) -> {
            if (key.kind() == Key.Kind.ITEM) {
                JsonNode item =
                        chain.client.await(Request.ofGet(hub, "/v1/items/" + key.name() + "?consistency=stale"));
                checkBalance(item, "on_hand", balance);
                long sold = history.sumChanges(
                                key, operation -> operation.type == OperationKind.SALE && operation.isAccepted(), -1)
                        - history.sumChanges(
                                key,
                                operation -> operation.type == OperationKind.VOID
                                        && operation.isAccepted()
                                        && !operation.undoesMovement(),
                                1);
                sold -= history.findOperations(TillOperation::isAccepted).stream()
                        .mapToLong(operation -> operation.getReplacedQuantity(key))
                        .sum();
                P1.check(item.required("sold").asLong() == sold, "%d units were sold: %s", sold, item);
                P5.check(
                        item.required("compensated").asLong()
                                >= item.required("debt").asLong(),
                        "an overrun has no compensation: %s",
                        item);
            }
        });
        long hubCardCount = inspector.listRecords("/v1/balances", "balances").stream()
                .filter(record -> record.required("kind").asString().equals("gift_card"))
                .count();
        long cardCount = balances.keySet().stream()
                .filter(key -> key.kind() == Key.Kind.GIFT_CARD)
                .count();
        P3.check(hubCardCount == cardCount, "tills issued %d gift cards, and the hub has %d", cardCount, hubCardCount);
    }

    private void checkBlock(Key key, JsonNode record) {
        P3.check(
                record.required("blocked").asBoolean() == model.isBlocked(key),
                "blocked is wrong for %s: %s",
                key,
                record);
    }

    private static void checkBalance(JsonNode record, String field, long expected) {
        P1.check(
                record.required(field).asLong() == Math.max(0, expected)
                        && record.required("debt").asLong()
                                        + record.path("shortfall").asLong(0)
                                == Math.max(0, -expected),
                "the balance should be %d: %s",
                expected,
                record);
    }
}
