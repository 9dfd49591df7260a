package com.valmere.escrow.store.api;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An endpoint that only the leader can serve. {@code pathTemplate} identifies it in a forwarded call. */
record Endpoint(String method, String pathTemplate, List<String> parameterNames, Handler handler) {
    /** A request to an endpoint. {@code origin} is the node that the till reached. */
    record Call(Endpoint endpoint, List<String> parameters, byte[] body, NodeId origin) {}

    /** Runs on the leader's event loop. Serving a call twice is safe. */
    interface Handler {
        CompletableFuture<HttpResponse> serveCall(Leader leader, Call call);
    }
}
