package com.valmere.escrow.protocol.json;

import com.valmere.escrow.protocol.Identifiers;
import com.valmere.escrow.protocol.Keys;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamContext;

/**
 * Reads typed values from one JSON document, without coercion. Each {@code read} method consumes the value at the
 * current token. It never skips a value, so nesting is bounded by the schema that the caller follows.
 */
public final class StrictJsonReader {
    private static final int MAX_ECHOED_NAME_LENGTH = 64;

    private final JsonParser parser;

    private StrictJsonReader(JsonParser parser) {
        this.parser = parser;
    }

    /** Runs {@code rootReader} at the first token of {@code body}, and checks that nothing follows the root value. */
    public static void readDocument(byte[] body, Consumer<StrictJsonReader> rootReader) {
        try (JsonParser parser = JsonStreams.FACTORY.createParser(ObjectReadContext.empty(), body)) {
            StrictJsonReader reader = new StrictJsonReader(parser);
            try {
                parser.nextToken();
                rootReader.accept(reader);
                if (parser.nextToken() != null) {
                    throw createSyntaxError("body", "has text after the JSON object");
                }
            } catch (JacksonException e) {
                // Jackson's message quotes the input, which may hold a gift-card code.
                long offset = parser.currentLocation().getByteOffset();
                throw createSyntaxError(reader.getPath(), "is not valid JSON at byte " + offset);
            }
        } catch (JacksonException e) {
            throw createSyntaxError("body", "is not in a valid encoding; use UTF-8");
        }
    }

    /** Calls {@code valueReader} at the value of each member. A null value counts as an absent member. */
    public void readObject(Schema schema, Consumer<Field> valueReader) {
        if (!parser.hasToken(JsonToken.START_OBJECT)) {
            throw createError("must be a JSON object");
        }
        long seenFields = 0;
        long missingFields = schema.getRequiredBits();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            Field field = Field.findByName(name);
            long bit = field == null ? 0 : schema.getBit(field);
            if (field == null || bit == 0) {
                throw createError("is not a known field; expected " + String.join(", ", schema.listNames(~0L)));
            }
            if ((seenFields & bit) != 0) {
                throw createError("appears twice");
            }
            seenFields |= bit;
            if (parser.nextToken() != JsonToken.VALUE_NULL || field.isNullable()) {
                missingFields &= ~bit;
                valueReader.accept(field);
            }
        }
        if (missingFields != 0) {
            String path = joinPath(
                    formatPath(parser.streamReadContext()),
                    schema.listNames(missingFields).getFirst());
            throw InvalidRequestException.ofField(path, "is required");
        }
    }

    /** Calls {@code elementReader} at each element. */
    public void readArray(Runnable elementReader) {
        if (!parser.hasToken(JsonToken.START_ARRAY)) {
            throw createError("must be an array");
        }
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            elementReader.run();
        }
    }

    boolean isAtInteger() {
        return parser.hasToken(JsonToken.VALUE_NUMBER_INT);
    }

    public long readInteger(long min, long max) {
        if (isAtInteger() && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
            long value = parser.getLongValue();
            if (value >= min && value <= max) {
                return value;
            }
        }
        throw createError("must be an integer from " + min + " to " + max);
    }

    public boolean isAtNull() {
        return parser.hasToken(JsonToken.VALUE_NULL);
    }

    public double readNumber(long min, long max) {
        if (parser.currentToken().isNumeric() && parser.getDoubleValue() >= min && parser.getDoubleValue() <= max) {
            return parser.getDoubleValue();
        }
        throw createError("must be a number from " + min + " to " + max);
    }

    /** Reads text that equals one of {@code choices}. */
    public String readChoice(String... choices) {
        if (parser.hasToken(JsonToken.VALUE_STRING) && Arrays.asList(choices).contains(parser.getString())) {
            return parser.getString();
        }
        throw createError("must be \"" + String.join("\" or \"", choices) + "\"");
    }

    public long readAccountKey() {
        String account = readText(1, Keys.MAX_ACCOUNT_LENGTH);
        if (!Keys.isValidAccount(account)) {
            throw createError("must contain only digits"
                    + Identifiers.findDefect(account).map(", but "::concat).orElse(""));
        }
        return Keys.ofAccount(account);
    }

    public long readGiftCardKey() {
        if (!parser.hasToken(JsonToken.VALUE_STRING) || !Keys.isValidGiftCardKey(parser.getString())) {
            throw createError("must be a card's key as the history shows it: gc_ and 16 hexadecimal digits");
        }
        return Keys.parseGiftCard(parser.getString());
    }

    public boolean readBoolean() {
        if (!parser.currentToken().isBoolean()) {
            throw createError("must be true or false");
        }
        return parser.getBooleanValue();
    }

    /** Reads text that survives a round trip through UTF-8 and is safe to log. */
    public String readText(int minLength, int maxLength) {
        String text = parser.hasToken(JsonToken.VALUE_STRING) ? parser.getString() : null;
        if (text == null || text.length() < minLength || text.length() > maxLength) {
            throw createError("must be text of " + minLength + " to " + maxLength + " characters");
        }
        for (int i = 0; i < text.length(); ) {
            int codePoint = text.codePointAt(i);
            boolean isLoneSurrogate = codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
            if (Character.isISOControl(codePoint) || isLoneSurrogate) {
                throw createError("must not contain a control character or an unpaired surrogate");
            }
            i += Character.charCount(codePoint);
        }
        return text;
    }

    /** Returns an error about the value at the current token. */
    public InvalidRequestException createError(String reason) {
        return InvalidRequestException.ofField(getPath(), reason);
    }

    private static InvalidRequestException createSyntaxError(String field, String reason) {
        return new InvalidRequestException(400, "malformed_json", field, reason);
    }

    private String getPath() {
        String path = formatPath(parser.streamReadContext());
        return path.isEmpty() ? "body" : path;
    }

    private static String formatPath(@Nullable TokenStreamContext context) {
        if (context == null || context.inRoot()) {
            return "";
        }
        String parentPath = formatPath(context.getParent());
        if (context.inArray()) {
            return context.hasCurrentIndex() ? parentPath + "[" + context.getCurrentIndex() + "]" : parentPath;
        }
        String name = context.currentName();
        return name == null
                ? parentPath
                : joinPath(parentPath, name.substring(0, Math.min(name.length(), MAX_ECHOED_NAME_LENGTH)));
    }

    private static String joinPath(String parentPath, String name) {
        return parentPath.isEmpty() ? name : parentPath + "." + name;
    }
}
