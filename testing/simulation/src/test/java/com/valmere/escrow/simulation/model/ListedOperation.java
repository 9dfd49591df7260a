package com.valmere.escrow.simulation.model;

import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** An element of a hub's list of a store's operations. */
public record ListedOperation(JsonNode json) {
    /** Returns the same text as {@link TillOperation#getId}. */
    public String getId() {
        return formatId(json);
    }

    /** Returns whether no till has sent this operation: it books a pending delivery, or completes a void of another branch. */
    boolean isInternal() {
        return json.required("till").asString().startsWith("escrow:");
    }

    /** Returns the id of the sale that this operation voids, if it is a void. */
    Optional<String> findVoidedId() {
        return json.required("type").asString().equals("void")
                ? Optional.of(formatId(json.required("original")))
                : Optional.empty();
    }

    /** Returns the id of the pending delivery that this operation books, if it is such a booking. */
    Optional<String> findBookedId() {
        return json.required("till").asString().equals(TillOperation.PENDING_DELIVERY_TILL)
                ? Optional.of(formatId(json.required("original")))
                : Optional.empty();
    }

    boolean hasPendingLine(Key item) {
        return sumLines(json.path("pending_lines"), item) > 0;
    }

    int getStore() {
        return json.required("store").asInt();
    }

    /** Two branches draw two codes for one request. A customer may hold either, so both cards must stay valid. */
    Optional<String> findIssuedCode() {
        return json.path("code")
                .stringValueOpt()
                .filter(_ -> json.required("type").asString().equals("gift_card_issue"));
    }

    boolean undoesSale() {
        return json.has("voided_sale") || json.has("voided_delivery") || json.has("voided_write_off");
    }

    /** Returns the signed change of an item's or an account's balance. */
    long getNetChange(Key key) {
        return switch (json.required("type").asString()) {
            case "sale" -> getSaleChange(json, key) + sumLines(json.path("found_lines"), key);
            case "void" ->
                sumLines(json.path("voided_write_off").path("lines"), key)
                        - sumLines(json.path("voided_delivery").path("lines"), key)
                        - getSaleChange(json.path("voided_sale"), key);
            case "return" ->
                sumLines(json.path("lines"), key)
                        + getPoints(json, "restore_points", key)
                        - getPoints(json, "reverse_points", key);
            case "delivery" -> sumLines(json.path("lines"), key);
            case "write_off" -> -sumLines(json.path("lines"), key);
            case "point_adjustment" ->
                getPoints(json, "points", key)
                                * (json.required("reason").asString().equals("goodwill") ? 1 : -1)
                        + (key.equals(Key.ofAccount(json.path("to_account").asString("")))
                                ? json.required("points").asLong()
                                : 0);
            default -> 0;
        };
    }

    private String formatId(JsonNode identity) {
        return json.required("store") + "/" + identity.required("till").asString() + "/"
                + identity.required("sequence");
    }

    private static long getSaleChange(JsonNode sale, Key key) {
        return getPoints(sale, "earn_points", key)
                - getPoints(sale, "redeem_points", key)
                - sumLines(sale.path("lines"), key);
    }

    private static long getPoints(JsonNode operation, String field, Key key) {
        return key.equals(Key.ofAccount(operation.path("account").asString("")))
                ? operation.path(field).asLong(0)
                : 0;
    }

    private static long sumLines(JsonNode lines, Key key) {
        return lines.valueStream()
                .filter(line -> key.equals(Key.ofItem(line.required("sku").asString())))
                .mapToLong(line -> line.required("quantity").asLong())
                .sum();
    }
}
