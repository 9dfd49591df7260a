package com.valmere.escrow.hub.routing;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The only way into this node's Raft log. Small commands enter at once. Bulk commands enter only a bounded amount at a
 * time, so that the log never holds much ahead of a small command. Confined to the node's event loop.
 *
 * <p>Imports and partial reports have their own queues, which are throttled while complete reports wait. A storm's stores therefore
 * wait while they are still partitioned, and not in recovery, where their leases run and their sales wait for borrows.
 */
public final class CommandSubmitter {
    /** Trades the rate of a catch-up against the delay of a borrow. journal/hub-topology.md has the numbers. */
    private static final int MAX_IN_FLIGHT_REPORT_COST = 128_000;

    /** A merge of staged parts adds few bytes to the log, so its measured duration is the limit that matters. */
    static final int MAX_IN_FLIGHT_MERGE_COST = 2 * MAX_IN_FLIGHT_REPORT_COST;

    /** Admits 16,000 stock rows or 8,000 products in each round trip between the hubs. */
    private static final int MAX_IN_FLIGHT_IMPORT_COST = 64_000;

    /** A staged backlog's merge arrives a commit and a store's round trip later. This many merges fill that time. */
    private static final int MAX_WAITING_MERGE_COUNT = 10;

    /** The share of a throttled queue. Without one, stores that repeat their fences would starve it. */
    private static final int MERGES_PER_PARTIAL_REPORT = 4;

    private static final int MERGES_PER_IMPORT = 32;

    /** What a small report costs besides its keys. */
    private static final int REPORT_BASE_COST = 10;

    /** A report of store 0, which has no session. */
    private static final LedgerCommand NO_OP_COMMAND = LedgerCommand.newBuilder()
            .setMergeReport(Report.getDefaultInstance())
            .build();

    private final EventLoop loop;
    private final Replica<CommandResult> replica;
    private final Ledger ledger;
    private final DoubleConsumer commitDurations;
    private final List<Runnable> commitListeners = new ArrayList<>();
    private final BulkQueue mergingQueue;
    private final BulkQueue stagingQueue;
    private final BulkQueue importQueue;
    private final List<BulkQueue> bulkQueues;
    private final AdmissionWindow deferrableWindow = new AdmissionWindow(MAX_IN_FLIGHT_REPORT_COST);
    private int inFlightDeferrableCost;
    private boolean isNotificationScheduled;
    private long applyStartTimeMs;

    public CommandSubmitter(NodeContext context, Replica<CommandResult> replica, Ledger ledger) {
        this.ledger = ledger;
        this.loop = context.loop();
        this.replica = replica;
        this.mergingQueue = new BulkQueue(loop, MAX_IN_FLIGHT_MERGE_COST, this::admitBulkCommands);
        this.stagingQueue = new BulkQueue(loop, MAX_IN_FLIGHT_REPORT_COST, this::admitBulkCommands);
        this.importQueue = new BulkQueue(loop, MAX_IN_FLIGHT_IMPORT_COST, this::admitBulkCommands);
        this.bulkQueues = List.of(mergingQueue, stagingQueue, importQueue);
        ledger.setCommandStartListener(() -> applyStartTimeMs = loop.getMonotonicTimeMs());
        this.commitDurations = context.metrics()
                .createDurationHistogram("escrow_hub_command_duration_seconds", "Time to commit a ledger command.");
        context.metrics()
                .registerGauge(
                        "escrow_hub_queued_bulk_keys",
                        "Bulk work that waits, in keys.",
                        () -> bulkQueues.stream()
                                .mapToInt(BulkQueue::getQueuedCost)
                                .sum());
    }

    /** Adds a listener that runs once after each group of submitted commands has been applied. */
    public void addCommitListener(Runnable listener) {
        commitListeners.add(listener);
    }

    /** Fails with {@link UnavailableException} if this node does not lead, or if the bulk queue is full. */
    public CompletableFuture<CommandResult> submit(LedgerCommand command) {
        return CommandCosts.isBulk(CommandCosts.getCost(command))
                ? submitBulk(command, 0, () -> MergePriority.NORMAL)
                : submitToLog(command, BulkQueue.DurationListener.NONE);
    }

    /** Queues a command that causes {@code extraCost} of work besides its own keys. Its priority may change while it waits. */
    public CompletableFuture<CommandResult> submitBulk(
            LedgerCommand command, int extraCost, Supplier<MergePriority> priority) {

        CompletableFuture<CommandResult> result = selectQueue(command).addCommand(command, extraCost, priority);
        result.whenComplete((_, _) -> loop.execute(this::admitBulkCommands));
        admitBulkCommands();
        return result;
    }

    /** Submits a small command for which no client waits. See {@link Replica#submitDeferrable}. */
    public CompletableFuture<CommandResult> submitDeferrable(LedgerCommand command) {
        int cost = REPORT_BASE_COST + CommandCosts.getCost(command);
        inFlightDeferrableCost += cost;
        return submitToLog(
                        command,
                        (applyTimeMs, commitTimeMs) -> deferrableWindow.recordCommand(cost, applyTimeMs, commitTimeMs),
                        replica::submitDeferrable)
                .whenComplete((_, _) -> inFlightDeferrableCost -= cost);
    }

    /**
     * Completes once two disks record that the commands so far are committed, by committing one that changes nothing. If a
     * rollback then forks the log, the other disk preserves those commands, where Raft would truncate them as uncommitted.
     * Only a shard without a repository needs that.
     */
    CompletableFuture<?> recordCommitIndex() {
        return submit(NO_OP_COMMAND);
    }

    /** Returns false while the deferrable commands in the log would delay a borrow. */
    public boolean hasDeferrableCapacity() {
        return inFlightDeferrableCost < deferrableWindow.getCostLimit();
    }

    public boolean hasBulkCommands() {
        return bulkQueues.stream().anyMatch(BulkQueue::hasCommandsInFlight);
    }

    /** Returns the version of the next command. */
    public int getFormatVersion() {
        return FormatVersion.selectVersion(
                Math.max(FormatVersion.V4, ledger.getFormatVersion()), replica.getGroupFormatVersion());
    }

    private BulkQueue selectQueue(LedgerCommand command) {
        if (!command.hasMergeReport()) {
            return importQueue;
        }
        return command.getMergeReport().getIsPartial() ? stagingQueue : mergingQueue;
    }

    private void admitBulkCommands() {
        int mergeCount = mergingQueue.admitCommands(this::submitToLog, Integer.MAX_VALUE);
        int waitingCount = mergingQueue.getWaitingCount();
        stagingQueue.admitCommandsAfterMerges(
                this::submitToLog, waitingCount >= MAX_WAITING_MERGE_COUNT, mergeCount, MERGES_PER_PARTIAL_REPORT);
        importQueue.admitCommandsAfterMerges(this::submitToLog, waitingCount > 0, mergeCount, MERGES_PER_IMPORT);
    }

    private CompletableFuture<CommandResult> submitToLog(LedgerCommand command, BulkQueue.DurationListener listener) {
        return submitToLog(command, listener, replica::submit);
    }

    private CompletableFuture<CommandResult> submitToLog(
            LedgerCommand command,
            BulkQueue.DurationListener listener,
            Function<ByteString, CompletableFuture<CommandResult>> log) {

        long startMs = loop.getMonotonicTimeMs();
        // Concatenated messages decode as one, which adds these fields without copying the command.
        LedgerCommand suffix = LedgerCommand.newBuilder()
                .setFormatVersion(getFormatVersion())
                .setTimeMs(loop.getWallTimeMs())
                .build();
        return log.apply(command.toByteString().concat(suffix.toByteString())).thenApply(result -> {
            long nowMs = loop.getMonotonicTimeMs();
            commitDurations.accept((nowMs - startMs) / 1_000.0);
            listener.recordDurations(nowMs - applyStartTimeMs, nowMs - startMs);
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
