package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.OverloadedException;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;

/**
 * The only way into this node's Raft log. Small commands enter at once. Bulk commands wait in a queue, and enter only a
 * bounded amount at a time, so that the log never holds much ahead of a small command. Confined to the node's
 * event loop.
 */
public final class CommandSubmitter {
    /** Trades the rate of a catch-up against the delay of a borrow. journal/hub-topology.md has the numbers. */
    private static final int MAX_IN_FLIGHT_BULK_COST = 256_000;

    /** Holds a full partial report from each of 300 stores. A decoded key takes 24 bytes. */
    private static final int MAX_QUEUED_BULK_COST = 10_000_000;

    private record BulkCommand(LedgerCommand command, int ownCost, int cost, CompletableFuture<CommandResult> result) {}

    private final EventLoop loop;
    private final Replica<CommandResult> replica;
    private final DoubleConsumer commitDurations;
    private final List<Runnable> commitListeners = new ArrayList<>();
    private final ArrayDeque<BulkCommand> bulkQueue = new ArrayDeque<>();
    private int queuedBulkCost;
    private int inFlightBulkCost;
    private boolean isNotificationScheduled;

    public CommandSubmitter(NodeContext context, Replica<CommandResult> replica) {
        this.loop = context.loop();
        this.replica = replica;
        this.commitDurations = context.metrics()
                .createDurationHistogram("escrow_hub_command_duration_seconds", "Time to commit a ledger command.");
        context.metrics()
                .registerGauge("escrow_hub_queued_bulk_keys", "Bulk work that waits, in keys.", () -> queuedBulkCost);
    }

    /** Adds a listener that runs once after each group of submitted commands has been applied. */
    public void addCommitListener(Runnable listener) {
        commitListeners.add(listener);
    }

    /** Fails with {@link UnavailableException} if this node does not lead, or if the bulk queue is full. */
    public CompletableFuture<CommandResult> submit(LedgerCommand command) {
        return submit(command, 0);
    }

    /** Submits a command that also merges {@code stagedCost} keys which the ledger already holds. */
    public CompletableFuture<CommandResult> submit(LedgerCommand command, int stagedCost) {
        int ownCost = CommandCosts.getCost(command);
        if (!CommandCosts.isBulk(ownCost + stagedCost)) {
            return submitToLog(command);
        }
        if (ownCost > MAX_QUEUED_BULK_COST - queuedBulkCost) {
            return CompletableFuture.failedFuture(new OverloadedException("the shard's bulk queue is full"));
        }
        BulkCommand bulk = new BulkCommand(command, ownCost, ownCost + stagedCost, new CompletableFuture<>());
        bulkQueue.add(bulk);
        queuedBulkCost += ownCost;
        admitBulkCommands();
        return bulk.result();
    }

    private void admitBulkCommands() {
        while (!bulkQueue.isEmpty()
                && (inFlightBulkCost == 0
                        || inFlightBulkCost + bulkQueue.element().cost() <= MAX_IN_FLIGHT_BULK_COST)) {
            BulkCommand bulk = bulkQueue.remove();
            queuedBulkCost -= bulk.ownCost();
            inFlightBulkCost += bulk.cost();
            submitToLog(bulk.command()).whenComplete((result, failure) -> {
                inFlightBulkCost -= bulk.cost();
                loop.execute(this::admitBulkCommands);
                if (failure == null) {
                    bulk.result().complete(result);
                } else {
                    bulk.result().completeExceptionally(failure);
                }
            });
        }
    }

    private CompletableFuture<CommandResult> submitToLog(LedgerCommand command) {
        long startMs = loop.getMonotonicTimeMs();
        // Concatenated messages decode as one, which dates the command without copying it.
        LedgerCommand time =
                LedgerCommand.newBuilder().setTimeMs(loop.getWallTimeMs()).build();
        return replica.submit(command.toByteString().concat(time.toByteString()))
                .thenApply(result -> {
                    commitDurations.accept((loop.getMonotonicTimeMs() - startMs) / 1_000.0);
                    scheduleNotification();
                    return result;
                });
    }

    private void scheduleNotification() {
        if (!isNotificationScheduled) {
            isNotificationScheduled = true;
            loop.execute(() -> {
                isNotificationScheduled = false;
                commitListeners.forEach(Runnable::run);
            });
        }
    }
}
