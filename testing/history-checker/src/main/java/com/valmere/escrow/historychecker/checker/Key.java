package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Json;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** An item's stock, an account's points or a gift card's balance. */
record Key(Type type, String name) {
    enum Type {
        ITEM,
        ACCOUNT,
        GIFT_CARD
    }

    /** Sums the {@code quantity} of the entries that name this key. */
    long sumQuantities(List<JsonNode> entries) {
        return entries.stream()
                .filter(entry -> parse(entry).equals(this))
                .mapToLong(entry -> Json.getLong(entry, "quantity"))
                .sum();
    }

    /** Returns the item of a path that starts with {@code /v1/items/SKU}. */
    static Key parseItemPath(String path) {
        return new Key(Type.ITEM, path.split("/", -1)[3]);
    }

    /** Returns the key that the object's sku, account or code names. */
    static Key parse(JsonNode object) {
        if (object.hasNonNull("sku")) {
            return new Key(Type.ITEM, Json.getText(object, "sku"));
        }
        return object.hasNonNull("account")
                ? new Key(Type.ACCOUNT, Json.getText(object, "account"))
                : new Key(Type.GIFT_CARD, Json.getText(object, "code"));
    }
}
