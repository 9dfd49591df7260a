package com.valmere.escrow.node.move;

import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Problem;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The bodies of the HTTP requests with which {@code escrow shard move} controls the two processes of a hub node. */
public final class MoveRequests {
    /**
     * @param isFinal whether the standby first makes the source retire, and so gets its last state
     * @param checksRepository whether the standby first verifies that it reaches the backup repository
     */
    public record Copy(boolean isFinal, boolean checksRepository) {}

    public record Cancel(int generation) {}

    /**
     * The state of a standby's last copy.
     *
     * @param copyId empty before the process's first copy
     * @param isRetryable whether {@code error} is only the lack of an answer from the source
     */
    public record Status(
            int generation,
            String copyId,
            boolean isRunning,
            boolean isSourceRetired,
            long copiedBytes,
            @Nullable String error,
            boolean isRetryable) {}

    private MoveRequests() {}

    static <T> T parseBody(HttpRequest request, Class<T> type) {
        try {
            T body = Json.MAPPER.readValue(request.getBody(), type);
            if (body != null) {
                return body;
            }
        } catch (JacksonException _) {
            // The problem below describes it.
        }
        throw Problem.ofInvalidField("body", "must be a JSON object with the fields of " + type.getSimpleName());
    }
}
