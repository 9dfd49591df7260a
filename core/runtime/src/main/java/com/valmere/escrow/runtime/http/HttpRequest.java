package com.valmere.escrow.runtime.http;

import org.jspecify.annotations.Nullable;

/** An authenticated request with its whole body. Parameters are percent-decoded. */
public interface HttpRequest {
    Caller getCaller();

    /** Returns the path and the query as the client sent them, with one character for each byte. */
    String getTarget();

    String getPathParameter(String name);

    @Nullable
    String getQueryParameter(String name);

    /** Returns the query parameter {@code name}, or {@code defaultValue} if it is absent. */
    default long getIntegerParameter(String name, long min, long max, long defaultValue) {
        String text = getQueryParameter(name);
        return text == null ? defaultValue : parseInteger(name, text, min, max);
    }

    /** Returns the query parameter {@code name}, or false if it is absent. */
    default boolean getBooleanParameter(String name) {
        String text = getQueryParameter(name);
        if (text != null && !text.equals("true") && !text.equals("false")) {
            throw Problem.ofInvalidField(name, "must be true or false");
        }
        return Boolean.parseBoolean(text);
    }

    /** @throws Problem that names the parameter, unless {@code text} is an integer in the range */
    static long parseInteger(String name, String text, long min, long max) {
        try {
            long value = Long.parseLong(text);
            if (value >= min && value <= max) {
                return value;
            }
        } catch (NumberFormatException _) {
            // Reported below, like a value out of range.
        }
        throw Problem.ofInvalidField(name, "must be an integer from " + min + " to " + max);
    }

    @Nullable
    String getHeader(String name);

    byte[] getBody();

    /** Returns whether the client has closed its connection, so that it no longer waits for the response. */
    boolean isAbandoned();
}
