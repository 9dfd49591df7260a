package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockReplay;
import com.valmere.escrow.protocol.wire.StockRows;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.LogRecord;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Replays the movements that follow an import, but that the store logged before the import's rows arrived. After a cut, those are its
 * whole backlog. So each shard's replay is kept between directives, and the leader lets all nodes advance it in short steps beforehand.
 *
 * <p>This is a cache, and no part of the replicated state: a node that has lost it replays the log at once, with the same result.
 */
public final class ImportReplays {
    /** A step ends at this many records and lines, which take a few milliseconds. */
    private static final int MAX_STEP_SIZE = 4_096;

    private static final int MAX_TAIL_RECORD_COUNT = 256;
    private static final long IDLE_TIMEOUT_MS = 60_000;

    private static final class Replay {
        private final long startPosition;
        private final StockReplay movements;
        private long position;
        private long usedAtMs;

        Replay(long startPosition, StockReplay movements) {
            this.startPosition = startPosition;
            this.movements = movements;
            this.position = startPosition;
        }
    }

    private final StoreState state;
    private final Map<Integer, Replay> replayByShard = new HashMap<>();
    private long timeMs;

    ImportReplays(StoreState state) {
        this.state = state;
    }

    /** Returns whether applying {@code rows} now would read a long part of the log. */
    public boolean needsAdvance(int shard, StockRows rows) {
        if (!state.supports(FormatFeature.SHARED_IMPORT_REPLAYS)
                || streamMovedKeys(rows).findAny().isEmpty()) {
            return false;
        }
        long startPosition = getStartPosition(rows.getMergedPosition());
        long position =
                findReplay(shard, startPosition).map(replay -> replay.position).orElse(startPosition);
        return state.getLog().getPosition() - position > MAX_TAIL_RECORD_COUNT;
    }

    /** Reads one step from the position of the replay that lags most, so that shards share a scan. */
    void advanceReplay(int shard, long mergedPosition) {
        openReplay(shard, mergedPosition);
        replayByShard.values().removeIf(replay -> replay.startPosition < getStartPosition(0));
        scanLog(replayByShard.values(), _ -> true, MAX_STEP_SIZE);
    }

    /** Returns the movements after the merged position of {@code rows}. It is complete for their items that were never counted. */
    StockReplay completeReplay(int shard, StockRows rows) {
        if (streamMovedKeys(rows).findAny().isEmpty()) {
            return StockReplay.createAfterImport();
        }
        if (state.supports(FormatFeature.SHARED_IMPORT_REPLAYS)) {
            Replay replay = openReplay(shard, rows.getMergedPosition());
            scanLog(List.of(replay), _ -> true, Long.MAX_VALUE);
            return replay.movements;
        }
        LongPredicate isMoved = LongOpenHashSet.toSet(streamMovedKeys(rows))::contains;
        Replay replay = new Replay(getStartPosition(rows.getMergedPosition()), StockReplay.createAfterImport());
        scanLog(
                List.of(replay),
                recorded -> recorded.getLines().stream().anyMatch(line -> isMoved.test(line.itemKey())),
                Long.MAX_VALUE);
        return replay.movements;
    }

    void removeIdleReplays(long nowMs) {
        timeMs = nowMs;
        if (!replayByShard.isEmpty()) {
            replayByShard.values().removeIf(replay -> nowMs - replay.usedAtMs > IDLE_TIMEOUT_MS);
        }
    }

    /** The store has never moved an item that it does not carry, so a first import reads no log. */
    private LongStream streamMovedKeys(StockRows rows) {
        return rows.getKeysList().stream()
                .mapToLong(Long::longValue)
                .filter(key -> isUncounted(key) && state.getStockRecords().isCarried(key));
    }

    private boolean isUncounted(long key) {
        return state.getStockRecords().getCountPosition(key) == 0;
    }

    private long getStartPosition(long mergedPosition) {
        return Math.max(mergedPosition, state.getLog().createReader().getStartPosition());
    }

    private Optional<Replay> findReplay(int shard, long startPosition) {
        return Optional.ofNullable(replayByShard.get(shard)).filter(replay -> replay.startPosition == startPosition);
    }

    private Replay openReplay(int shard, long mergedPosition) {
        long startPosition = getStartPosition(mergedPosition);
        Replay replay = findReplay(shard, startPosition)
                .orElseGet(() -> new Replay(
                        startPosition,
                        StockReplay.createAfterImport(
                                key -> Keys.getShard(key, state.getShardCount()) == shard && isUncounted(key))));
        replay.usedAtMs = timeMs;
        replayByShard.put(shard, replay);
        return replay;
    }

    private void scanLog(Collection<Replay> replays, Predicate<RecordedOperation> isIncluded, long maxSize) {
        long afterPosition =
                replays.stream().mapToLong(replay -> replay.position).min().orElseThrow();
        long[] size = {0};
        try {
            state.getLog()
                    .createReader()
                    .scanRecords(afterPosition, state.getLog().getPosition(), record -> {
                        size[0] += applyRecord(replays, isIncluded, record);
                        return size[0] < maxSize;
                    });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the share of {@code record} in the size of a step. */
    private static int applyRecord(
            Collection<Replay> replays, Predicate<RecordedOperation> isIncluded, LogRecord record) {
        Optional<RecordedOperation> operation = RequestCodec.decodeAccepted(record);
        Optional<RecordedOperation> movement = operation.filter(
                recorded -> !(recorded.request().operation() instanceof Operation.Count) && isIncluded.test(recorded));
        for (Replay replay : replays) {
            if (replay.position < record.getPosition()) {
                replay.position = record.getPosition();
                movement.ifPresent(replay.movements::applyOperation);
            }
        }
        return 1 + operation.map(recorded -> recorded.getLines().size()).orElse(0);
    }
}
