package com.valmere.escrow.simulator;

import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.router.Router;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.net.ConnectException;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Calls one process's HTTP handlers. A response reaches the client in an event of its own, outside the node. */
final class SimulatedHttpServer {
    /** The simulation has no tokens. A request has every scope, unless this header names its only one. */
    private static final String SCOPE_HEADER = "Scope";

    private final Simulator simulator;
    private final NodeId id;
    private final EventLoop loop;
    private final Router router = new Router();
    private final ReferenceLinkedOpenHashSet<CompletableFuture<HttpResponse>> openResponses =
            new ReferenceLinkedOpenHashSet<>();

    SimulatedHttpServer(Simulator simulator, NodeId id, EventLoop loop) {
        this.simulator = simulator;
        this.id = id;
        this.loop = loop;
    }

    static ConnectException createConnectionFailure(NodeId id) {
        return new ConnectException(id + " is down");
    }

    Routes getRoutes() {
        return router;
    }

    CompletableFuture<HttpResponse> handleRequest(
            String method, String target, Map<String, String> headers, byte[] body) {
        Map<String, String> caseInsensitiveHeaders = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        caseInsensitiveHeaders.putAll(headers);
        CompletableFuture<HttpResponse> result = new CompletableFuture<>();
        openResponses.add(result);
        loop.execute(() -> {
            try {
                Caller caller = createCaller(caseInsensitiveHeaders.get(SCOPE_HEADER));
                Router.Match match = router.findRoute(method, target);
                caller.requireAccess(match.getAccess());
                match.invoke(caller, caseInsensitiveHeaders::get, body, () -> !result.isCancelled())
                        .thenAccept(response -> respond(result, response));
            } catch (Problem problem) {
                respond(result, problem.toResponse());
            }
        });
        return result;
    }

    private static Caller createCaller(@Nullable String scope) {
        Set<Routes.Access> scopes = scope == null
                ? EnumSet.allOf(Routes.Access.class)
                : EnumSet.of(Routes.Access.valueOf(scope.toUpperCase(Locale.ROOT)));
        return new Caller("simulation", scopes, Limits.MAX_QUANTITY);
    }

    void stop() {
        for (CompletableFuture<HttpResponse> result : openResponses) {
            simulator.schedule(0, () -> result.completeExceptionally(createConnectionFailure(id)));
        }
        openResponses.clear();
    }

    private void respond(CompletableFuture<HttpResponse> result, HttpResponse response) {
        if (openResponses.remove(result)) {
            simulator.schedule(0, () -> result.complete(response));
        }
    }
}
