package com.valmere.escrow.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.wire.BalanceRequest;
import com.valmere.escrow.protocol.wire.BalanceResponse;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.RenewalBatch;
import com.valmere.escrow.replication.InitialHandover;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Node;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.store.allowances.AllowanceTable;
import com.valmere.escrow.store.api.AuditEndpoints;
import com.valmere.escrow.store.api.StoreApi;
import com.valmere.escrow.store.history.HistoryUploader;
import com.valmere.escrow.store.leader.AttemptParser;
import com.valmere.escrow.store.leader.Leader;
import com.valmere.escrow.store.leader.StoreMetrics;
import com.valmere.escrow.store.link.BacklogSummarizer;
import com.valmere.escrow.store.link.ClockMonitor;
import com.valmere.escrow.store.link.FollowerRelay;
import com.valmere.escrow.store.link.Gateways;
import com.valmere.escrow.store.link.GiftCardReleaser;
import com.valmere.escrow.store.link.HubClock;
import com.valmere.escrow.store.link.Leases;
import com.valmere.escrow.store.link.LinkResources;
import com.valmere.escrow.store.link.UplinkMonitor;
import com.valmere.escrow.store.log.LogFiles;
import com.valmere.escrow.store.salvage.LogReconciler;
import com.valmere.escrow.store.salvage.PreservedLogs;
import com.valmere.escrow.store.salvage.SalvageEndpoints;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;
import com.valmere.escrow.store.statistics.StatisticsPublisher;
import com.valmere.escrow.store.totals.TotalsEndpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** One of a store's three nodes: a replica of its state, the till API and, while it leads, the link to the hubs. */
public final class StoreNode implements Node {
    private static final long PREPARATION_INTERVAL_MS = 1_000;
    private static final long EVENT_FLUSH_INTERVAL_MS = 1_000;

    private final NodeContext context;
    private final StoreStateMachine stateMachine;
    private final Replica<Result> replica;
    private final LinkResources linkResources;
    private final UplinkMonitor uplinkMonitor;
    private final HistoryUploader uploader;
    private final StatisticsPublisher statistics;
    private final StoreMetrics metrics;
    private final AttemptParser parser;
    private final StoreApi api;
    private final PreservedLogs preservedLogs;
    private @Nullable Leader leader;
    private @Nullable PageUploader pageUploader;

    private StoreNode(
            NodeContext context,
            Replica.Factory replicaFactory,
            int homeHub,
            GiftCardHasher hasher,
            StoreSettings settings) {
        this.context = context;
        this.stateMachine =
                new StoreStateMachine(context.id().group(), context.shardCount(), openLogFiles(context, settings));
        this.replica = replicaFactory.startReplica(stateMachine);
        Gateways gateways = new Gateways(context, homeHub);
        this.linkResources = new LinkResources(
                new HubClock(context.loop()),
                settings.reports(),
                new BacklogSummarizer(context, settings.reports()),
                gateways,
                new FollowerRelay(context, gateways),
                new Leases(context.loop(), context.shardCount()),
                new GiftCardReleaser(context.loop(), context.shardCount()),
                new AllowanceTable(context, this::getIncarnation),
                new Rpc<>(context, Channel.BALANCE, BalanceRequest.parser(), BalanceResponse.parser()),
                new Rpc<>(context, Channel.UPLINK, Empty.parser(), Empty.parser()));
        this.uplinkMonitor = new UplinkMonitor(context, replica, linkResources);
        this.uploader = new HistoryUploader(
                context,
                new LogHistory(stateMachine),
                linkResources.gateways()::getGateway,
                linkResources.gateways()::handleArchiveStall);
        this.statistics = new StatisticsPublisher(context, replica, stateMachine, linkResources.gateways()::getGateway);
        this.metrics = new StoreMetrics(context.metrics(), statistics.getBasketSample());
        this.preservedLogs = new PreservedLogs(context, settings.log());
        this.parser = new AttemptParser(hasher, settings.hasStrictTills());
        this.api = new StoreApi(context, replica, stateMachine, linkResources.leases(), parser);
    }

    /** Restores the node from its disk and joins its group. Call it on the node's event loop. */
    public static StoreNode start(
            NodeContext context, Replica.Factory replicaFactory, int homeHub, GiftCardHasher hasher) {
        return start(context, replicaFactory, homeHub, hasher, StoreSettings.DEFAULT);
    }

    public static StoreNode start(
            NodeContext context,
            Replica.Factory replicaFactory,
            int homeHub,
            GiftCardHasher hasher,
            StoreSettings settings) {
        StoreNode node = new StoreNode(context, replicaFactory, homeHub, hasher, settings);
        Gateways gateways = node.linkResources.gateways();
        context.network().subscribe(Channel.SESSION, node::handleHubMessage);
        context.network().subscribe(Channel.SESSION_BULK, node::handleBulkHubMessage);
        context.network().subscribe(Channel.RENEWAL, (_, payload) -> node.handleRenewals(payload));
        context.network().addDisconnectListener(gateways::handleDisconnect);
        node.linkResources.relay().start(node::handleReplies);
        node.uplinkMonitor.start();
        ClockMonitor.start(context, node.replica, gateways, node.linkResources.hubClock());
        node.linkResources.allowances().start(node.replica, gateways::getGateway, node::isConnected);
        node.statistics.start();
        node.registerGauges();
        new LogReconciler(context, node.replica, node.stateMachine, node.preservedLogs, node.api::dispatchAttempt)
                .start();
        context.loop().scheduleRepeatedly(PREPARATION_INTERVAL_MS, node::prepareReconnection);
        context.loop().scheduleRepeatedly(EVENT_FLUSH_INTERVAL_MS, node::flushEvents);
        node.replica.addLeadershipListener(node::handleLeadershipChange);
        node.stateMachine.setRestartListener(node::handleRestart);
        node.handleRestart();
        node.handleLeadershipChange();
        return node;
    }

    /** Returns this replica's state, which may lag the leader's. Confined to the event loop. */
    public StoreState getState() {
        return stateMachine.getState();
    }

    public boolean isLeader() {
        return replica.isLeader();
    }

    /** Starts an {@link InitialHandover} to the replica {@code replicaNumber}. */
    public void preferLeader(int replicaNumber) {
        InitialHandover.start(
                context, replica, NodeId.ofStore(context.id().group(), replicaNumber), uplinkMonitor::checkSuccessor);
    }

    @Override
    public void registerRoutes(Routes routes) {
        api.registerRoutes(routes);
        new AuditEndpoints(context, stateMachine).registerRoutes(routes);
        new TotalsEndpoint(context, replica, stateMachine).registerRoutes(routes);
        new SalvageEndpoints(context, replica, stateMachine, preservedLogs).registerRoutes(routes);
    }

    @Override
    public boolean isReady() {
        return replica.isReady() && replica.hasQuorum();
    }

    @Override
    public CompletableFuture<Void> prepareShutdown() {
        return replica.transferLeadership();
    }

    private LogFiles openLogFiles(NodeContext context, StoreSettings settings) {
        try {
            return new LogFiles(
                    context.disk().openDirectory(Replica.STATE_DIRECTORY),
                    settings.log(),
                    corruption -> context.loop().execute(() -> replica.reportCorruption(corruption)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void handleLeadershipChange() {
        Leader previous = leader;
        if (replica.isLeader() && previous == null) {
            leader = new Leader(context, replica, stateMachine, linkResources, metrics, parser, api::sendLeaseNotices);
            uploader.start(leader.getLink().getUploadCursor());
            pageUploader = new PageUploader(
                    context,
                    getState(),
                    uploader,
                    linkResources.gateways()::getGateway,
                    leader.getLink()::getHomeReplyCount);
        } else if (!replica.isLeader() && previous != null) {
            stopLeader(previous);
        }
        api.handleLeadershipChange(leader);
    }

    /** A leader's objects belong to the state that has just been replaced, so they stop before the next command. */
    private void handleRestart() {
        if (leader != null) {
            stopLeader(leader);
            api.handleLeadershipChange(null);
            context.loop().execute(this::handleLeadershipChange);
        }
        if (stateMachine.hasState()) {
            linkResources.allowances().discardIfOlderThan(getState().getRestartPoint());
            preservedLogs.deleteSalvagedLogs(getState().getRestartPoint());
            linkResources.summarizer().invalidateSummaries();
            uploader.getBlocks().invalidateBlocks();
            statistics.resetCounts();
        }
    }

    private void stopLeader(Leader previous) {
        leader = null;
        uploader.stop();
        Objects.requireNonNull(pageUploader).stop();
        previous.stop();
    }

    /**
     * Prepares the reports and the history for the reconnection during the cut. Every node does so, because any of them
     * may lead when the link returns.
     */
    private void prepareReconnection() {
        if (!stateMachine.hasState()) {
            return;
        }
        StoreState state = getState();
        uploader.getBlocks().discardBlocks(getBacklogStartPosition());
        // Until the node has caught up, its log may end before the files do.
        if (replica.isReady()) {
            uploader.getBlocks().validateBlocksIfDue();
            linkResources.summarizer().validateSummariesIfDue(state);
            linkResources.giftCardReleaser().scanSlicesIfDue(state);
        }
        if (state.getMode() == Mode.PARTITIONED) {
            uploader.getBlocks().prepareBlock(Math.max(getBacklogStartPosition(), state.getPartitionPosition()));
            linkResources.summarizer().extendSummaries(state);
            if (replica.isLeader()) {
                linkResources.summarizer().extendTail(state);
            }
        } else {
            linkResources.summarizer().discardSummaries();
        }
    }

    /** Without the snapshot, a salvage cannot recompute the outcomes that were still buffered. */
    private void flushEvents() {
        if (stateMachine.hasState()) {
            getState().getLog().flushRecords();
        }
    }

    private long getBacklogStartPosition() {
        return Math.max(
                getState().getArchivedPosition(), getState().getRestartPoint().getPosition());
    }

    private void handleBulkHubMessage(NodeId gateway, ByteString payload) throws InvalidProtocolBufferException {
        uploader.handleBulkDirectives();
        handleHubMessage(gateway, payload);
    }

    private void handleHubMessage(NodeId gateway, ByteString payload) throws InvalidProtocolBufferException {
        linkResources.relay().handleHubMessage(gateway, payload);
        if (leader != null) {
            uplinkMonitor.recordHubMessage();
            handleReplies(gateway, payload);
            uploader.handleHubMessage();
        }
    }

    private void handleReplies(NodeId gateway, ByteString payload) throws InvalidProtocolBufferException {
        if (leader != null) {
            leader.getLink().handleMessage(gateway, HubMessage.parseFrom(payload));
        }
    }

    private void handleRenewals(ByteString payload) throws InvalidProtocolBufferException {
        if (leader != null) {
            leader.getLink().handleRenewals(RenewalBatch.parseFrom(payload));
        }
    }

    private boolean isConnected() {
        return stateMachine.hasState() && getState().getMode() == Mode.CONNECTED;
    }

    /** Returns -1 while a snapshot is being restored. */
    private long getIncarnation(int shard) {
        return stateMachine.hasState() ? getState().getSession(shard).getIncarnation() : -1;
    }

    private void registerGauges() {
        for (Mode mode : Mode.values()) {
            registerGauge(
                    "mode",
                    "1 for the store's current mode.",
                    state -> state.getMode() == mode ? 1 : 0,
                    "mode",
                    mode.getApiName());
        }
        registerGauge(
                "position",
                "The position of the last event.",
                state -> state.getLog().getPosition());
        registerGauge(
                "queued_charges",
                "Supplier charges that wait for the end of recovery.",
                state -> state.getCharges().getChargeCount());
        registerGauge(
                "open_orders",
                "Orders that are neither replaced nor voided.",
                state -> state.getOpenOrders().getOrderCount());
        registerGauge("format_version", "The format version of the store's state.", StoreState::getFormatVersion);
        registerGauge(
                "pending_delivery_lines",
                "Delivered lines whose sku the store does not know.",
                state -> state.getPendingDeliveries().getLines().size());
        registerGauge(
                "unmerged_events",
                "Events that some shard has not merged; 0 on a follower.",
                _ -> leader == null ? 0 : leader.getLink().getUnmergedEventCount());
    }

    private void registerGauge(String name, String help, ToDoubleFunction<StoreState> value, String... labels) {
        context.metrics()
                .registerGauge(
                        "escrow_store_" + name,
                        help,
                        () -> stateMachine.hasState() ? value.applyAsDouble(getState()) : Double.NaN,
                        labels);
    }
}
