package com.valmere.escrow.hub.routing;

import static java.util.Objects.requireNonNull;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.OverloadedException;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bulk commands of one kind, of which a bounded cost is in the Raft log at a time. Confined to the event loop. */
final class BulkQueue {
    /** Holds a full partial report from each of 300 stores. A key takes about 6 bytes. */
    private static final int MAX_QUEUED_COST = 10_000_000;

    /** Shorter commands enter the log together. */
    private static final long MIN_SPACING_MS = 4;

    /** How many commands of higher priorities may enter the log between two of a lower priority. */
    private static final int MAX_OVERTAKE_COUNT = 4;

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

    private final Set<Entry> entries = new ReferenceLinkedOpenHashSet<>();
    private final Map<MergePriority, Integer> overtakeCounts = new EnumMap<>(MergePriority.class);
    private final EventLoop loop;
    private final Runnable admissionTask;
    private final AdmissionWindow window;
    private int queuedCost;
    private int inFlightCost;
    private int overtakingMergeCount;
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
        // The admission window divides by the cost.
        Entry entry =
                new Entry(command, ownCost, Math.max(1, ownCost + extraCost), priority, new CompletableFuture<>());
        entries.add(entry);
        queuedCost += ownCost;
        return entry.result();
    }

    /**
     * Passes to {@code log} the commands that fit within the window, by priority and then by age.
     *
     * @return their number, at most {@code maxCount}
     */
    int admitCommands(Log log, int maxCount) {
        List<Entry> admitted = new ArrayList<>();
        double spacingMs = 0;
        Map<MergePriority, Deque<Entry>> candidates = new EnumMap<>(MergePriority.class);
        if (maxCount > 0 && hasCapacity()) {
            entries.forEach(entry -> candidates
                    .computeIfAbsent(entry.priority().get(), _ -> new ArrayDeque<>())
                    .add(entry));
        }
        while (admitted.size() < maxCount && hasCapacity() && !candidates.isEmpty()) {
            Entry entry = removeNextEntry(candidates);
            entries.remove(entry);
            admitted.add(entry);
            queuedCost -= entry.ownCost();
            inFlightCost += entry.cost();
            spacingMs += window.getSpacingMs(entry.cost());
            isSpacing = spacingMs >= MIN_SPACING_MS;
        }
        if (spacingMs >= MIN_SPACING_MS) {
            loop.schedule((long) spacingMs, () -> {
                isSpacing = false;
                admissionTask.run();
            });
        }
        admitted.forEach(entry -> submitEntry(log, entry));
        return admitted.size();
    }

    /**
     * Like {@link #admitCommands}, but while {@code isThrottled} only one command enters for each {@code mergesPerCommand}
     * merges that have entered from another queue.
     *
     * @param mergeCount the merges that have entered since the last call
     */
    void admitCommandsAfterMerges(Log log, boolean isThrottled, int mergeCount, int mergesPerCommand) {
        overtakingMergeCount =
                isThrottled ? Math.min(overtakingMergeCount + mergeCount, entries.size() * mergesPerCommand) : 0;
        int admittedCount =
                admitCommands(log, isThrottled ? overtakingMergeCount / mergesPerCommand : Integer.MAX_VALUE);
        overtakingMergeCount = Math.max(0, overtakingMergeCount - admittedCount * mergesPerCommand);
    }

    private boolean hasCapacity() {
        return !isSpacing && inFlightCost < window.getCostLimit();
    }

    /** Takes the oldest entry of the highest priority, unless a lower one has been overtaken {@link #MAX_OVERTAKE_COUNT} times. */
    private Entry removeNextEntry(Map<MergePriority, Deque<Entry>> candidates) {
        overtakeCounts.keySet().retainAll(candidates.keySet());
        MergePriority selected = overtakeCounts.entrySet().stream()
                .filter(count -> count.getValue() >= MAX_OVERTAKE_COUNT)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseGet(() -> Collections.min(candidates.keySet()));
        overtakeCounts.remove(selected);
        candidates.keySet().stream()
                .filter(priority -> priority.compareTo(selected) > 0)
                .forEach(priority -> overtakeCounts.merge(priority, 1, Integer::sum));
        Deque<Entry> selectedEntries = requireNonNull(candidates.get(selected));
        if (selectedEntries.size() == 1) {
            candidates.remove(selected);
        }
        return selectedEntries.remove();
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
