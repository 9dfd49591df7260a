package com.valmere.escrow.hub;

import com.valmere.escrow.hub.allowances.AllowancePublisher;
import com.valmere.escrow.hub.api.HubApi;
import com.valmere.escrow.hub.availability.AvailabilityService;
import com.valmere.escrow.hub.backup.BackupService;
import com.valmere.escrow.hub.gateway.BalanceReads;
import com.valmere.escrow.hub.gateway.Gateway;
import com.valmere.escrow.hub.gateway.LinkChecks;
import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.outbox.Outbox;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.relay.RelayService;
import com.valmere.escrow.hub.routing.BackupProblems;
import com.valmere.escrow.hub.routing.CommandSubmitter;
import com.valmere.escrow.hub.routing.LeaderBalancer;
import com.valmere.escrow.hub.routing.LedgerRouter;
import com.valmere.escrow.hub.routing.LedgerServer;
import com.valmere.escrow.hub.routing.OutputGate;
import com.valmere.escrow.hub.routing.ReplicaRole;
import com.valmere.escrow.hub.routing.ShardLeaders;
import com.valmere.escrow.hub.session.RenewalServer;
import com.valmere.escrow.hub.session.SessionService;
import com.valmere.escrow.hub.statements.KeyValueStore;
import com.valmere.escrow.hub.statements.MemoryKeyValueStore;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Node;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.actions.ActionBackup;
import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One hub process: a replica of one ledger shard, and the services around it. Confined to its event loop. */
public final class HubNode implements Node {
    record Status(
            String node,
            int hub,
            int shard,
            int shardCount,
            boolean isLeader,
            @Nullable String leader,
            boolean isReady,
            long ledgerIndex,
            List<String> scopes) {}

    private final NodeContext context;
    private final PublicGiftCardKeys giftCardKeys;
    private final Ledger ledger;
    private final Replica<CommandResult> replica;
    private final BackupService backup;
    private final LedgerRouter router;
    private final AllowancePublisher allowances;
    private final Archive archive;
    private final Outbox outbox;
    private final AvailabilityService availability;
    private final RelayService relay;

    private HubNode(
            NodeContext context,
            NodeContext gatewayContext,
            NodeContext archiveContext,
            NodeContext availabilityContext,
            Replica.Factory replicaFactory,
            HubSettings settings,
            KeyValueStore statementEngine) {
        this.context = context;
        this.giftCardKeys = settings.giftCardKeys();
        this.ledger = new Ledger(
                context.id().group(), context.shardCount(), settings.initialStoreCount(), openRecordFile(context));
        this.allowances = AllowancePublisher.start(context, archiveContext, ledger);
        this.replica = replicaFactory.startReplica(ledger);

        CommandSubmitter submitter = new CommandSubmitter(context, replica, ledger);
        this.backup = new BackupService(
                context,
                settings.backup(),
                ledger,
                replica,
                submitter::submit,
                BackupProblems::createUnavailableProblem);
        submitter.addCommitListener(backup::handleStateChange);
        SessionService sessions = new SessionService(context, ledger, replica, submitter, backup::getBackedUpIndex);
        ShardLeaders leaders = new ShardLeaders(context, gatewayContext, replica, ledger::getAppliedIndex);
        OutputGate outputGate = new OutputGate(context.loop(), ledger, submitter, backup, backup::getUrl);
        LedgerServer server = new LedgerServer(
                context, ledger, replica, submitter, outputGate, sessions::listLinks, allowances::getLastChangeIndex);
        this.router = new LedgerRouter(context, leaders, server, backup::getWaitExtensionMs);
        Executor archiveExecutor = archiveContext.equals(context) ? Runnable::run : archiveContext.loop();
        this.archive = new Archive(
                archiveContext,
                archiveExecutor,
                context.loop(),
                router,
                ledger,
                () -> ReplicaRole.ofReplica(replica),
                backup,
                settings.backup(),
                statementEngine,
                giftCardKeys);
        outputGate.setHistoryProgress(archive::getBackupProgress);
        backup.setHistoryPositions(archive::getPositionSnapshot);
        backup.resolveTrustMarker(command -> router.submit(context.id().group(), command));
        archive.trackRefill(replica);
        // With a repository, a shard that has lost an acknowledged change is superseded.
        archive.setAuditPrecondition(() -> backup.isEnabled()
                ? CompletableFuture.completedFuture(null)
                : LostChanges.requireNoLostChanges(replica));

        this.relay = new RelayService(gatewayContext, context.loop(), router);
        gatewayContext.loop().execute(() -> Gateway.start(gatewayContext, leaders::getLeader, relay.start()));
        gatewayContext.loop().execute(() -> RenewalServer.start(gatewayContext, replica, sessions.getRenewalPermits()));
        BalanceReads.serveRequests(context, router, giftCardKeys::resolveKey);
        LinkChecks.serveRequests(context, replica);
        this.outbox = Outbox.start(
                context, ledger, replica, submitter, router, backup, sessions, settings.getOutboxSettings());
        // A leadership transfer would repeat the running attempts at a receiver that deduplicates.
        LeaderBalancer.start(
                context,
                replica,
                server,
                backup,
                () -> !ledger.getPendingActions().isEmpty()
                        || submitter.hasBulkCommands()
                        || sessions.hasBulkDirectivesInTransit());
        this.availability = new AvailabilityService(availabilityContext, context.loop(), ledger, replica, router);
        new LedgerMetrics(context.metrics(), ledger).registerGauges();
    }

    /** Restores the shard from the disk, and starts every service. The statement index is in memory. */
    public static HubNode start(NodeContext context, Replica.Factory replicaFactory, HubSettings settings) {
        return start(context, context, context, context, replicaFactory, settings, new MemoryKeyValueStore());
    }

    /** Like the other overload, but runs the gateway, the archive and the availability reads on their own event loops. */
    public static HubNode start(
            NodeContext context,
            NodeContext gatewayContext,
            NodeContext archiveContext,
            NodeContext availabilityContext,
            Replica.Factory replicaFactory,
            HubSettings settings,
            KeyValueStore statementEngine) {
        return new HubNode(
                context,
                gatewayContext,
                archiveContext,
                availabilityContext,
                replicaFactory,
                settings,
                statementEngine);
    }

    @Override
    public void registerRoutes(Routes routes) {
        routes.add(
                "GET",
                "/v1/status",
                Routes.Access.READ,
                QueryParameters.READ,
                request -> CompletableFuture.completedFuture(HttpResponse.ofJson(200, getStatus(request.getCaller()))));
        HubApi.registerRoutes(routes, context, router, archive::getHistoryPositions, backup, giftCardKeys);
        archive.registerRoutes(routes);
        availability.registerRoutes(routes);
        relay.registerRoutes(routes);
    }

    public ActionBackup getActionBackup() {
        return backup.getActionBackup();
    }

    @Override
    public boolean isReady() {
        return replica.isReady() && replica.hasQuorum() && !archive.isRefilling() && !backup.isSuperseded();
    }

    @Override
    public CompletableFuture<Void> prepareShutdown() {
        // The next start, which may be that of another release, then replays almost no command.
        return CompletableFuture.allOf(outbox.prepareShutdown(), replica.transferLeadership())
                .thenCompose(_ -> replica.getCommittedLog().takeSnapshot());
    }

    private RecordFile openRecordFile(NodeContext context) {
        try {
            return new RecordFile(
                    context.disk().openDirectory(Replica.STATE_DIRECTORY),
                    corruption -> context.loop().execute(() -> replica.reportCorruption(corruption)));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the state directory of " + context.id(), e);
        }
    }

    private Status getStatus(Caller caller) {
        NodeId id = context.id();
        NodeId leader = replica.getLeader();
        return new Status(
                id.toString(),
                id.replica(),
                id.group(),
                context.shardCount(),
                replica.isLeader(),
                leader == null ? null : leader.toString(),
                replica.isReady(),
                ledger.getAppliedIndex(),
                Routes.Access.HUB_SCOPES.stream()
                        .filter(caller::hasAccess)
                        .sorted()
                        .map(Routes.Access::getScopeName)
                        .toList());
    }
}
