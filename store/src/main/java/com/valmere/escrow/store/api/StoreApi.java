package com.valmere.escrow.store.api;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.json.InvalidRequestException;
import com.valmere.escrow.protocol.wire.RelayRequest;
import com.valmere.escrow.protocol.wire.RelayResponse;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.http.Routes.Access;
import com.valmere.escrow.store.leader.AttemptParser;
import com.valmere.escrow.store.leader.Leader;
import com.valmere.escrow.store.leader.NewRequestException;
import com.valmere.escrow.store.leader.Responses;
import com.valmere.escrow.store.link.Leases;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.PendingDeliveries;
import com.valmere.escrow.store.state.StoreStateMachine;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.DiscardScope;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The endpoints of the store API. Any node takes a request, and the leader serves it. */
public final class StoreApi {
    private static final Endpoint GET_OUTCOME = new Endpoint(
            "GET",
            "/v1/operations/{till}/{sequence}",
            Access.READ,
            List.of("till", "sequence"),
            (leader, call) -> leader.getReads()
                    .getOutcome(call.parameters().get(0), call.parameters().get(1)));

    private static final Endpoint LIST_PENDING_LINES = new Endpoint(
            "GET",
            "/v1/pending-deliveries",
            Access.READ,
            List.of(),
            (leader, _) -> leader.getReads().listPendingDeliveries().thenApply(StoreApi::addEntityTag));

    /** The body of its call is the {@link DiscardScope} from {@link #dispatchDiscard}. */
    private static final Endpoint DISCARD_PENDING_LINES = new Endpoint(
            "DELETE",
            "/v1/pending-deliveries/{sku}",
            Access.STOCK,
            List.of("sku"),
            (leader, call) -> leader.getWrites()
                    .discardPendingLines(call.parameters().getFirst(), call.body())
                    .thenCompose(_ -> leader.getReads().listPendingDeliveries())
                    .thenApply(StoreApi::addEntityTag));

    private final class EndpointHandler implements Routes.Handler {
        private final Endpoint endpoint;

        EndpointHandler(Endpoint endpoint) {
            this.endpoint = endpoint;
        }

        @Override
        public Routes.Handler prepareHandler(HttpRequest request) {
            List<String> names = endpoint.parameterNames();
            List<String> parameters = names.isEmpty()
                    ? names
                    : names.stream().map(request::getPathParameter).toList();
            if (endpoint.equals(DISCARD_PENDING_LINES)) {
                return received -> dispatchDiscard(parameters, received);
            }
            OperationType type = endpoint.writeType();
            Attempt attempt;
            try {
                attempt = type == null
                        ? null
                        : parser.parseEarly(stateMachine.findState(), type, request.getBody(), request.getCaller());
            } catch (NewRequestException e) {
                return received -> dispatchIfRetry(requireNonNull(type), received.getBody(), e);
            }
            Endpoint.Call call = new Endpoint.Call(endpoint, parameters, request.getBody(), attempt, context.id());
            return _ -> dispatcher.dispatchCall(call);
        }

        @Override
        public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
            return prepareHandler(request).handleRequest(request);
        }
    }

    private final NodeContext context;
    private final StoreStateMachine stateMachine;
    private final AttemptParser parser;
    private final List<Endpoint> endpoints;
    private final Dispatcher dispatcher;

    public StoreApi(
            NodeContext context,
            Replica<?> replica,
            StoreStateMachine stateMachine,
            Leases leases,
            AttemptParser parser) {
        this.parser = parser;
        this.stateMachine = stateMachine;
        this.context = context;
        this.endpoints = createEndpoints();
        this.dispatcher = new Dispatcher(context, replica, leases, endpoints);
        new Rpc<>(context, Channel.STORE_RELAY, RelayRequest.parser(), RelayResponse.parser())
                .serve((_, request) -> serveRelayedWrite(request));
    }

    public void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/rules", Access.READ, _ -> CompletableFuture.completedFuture(Responses.listRules()));
        for (Endpoint endpoint : endpoints) {
            // A store shares some reads with the hub API, and its own are always current.
            List<String> queryParameters = endpoint.method().equals("GET") ? List.of("consistency") : List.of();
            routes.add(
                    endpoint.method(),
                    endpoint.pathTemplate(),
                    endpoint.access(),
                    queryParameters,
                    new EndpointHandler(endpoint));
        }
    }

    /** Called on each change of leadership, with this node's new term if it leads. */
    public void handleLeadershipChange(@Nullable Leader leader) {
        dispatcher.handleLeadershipChange(leader);
    }

    public void sendLeaseNotices() {
        dispatcher.sendLeaseNotices();
    }

    /** Sends {@code attempt} to the leader, like the request of a till. */
    public CompletableFuture<HttpResponse> dispatchAttempt(Attempt attempt) {
        return dispatchWrite(RequestCodec.getType(attempt.getRequest()), new byte[0], attempt);
    }

    /** Serves a write that a hub has relayed. */
    private CompletableFuture<RelayResponse> serveRelayedWrite(RelayRequest request) {
        OperationType type = request.getIsVoid() ? OperationType.VOID : OperationType.SALE;
        return dispatchRelayedWrite(type, request)
                .thenApply(response -> RelayResponse.newBuilder()
                        .setStatus(response.status())
                        .setBody(ByteString.copyFrom(response.body()))
                        .putAllHeaders(new TreeMap<>(response.headers()))
                        .build());
    }

    private CompletableFuture<HttpResponse> dispatchRelayedWrite(OperationType type, RelayRequest request) {
        byte[] body = request.getBody().toByteArray();
        Caller caller = new Caller(
                "relay", request.getHasStockScope() ? Set.of(Access.STOCK) : Set.of(), request.getMaxPoints());
        try {
            return dispatchWrite(type, body, parser.parseEarly(stateMachine.findState(), type, body, caller));
        } catch (InvalidRequestException e) {
            return CompletableFuture.completedFuture(Problem.ofInvalidRequest(e).toResponse());
        } catch (NewRequestException e) {
            return dispatchIfRetry(type, body, e);
        }
    }

    /** An earlier release, or a token with a higher limit or another scope, may have recorded the request. The leader then answers by its identity alone. */
    private CompletableFuture<HttpResponse> dispatchIfRetry(
            OperationType type, byte[] body, NewRequestException rejection) {
        Identity identity = rejection.getIdentity();
        List<String> parameters = List.of(identity.till(), Long.toString(identity.sequence()));
        return dispatcher
                .dispatchCall(new Endpoint.Call(GET_OUTCOME, parameters, new byte[0], null, context.id()))
                .thenCompose(response -> switch (response.status()) {
                    case 200 -> dispatchWrite(type, body, null);
                    case 404 -> CompletableFuture.completedFuture(rejection.toResponse());
                    default -> CompletableFuture.completedFuture(response);
                });
    }

    private CompletableFuture<HttpResponse> dispatchWrite(OperationType type, byte[] body, @Nullable Attempt attempt) {
        Endpoint endpoint = endpoints.stream()
                .filter(candidate -> candidate.writeType() == type)
                .findFirst()
                .orElseThrow();
        return dispatcher.dispatchCall(new Endpoint.Call(endpoint, List.of(), body, attempt, context.id()));
    }

    /**
     * A discard has no identity, so it is limited to the deliveries that were pending while its client was connected. A
     * repeated or delayed call therefore drops no later line. Only {@code If-Match} covers a delay outside the store.
     */
    private CompletableFuture<HttpResponse> dispatchDiscard(List<String> parameters, HttpRequest request) {
        Endpoint.Call read = new Endpoint.Call(LIST_PENDING_LINES, List.of(), new byte[0], null, context.id());
        return dispatcher.dispatchCall(read).thenCompose(response -> {
            if (response.status() != 200) {
                return CompletableFuture.completedFuture(response);
            }
            if (request.isAbandoned()) {
                throw new Problem(503, "outcome_unknown", "the client closed the connection");
            }
            String expectedTag = request.getHeader("If-Match");
            if (expectedTag != null && !expectedTag.equals(computeEntityTag(response))) {
                throw new Problem(
                        412,
                        "version_mismatch",
                        "If-Match is not the current ETag of /v1/pending-deliveries; read it again");
            }
            DiscardScope.Builder scope = DiscardScope.newBuilder();
            for (JsonNode line : Json.MAPPER.readTree(response.body()).required("pending_lines")) {
                scope.addIdentityHashes(PendingDeliveries.hashIdentity(
                        line.required("till").asString(),
                        line.required("sequence").asLong()));
            }
            return dispatcher.dispatchCall(new Endpoint.Call(
                    DISCARD_PENDING_LINES, parameters, scope.build().toByteArray(), null, context.id()));
        });
    }

    private static HttpResponse addEntityTag(HttpResponse pendingLines) {
        return pendingLines.withHeader("ETag", computeEntityTag(pendingLines));
    }

    /** Each listed line names its delivery, so a list with a later line never has an earlier tag. */
    private static String computeEntityTag(HttpResponse pendingLines) {
        String body = new String(pendingLines.body(), StandardCharsets.UTF_8);
        return "\"" + Long.toUnsignedString(new Fingerprint().addText(body).getValue()) + "\"";
    }

    private static List<Endpoint> createEndpoints() {
        List<Endpoint> endpoints = new ArrayList<>();
        for (OperationType type : OperationType.values()) {
            endpoints.add(new Endpoint(
                    "POST",
                    type.getPath(),
                    getScope(type),
                    List.of(),
                    type,
                    (leader, call) -> leader.getWrites().serveWrite(type, call.body(), call.attempt())));
        }
        endpoints.add(createPost(
                "/v1/prefetch",
                Access.TILL,
                (leader, call) -> leader.getWrites().servePrefetch(call.body())));
        endpoints.add(createPost(
                "/v1/gift-cards/lookup",
                Access.READ,
                (leader, call) -> leader.getReads().lookUpGiftCard(call.body())));
        endpoints.add(GET_OUTCOME);
        endpoints.add(new Endpoint(
                "GET",
                "/v1/tills/{till}",
                Access.READ,
                List.of("till"),
                (leader, call) -> leader.getReads().getTill(call.parameters().getFirst())));
        endpoints.add(new Endpoint(
                "GET",
                "/v1/items/{sku}",
                Access.READ,
                List.of("sku"),
                (leader, call) -> leader.getReads().getItem(call.parameters().getFirst())));
        endpoints.add(new Endpoint(
                "GET",
                "/v1/accounts/{account}",
                Access.READ,
                List.of("account"),
                (leader, call) -> leader.getReads().getAccount(call.parameters().getFirst())));
        endpoints.add(new Endpoint(
                "GET",
                "/v1/status",
                Access.READ,
                List.of(),
                (leader, call) -> leader.getReads().getStatus(call.origin())));
        endpoints.add(new Endpoint(
                "GET",
                "/v1/orders",
                Access.READ,
                List.of(),
                (leader, _) -> leader.getReads().listOpenOrders()));
        endpoints.add(LIST_PENDING_LINES);
        endpoints.add(DISCARD_PENDING_LINES);
        endpoints.add(new Endpoint(
                "GET",
                "/v1/blocked-items",
                Access.READ,
                List.of(),
                (leader, _) -> leader.getReads().listBlockedItems()));
        return endpoints;
    }

    private static Access getScope(OperationType type) {
        return switch (type) {
            case SALE, VOID, RETURN, ACCOUNT_SIGNUP, GIFT_CARD_ISSUE -> Access.TILL;
            case DELIVERY, WRITE_OFF, COUNT, ITEM_BLOCK -> Access.STOCK;
            case SUPPLIER_CHARGE -> Access.CHARGES_OR_STOCK;
            case POINT_ADJUSTMENT, ACCOUNT_BLOCK -> Access.POINTS;
            case GIFT_CARD_LOAD, GIFT_CARD_TRANSFER, GIFT_CARD_BLOCK -> Access.GIFT_CARDS;
        };
    }

    private static Endpoint createPost(String path, Access access, Endpoint.Handler handler) {
        return new Endpoint("POST", path, access, List.of(), handler);
    }
}
