package com.valmere.escrow.runtime.router;

import com.valmere.escrow.protocol.json.InvalidRequestException;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.OverloadedException;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.net.URLDecoder;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Matches requests to endpoints, and turns failures into problem documents. {@link #findRoute} is thread-safe. */
public final class Router implements Routes {
    private static final Logger LOGGER = LoggerFactory.getLogger(Router.class);

    private record Route(
            String method,
            String pathTemplate,
            List<String> segments,
            Access access,
            List<String> queryParameters,
            Handler handler) {
        boolean matchesPath(String[] pathSegments) {
            if (pathSegments.length != segments.size()) {
                return false;
            }
            for (int i = 0; i < pathSegments.length; i++) {
                String segment = segments.get(i);
                if (segment.startsWith("{") ? pathSegments[i].isEmpty() : !segment.equals(pathSegments[i])) {
                    return false;
                }
            }
            return true;
        }
    }

    private final List<Route> routes = new CopyOnWriteArrayList<>();

    /** The last match of each path that has no parameters. */
    private final Map<String, Match> matchByPath = new ConcurrentHashMap<>();

    private final Function<String, Problem> unknownPathProblem;

    public Router() {
        this(path -> new Problem(404, "unknown_path", "this node has no endpoint " + path));
    }

    /** @param unknownPathProblem returns the answer to a path that no endpoint serves */
    public Router(Function<String, Problem> unknownPathProblem) {
        this.unknownPathProblem = unknownPathProblem;
    }

    @Override
    public void add(String method, String pathTemplate, Access access, List<String> queryParameters, Handler handler) {
        routes.add(new Route(
                method, pathTemplate, List.of(pathTemplate.split("/", -1)), access, queryParameters, handler));
    }

    /**
     * Finds the first endpoint, in order of registration, that serves a request.
     *
     * @param target the percent-encoded path, with its query string if any
     * @throws Problem with status 404 or 405 if there is none
     */
    public Match findRoute(String method, String target) {
        Match match = matchByPath.get(target);
        if (match == null || !match.route.method().equals(method)) {
            match = searchRoutes(method, target);
            if (match.getPathTemplate().equals(target)) {
                matchByPath.put(target, match);
            }
        }
        return match;
    }

    private Match searchRoutes(String method, String target) {
        int queryStart = target.indexOf('?');
        String path = queryStart < 0 ? target : target.substring(0, queryStart);
        String[] pathSegments = path.split("/", -1);
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            if (route.matchesPath(pathSegments)) {
                if (route.method().equals(method)) {
                    return new Match(
                            route, target, pathSegments, queryStart < 0 ? "" : target.substring(queryStart + 1));
                }
                allowedMethods.add(route.method());
            }
        }
        throw allowedMethods.isEmpty()
                ? unknownPathProblem.apply(path)
                : new Problem(405, "method_not_allowed", path + " accepts " + String.join(", ", allowedMethods))
                        .addHeader("Allow", String.join(", ", allowedMethods));
    }

    /** A request whose endpoint is known. */
    public static final class Match {
        private final Route route;
        private final String target;
        private final String[] pathSegments;
        private final String query;

        private Match(Route route, String target, String[] pathSegments, String query) {
            this.target = target;
            this.route = route;
            this.pathSegments = pathSegments;
            this.query = query;
        }

        public Access getAccess() {
            return route.access();
        }

        public String getPathTemplate() {
            return route.pathTemplate();
        }

        /** See {@link Handler#getExecutor}. */
        public @Nullable Executor getExecutor() {
            return route.handler().getExecutor();
        }

        /** Runs the handler. Call it on the node's event loop. The future never fails. */
        public CompletableFuture<HttpResponse> invoke(
                Caller caller,
                Function<String, @Nullable String> headerLookup,
                byte[] body,
                BooleanSupplier isAwaited) {
            return prepareCall(caller, headerLookup, body, isAwaited).get();
        }

        /** Splits {@link #invoke} in two. This part may run on any thread, and the result on the node's event loop. */
        public Supplier<CompletableFuture<HttpResponse>> prepareCall(
                Caller caller,
                Function<String, @Nullable String> headerLookup,
                byte[] body,
                BooleanSupplier isAwaited) {
            try {
                Request request = new Request(this, caller, parseQuery(), headerLookup, body, isAwaited);
                Handler handler = route.handler().prepareHandler(request);
                return () -> runHandler(handler, request);
            } catch (RuntimeException e) {
                return () -> CompletableFuture.completedFuture(describeFailure(e));
            }
        }

        /**
         * A client would mistake an ignored parameter for an applied filter. Public paths are exempt, because probes
         * and browsers add parameters.
         */
        private Map<String, String> parseQuery() {
            if (query.isEmpty()) {
                return Map.of();
            }
            Map<String, String> parameters = new HashMap<>();
            for (String pair : query.split("&", -1)) {
                String[] parts = pair.split("=", 2);
                String name = decode("query", parts[0]);
                if (route.queryParameters().contains(name)) {
                    if (parameters.put(name, parts.length == 1 ? "" : decode(name, parts[1])) != null) {
                        throw Problem.ofInvalidField(name, "appears twice in the query");
                    }
                } else if (!pair.isEmpty() && route.access() != Access.PUBLIC) {
                    String names =
                            route.queryParameters().isEmpty() ? "none" : String.join(", ", route.queryParameters());
                    throw Problem.ofInvalidField(
                            name, "is not a query parameter of this endpoint, which takes " + names);
                }
            }
            return parameters;
        }

        private CompletableFuture<HttpResponse> runHandler(Handler handler, Request request) {
            try {
                return handler.handleRequest(request).exceptionally(this::describeFailure);
            } catch (RuntimeException e) {
                return CompletableFuture.completedFuture(describeFailure(e));
            }
        }

        private HttpResponse describeFailure(Throwable failure) {
            return Router.describeFailure(route.method() + " " + route.pathTemplate(), failure);
        }
    }

    /** Returns the problem document for a handler's failure. {@code requestName} is for the node's log. */
    public static HttpResponse describeFailure(String requestName, Throwable failure) {
        return switch (Futures.unwrapFailure(failure)) {
            case Problem problem -> problem.toResponse();
            case InvalidRequestException e -> Problem.ofInvalidRequest(e).toResponse();
            case OverloadedException e ->
                Problem.ofOverload(String.valueOf(e.getMessage())).toResponse();
            case UnavailableException e -> new Problem(503, "no_quorum", String.valueOf(e.getMessage())).toResponse();
            default -> {
                LOGGER.error("{} failed", requestName, failure);
                yield new Problem(500, "internal_error", "the request failed; the node's log has the cause")
                        .toResponse();
            }
        };
    }

    private record Request(
            Match match,
            Caller caller,
            Map<String, String> queryParameters,
            Function<String, @Nullable String> headerLookup,
            byte[] body,
            BooleanSupplier isAwaited)
            implements HttpRequest {
        @Override
        public Caller getCaller() {
            return caller;
        }

        @Override
        public String getTarget() {
            return match.target;
        }

        @Override
        public String getPathParameter(String name) {
            int index = match.route.segments().indexOf("{" + name + "}");
            // A plus sign stands for a space only in a query string.
            return decode(name, match.pathSegments[index].replace("+", "%2B"));
        }

        @Override
        public @Nullable String getQueryParameter(String name) {
            return queryParameters.get(name);
        }

        @Override
        public @Nullable String getHeader(String name) {
            return headerLookup.apply(name);
        }

        @Override
        public byte[] getBody() {
            return body;
        }

        @Override
        public boolean isAbandoned() {
            return !isAwaited.getAsBoolean();
        }
    }

    /** {@code value} has one character for each byte of the request line. Those bytes, escaped or not, must be UTF-8. */
    private static String decode(String name, String value) {
        try {
            CharBuffer bytes = CharBuffer.wrap(URLDecoder.decode(value, StandardCharsets.ISO_8859_1));
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(StandardCharsets.ISO_8859_1.newEncoder().encode(bytes))
                    .toString();
        } catch (CharacterCodingException e) {
            throw Problem.ofInvalidField(name, "must be percent-encoded UTF-8");
        } catch (IllegalArgumentException e) {
            throw Problem.ofInvalidField(name, "has a malformed percent escape");
        }
    }
}
