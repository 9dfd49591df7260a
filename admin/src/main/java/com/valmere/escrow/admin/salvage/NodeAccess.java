package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** All I/O of a {@link Salvage}, so that the simulation runs the real procedure. Calls block. */
public interface NodeAccess {
    record Response(int status, JsonNode body) {}

    int getShardCount();

    /** Makes one attempt, with the token that {@code node} needs. */
    Response sendRequest(NodeId node, String method, String target, @Nullable Object body, Duration timeout)
            throws IOException;

    long getMonotonicTimeMs();

    void sleep(Duration duration);

    /** Returns the results in the order of {@code inputs}. The tasks may run concurrently. */
    <T, R> List<R> mapAll(Collection<T> inputs, Function<T, R> task);
}
