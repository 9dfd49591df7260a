package com.valmere.escrow.node;

import com.valmere.escrow.hub.HubNode;
import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.outbox.Outbox;
import com.valmere.escrow.hub.statements.KeyValueStore;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.node.move.MoveSource;
import com.valmere.escrow.node.move.MoveTableService;
import com.valmere.escrow.node.move.ProcessRole;
import com.valmere.escrow.node.move.Standby;
import com.valmere.escrow.node.statements.RocksKeyValueStore;
import com.valmere.escrow.node.warmup.LeaderWarmUp;
import com.valmere.escrow.protocol.block.ColumnCodec;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.Node;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.actions.ActionBackup;
import com.valmere.escrow.runtime.actions.AdminActions;
import com.valmere.escrow.runtime.router.Router;
import com.valmere.escrow.store.StoreNode;
import com.valmere.escrow.transport.LocalDisk;
import com.valmere.escrow.transport.NettyEventLoop;
import com.valmere.escrow.transport.PrometheusMetrics;
import com.valmere.escrow.transport.http.HttpLimits;
import com.valmere.escrow.transport.http.HttpServer;
import com.valmere.escrow.transport.peer.NetworkBridge;
import com.valmere.escrow.transport.peer.PeerNetwork;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs one {@link Node} on the production runtime. Call its methods on another thread than the event loop's. */
public final class NodeProcess implements RunningProcess {
    private static final int STORE_BACKGROUND_THREAD_COUNT = 4;
    private static final int HUB_BACKGROUND_THREAD_COUNT = 16;
    private static final Duration HUNG_SYNC_AGE = Duration.ofSeconds(5);
    private static final long HANDOVER_TIMEOUT_MS = 3_000;

    /** A hub node also waits for the results of external actions, and writes a snapshot. */
    private static final long HUB_HANDOVER_TIMEOUT_MS = Outbox.SHUTDOWN_TIMEOUT_MS + 10_000;

    private static final long DRAIN_TIMEOUT_MS = 2_000;
    private static final long DRAIN_POLL_INTERVAL_MS = 10;

    private final NodeConfig config;
    private final boolean isTls;
    private final NettyEventLoop loop;

    /**
     * Carries the peer connections. At a store it is {@link #loop}, because a commit there cannot afford two hand-offs
     * between threads.
     */
    private final NettyEventLoop networkLoop;

    /** Runs a hub's archive. At a store it is {@link #loop}. */
    private final NettyEventLoop archiveLoop;

    /** Serves a hub's availability reads. At a store it is {@link #loop}. */
    private final NettyEventLoop availabilityLoop;

    private final DataDirectoryLock lock;
    private final CredentialsFile credentials;
    private final PrometheusMetrics metrics = new PrometheusMetrics();
    private final Router router = new Router();
    private final PeerNetwork network;
    private final HttpServer httpServer;
    private volatile @Nullable Node node;
    private volatile @Nullable RocksKeyValueStore statementEngine;
    private volatile boolean isShuttingDown;

    public NodeProcess(NodeConfig config, BiConsumer<String, Throwable> haltHandler) throws IOException {
        boolean isStore = config.id().role() == NodeId.Role.STORE;
        this.config = config;
        isTls = !config.httpListenAddress().isLoopback();
        credentials = new CredentialsFile(config.id(), Path.of(config.credentialsFile()));
        lock = new DataDirectoryLock(Path.of(config.dataDirectory()));
        try {
            Standby.discardIncompleteCopy(Path.of(config.dataDirectory()));
            DataFormatFile.requireCurrent(config);
        } catch (IOException e) {
            lock.close();
            throw e;
        }
        loop = new NettyEventLoop(isStore ? STORE_BACKGROUND_THREAD_COUNT : HUB_BACKGROUND_THREAD_COUNT, haltHandler);
        networkLoop = isStore ? loop : NettyEventLoop.createSecondaryLoop("node-network", 1, haltHandler);
        archiveLoop = isStore
                ? loop
                : NettyEventLoop.createSecondaryLoop("node-archive", HUB_BACKGROUND_THREAD_COUNT, haltHandler);
        availabilityLoop = isStore ? loop : NettyEventLoop.createSecondaryLoop("node-availability", 1, haltHandler);
        network = new PeerNetwork(config.id(), networkLoop, config.peers(), credentials::getAuthenticator, metrics);
        httpServer = new HttpServer(
                loop, router, isStore ? HttpLimits.STORE : HttpLimits.HUB, credentials::getAuthenticator, metrics);
    }

    /** Binds both ports, creates the node on the event loop, and only then accepts connections. */
    public void start(Function<NodeContext, Node> nodeFactory) throws IOException {
        start(nodeFactory, () -> {});
    }

    /** @param roleListener runs, on any thread, when a move may have changed the {@link ProcessRole} */
    void start(Function<NodeContext, Node> nodeFactory, Runnable roleListener) throws IOException {
        List<Channel> listeners = List.of(
                networkLoop.getSockets().bind(config.peerListenAddress(), network::acceptConnection),
                loop.getSockets()
                        .bind(config.httpListenAddress(), channel -> httpServer.acceptConnection(channel, isTls)));
        LocalDisk disk = LocalDisk.open(Path.of(config.dataDirectory()), loop::flushOutput);
        NodeContext context = new NodeContext(
                config.id(),
                config.settings().shardCount(),
                config.settings().timeouts(),
                loop,
                networkLoop == loop ? network : new NetworkBridge(network, networkLoop, loop),
                disk,
                new SecureRandom(),
                metrics);
        startMoveServices(context, roleListener);
        CompletableFuture.runAsync(() -> registerNode(nodeFactory.apply(context), context, disk), loop)
                .join();
        listeners.forEach(listener -> listener.config().setAutoRead(true));
        if (config.id().role() == NodeId.Role.HUB) {
            LoopStallMonitor.start("ledger", loop, metrics);
            LoopStallMonitor.start("network", networkLoop, metrics);
            // The first catalog segment would otherwise link zstd on the ledger's loop, for hundreds of milliseconds.
            loop.runInBackground(
                    () -> ColumnCodec.encodeColumn(LongStream.range(0, 256).toArray()));
        }
    }

    private void startMoveServices(NodeContext context, Runnable roleListener) throws IOException {
        MoveTableService moves = new MoveTableService(
                config, ProcessRole.ACTIVE, networkLoop, network, credentials::getAuthenticator, roleListener);
        moves.start();
        if (config.id().role() == NodeId.Role.HUB) {
            MoveSource source = new MoveSource(Path.of(config.dataDirectory()), ProcessRole.ACTIVE, roleListener);
            networkLoop.execute(() -> source.serveStandby(createNetworkContext(context)));
            loop.execute(() -> {
                moves.registerRoutes(router, loop);
                source.registerRoutes(router, loop);
            });
        }
    }

    /** Returns {@code context} for the parts of a node that run beside its peer connections. */
    NodeContext createNetworkContext(NodeContext context) {
        return copyContext(context, networkLoop, network);
    }

    NodeContext createArchiveContext(NodeContext context) {
        return copyContext(context, archiveLoop, new NetworkBridge(network, networkLoop, archiveLoop));
    }

    NodeContext createAvailabilityContext(NodeContext context) {
        return copyContext(context, availabilityLoop, new NetworkBridge(network, networkLoop, availabilityLoop));
    }

    PublicGiftCardKeys getGiftCardKeys() {
        return new PublicGiftCardKeys(credentials::getGiftCardKeyCipher);
    }

    /** Returns the engine of a hub's statement index, which {@link #close} closes. */
    KeyValueStore openStatementEngine() {
        RocksKeyValueStore engine = new RocksKeyValueStore(Path.of(config.dataDirectory(), "statements"));
        statementEngine = engine;
        return engine;
    }

    private NodeContext copyContext(NodeContext context, NettyEventLoop newLoop, Network newNetwork) {
        return new NodeContext(
                context.id(),
                context.shardCount(),
                context.timeouts(),
                newLoop,
                newNetwork,
                context.disk(),
                context.random(),
                metrics);
    }

    /** Reports not ready, hands leadership over and lets pending requests finish, all within a bounded time. */
    @Override
    public void prepareShutdown() {
        isShuttingDown = true;
        Node startedNode = node;
        if (startedNode == null) {
            return;
        }
        CompletableFuture.supplyAsync(startedNode::prepareShutdown, loop)
                .thenCompose(Function.identity())
                .orTimeout(
                        config.id().role() == NodeId.Role.HUB ? HUB_HANDOVER_TIMEOUT_MS : HANDOVER_TIMEOUT_MS,
                        TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null)
                .join();
        CompletableFuture<Void> drained = new CompletableFuture<>();
        loop.execute(() -> loop.scheduleRepeatedly(DRAIN_POLL_INTERVAL_MS, () -> {
            if (httpServer.getPendingRequestCount() == 0) {
                loop.flushOutput();
                drained.complete(null);
            }
        }));
        drained.completeOnTimeout(null, DRAIN_TIMEOUT_MS, TimeUnit.MILLISECONDS).join();
    }

    @Override
    public void close() throws IOException {
        loop.close();
        archiveLoop.close();
        availabilityLoop.close();
        networkLoop.close();
        Optional.ofNullable(statementEngine).ifPresent(RocksKeyValueStore::close);
        lock.close();
    }

    private void registerNode(Node startedNode, NodeContext context, LocalDisk disk) {
        node = startedNode;
        SystemEndpoints.register(
                router,
                () -> startedNode.isReady() && !isShuttingDown && !disk.hasSyncOlderThan(HUNG_SYNC_AGE),
                metrics);
        CertificateEndpoint.register(router, loop, credentials);
        ActionBackup actionBackup = startedNode instanceof HubNode hub ? hub.getActionBackup() : ActionBackup.NONE;
        startedNode.registerRoutes(new AdminActions(context, router, actionBackup));
        credentials.watchFile(loop, () -> networkLoop.execute(network::closeRevokedConnections));
        ProcessMetrics.register(metrics, config, startedNode::isReady, credentials);
        if (startedNode instanceof StoreNode store) {
            LeaderWarmUp.schedule(loop, store, credentials::getAuthenticator, isTls);
            Optional.ofNullable(Integer.getInteger(JvmOptions.PREFERRED_LEADER_PROPERTY))
                    .ifPresent(store::preferLeader);
        }
    }
}
