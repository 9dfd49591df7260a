package com.valmere.escrow.cluster.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import com.valmere.escrow.cluster.api.DeploymentClient;
import com.valmere.escrow.cluster.config.ChainSettings;
import com.valmere.escrow.cluster.config.Deployment;
import com.valmere.escrow.cluster.config.DeploymentDirectory;
import com.valmere.escrow.cluster.config.NodePlacement;
import com.valmere.escrow.cluster.local.PortReservation;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import com.valmere.escrow.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreResyncTest {
    private static final int RUNNING_STORE = 1;
    private static final int STOPPED_STORE = 2;

    @AutoClose
    private final PortReservation ports = PortReservation.reservePorts(2);

    @Test
    void aStoreInAnElectionIsReachableAndAStoppedOneIsNot(@TempDir Path root) throws IOException {
        DeploymentDirectory directory = new DeploymentDirectory(root);
        directory.create(new Deployment(
                new ChainSettings(1, 2, Timeouts.DEFAULT, null, null),
                Stream.of(NodeId.ofHub(1, 1), NodeId.ofStore(RUNNING_STORE, 1), NodeId.ofStore(STOPPED_STORE, 1))
                        .flatMap(member -> member.getGroupMembers().stream())
                        .map(this::createPlacement)
                        .toList()));
        HttpServer server = startStoreInElection();

        try (DeploymentClient client = new DeploymentClient(directory)) {
            assertThat(StoreResync.listUnreachableStores(client, List.of(RUNNING_STORE, STOPPED_STORE)))
                    .containsExactly(STOPPED_STORE);
        } finally {
            server.stop(0);
        }
    }

    private NodePlacement createPlacement(NodeId node) {
        int port = ports.getBasePort() + (node.group() == RUNNING_STORE ? 0 : 1);
        return NodePlacement.ofHost(node, node.replica(), Address.LOOPBACK_HOST, port, port);
    }

    /** Answers 503 to as many status requests as the store has nodes. */
    private HttpServer startStoreInElection() throws IOException {
        AtomicInteger statusRequestCount = new AtomicInteger();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getBasePort()), 0);
        server.createContext("/", exchange -> {
            boolean needsLeader = exchange.getRequestURI().getPath().equals("/v1/status");
            boolean isUnavailable = needsLeader && statusRequestCount.incrementAndGet() <= NodeId.REPLICA_COUNT;
            exchange.sendResponseHeaders(isUnavailable ? 503 : 200, -1);
            exchange.close();
        });
        server.start();
        return server;
    }
}
