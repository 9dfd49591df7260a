package com.valmere.escrow.bench.load;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The final answer to an operation. {@code body} is a receipt of the store API, or else a refusal. */
public record Outcome(boolean isAccepted, JsonNode body, boolean isReplayed, boolean hasWaitedForBorrow) {
    public long getPosition() {
        return body.required("position").longValue();
    }

    public String getMode() {
        return body.required("mode").stringValue();
    }

    /** Returns the reason of a refusal, or the code of an issued gift card. */
    public @Nullable String getCode() {
        return body.path("code").stringValue(null);
    }

    boolean isSameAnswerAs(Outcome other) {
        return isAccepted == other.isAccepted && body.equals(other.body);
    }
}
