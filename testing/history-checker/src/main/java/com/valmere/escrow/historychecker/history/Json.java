package com.valmere.escrow.historychecker.history;

import java.util.List;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** JSON helpers. Every parsed integer is a long, so that equal documents have equal trees. */
public final class Json {
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(DeserializationFeature.USE_LONG_FOR_INTS)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    private Json() {}

    public static ObjectNode createObject() {
        return MAPPER.createObjectNode();
    }

    /** Returns 0 for an absent field. */
    public static long getLong(JsonNode object, String field) {
        return object.hasNonNull(field) ? object.get(field).asLong() : 0;
    }

    /** Returns the empty string for an absent field. */
    public static String getText(JsonNode object, String field) {
        return object.hasNonNull(field) ? object.get(field).asString() : "";
    }

    /** Returns an empty list for an absent field. */
    public static List<JsonNode> getList(JsonNode object, String field) {
        return object.path(field).valueStream().toList();
    }
}
