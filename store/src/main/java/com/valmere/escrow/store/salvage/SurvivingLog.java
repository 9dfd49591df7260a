package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.Divergence;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.replica.StoppedReplica;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.store.log.LogFiles;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Catalog;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.SegmentSummary;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One event log as it was at one moment, in the form that a salvage needs. Blocking and thread-safe. */
public final class SurvivingLog {
    private static final int MAX_PAGE_EVENT_COUNT = 2_000;
    private static final int MAX_PAGE_SIZE_BYTES = 384 << 10;

    /**
     * A page as the API returns it.
     *
     * @param logId names the log in {@code RestartPoint.salvaged_log_ids}
     * @param page a {@link LogPage} in Base64, or null after the log's end
     */
    public record Page(String logId, @Nullable String page) {}

    private final int store;
    private final LogReader reader;
    private final LongFunction<Optional<String>> skuOfKey;
    private final Divergence divergence;
    private final long confirmedPosition;

    /** Call it on the thread that owns {@code state}. */
    SurvivingLog(int store, StoreState state) {
        this(
                store,
                state.getLog().createSalvageReader(),
                captureSkus(state),
                state.getDivergence(),
                Math.max(state.getArchivedPosition(), state.getRestartPoint().getPosition()));
    }

    private SurvivingLog(
            int store,
            LogReader reader,
            LongFunction<Optional<String>> skuOfKey,
            Divergence divergence,
            long confirmedPosition) {
        this.store = store;
        this.reader = reader;
        this.skuOfKey = skuOfKey;
        this.divergence = divergence;
        this.confirmedPosition = confirmedPosition;
    }

    /** Returns a log whose state is lost. Its pages name no skus, so the hubs cannot verify their item keys. */
    static SurvivingLog ofEvents(int store, LogReader reader) {
        return new SurvivingLog(store, reader, _ -> Optional.empty(), Divergence.getDefaultInstance(), 0);
    }

    SurvivingLog withReader(LogReader newReader) {
        return new SurvivingLog(store, newReader, skuOfKey, divergence, confirmedPosition);
    }

    /**
     * Replays the data directory of a stopped node, or a preserved one. The result includes the entries that the node did
     * not know to be committed, because they may have been acknowledged.
     *
     * @throws IOException also if the directory is damaged
     */
    public static SurvivingLog replayDirectory(Disk disk, int store, int shardCount, LogSettings settings)
            throws IOException {
        return replayDirectory(disk, List.of(), store, shardCount, settings);
    }

    /** Also replays the intact entries of the directory's {@code quarantinedLogs}. */
    public static SurvivingLog replayDirectory(
            Disk disk, List<Disk> quarantinedLogs, int store, int shardCount, LogSettings settings) throws IOException {
        LogFiles files = new LogFiles(disk.openDirectory(Replica.STATE_DIRECTORY), settings, _ -> {});
        StoreStateMachine stateMachine = new StoreStateMachine(store, shardCount, files);
        try (StoppedReplica replica = new StoppedReplica(disk)) {
            replica.replayLog(stateMachine);
            replica.replayIntactEntries(stateMachine, quarantinedLogs);
            return new SurvivingLog(store, stateMachine.getState());
        } catch (CorruptStateException e) {
            throw new IOException(e.getMessage(), e);
        } finally {
            if (stateMachine.hasState()) {
                stateMachine.getState().getLog().closeLog();
            }
        }
    }

    public int getStore() {
        return store;
    }

    /** Returns the first page after {@code afterPosition}, with the log's events at {@code stampPositions}. */
    public Page readPage(long afterPosition, List<Long> stampPositions) throws IOException {
        SegmentSummary segment = reader.findSegmentAfter(afterPosition).orElse(null);
        if (segment == null) {
            return new Page(reader.readLogId(), null);
        }
        List<LogRecord> records =
                readRecords(Math.max(afterPosition, segment.getStartPosition()), segment.getEndPosition());
        BlockEncoder encoder = new BlockEncoder(store, records.getFirst().getPosition() - 1);
        LongSortedSet itemKeys = new LongAVLTreeSet();
        for (LogRecord record : records) {
            RequestCodec.decodeAccepted(record).ifPresent(recorded -> {
                encoder.add(recorded);
                recorded.getLines().forEach(line -> itemKeys.add(line.itemKey()));
            });
        }
        long lastPosition = records.getLast().getPosition();
        LogPage.Builder page = LogPage.newBuilder()
                .setBlock(encoder.finish(lastPosition).getBytes())
                .addAllStamps(readStamps(stampPositions));
        for (long key : itemKeys) {
            skuOfKey.apply(key).ifPresent(sku -> page.addItemKeys(key).addSkus(sku));
        }
        if (divergence.getLastPosition() > 0 && lastPosition == reader.getEndPosition()) {
            page.setDivergence(divergence);
        }
        return new Page(
                reader.readLogId(),
                Base64.getEncoder().encodeToString(page.build().toByteArray()));
    }

    List<EventStamp> readStamps(List<Long> positions) throws IOException {
        List<EventStamp> stamps = new ArrayList<>();
        for (long position : positions) {
            EventStamp stamp = reader.readStamp(position).orElse(null);
            if (stamp != null) {
                stamps.add(stamp.toBuilder()
                        .setLastOperationPosition(findLastOperationPosition(position))
                        .build());
            }
        }
        return stamps;
    }

    /** Returns the first {@code limit} accepted operations after {@code afterPosition}. */
    List<RecordedOperation> readOperations(long afterPosition, int limit) throws IOException {
        return reader.readOperations(
                Math.max(afterPosition, reader.getStartPosition()), reader.getEndPosition(), limit);
    }

    /** Returns a position through which the hubs have confirmed the log's history. */
    long getConfirmedPosition() {
        return confirmedPosition;
    }

    String getSku(long itemKey) {
        return skuOfKey.apply(itemKey).orElseThrow();
    }

    /** A store that has just restarted has its earlier records, but no catalog yet. */
    private static LongFunction<Optional<String>> captureSkus(StoreState state) {
        Catalog catalog = state.getCatalog();
        int shardCount = state.getShardCount();
        int[] itemCountByShard =
                IntStream.rangeClosed(1, shardCount).map(catalog::getItemCount).toArray();
        return key -> Keys.getItemIndex(key, shardCount) < itemCountByShard[Keys.getShard(key, shardCount) - 1]
                ? Optional.of(catalog.getSku(key))
                : Optional.empty();
    }

    private long findLastOperationPosition(long lastPosition) throws IOException {
        for (long position = lastPosition; ; position--) {
            LogRecord record = reader.readRecord(position).orElse(null);
            if (record == null || RequestCodec.decodeAccepted(record).isPresent()) {
                return record == null ? 0 : position;
            }
        }
    }

    private List<LogRecord> readRecords(long afterPosition, long lastPosition) throws IOException {
        List<LogRecord> records = new ArrayList<>();
        int[] sizeBytes = {0};
        reader.scanRecords(afterPosition, Math.min(lastPosition, afterPosition + MAX_PAGE_EVENT_COUNT), record -> {
            records.add(record);
            sizeBytes[0] += record.getSerializedSize();
            return sizeBytes[0] < MAX_PAGE_SIZE_BYTES;
        });
        return records;
    }
}
