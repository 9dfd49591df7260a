package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.OverloadedException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bulk commands of one kind, of which a bounded cost is in the Raft log at a time. Confined to the event loop. */
final class BulkQueue {
    /** Holds a full partial report from each of 300 stores. A key takes about 6 bytes. */
    private static final int MAX_QUEUED_COST = 10_000_000;

    /** Shorter commands enter the log together. */
    private static final long MIN_SPACING_MS = 4;

    /** Enters a command into the Raft log. */
    interface Log {
        CompletableFuture<CommandResult> submitCommand(LedgerCommand command, DurationListener listener);
    }

    interface DurationListener {
        DurationListener NONE = (_, _) -> {};

        void recordDurations(long applyTimeMs, long commitTimeMs);
    }

    private record Entry(
            LedgerCommand command,
            int ownCost,
            int cost,
            Supplier<MergePriority> priority,
            CompletableFuture<CommandResult> result) {}

    private final List<Entry> entries = new ArrayList<>();
    private final EventLoop loop;
    private final Runnable admissionTask;
    private final AdmissionWindow window;
    private int queuedCost;
    private int inFlightCost;
    private boolean isSpacing;

    /** @param admissionTask runs when the spacing after a command has ended, and calls {@link #admitCommands} */
    BulkQueue(EventLoop loop, int maxInFlightCost, Runnable admissionTask) {
        this.loop = loop;
        this.admissionTask = admissionTask;
        this.window = new AdmissionWindow(maxInFlightCost);
    }

    int getWaitingCount() {
        return entries.size();
    }

    boolean hasCommandsInFlight() {
        return inFlightCost > 0;
    }

    int getQueuedCost() {
        return queuedCost;
    }

    /** Queues a command that causes {@code extraCost} of work besides its own keys. */
    CompletableFuture<CommandResult> addCommand(
            LedgerCommand command, int extraCost, Supplier<MergePriority> priority) {
        int ownCost = CommandCosts.getCost(command);
        if (ownCost > MAX_QUEUED_COST - queuedCost) {
            return CompletableFuture.failedFuture(new OverloadedException("the shard's bulk queue is full"));
        }
        Entry entry = new Entry(command, ownCost, ownCost + extraCost, priority, new CompletableFuture<>());
        entries.add(entry);
        queuedCost += ownCost;
        return entry.result();
    }

    /** Passes to {@code log} the commands that fit within the window, by priority and then by age. */
    void admitCommands(Log log) {
        List<Entry> admitted = new ArrayList<>();
        double spacingMs = 0;
        for (MergePriority priority : MergePriority.values()) {
            for (Iterator<Entry> iterator = entries.iterator();
                    iterator.hasNext() && !isSpacing && inFlightCost < window.getCostLimit(); ) {
                Entry entry = iterator.next();
                if (entry.priority().get() == priority) {
                    iterator.remove();
                    admitted.add(entry);
                    queuedCost -= entry.ownCost();
                    inFlightCost += entry.cost();
                    spacingMs += window.getSpacingMs(entry.cost());
                    isSpacing = spacingMs >= MIN_SPACING_MS;
                }
            }
        }
        if (spacingMs >= MIN_SPACING_MS) {
            loop.schedule((long) spacingMs, () -> {
                isSpacing = false;
                admissionTask.run();
            });
        }
        admitted.forEach(entry -> submitEntry(log, entry));
    }

    private void submitEntry(Log log, Entry entry) {
        log.submitCommand(
                        entry.command(),
                        (applyTimeMs, commitTimeMs) -> window.recordCommand(entry.cost(), applyTimeMs, commitTimeMs))
                .whenComplete((result, failure) -> {
                    inFlightCost -= entry.cost();
                    if (failure == null) {
                        entry.result().complete(result);
                    } else {
                        entry.result().completeExceptionally(failure);
                    }
                });
    }
}
