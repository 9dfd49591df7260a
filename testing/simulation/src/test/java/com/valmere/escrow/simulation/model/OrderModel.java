package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The rules of orders that a hub's list of operations shows. */
public final class OrderModel {
    private OrderModel() {}

    /** Checks that a replacement's void and sale are adjacent, and returns one store's {@code listed} operations without those voids. */
    static List<JsonNode> removeReplacementVoids(List<JsonNode> listed) {
        List<JsonNode> operations = new ArrayList<>();
        JsonNode pendingVoid = MissingNode.getInstance();
        for (JsonNode operation : listed) {
            boolean isSale = operation.required("type").asString().equals("sale");
            P1.check(
                    (isSale ? operation.path("replaces") : MissingNode.getInstance())
                            .equals(pendingVoid.path("original")),
                    "%s follows the replacement's void %s",
                    operation,
                    pendingVoid);
            boolean isVoid = operation.required("till").asString().equals(TillOperation.REPLACEMENT_TILL);
            pendingVoid = isVoid ? operation : MissingNode.getInstance();
            if (!isVoid) {
                operations.add(operation);
            }
        }
        P1.check(pendingVoid.isMissingNode(), "no sale follows %s", pendingVoid);
        return operations;
    }

    /** Checks that {@code openOrders} of {@code store} are those of its {@code listed} operations that no void has undone. */
    public static void checkOpenOrders(int store, List<JsonNode> listed, JsonNode openOrders) {
        Set<String> orders = new TreeSet<>();
        List<String> voided = new ArrayList<>();
        for (JsonNode operation : listed) {
            if (operation.has("order")) {
                orders.add(formatIdentity(operation));
            } else if (operation.path("voided_sale").has("order")) {
                voided.add(formatIdentity(operation.required("original")));
            }
        }
        P1.check(Set.copyOf(voided).size() == voided.size(), "store %d has voided an order twice: %s", store, voided);
        voided.forEach(orders::remove);
        List<String> actual = openOrders
                .valueStream()
                .map(OrderModel::formatIdentity)
                .sorted()
                .toList();
        P1.check(
                actual.equals(List.copyOf(orders)),
                "store %d has the open orders %s, and its history %s",
                store,
                actual,
                orders);
    }

    private static String formatIdentity(JsonNode identity) {
        return identity.required("till").asString() + "/" + identity.required("sequence");
    }
}
