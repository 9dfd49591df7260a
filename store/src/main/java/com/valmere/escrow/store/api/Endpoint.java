package com.valmere.escrow.store.api;

import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes.Access;
import com.valmere.escrow.store.leader.Leader;
import com.valmere.escrow.store.wire.Attempt;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An endpoint that only the leader can serve. {@code pathTemplate} identifies it in a forwarded call. */
record Endpoint(
        String method,
        String pathTemplate,
        Access access,
        List<String> parameterNames,
        @Nullable OperationType writeType,
        Handler handler) {
    Endpoint(String method, String pathTemplate, Access access, List<String> parameterNames, Handler handler) {
        this(method, pathTemplate, access, parameterNames, null, handler);
    }

    /** A request to an endpoint. {@code origin} is the node that the till reached. {@code attempt} is the parsed body of a write, if it was parsed early. */
    record Call(
            Endpoint endpoint,
            List<String> parameters,
            byte[] body,
            @Nullable Attempt attempt,
            NodeId origin,
            int sizeBytes) {
        Call(Endpoint endpoint, List<String> parameters, byte[] body, @Nullable Attempt attempt, NodeId origin) {
            this(
                    endpoint,
                    parameters,
                    body,
                    attempt,
                    origin,
                    body.length + (attempt == null ? 0 : attempt.getSerializedSize()));
        }
    }

    /** Runs on the leader's event loop. Serving a call twice is safe. */
    interface Handler {
        CompletableFuture<HttpResponse> serveCall(Leader leader, Call call);
    }
}
