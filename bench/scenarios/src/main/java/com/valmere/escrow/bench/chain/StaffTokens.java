package com.valmere.escrow.bench.chain;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NamedTokens;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.runtime.http.Routes.Access;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** A benchmark's named tokens: one for each store, with every scope. Thread-safe. */
final class StaffTokens {
    /** Long enough for an operator to copy the files to real hosts. */
    private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final DeploymentDirectory directory;
    private final String name = "bench-" + System.currentTimeMillis();
    private final Map<Integer, String> tokenByStore = new ConcurrentHashMap<>();

    StaffTokens(DeploymentDirectory directory) {
        this.directory = directory;
    }

    Optional<String> findToken(int store) {
        return Optional.ofNullable(tokenByStore.get(store));
    }

    /** Returns once every store node accepts its token. */
    void addTokens() throws IOException {
        List<String> scopes =
                Access.STORE_SCOPES.stream().map(Access::getScopeName).toList();
        try (DeploymentClient client = new DeploymentClient(directory)) {
            for (int store : client.getDeployment().getStores()) {
                tokenByStore.put(
                        store, new NamedTokens(directory).addToken(store, name, scopes, Caller.DEFAULT_MAX_POINTS));
            }
            long deadlineNs = System.nanoTime() + LOAD_TIMEOUT.toNanos();
            for (NodePlacement node : client.getDeployment().getNodes(NodeId.Role.STORE)) {
                ApiClient api = client.createNodeClient(node.id())
                        .withToken(findToken(node.id().group()).orElseThrow());
                while (!api.sendRequest("GET", "/v1/rules", null).isSuccess()) {
                    if (System.nanoTime() > deadlineNs) {
                        throw new IOException(node.id() + " did not load the token " + name
                                + ". Run 'escrow host export' and copy the files while this command waits.");
                    }
                    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                }
            }
        }
    }

    void revokeTokens() {
        try {
            for (int store : tokenByStore.keySet()) {
                new NamedTokens(directory).revokeToken(store, name);
            }
            tokenByStore.clear();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
