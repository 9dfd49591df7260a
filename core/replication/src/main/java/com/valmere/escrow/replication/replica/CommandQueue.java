package com.valmere.escrow.replication.replica;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.runtime.OverloadedException;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The leader's unanswered commands. They collect until the leader is ready for another entry; that is the group
 * commit. Confined to the event loop.
 */
final class CommandQueue<R> {
    /** Approximates the heap that a waiting command needs besides its bytes. */
    private static final int COMMAND_OVERHEAD_BYTES = 64;

    private record Submission<R>(ByteString command, boolean isDeferrable, CompletableFuture<R> result) {}

    private record Batch<R>(long index, int term, List<CompletableFuture<R>> results) {}

    private final RaftSettings settings;
    private final ArrayDeque<Submission<R>> waiting = new ArrayDeque<>();
    private final ArrayDeque<Batch<R>> unappliedBatches = new ArrayDeque<>();
    private long waitingBytes;
    private int deferrableCount;

    CommandQueue(RaftSettings settings) {
        this.settings = settings;
    }

    CompletableFuture<R> addCommand(ByteString command, boolean isDeferrable) {
        if (command.size() > RaftSettings.MAX_COMMAND_SIZE_BYTES) {
            return CompletableFuture.failedFuture(new IllegalArgumentException("the command has " + command.size()
                    + " bytes, but the limit is " + RaftSettings.MAX_COMMAND_SIZE_BYTES));
        }
        if (waitingBytes >= settings.maxPendingBytes()) {
            return CompletableFuture.failedFuture(
                    new OverloadedException(waiting.size() + " commands are already waiting for replication"));
        }
        Submission<R> submission = new Submission<>(command, isDeferrable, new CompletableFuture<>());
        waiting.add(submission);
        deferrableCount += isDeferrable ? 1 : 0;
        waitingBytes += command.size() + COMMAND_OVERHEAD_BYTES;
        return submission.result();
    }

    boolean isEntryDue(boolean hasUncommittedEntry) {
        return waiting.size() > (hasUncommittedEntry ? deferrableCount : 0);
    }

    long getWaitingBytes() {
        return waitingBytes;
    }

    /** Moves the oldest commands, at least one, into the entry that will have {@code index}. */
    Entry createEntry(long index, int term) {
        Entry.Builder entry = Entry.newBuilder().setTerm(term);
        List<CompletableFuture<R>> results = new ArrayList<>();
        long sizeBytes = 0;
        do {
            Submission<R> submission = waiting.remove();
            deferrableCount -= submission.isDeferrable() ? 1 : 0;
            entry.addCommands(submission.command());
            results.add(submission.result());
            sizeBytes += submission.command().size();
        } while (!waiting.isEmpty() && sizeBytes + waiting.element().command().size() <= settings.maxBatchBytes());
        waitingBytes -= sizeBytes + (long) results.size() * COMMAND_OVERHEAD_BYTES;
        unappliedBatches.add(new Batch<>(index, term, results));
        return entry.build();
    }

    /** Completes the future of one command of a committed entry, if this node proposed the entry. */
    void completeCommand(long index, int term, int commandIndex, R result) {
        Batch<R> batch = unappliedBatches.peek();
        if (batch != null && batch.index() == index && batch.term() == term) {
            if (commandIndex == batch.results().size() - 1) {
                unappliedBatches.remove();
            }
            batch.results().get(commandIndex).complete(result);
        }
    }

    void failCommands(UnavailableException failure) {
        List<CompletableFuture<R>> results = new ArrayList<>();
        unappliedBatches.forEach(batch -> results.addAll(batch.results()));
        waiting.forEach(submission -> results.add(submission.result()));
        unappliedBatches.clear();
        waiting.clear();
        waitingBytes = 0;
        deferrableCount = 0;
        results.forEach(result -> result.completeExceptionally(failure));
    }
}
