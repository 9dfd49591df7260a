package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats an HTTP call at each node in turn until {@code timeout}. A refusal throws a {@link CommandException}.
 *
 * @param timeoutByStore shorter timeouts for the calls to some stores, after which they throw {@link StoreTimeoutException}
 * @param failedHubNodes the hub nodes whose latest call failed, which are tried last
 */
record NodeCaller(
        NodeAccess access, Duration timeout, Map<Integer, Duration> timeoutByStore, Set<NodeId> failedHubNodes) {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    static final class StoreTimeoutException extends CommandException {
        private static final long serialVersionUID = 1;

        final transient List<NodeId> nodes;

        StoreTimeoutException(List<NodeId> nodes) {
            super("none of " + nodes + " answers.");
            this.nodes = nodes;
        }
    }

    NodeCaller(NodeAccess access, Duration timeout) {
        this(access, timeout, new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
    }

    NodeCaller withTimeout(Duration newTimeout) {
        return new NodeCaller(access, newTimeout, timeoutByStore, failedHubNodes);
    }

    <T> T callNodes(List<NodeId> nodes, String method, String target, @Nullable Object body, Class<T> type) {
        return parseBody(sendUntilAnswered(nodes, method, target, body), type);
    }

    /** Makes one attempt, and returns nothing unless it succeeds. */
    <T> Optional<T> probeNode(NodeId node, String target, Class<T> type) {
        return Optional.of(sendProbe(node, "GET", target))
                .filter(response -> response.status() == 200)
                .map(response -> parseBody(response, type));
    }

    /** Makes one attempt. A node that does not answer gives the status 503. */
    NodeAccess.Response sendProbe(NodeId node, String method, String target) {
        return sendOnce(node, method, target, null, PROBE_TIMEOUT);
    }

    /** Returns whether {@code condition} became true before the timeout. */
    boolean waitUntil(BooleanSupplier condition) {
        long deadlineMs = access.getMonotonicTimeMs() + timeout.toMillis();
        while (!condition.getAsBoolean()) {
            if (access.getMonotonicTimeMs() > deadlineMs) {
                return false;
            }
            access.sleep(RETRY_INTERVAL);
        }
        return true;
    }

    /** The tasks may run concurrently. */
    void runAll(Collection<Integer> stores, IntConsumer task) {
        access.mapAll(stores, store -> {
            task.accept(store);
            return store;
        });
    }

    NodeAccess.Response sendUntilAnswered(List<NodeId> nodes, String method, String target, @Nullable Object body) {
        return sendUntilAnswered(nodes, method, () -> target, body, _ -> false);
    }

    /** A 409 is repeated too, unless {@code isFinal}: a session has not expired yet, or has changed during the step. */
    NodeAccess.Response sendUntilAnswered(
            List<NodeId> nodes,
            String method,
            Supplier<String> targetSupplier,
            @Nullable Object body,
            Predicate<NodeAccess.Response> isFinal) {
        List<NodeId> rotation = new ArrayList<>(nodes);
        Set<NodeId> failedNodes = Set.copyOf(failedHubNodes);
        rotation.sort(Comparator.comparing(failedNodes::contains));
        String[] target = new String[1];
        NodeAccess.Response[] response = new NodeAccess.Response[1];
        NodeId firstNode = nodes.getFirst();
        Duration storeTimeout = firstNode.role() == NodeId.Role.STORE ? timeoutByStore.get(firstNode.group()) : null;
        long startTimeMs = access.getMonotonicTimeMs();
        boolean isAnswered = waitUntil(() -> {
            if (storeTimeout != null && access.getMonotonicTimeMs() - startTimeMs > storeTimeout.toMillis()) {
                throw new StoreTimeoutException(nodes);
            }
            NodeId node = rotation.getFirst();
            target[0] = targetSupplier.get();
            response[0] = sendOnce(
                    node,
                    method,
                    target[0],
                    body,
                    storeTimeout == null ? REQUEST_TIMEOUT : storeTimeout.dividedBy(nodes.size()));
            if (node.role() == NodeId.Role.HUB && HttpResponse.isRetryable(response[0].status())) {
                failedHubNodes.add(node);
            } else {
                failedHubNodes.remove(node);
            }
            Collections.rotate(rotation, -1);
            return isFinal.test(response[0])
                    || (!HttpResponse.isRetryable(response[0].status()) && response[0].status() != 409);
        });
        if (!isAnswered) {
            throw new CommandException(method + " " + target[0] + " did not succeed within " + timeout.toSeconds()
                    + " s: " + describeProblem(response[0]) + " Start the stopped nodes, and repeat the command.");
        }
        return response[0];
    }

    static <T> T parseBody(NodeAccess.Response response, Class<T> type) {
        if (response.status() / 100 != 2) {
            throw new CommandException(describeProblem(response));
        }
        return Json.MAPPER.treeToValue(response.body(), type);
    }

    /** A store of release 0.3.0 serves its logs under {@code /v1}, and an audit must read them during a rolling upgrade. */
    private NodeAccess.Response sendOnce(
            NodeId node, String method, String target, @Nullable Object body, Duration requestTimeout) {
        try {
            NodeAccess.Response response = access.sendRequest(node, method, target, body, requestTimeout);
            return node.role() == NodeId.Role.STORE
                            && response.body().path("code").asString("").equals("unknown_path")
                    ? access.sendRequest(node, method, target.replace("/internal/", "/v1/"), body, requestTimeout)
                    : response;
        } catch (IOException e) {
            return new NodeAccess.Response(
                    503, Json.MAPPER.valueToTree(Map.of("detail", node + " does not answer: " + e)));
        }
    }

    private static String describeProblem(NodeAccess.Response response) {
        return response.body().path("detail").asString("") + " (status " + response.status() + ").";
    }
}
