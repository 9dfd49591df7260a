package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Json;
import tools.jackson.databind.JsonNode;

/** What identifies an operation in the chain. */
record Identity(int store, String till, long sequence) {
    /** The till of the deliveries that a store records when it learns the item of a pending line. */
    static final String PENDING_DELIVERY_TILL = "escrow:pending-delivery";

    /** The till of the voids that a salvage records. */
    static final String SALVAGE_TILL = "escrow:salvage";

    /** The till of the void that precedes a sale which replaces an order. */
    static final String REPLACEMENT_TILL = "escrow:replacement";

    /** The till of the counts that a store records for the rows of a stock import. */
    private static final String IMPORT_TILL = "escrow:import";

    /** Returns whether the store itself records operations under this identity. */
    boolean isOfStore() {
        return till.equals(PENDING_DELIVERY_TILL) || till.equals(IMPORT_TILL) || till.equals(REPLACEMENT_TILL);
    }

    static Identity parse(JsonNode object) {
        return parse((int) Json.getLong(object, "store"), object);
    }

    static Identity parse(int store, JsonNode object) {
        return new Identity(store, Json.getText(object, "till"), Json.getLong(object, "sequence"));
    }
}
