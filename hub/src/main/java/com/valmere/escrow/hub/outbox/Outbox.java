package com.valmere.escrow.hub.outbox;

import com.valmere.escrow.hub.http.ActionDocuments;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.outbox.DeliveryQueue.Delivery;
import com.valmere.escrow.hub.routing.CommandSubmitter;
import com.valmere.escrow.hub.wire.ActionProgress;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.hub.wire.UpdateAction;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.Json;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the shard's pending external actions while this node leads. Every attempt is committed before it is sent, with
 * a compare-and-set that also fences a deposed leader, so the next leader knows that the receiver may have run it. The
 * backoff is soft state. Confined to the node's event loop.
 */
public final class Outbox {
    private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);

    private static final long POLL_INTERVAL_MS = 100;
    private static final long INITIAL_BACKOFF_MS = 250;
    private static final long MAX_BACKOFF_MS = 10_000;

    private record Destination(Receiver receiver, DeliveryQueue queue) {}

    private final NodeContext context;
    private final Ledger ledger;
    private final Replica<?> replica;
    private final CommandSubmitter submitter;
    private final HttpSender sender;
    private final List<Destination> destinations = new ArrayList<>();
    private final @Nullable Destination supplier;
    private final @Nullable Destination webhook;
    private final LongConsumer attemptCounter;

    /** The pending actions that are queued, in an attempt, or without a receiver. */
    private final LongOpenHashSet knownActionIds = new LongOpenHashSet();

    private boolean isWebhookSettingChecked;

    private Outbox(
            NodeContext context,
            Ledger ledger,
            Replica<?> replica,
            CommandSubmitter submitter,
            OutboxSettings settings) {
        this.context = context;
        this.ledger = ledger;
        this.replica = replica;
        this.submitter = submitter;
        this.sender = settings.httpSender();
        this.supplier = addDestination(settings.supplier(), destinations);
        this.webhook = addDestination(settings.compensationWebhook(), destinations);
        this.attemptCounter = context.metrics()
                .createCounter("escrow_hub_external_action_attempts_total", "Requests sent for external actions.");
    }

    public static void start(
            NodeContext context,
            Ledger ledger,
            Replica<?> replica,
            CommandSubmitter submitter,
            OutboxSettings settings) {
        Outbox outbox = new Outbox(context, ledger, replica, submitter, settings);
        replica.addLeadershipListener(() -> outbox.isWebhookSettingChecked = false);
        context.loop().scheduleRepeatedly(POLL_INTERVAL_MS, outbox::pollLedger);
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
            updateWebhookSetting();
            queueNewActions();
            destinations.forEach(this::startDueAttempts);
        }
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
        Collection<ExternalAction> pendingActions = ledger.getPendingActions().values();
        // The id of an ended action leaves knownActionIds when it is next due, so equal sizes delay a new action only
        // until then.
        if (pendingActions.size() == knownActionIds.size()) {
            return;
        }
        for (ExternalAction action : pendingActions) {
            Destination destination = action.hasSupplierCharge() ? supplier : webhook;
            if (knownActionIds.add(action.getId()) && destination != null) {
                destination.queue().addDelivery(new Delivery(action.getId(), 0, 0));
                applyRetryAfter(destination, action.getProgress());
            }
        }
    }

    private void startDueAttempts(Destination destination) {
        long nowMs = context.loop().getMonotonicTimeMs();
        while (replica.isLeader()) {
            Delivery delivery = destination.queue().startDelivery(nowMs);
            if (delivery == null) {
                return;
            }
            ExternalAction action = getPendingAction(delivery.actionId());
            if (action == null) {
                destination.queue().finishDelivery(delivery);
                knownActionIds.remove(delivery.actionId());
            } else {
                beginAttempt(destination, action, () -> finishDelivery(destination, delivery));
            }
        }
    }

    private @Nullable ExternalAction getPendingAction(long id) {
        return ledger.getPendingActions().get(id);
    }

    private void beginAttempt(Destination destination, ExternalAction action, Runnable onFinished) {
        ActionProgress progress = AttemptRules.beginAttempt(
                action.getProgress(), destination.receiver(), context.loop().getWallTimeMs());
        Runnable onCommitted = progress.getState() == State.STATE_PENDING
                ? () -> sendRequest(destination, action, progress, onFinished)
                : onFinished;
        commitProgress(action.getId(), action.getRevision(), progress, onCommitted, onFinished);
    }

    private void sendRequest(
            Destination destination, ExternalAction action, ActionProgress progress, Runnable onFinished) {
        attemptCounter.accept(1);
        byte[] body = Json.MAPPER.writeValueAsBytes(ActionDocuments.describeRequest(action));
        boolean wasOpen = action.getProgress().getIsAttemptOpen();
        Futures.runAfter(
                context.loop(),
                sender.post(destination.receiver(), ActionDocuments.getIdempotencyKey(action), body),
                result -> {
                    ActionProgress next = AttemptRules.finishAttempt(
                            progress, wasOpen, result, context.loop().getWallTimeMs());
                    applyRetryAfter(destination, next);
                    if (result instanceof HttpSender.Answered answer) {
                        destination.queue().recordAnswer(answer, context.loop().getMonotonicTimeMs());
                    }
                    commitProgress(action.getId(), action.getRevision() + 1, next, onFinished, onFinished);
                },
                onFinished);
    }

    /** Pauses all of the receiver's actions, because a rate limit or a maintenance window applies to them all. */
    private void applyRetryAfter(Destination destination, ActionProgress progress) {
        long delayMs =
                Math.min(progress.getRetryAtMs() - context.loop().getWallTimeMs(), AttemptRules.MAX_RETRY_AFTER_MS);
        if (delayMs > 0) {
            destination.queue().pauseUntil(context.loop().getMonotonicTimeMs() + delayMs);
        }
    }

    private void commitProgress(
            long id, int expectedRevision, ActionProgress progress, Runnable onCommitted, Runnable onNotCommitted) {
        if (progress.getState() == State.STATE_FAILED || progress.getState() == State.STATE_IN_DOUBT) {
            LOGGER.warn("External action {} becomes {}: {}", id, progress.getState(), progress.getDetail());
        }
        UpdateAction.Builder update = UpdateAction.newBuilder()
                .setId(id)
                .setExpectedRevision(expectedRevision)
                .setProgress(progress);
        Futures.runAfter(
                context.loop(),
                submitter.submit(
                        LedgerCommand.newBuilder().setUpdateAction(update).build()),
                result -> (result.getStatus() == CommandResult.Status.STATUS_OK ? onCommitted : onNotCommitted).run(),
                onNotCommitted);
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
