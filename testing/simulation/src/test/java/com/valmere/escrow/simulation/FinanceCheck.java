package com.valmere.escrow.simulation;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.FinanceModel;
import com.valmere.escrow.simulation.model.History;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.TillOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Reads the statements, day totals and liabilities of a recovered chain for {@link FinanceModel}. */
record FinanceCheck(SimulatedChain chain, History history) {
    /** Small, so that most statements have several pages. */
    private static final int STATEMENT_PAGE_SIZE = 20;

    void checkReads(Map<Key, Long> balances) {
        FinanceModel model = new FinanceModel(history);
        List<NodeId> hubs = NodeId.ofHub(1, 1).getGroupMembers();
        for (int store = 1; store <= chain.plan.storeCount(); store++) {
            List<JsonNode> archived = new ChainInspector(chain).listOperations(chain.hubNodes, store);
            for (String date : FinanceModel.listDates(archived)) {
                String path = "/totals?limit=10000&business_date=" + date;
                for (NodeId hub : hubs) {
                    model.checkTotals(store, archived, readBody(List.of(hub), "/v1/stores/" + store + path));
                }
                if (chain.listOpenStores().contains(store)) {
                    JsonNode totals = readBody(ApiClient.getStoreNodes(store), "/v1" + path);
                    if (!totals.hasNonNull("retained_since")) {
                        model.checkTotals(store, archived, totals);
                    }
                }
            }
        }
        int readCount = 0;
        for (Map.Entry<Key, Long> entry : balances.entrySet()) {
            if (entry.getKey().kind() != Key.Kind.ITEM) {
                NodeId hub = hubs.get(readCount++ % hubs.size());
                model.checkStatement(entry.getKey(), entry.getValue(), readStatement(hub, entry.getKey()));
            }
        }
        hubs.forEach(hub ->
                model.checkLiabilities(balances, chain.plan.accounts(), readBody(List.of(hub), "/v1/liabilities")));
    }

    private List<JsonNode> readStatement(NodeId hub, Key key) {
        String path =
                (key.kind() == Key.Kind.ACCOUNT ? "/v1/accounts/" + key.name() : "/v1/gift-cards/" + findPublicKey(key))
                        + "/operations?limit=" + STATEMENT_PAGE_SIZE;
        List<JsonNode> pages = new ArrayList<>(List.of(readBody(List.of(hub), path)));
        while (pages.getLast().hasNonNull("next")) {
            pages.add(readBody(
                    List.of(hub),
                    path + "&after=" + pages.getLast().required("next").asString()));
        }
        return pages;
    }

    private String findPublicKey(Key card) {
        TillOperation issue = history.findOperations(operation -> operation.isAccepted()
                        && operation.type == TillOperation.OperationKind.GIFT_CARD_ISSUE
                        && operation.getText("code").equals(card.name()))
                .getFirst();
        return readBody(
                        chain.hubNodes,
                        "/v1/stores/" + issue.store + "/operations/" + issue.till + "/" + issue.sequence)
                .required("gift_card_key")
                .asString();
    }

    private JsonNode readBody(List<NodeId> nodes, String target) {
        return chain.client.await(Request.ofGet(nodes, target));
    }
}
