package com.valmere.escrow.simulation;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.model.Promise;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Sends each request to random nodes until one gives a final answer, as the API asks clients to do. */
final class ApiClient {
    private static final int MAX_RETRY_DELAY_MS = 600;

    record Request(List<NodeId> nodes, String method, String target, Map<String, String> headers, Object body) {
        static Request ofGet(List<NodeId> nodes, String target) {
            return new Request(nodes, "GET", target, Map.of(), null);
        }

        static Request ofOperation(TillOperation operation) {
            List<NodeId> nodes = new ArrayList<>(getStoreNodes(operation.store));
            if (operation.isOrder() || operation.body.containsKey("replaces")) {
                nodes.addAll(NodeId.ofHub(1, 1).getGroupMembers());
            }
            return ofWrite(nodes, "POST", operation.type.path, operation.body);
        }

        /** A hub relays a request that is meant for a store. */
        String getTarget(NodeId node) {
            NodeId first = nodes.getFirst();
            return node.role() == first.role() ? target : target.replace("/v1/", "/v1/stores/" + first.group() + "/");
        }

        static Request ofWrite(List<NodeId> nodes, String method, String target, Object body) {
            return new Request(nodes, method, target, Map.of(), body);
        }
    }

    record Answer(int status, JsonNode body) {}

    private final Simulator simulator;
    private final RandomGenerator random;
    private final Predicate<NodeId> hasFaultyDisk;
    private final Map<Long, Request> openRequests = new LinkedHashMap<>();
    private long nextRequestId;

    /** Only a node that {@code hasFaultyDisk} may answer 500. */
    ApiClient(Simulator simulator, Predicate<NodeId> hasFaultyDisk) {
        this.hasFaultyDisk = hasFaultyDisk;
        this.simulator = simulator;
        this.random = simulator.createRandom();
    }

    static List<NodeId> getStoreNodes(int store) {
        return NodeId.ofStore(store, 1).getGroupMembers();
    }

    Collection<Request> getOpenRequests() {
        return openRequests.values();
    }

    /** Passes every final answer to {@code listener}: an attempt that timed out may still get one. */
    void send(Request request, Consumer<Answer> listener) {
        openRequests.put(nextRequestId, request);
        sendAttempt(nextRequestId++, listener);
    }

    void sendExpectingSuccess(Request request, Consumer<JsonNode> bodyListener) {
        send(request, answer -> {
            Promise.P1.check(answer.status() / 100 == 2, "%s got %s", request, answer);
            bodyListener.accept(answer.body());
        });
    }

    /** Runs the world until the request succeeds, and returns the body. */
    JsonNode await(Request request) {
        Answer answer = awaitAnswer(request);
        if (answer.status() / 100 != 2) {
            throw new AssertionError(request + " got " + answer);
        }
        return answer.body();
    }

    CompletableFuture<Answer> sendRequest(Request request) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        send(request, answer::complete);
        return answer;
    }

    Answer awaitAnswer(Request request) {
        CompletableFuture<Answer> answer = sendRequest(request);
        Promise.P5.check(simulator.tryRunUntil(answer::isDone, 60_000), "%s has no answer after 60 s", request);
        return answer.join();
    }

    /** Runs the world until an audit that {@code coordinator} runs is over, and returns each hub's result. */
    JsonNode runAudit(NodeId coordinator, String query) {
        Request request = Request.ofWrite(List.of(coordinator), "PUT", "/v1/audits/" + nextRequestId + query, null);
        JsonNode state;
        do {
            state = await(request);
        } while (state.required("is_running").asBoolean());
        return state.required("hubs");
    }

    private void sendAttempt(long requestId, Consumer<Answer> listener) {
        Request request = openRequests.get(requestId);
        if (request == null) {
            return;
        }
        NodeId node = request.nodes().get(random.nextInt(request.nodes().size()));
        byte[] body = request.body() == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(request.body());
        Runnable retry = () -> sendAttempt(requestId, listener);
        long timeoutMs = random.nextLong(200, 4_000);
        long timeoutDeadlineMs = simulator.getTimeMs() + timeoutMs;
        EventLoop.Timer timeout = simulator.schedule(timeoutMs, retry);
        simulator
                .getHost(node)
                .sendRequest(request.method(), request.getTarget(node), request.headers(), body)
                // A separate event, because the future would swallow the listener's AssertionError.
                .whenComplete((response, _) -> simulator.schedule(0, () -> {
                    if (response != null && isFinal(node, request, response)) {
                        openRequests.remove(requestId);
                        listener.accept(new Answer(response.status(), Json.MAPPER.readTree(response.body())));
                    } else if (simulator.getTimeMs() < timeoutDeadlineMs) {
                        timeout.cancel();
                        simulator.schedule(random.nextInt(1, MAX_RETRY_DELAY_MS), retry);
                    }
                }));
    }

    private boolean isFinal(NodeId node, Request request, HttpResponse response) {
        if (response.status() == 500 && !hasFaultyDisk.test(node)) {
            throw new AssertionError(node + " failed internally on " + request);
        }
        // The relay does not know a store that has yet to open, and the store itself answers 503 until then.
        boolean isUnknownStore =
                response.status() == 404 && !request.getTarget(node).equals(request.target());
        return !isUnknownStore && response.status() != 429 && response.status() < 500;
    }
}
