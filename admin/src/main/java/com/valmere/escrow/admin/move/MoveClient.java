package com.valmere.escrow.admin.move;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.admin.api.HttpClients;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.MovePlan;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.deployment.Secrets;
import com.valmere.escrow.admin.deployment.TokenName;
import com.valmere.escrow.node.move.MoveRequests;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends the requests of one move to the processes that take part in it, and repeats each until a timeout. */
final class MoveClient implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
    private static final String COPY_PATH = "/internal/move/copy";

    private final MovePlan plan;
    private final HttpClient httpClient;
    private final String token;
    private final Duration timeout;
    private final Consumer<String> output;
    private String lastError = "";

    MoveClient(DeploymentDirectory directory, MovePlan plan, Duration timeout, Consumer<String> output)
            throws IOException {
        this.plan = plan;
        this.timeout = timeout;
        this.output = output;
        Secrets secrets = directory.readSecrets();
        Map<NodeId, Integer> minGenerations = new HashMap<>(secrets.generations());
        minGenerations.put(plan.getNode(), plan.sourceGeneration());
        this.httpClient = HttpClients.createTrusting(directory.getAuthorityCertificatesFile(), minGenerations);
        this.token = secrets.getToken(TokenName.ADMIN);
    }

    /** Makes one attempt, and returns the response if it is 2xx. */
    private Optional<ApiResponse> tryRequest(NodePlacement node, String method, String path, @Nullable Object body) {
        try {
            ApiResponse response = new ApiClient(httpClient, List.of(node.getUrl()), token)
                    .sendOnce(method, path, body, REQUEST_TIMEOUT);
            lastError = response.toString();
            if (!response.isRetryable() && !(response.status() == 409 && path.equals(COPY_PATH))) {
                response.requireSuccess();
            }
            return Optional.of(response).filter(ApiResponse::isSuccess);
        } catch (IOException e) {
            lastError = node.getUrl() + ": " + e;
            return Optional.empty();
        }
    }

    ApiResponse sendRequest(NodePlacement node, String method, String path, @Nullable Object body) {
        AtomicReference<Optional<ApiResponse>> response = new AtomicReference<>(Optional.empty());
        waitUntil(describeNode(node) + " has not answered", () -> {
            response.set(tryRequest(node, method, path, body));
            return Objects.requireNonNull(response.get()).isPresent();
        });
        return Objects.requireNonNull(response.get()).orElseThrow();
    }

    /** Makes one attempt at a process that may be gone, and whose address another one may have by now. */
    void offerRequest(NodePlacement node, String method, String path, Object body) {
        try {
            tryRequest(node, method, path, body);
        } catch (CommandException e) {
            output.accept("Skipped " + describeNode(node) + ": " + e.getMessage());
        }
    }

    /** Returns once all of {@code nodes} are ready in one round of probes, and whether that took more than the first round. */
    boolean waitUntilReady(List<NodePlacement> nodes) {
        BooleanSupplier areAllReady = () -> nodes.stream()
                .allMatch(node -> tryRequest(node, "GET", "/readyz", null).isPresent());
        if (areAllReady.getAsBoolean()) {
            return false;
        }
        String names = nodes.stream().map(MoveClient::describeNode).collect(Collectors.joining(", "));
        output.accept("Waiting for " + names + " to be ready.");
        waitUntil("not all of " + names + " have become ready", areAllReady);
        return true;
    }

    MoveRequests.Status readStandbyStatus() {
        MoveRequests.Status status = parseStatus(sendRequest(plan.target(), "GET", COPY_PATH, null));
        if (status.generation() != plan.generation()) {
            throw new CommandException(describeNode(plan.target()) + " runs from the files of an earlier move."
                    + " Export and install its files again, restart it, and repeat this command.");
        }
        return status;
    }

    /** Returns when the standby has finished a copy that began after this call. A copy that makes progress has no timeout. */
    MoveRequests.Status copyDirectory(MoveRequests.Copy parameters) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            long previousBytes = waitForIdleStandby().copiedBytes();
            String copyId = parseStatus(sendRequest(plan.target(), "POST", COPY_PATH, parameters))
                    .copyId();
            MoveRequests.Status status = waitForIdleStandby();
            boolean isSameCopy = status.copyId().equals(copyId);
            if (isSameCopy && status.error() == null && (status.isSourceRetired() || !parameters.isFinal())) {
                return status;
            }
            if (status.error() != null && !status.isRetryable()) {
                throw new CommandException(describeNode(plan.target()) + " cannot take over: " + status.error()
                        + ". Repeat this command after the repair, or end the move with --cancel.");
            }
            if (status.copiedBytes() != previousBytes) {
                deadlineNanos = System.nanoTime() + timeout.toNanos();
            } else if (System.nanoTime() - deadlineNanos > 0) {
                throw new CommandException(describeNode(plan.target()) + " cannot copy from "
                        + plan.source().getPeerAddress() + ": " + status.error()
                        + ". Repeat this command once that process runs, or add --lost if it never will.");
            }
            Polling.sleep(Duration.ofMillis(200));
        }
    }

    private MoveRequests.Status waitForIdleStandby() {
        while (!Polling.waitUntil(PROGRESS_INTERVAL, () -> !readStandbyStatus().isRunning())) {
            output.accept("Copied " + (readStandbyStatus().copiedBytes() >> 20) + " MiB so far.");
        }
        return readStandbyStatus();
    }

    private void waitUntil(String failure, BooleanSupplier condition) {
        if (!Polling.waitUntil(timeout, condition)) {
            throw new CommandException(failure + " within " + timeout.toSeconds()
                    + " s. Repeat this command to continue. Last error: " + lastError);
        }
    }

    private static MoveRequests.Status parseStatus(ApiResponse response) {
        return Json.MAPPER.readValue(response.body(), MoveRequests.Status.class);
    }

    private static String describeNode(NodePlacement node) {
        return node.id() + " on " + node.advertisedHost();
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}
