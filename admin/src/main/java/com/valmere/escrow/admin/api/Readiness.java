package com.valmere.escrow.admin.api;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.deployment.NodePlacement;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Waits for {@code /readyz}, which needs no token, and so works with a host's part of the deployment. */
public final class Readiness {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    private Readiness() {}

    /** Throws a {@link CommandException} that names the first of {@code nodes} that is not ready in time. */
    public static void waitUntilReady(List<NodePlacement> nodes, Path authorityFile, Duration timeout)
            throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        try (HttpClient client = HttpClients.createTrusting(authorityFile)) {
            for (NodePlacement node : nodes) {
                URI url = node.getUrl().resolve("/readyz");
                if (!Polling.waitUntil(
                        Duration.ofNanos(deadlineNanos - System.nanoTime()), () -> isReady(client, url))) {
                    throw new CommandException(node.id() + " is not ready at " + url + " after " + timeout.toSeconds()
                            + " s. Check its log, and that the other two nodes of its group run.");
                }
            }
        }
    }

    private static boolean isReady(HttpClient client, URI url) {
        HttpRequest request = HttpRequest.newBuilder(url).timeout(PROBE_TIMEOUT).build();
        try {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException _) {
            return false;
        } catch (InterruptedException e) {
            throw CommandException.ofInterruption(e);
        }
    }
}
