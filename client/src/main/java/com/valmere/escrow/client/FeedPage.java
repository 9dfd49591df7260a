package com.valmere.escrow.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * One page of the feed.
 *
 * @param cursor the {@code after} of the next page; save it in the same transaction as the effect of {@code entries}
 * @param hasMore false if the hub had nothing further
 */
public record FeedPage(List<Entry> entries, String cursor, boolean hasMore) {
    /**
     * @param source {@code hub}, or the number of a store; the feed is ordered within a source
     * @param json the whole entry, as the hub sent it
     */
    public record Entry(String source, String json) {}

    public static final String HUB_SOURCE = "hub";

    static FeedPage parseJson(byte[] body) {
        List<Entry> entries = new ArrayList<>();
        String cursor = null;
        boolean hasMore = false;
        try (JsonParser json = TillClient.MAPPER.createParser(body)) {
            json.nextToken();
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                JsonToken value = json.nextToken();
                switch (name) {
                    case "entries" -> {
                        while (json.nextToken() == JsonToken.START_OBJECT) {
                            entries.add(parseEntry(json, body));
                        }
                    }
                    case "cursor" -> cursor = json.getString();
                    case "next" -> hasMore = value != JsonToken.VALUE_NULL;
                    default -> json.skipChildren();
                }
            }
        }
        return new FeedPage(entries, Objects.requireNonNull(cursor, "the response has no cursor"), hasMore);
    }

    private static Entry parseEntry(JsonParser json, byte[] body) {
        int startOffset = (int) json.currentTokenLocation().getByteOffset();
        boolean isFromStore = false;
        String store = HUB_SOURCE;
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            switch (name) {
                case "type" ->
                    isFromStore = json.getString().equals("operation")
                            || json.getString().equals("pruned_history");
                case "data" -> store = parseStore(json);
                default -> json.skipChildren();
            }
        }
        int endOffset = (int) json.currentTokenLocation().getByteOffset() + 1;
        return new Entry(
                isFromStore ? store : HUB_SOURCE,
                new String(body, startOffset, endOffset - startOffset, StandardCharsets.UTF_8));
    }

    private static String parseStore(JsonParser json) {
        String store = HUB_SOURCE;
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            if (name.equals("store")) {
                store = json.getString();
            }
            json.skipChildren();
        }
        return store;
    }
}
