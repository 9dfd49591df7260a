package com.valmere.escrow.runtime.actions;

import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Problem;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Describes a request for the log. An entry is below {@link ActionReplica#MIN_READ_SIZE_BYTES}, whatever the request has. */
final class ActionEntries {
    private static final String ACTOR_HEADER = "On-Behalf-Of";

    /** Starts a percent-encoded header value, as in RFC 8187. */
    private static final String ENCODED_PREFIX = "UTF-8''";

    private static final int MAX_TEXT_LENGTH = 256;
    private static final int MAX_PATH_LENGTH = 1_024;
    private static final int MAX_MEMBER_COUNT = 64;

    /** Any other field is omitted, so a new or misspelled one cannot put a gift-card code or a credential into the log. */
    private static final List<String> RECORDED_FIELDS = List.of(
            "till",
            "sequence",
            "account",
            "to_account",
            "points",
            "amount",
            "gift_card_key",
            "reason",
            "quantity",
            "reverses",
            "effective_at",
            "name",
            "unit",
            "blocked",
            "allocation",
            "oversell_limit",
            "reset_oversell_limit",
            "state",
            "note",
            "force",
            "roaming_allowance_cap",
            "reclaim_policy",
            "found_limit",
            "store_memory_limit_bytes",
            "shard_memory_limit_bytes");

    private ActionEntries() {}

    /** Thread-safe. Throws a {@link Problem} for an invalid actor. The body of a bulk request is not parsed. */
    static ObjectNode describeRequest(String method, HttpRequest request, boolean isBulk) {
        String target = new String(request.getTarget().getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
        ObjectNode entry = Json.MAPPER
                .createObjectNode()
                .put("token", request.getCaller().tokenName())
                .put("actor", parseActor(request.getHeader(ACTOR_HEADER)))
                .put("method", method)
                .put("path", truncateText(target, MAX_PATH_LENGTH))
                .put("body_size_bytes", request.getBody().length);
        String idempotencyKey = request.getHeader("Idempotency-Key");
        if (idempotencyKey != null) {
            entry.put("idempotency_key", truncateText(idempotencyKey, MAX_TEXT_LENGTH));
        }
        return entry.set("fields", selectFields(parseJson(isBulk ? new byte[0] : request.getBody())));
    }

    static void addResult(ObjectNode entry, HttpResponse response) {
        entry.put("status", response.status());
        if (response.contentType().equals(HttpResponse.PROBLEM_JSON)) {
            entry.put("error", parseJson(response.body()).path("code").asString(null));
        }
    }

    private static ObjectNode selectFields(JsonNode body) {
        ObjectNode fields = Json.MAPPER.createObjectNode();
        for (String name : RECORDED_FIELDS) {
            JsonNode value = body.path(name);
            if (name.equals("gift_card_key")
                    && !(value.isString() && value.asString().startsWith("gc_"))) {
                // A client may have put the card's code here by mistake.
                continue;
            }
            if (value.isString()) {
                fields.put(name, truncateText(value.asString(), MAX_TEXT_LENGTH));
            } else if (!value.isMissingNode()) {
                fields.set(name, value);
            }
        }
        return fields;
    }

    /** Returns the scalar members of a JSON object, up to a syntax error. */
    private static JsonNode parseJson(byte[] body) {
        ObjectNode members = Json.MAPPER.createObjectNode();
        try (JsonParser json = Json.MAPPER.createParser(body)) {
            json.nextToken();
            for (String name = json.nextName();
                    name != null && members.size() < MAX_MEMBER_COUNT;
                    name = json.nextName()) {
                switch (json.nextToken()) {
                    case VALUE_STRING -> members.put(name, json.getString());
                    case VALUE_NUMBER_INT -> members.put(name, json.getLongValue());
                    case VALUE_TRUE, VALUE_FALSE -> members.put(name, json.getBooleanValue());
                    case VALUE_NULL -> members.putNull(name);
                    case null, default -> json.skipChildren();
                }
            }
        } catch (JacksonException _) {
            // The endpoint refuses this body.
        }
        return members;
    }

    /** {@code header} has one character for each byte. */
    private static @Nullable String parseActor(@Nullable String header) {
        if (header == null) {
            return null;
        }
        try {
            String bytes = header.startsWith(ENCODED_PREFIX)
                    ? URLDecoder.decode(
                            header.substring(ENCODED_PREFIX.length()).replace("+", "%2B"), StandardCharsets.ISO_8859_1)
                    : header;
            String actor = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes.getBytes(StandardCharsets.ISO_8859_1)))
                    .toString();
            if (!actor.isBlank()
                    && actor.length() <= MAX_TEXT_LENGTH
                    && actor.chars().noneMatch(Character::isISOControl)) {
                return actor;
            }
        } catch (CharacterCodingException | IllegalArgumentException _) {
            // Reported below, like a value that is too long.
        }
        throw Problem.ofInvalidField(
                ACTOR_HEADER, "must be 1 to " + MAX_TEXT_LENGTH + " characters of UTF-8, without control characters");
    }

    /** Replaces a surrogate that has no pair, which JSON consumers reject. */
    private static String truncateText(String text, int maxLength) {
        return new String(
                text.substring(0, Math.min(text.length(), maxLength)).getBytes(StandardCharsets.UTF_8),
                StandardCharsets.UTF_8);
    }
}
