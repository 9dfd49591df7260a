package com.valmere.escrow.allowances;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.allowances.wire.PageResponse.ShardPages;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's allowance table on this node. Confined to the event loop, which reads an immutable view while writes run
 * in the background, one at a time.
 *
 * <p>The content can be fetched again, so a disk failure never halts the node: it falls back to what is intact.
 */
final class ShardAllowances {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardAllowances.class);
    private static final long DELETION_RETRY_DELAY_MS = 5_000;

    /** A change of one shard's files. It runs in the background, and then finishes on the event loop. */
    private final class Write {
        private final Callable<Boolean> change;
        private final boolean shouldLoad = needsLoad;
        private boolean result;
        private @Nullable Exception failure;

        Write(Callable<Boolean> change) {
            this.change = change;
            needsLoad = false;
        }

        void applyChange() {
            try {
                if (shouldLoad) {
                    log.load();
                }
                result = change.call();
            } catch (Exception e) {
                failure = e;
            }
        }

        boolean finishChange() {
            if (failure == null) {
                installView();
            } else {
                recordFailure(failure);
            }
            return result;
        }
    }

    private final EventLoop loop;
    private final int shard;
    private final SegmentLog log;
    private final LongSupplier mergeDelayMs;
    private volatile ShardView view = ShardView.EMPTY;
    private CompletableFuture<Boolean> lastWrite = CompletableFuture.completedFuture(false);
    private boolean needsLoad;
    private boolean isMergeScheduled;

    /**
     * Blocks until the files are loaded, so that a node that restarts during a cut has its allowances at once.
     *
     * @param mergeDelayMs returns how long a merge of files that has become due waits
     */
    ShardAllowances(EventLoop loop, int shard, SegmentLog log, LongSupplier mergeDelayMs) {
        this.mergeDelayMs = mergeDelayMs;
        this.loop = loop;
        this.shard = shard;
        this.log = log;
        try {
            log.load();
            installView();
        } catch (IOException e) {
            recordFailure(e);
        }
    }

    /** Any thread may call this. */
    Cursor getCursor() {
        return view.cursor();
    }

    /** Any thread may call this. */
    long getIncarnation() {
        return view.incarnation();
    }

    long getAllowance(long accountKey) {
        try {
            return view.findAllowance(accountKey);
        } catch (IOException e) {
            repairFiles(e);
            return 0;
        }
    }

    /** Returns the frames that a node at {@code client} needs next, until they reach {@code sizeBytes}. */
    List<ByteString> readNextFrames(Cursor client, int sizeBytes) {
        List<ByteString> frames = new ArrayList<>();
        try {
            view.readNextFrames(client, sizeBytes, frames);
        } catch (IOException e) {
            repairFiles(e);
        }
        return frames;
    }

    /** Completes, never exceptionally, with whether any page continued the cursor. Callers await it before the next. */
    CompletableFuture<Boolean> append(long incarnation, List<Page> pages) {
        lastWrite = lastWrite.thenCompose(_ -> write(() -> log.append(incarnation, pages)));
        return lastWrite;
    }

    /**
     * Like {@link #append}, for received pages of several shards. One background task parses and writes them all, because a
     * hand-off between threads costs more than the write of a few pages.
     */
    static CompletableFuture<Boolean> appendToShards(
            EventLoop loop, Map<ShardAllowances, List<ShardPages>> pagesByShard) {
        CompletableFuture<Boolean> result = Futures.awaitAll(
                        pagesByShard.keySet().stream().map(target -> target.lastWrite))
                .thenCompose(_ -> runWrites(
                        loop,
                        pagesByShard.entrySet().stream()
                                .map(entry -> entry.getKey()
                                        .createWrite(() -> entry.getKey().appendFrames(entry.getValue())))
                                .toList()));
        pagesByShard.keySet().forEach(target -> target.lastWrite = result);
        return result;
    }

    /** Runs in the background. */
    private boolean appendFrames(List<ShardPages> parts) throws IOException {
        boolean hasAdvanced = false;
        for (ShardPages part : parts) {
            List<Page> pages = new ArrayList<>(part.getFramesCount());
            try {
                for (ByteString frame : part.getFramesList()) {
                    pages.add(Page.parse(frame));
                }
            } catch (InvalidProtocolBufferException e) {
                LOGGER.warn("dropped received pages of the allowance table of shard {}: {}", shard, e.getMessage());
                continue;
            }
            hasAdvanced |= log.append(part.getIncarnation(), pages);
        }
        return hasAdvanced;
    }

    /** Completes once the deletion is durable. A failed one is repeated, and later writes wait for it. */
    CompletableFuture<Boolean> clear() {
        view = ShardView.EMPTY;
        lastWrite = lastWrite.thenCompose(_ -> deleteAllFiles());
        return lastWrite;
    }

    private CompletableFuture<Boolean> deleteAllFiles() {
        view = ShardView.EMPTY;
        return write(() -> {
                    log.deleteAllFiles();
                    return true;
                })
                .thenCompose(isDeleted -> isDeleted
                        ? CompletableFuture.completedFuture(true)
                        : Futures.createTimer(loop, DELETION_RETRY_DELAY_MS).thenCompose(_ -> deleteAllFiles()));
    }

    private CompletableFuture<Boolean> write(Callable<Boolean> change) {
        return runWrites(loop, List.of(createWrite(change)));
    }

    private Write createWrite(Callable<Boolean> change) {
        return new Write(change);
    }

    /** Completes with whether any of {@code writes} returned true. The failure of one affects only its own shard. */
    private static CompletableFuture<Boolean> runWrites(EventLoop loop, List<Write> writes) {
        return loop.runInBackground(() -> {
                    writes.forEach(Write::applyChange);
                    return writes;
                })
                .thenApply(applied -> {
                    boolean hasAdvanced = false;
                    for (Write write : applied) {
                        hasAdvanced |= write.finishChange();
                    }
                    return hasAdvanced;
                });
    }

    private void installView() {
        view = log.createView();
        for (DiskFile file : log.drainRetiredFiles()) {
            try {
                file.close();
            } catch (IOException e) {
                LOGGER.warn("cannot close a file of the allowance table of shard {}", shard, e);
            }
        }
        if (!isMergeScheduled && log.isMergeDue()) {
            isMergeScheduled = true;
            loop.schedule(mergeDelayMs.getAsLong(), this::mergeFiles);
        }
    }

    private void mergeFiles() {
        lastWrite = lastWrite.thenCompose(_ -> {
            isMergeScheduled = false;
            return write(() -> {
                log.mergeSealedFiles();
                return false;
            });
        });
    }

    private void repairFiles(IOException cause) {
        view = ShardView.EMPTY;
        recordFailure(cause);
        append(0, List.of());
    }

    private void recordFailure(Throwable cause) {
        LOGGER.warn("the allowance table of shard {} will be reloaded: {}", shard, cause.toString());
        needsLoad = true;
    }
}
