package com.valmere.escrow.node;

import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.node.move.MoveSource;
import com.valmere.escrow.node.move.MoveTableService;
import com.valmere.escrow.node.move.ProcessRole;
import com.valmere.escrow.node.move.Standby;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.router.Router;
import com.valmere.escrow.transport.LocalDisk;
import com.valmere.escrow.transport.NettyEventLoop;
import com.valmere.escrow.transport.PrometheusMetrics;
import com.valmere.escrow.transport.http.HttpLimits;
import com.valmere.escrow.transport.http.HttpServer;
import com.valmere.escrow.transport.peer.PeerNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The process of a hub node that moves, as a standby or once it has retired. It runs no {@link Node}, and is never ready. */
final class InactiveProcess implements RunningProcess {
    private static final int BACKGROUND_THREAD_COUNT = 2;

    private final NodeConfig config;
    private final CredentialsFile credentials;
    private final DataDirectoryLock lock;
    private final NettyEventLoop loop;
    private final PrometheusMetrics metrics = new PrometheusMetrics();

    /** A client repeats a request at another node after 503, but would take 404 for the answer. */
    private final Router router = new Router(_ -> new Problem(
            503,
            "no_quorum",
            "this process is not part of its shard, because the node moves or has moved to another host"));

    private final PeerNetwork network;
    private volatile @Nullable Standby standby;

    InactiveProcess(NodeConfig config, BiConsumer<String, Throwable> haltHandler) throws IOException {
        this.config = config;
        credentials = new CredentialsFile(config.id(), Path.of(config.credentialsFile()));
        lock = new DataDirectoryLock(Path.of(config.dataDirectory()));
        loop = NettyEventLoop.createSecondaryLoop("node-loop", BACKGROUND_THREAD_COUNT, haltHandler);
        network = new PeerNetwork(config.id(), loop, Map.of(), credentials::getAuthenticator, metrics);
    }

    /** @param roleListener runs, on any thread, when the {@link ProcessRole} may have changed */
    void start(ProcessRole role, Runnable roleListener) throws IOException {
        Path dataDirectory = Path.of(config.dataDirectory());
        NodeContext context = new NodeContext(
                config.id(),
                config.settings().shardCount(),
                config.settings().timeouts(),
                loop,
                network,
                LocalDisk.open(dataDirectory),
                new SecureRandom(),
                metrics);
        MoveTableService moves =
                new MoveTableService(config, role, loop, network, credentials::getAuthenticator, roleListener);
        moves.start();
        int generation = credentials.getAuthenticator().getGeneration();
        if (role == ProcessRole.STANDBY) {
            Standby.markDirectory(dataDirectory, generation);
        }
        HttpServer httpServer = new HttpServer(loop, router, HttpLimits.HUB, credentials::getAuthenticator, metrics);
        CompletableFuture.runAsync(
                        () -> {
                            SystemEndpoints.register(router, () -> false, metrics);
                            ProcessMetrics.register(metrics, config, () -> false, credentials);
                            credentials.watchFile(loop, network::closeRevokedConnections);
                            moves.registerRoutes(router, loop);
                            if (role == ProcessRole.STANDBY) {
                                Standby started = new Standby(config, context, generation);
                                started.registerRoutes(router);
                                standby = started;
                            } else {
                                MoveSource source = new MoveSource(dataDirectory, role, roleListener);
                                source.serveStandby(context);
                                source.registerRoutes(router, loop);
                            }
                        },
                        loop)
                .join();
        boolean isTls = !config.httpListenAddress().isLoopback();
        List.of(
                        loop.getSockets().bind(config.peerListenAddress(), network::acceptConnection),
                        loop.getSockets()
                                .bind(
                                        config.httpListenAddress(),
                                        channel -> httpServer.acceptConnection(channel, isTls)))
                .forEach(listener -> listener.config().setAutoRead(true));
    }

    @Override
    public void prepareShutdown() {
        Optional.ofNullable(standby).ifPresent(Standby::stopCopy);
    }

    @Override
    public void close() throws IOException {
        loop.close();
        lock.close();
    }
}
