package com.valmere.escrow.systemtests.harness;

import tools.jackson.databind.JsonNode;

/** Identifies an accepted operation, and its position in its store's history. */
public record Receipt(int store, String till, long sequence, long position) {
    /** Reads a store's success body, or an element of a hub's list of operations. */
    public static Receipt parse(JsonNode body) {
        return new Receipt(
                body.required("store").asInt(),
                body.required("till").asString(),
                body.required("sequence").asLong(),
                body.required("position").asLong());
    }
}
