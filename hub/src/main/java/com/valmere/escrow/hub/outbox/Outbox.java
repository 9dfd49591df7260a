package com.valmere.escrow.hub.outbox;

import com.valmere.escrow.hub.backup.BackupGate;
import com.valmere.escrow.hub.http.ActionDocuments;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.outbox.DeliveryQueue.Delivery;
import com.valmere.escrow.hub.routing.CommandSubmitter;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.routing.StoreContacts;
import com.valmere.escrow.hub.wire.ActionProgress;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.Json;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the shard's pending external actions while this node leads. Every attempt is committed with a compare-and-set, and
 * backed up, before it is sent, so the next leader or a restored shard knows that the receiver may have run it. A committed attempt is a lease: its
 * request may leave for {@link #SEND_TIMEOUT_MS}, and a new leader waits longer than that before it declares a doubt.
 * The backoff is soft state. Confined to the node's event loop.
 */
public final class Outbox {
    private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);

    /** The longest that {@link #prepareShutdown} takes: one request, and the commit of its result. */
    public static final long SHUTDOWN_TIMEOUT_MS = HttpSender.TIMEOUT_MS + 1_500;

    /** Runs from before an attempt's commit, and so includes the commit, its backup, the connection and the TLS handshake. */
    static final long SEND_TIMEOUT_MS = 5_000;

    /** How long a new leader leaves open attempts to its predecessors, which may still send them and report results. */
    static final long TAKEOVER_GRACE_PERIOD_MS = SEND_TIMEOUT_MS + 3_000;

    static final long POLL_INTERVAL_MS = 100;
    private static final long INITIAL_BACKOFF_MS = 250;
    private static final long MAX_BACKOFF_MS = 10_000;

    private static final HttpSender.NotSent NOT_BACKED_UP =
            new HttpSender.NotSent("the backup repository is unavailable");

    private record Destination(Receiver receiver, DeliveryQueue queue) {}

    private final NodeContext context;
    private final Ledger ledger;
    private final Replica<?> replica;
    private final CommandSubmitter submitter;
    private final BackupGate gate;
    private final RollbackGuard rollbackGuard;
    private final StoreContacts stores;
    private final ResultRecorder recorder;
    private final OutboxShutdown shutdown;
    private final HttpSender sender;
    private final List<Destination> destinations = new ArrayList<>();
    private final @Nullable Destination supplier;
    private final @Nullable Destination webhook;
    private final LongConsumer attemptCounter;

    /** The pending actions that are queued, in an attempt, or without a receiver. */
    private final LongOpenHashSet knownActionIds = new LongOpenHashSet();

    /** The actions that this leader has attempted in its grace period, for which it need not await a predecessor. */
    private final LongOpenHashSet attemptedActionIds = new LongOpenHashSet();

    /** The charges that waited for their stores when they were last due. */
    private final LongOpenHashSet deferredChargeIds = new LongOpenHashSet();

    private long seenPendingActionCount;
    private boolean isLoadingCharges;
    private boolean isWebhookSettingChecked;
    private long gracePeriodEndMs = Long.MIN_VALUE;

    private Outbox(
            NodeContext context,
            Ledger ledger,
            Replica<?> replica,
            CommandSubmitter submitter,
            LedgerClient client,
            BackupGate gate,
            StoreContacts stores,
            OutboxSettings settings) {
        this.gate = gate;
        this.context = context;
        this.ledger = ledger;
        this.replica = replica;
        this.submitter = submitter;
        this.stores = stores;
        this.rollbackGuard = new RollbackGuard(context, ledger, gate, stores::hasReported);
        this.recorder = new ResultRecorder(context, client);
        this.sender = settings.httpSender();
        this.supplier = addDestination(settings.supplier(), destinations);
        this.webhook = addDestination(settings.compensationWebhook(), destinations);
        this.attemptCounter = context.metrics()
                .createCounter("escrow_hub_external_action_attempts_total", "Requests sent for external actions.");
        this.shutdown = new OutboxShutdown(context, ledger, replica, this::lacksDeduplication);
    }

    public static Outbox start(
            NodeContext context,
            Ledger ledger,
            Replica<?> replica,
            CommandSubmitter submitter,
            LedgerClient client,
            BackupGate gate,
            StoreContacts stores,
            OutboxSettings settings) {
        Outbox outbox = new Outbox(context, ledger, replica, submitter, client, gate, stores, settings);
        replica.addLeadershipListener(outbox::handleLeadershipChange);
        context.loop().scheduleRepeatedly(POLL_INTERVAL_MS, outbox::pollLedger);
        return outbox;
    }

    /**
     * Begins no more attempts, and completes once the open ones that a receiver could not deduplicate have their results.
     * A follower waits too, because a shard whose nodes all stop needs a quorum to commit those results.
     */
    public CompletableFuture<Void> prepareShutdown() {
        return shutdown.start();
    }

    private boolean lacksDeduplication(ExternalAction action) {
        Destination destination = getDestination(action);
        return destination != null
                && destination.receiver().deduplicationWindowMs() <= AttemptRules.KEY_EXPIRY_MARGIN_MS;
    }

    private @Nullable Destination getDestination(ExternalAction action) {
        return action.hasSupplierCharge() ? supplier : webhook;
    }

    private void handleLeadershipChange() {
        isWebhookSettingChecked = false;
        attemptedActionIds.clear();
        gracePeriodEndMs = context.loop().getMonotonicTimeMs() + TAKEOVER_GRACE_PERIOD_MS;

        if (replica.isLeader()) {
            rollbackGuard.handleElection();
            queueActions();
        }
    }

    private boolean isInGracePeriod() {
        return context.loop().getMonotonicTimeMs() < gracePeriodEndMs;
    }

    private static @Nullable Destination addDestination(@Nullable Receiver receiver, List<Destination> destinations) {
        if (receiver == null) {
            return null;
        }
        destinations.add(new Destination(receiver, new DeliveryQueue()));
        return destinations.getLast();
    }

    private void pollLedger() {
        if (replica.isLeader()) {
            rollbackGuard.logRollbackIfDue();
            updateWebhookSetting();
            queueNewActions();
            destinations.forEach(this::startDueAttempts);
            loadCharges();
        }
    }

    /** Keeps deferred charges from blocking later ones on disk. A new leader defers every live store's until it has a report. */
    private void loadCharges() {
        if (isLoadingCharges || isInGracePeriod() || !ledger.canLoadCharges(deferredChargeIds.size())) {
            return;
        }
        isLoadingCharges = true;
        LedgerCommand command = LedgerCommand.newBuilder()
                .setLoadCharges(deferredChargeIds.size())
                .build();
        Futures.runAfter(
                context.loop(),
                submitter.submit(command),
                _ -> isLoadingCharges = false,
                () -> isLoadingCharges = false);
    }

    private void updateWebhookSetting() {
        if (isWebhookSettingChecked) {
            return;
        }
        isWebhookSettingChecked = true;
        LedgerQuery query = LedgerQuery.newBuilder()
                .setGetSummary(Tick.getDefaultInstance())
                .build();
        boolean hasWebhook = webhook != null;
        if (ledger.query(query).getSummary().getSettings().getSendsCompensationNotices() != hasWebhook) {
            LedgerCommand command = LedgerCommand.newBuilder()
                    .setUpdateSettings(LedgerSettings.newBuilder().setSendsCompensationNotices(hasWebhook))
                    .build();
            Futures.runAfter(context.loop(), submitter.submit(command), _ -> {}, () -> isWebhookSettingChecked = false);
        }
    }

    private void queueNewActions() {
        if (ledger.getAddedPendingActionCount() != seenPendingActionCount || isInGracePeriod()) {
            queueActions();
        }
    }

    /** During the grace period, a known action too may have a {@code Retry-After} that another leader has received. */
    private void queueActions() {
        boolean isInGracePeriod = isInGracePeriod();
        seenPendingActionCount = ledger.getAddedPendingActionCount();
        for (ExternalAction action : ledger.getPendingActions().values()) {
            Destination destination = getDestination(action);
            boolean isNew = knownActionIds.add(action.getId());
            if (destination != null && isNew) {
                destination.queue().addDelivery(new Delivery(action.getId(), 0, 0));
            }
            if (destination != null && (isNew || isInGracePeriod)) {
                applyRetryAfter(destination, action.getProgress().getRetryAtMs());
            }
        }
        if (isInGracePeriod) {
            destinations.forEach(this::restoreRetryAfter);
        }
    }

    /** A failed action keeps its time, so one from a clock that was far ahead would pause the receiver at every election. */
    private void restoreRetryAfter(Destination destination) {
        long retryAtMs = ledger.getMaxRetryAtMs(destination.equals(supplier));
        if (retryAtMs - context.loop().getWallTimeMs() <= 2 * AttemptRules.MAX_RETRY_AFTER_MS) {
            applyRetryAfter(destination, retryAtMs);
        }
    }

    private void startDueAttempts(Destination destination) {
        long nowMs = context.loop().getMonotonicTimeMs();
        while (replica.isLeader() && !shutdown.isStarted() && !gate.isStalled() && !rollbackGuard.isRolledBack()) {
            Delivery delivery = destination.queue().startDelivery(nowMs);
            if (delivery == null) {
                return;
            }
            deferredChargeIds.remove(delivery.actionId());
            ExternalAction action = getPendingAction(delivery.actionId());
            if (action == null) {
                destination.queue().finishDelivery(delivery);
                knownActionIds.remove(delivery.actionId());
            } else {
                beginAttempt(destination, delivery, action);
            }
        }
    }

    private @Nullable ExternalAction getPendingAction(long id) {
        return ledger.getPendingActions().get(id);
    }

    private void beginAttempt(Destination destination, Delivery delivery, ExternalAction action) {
        ActionProgress progress = AttemptRules.beginAttempt(
                action.getProgress(), destination.receiver(), context.loop().getWallTimeMs());
        boolean awaitsPredecessor = progress.getState() == State.STATE_IN_DOUBT
                && isInGracePeriod()
                && !attemptedActionIds.contains(action.getId());
        // A retry does not wait: its store has released the charge before, and an open attempt's key expires.
        boolean awaitsRecovery = action.hasSupplierCharge()
                && !action.getProgress().getIsAttemptOpen()
                && action.getProgress().getAttemptCount() == 0
                && stores.defersCharges(action.getStore());
        boolean awaitsStore = rollbackGuard.awaitsStore(action, destination.receiver());
        if (awaitsRecovery || awaitsStore) {
            deferredChargeIds.add(action.getId());
        }
        boolean awaitsReports = isInGracePeriod() && rollbackGuard.mayHaveRunBeforeStart(action);
        if (awaitsPredecessor || awaitsRecovery || awaitsStore || awaitsReports) {
            destination.queue().finishDelivery(delivery);
            long dueAtMs = context.loop().getMonotonicTimeMs() + INITIAL_BACKOFF_MS;
            destination
                    .queue()
                    .addDelivery(new Delivery(action.getId(), Math.max(1, delivery.failureCount()), dueAtMs));
            return;
        }
        if (isInGracePeriod()) {
            attemptedActionIds.add(action.getId());
        }
        logFailure(action, progress);
        BooleanSupplier maySend = startSendTimeout();
        Runnable onFinished = () -> finishDelivery(destination, delivery);
        Futures.runAfter(
                context.loop(),
                submitter.submit(ResultRecorder.createUpdate(action.getId(), action.getRevision(), progress)),
                result -> {
                    if (result.getStatus() == CommandResult.Status.STATUS_OK
                            && progress.getState() == State.STATE_PENDING) {
                        int requestCount = lacksDeduplication(action) ? 1 : 0;
                        shutdown.addUnrecordedRequests(requestCount);
                        sendRequest(destination, action, progress, maySend, () -> {
                            shutdown.addUnrecordedRequests(-requestCount);
                            onFinished.run();
                        });
                    } else {
                        onFinished.run();
                    }
                },
                onFinished);
    }

    /** Reads both clocks, because the monotonic one stops while a machine is suspended. The result is thread-safe. */
    private BooleanSupplier startSendTimeout() {
        long monotonicDeadlineMs = context.loop().getMonotonicTimeMs() + SEND_TIMEOUT_MS;
        long wallDeadlineMs = context.loop().getWallTimeMs() + SEND_TIMEOUT_MS;
        return () -> context.loop().getWallTimeMs() < wallDeadlineMs
                && context.loop().getMonotonicTimeMs() < monotonicDeadlineMs;
    }

    private void sendRequest(
            Destination destination,
            ExternalAction action,
            ActionProgress progress,
            BooleanSupplier maySend,
            Runnable onFinished) {

        byte[] body = Json.MAPPER.writeValueAsBytes(ActionDocuments.describeRequest(action));
        boolean wasOpen = action.getProgress().getIsAttemptOpen();
        ExternalAction openedAction =
                action.toBuilder().setRevision(action.getRevision() + 1).build();
        Futures.runAfter(
                context.loop(),
                awaitBackup(openedAction, maySend)
                        .handle((lease, failure) -> {
                            if (failure != null) {
                                return CompletableFuture.<HttpSender.Result>completedFuture(NOT_BACKED_UP);
                            }
                            attemptCounter.accept(1);
                            return sender.post(
                                    destination.receiver(), ActionDocuments.getIdempotencyKey(action), body, lease);
                        })
                        .thenCompose(result -> result),
                result -> {
                    ActionProgress next = AttemptRules.finishAttempt(
                            progress, wasOpen, result, context.loop().getWallTimeMs());
                    applyRetryAfter(destination, next.getRetryAtMs());
                    if (result instanceof HttpSender.Answered answer) {
                        destination.queue().recordAnswer(answer, context.loop().getMonotonicTimeMs());
                    }
                    logFailure(action, next);
                    Futures.runAfter(
                            context.loop(),
                            recorder.recordResult(openedAction, next),
                            _ -> onFinished.run(),
                            onFinished);
                },
                onFinished);
    }

    /**
     * Completes with the lease of the attempt that {@code opened} has committed, once that is backed up. A slow repository can use up
     * {@code lease}, so it then gets a new one. That starts before a barrier which shows that no later leader's grace period has begun.
     */
    private CompletableFuture<BooleanSupplier> awaitBackup(ExternalAction opened, BooleanSupplier lease) {
        long startTimeMs = context.loop().getMonotonicTimeMs();
        return gate.awaitBackedUp(ledger.getAppliedIndex()).thenCompose(_ -> {
            if (context.loop().getMonotonicTimeMs() - startTimeMs <= BackupGate.WAIT_TIMEOUT_MS) {
                return CompletableFuture.completedFuture(lease);
            }
            BooleanSupplier newLease = startSendTimeout();
            return replica.awaitReadBarrier().thenApply(_ -> {
                ExternalAction current = getPendingAction(opened.getId());
                return replica.isLeader() && current != null && current.getRevision() == opened.getRevision()
                        ? newLease
                        : lease;
            });
        });
    }

    /** Pauses all of the receiver's actions, because a rate limit or a maintenance window applies to them all. */
    private void applyRetryAfter(Destination destination, long retryAtMs) {
        long delayMs = Math.min(retryAtMs - context.loop().getWallTimeMs(), AttemptRules.MAX_RETRY_AFTER_MS);
        if (delayMs > 0) {
            destination.queue().pauseUntil(context.loop().getMonotonicTimeMs() + delayMs);
        }
    }

    private static void logFailure(ExternalAction action, ActionProgress progress) {
        if (progress.getState() == State.STATE_FAILED || progress.getState() == State.STATE_IN_DOUBT) {
            LOGGER.warn("External action {} becomes {}: {}", action.getId(), progress.getState(), progress.getDetail());
        }
    }

    private void finishDelivery(Destination destination, Delivery delivery) {
        destination.queue().finishDelivery(delivery);
        if (getPendingAction(delivery.actionId()) == null) {
            knownActionIds.remove(delivery.actionId());
        } else {
            long dueAtMs = context.loop().getMonotonicTimeMs() + getBackoffMs(delivery.failureCount());
            destination.queue().addDelivery(new Delivery(delivery.actionId(), delivery.failureCount() + 1, dueAtMs));
        }
        startDueAttempts(destination);
    }

    private long getBackoffMs(int failureCount) {
        long ceilingMs = Math.min(MAX_BACKOFF_MS, INITIAL_BACKOFF_MS << Math.min(failureCount, Integer.SIZE));
        return context.random().nextLong(ceilingMs / 2, ceilingMs + 1);
    }
}
