package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.Divergence;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RecentConflicts;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Catalog;
import com.valmere.escrow.store.state.Restarts;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.SegmentSummary;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One event log as it was at one moment, in the form that a salvage needs. Blocking and thread-safe. */
public final class SurvivingLog implements SalvageSource {
    private static final int MAX_PAGE_EVENT_COUNT = 2_000;
    private static final int MAX_PAGE_SIZE_BYTES = 384 << 10;
    private static final int MAX_PAGE_SKU_COUNT = 1_000;

    private final int store;

    /** 0 without a catalog. */
    private final int shardCount;

    private final LogReader reader;
    private final LongFunction<Optional<String>> skuOfKey;
    private final Divergence divergence;
    private final long confirmedPosition;
    private final long restartPosition;
    private final @Nullable RecentConflicts conflicts;
    private final Doubts doubts;
    private final LoggedPendingLines pendingLines;

    /** The requests that the running store completes after its restart, so that a salvage must not count them. */
    private final List<RequestKey> retainedIntents;

    /** Call it on the thread that owns {@code state}. Only an old copy's pending intents can have been answered. */
    public SurvivingLog(int store, StoreState state) {
        this(
                store,
                state.getLog().createSalvageReader(),
                state,
                state.getLog().getConflicts().createCopy(),
                Doubts.NONE
                        .withPendingIntents(state.listSalvagedIntents())
                        .withPendingIntents(
                                state.getDivergence().getLastPosition() > 0
                                        ? state.getIntents().getIntents()
                                        : List.of()),
                Restarts.listRetainedIntents(state).stream()
                        .map(intent -> RequestKey.of(intent.getOutcome()))
                        .toList());
    }

    /** Without a {@code state}, the pages name no skus, so the hubs cannot verify their item keys. */
    SurvivingLog(int store, LogReader reader, @Nullable StoreState state, Doubts doubts) {
        this(
                store,
                reader,
                state,
                state == null ? null : state.getLog().getConflicts().createCopy(),
                doubts,
                List.of());
    }

    /** Returns a log that serves only pages, and so copies no conflicts. Call it on the thread that owns {@code state}. */
    public static SurvivingLog capturePages(int store, StoreState state) {
        return new SurvivingLog(store, state.getLog().createSalvageReader(), state, null, Doubts.NONE, List.of());
    }

    private SurvivingLog(
            int store,
            LogReader reader,
            @Nullable StoreState state,
            @Nullable RecentConflicts conflicts,
            Doubts doubts,
            List<RequestKey> retainedIntents) {
        this.store = store;
        this.retainedIntents = retainedIntents;
        this.shardCount = state == null ? 0 : state.getShardCount();
        this.reader = reader;
        this.restartPosition = state == null ? 0 : state.getRestartPoint().getPosition();
        this.pendingLines = state == null ? LoggedPendingLines.NONE : LoggedPendingLines.of(state);
        this.skuOfKey = state == null ? _ -> Optional.empty() : captureSkus(state);
        this.divergence = state == null ? Divergence.getDefaultInstance() : state.getDivergence();
        this.confirmedPosition = state == null
                ? 0
                : Math.max(state.getArchivedPosition(), state.getRestartPoint().getPosition());
        this.conflicts = conflicts;
        this.doubts = doubts;
    }

    private SurvivingLog(SurvivingLog original, Doubts doubts) {
        this.store = original.store;
        this.retainedIntents = original.retainedIntents;
        this.shardCount = original.shardCount;
        this.reader = original.reader;
        this.restartPosition = original.restartPosition;
        this.pendingLines = original.pendingLines;
        this.skuOfKey = original.skuOfKey;
        this.divergence = original.divergence;
        this.confirmedPosition = original.confirmedPosition;
        this.conflicts = original.conflicts;
        this.doubts = doubts;
    }

    /** Returns this log with more {@link Doubts#damagedParts}. */
    public SurvivingLog withDamagedParts(List<String> parts) {
        return new SurvivingLog(
                this,
                new Doubts(
                        doubts.requests(),
                        Stream.concat(doubts.damagedParts().stream(), parts.stream())
                                .toList()));
    }

    public int getStore() {
        return store;
    }

    /** Returns whether the log has issued a gift card, and {@code hasher} maps the code of each to its recorded key. */
    public boolean matchesGiftCardSecret(GiftCardHasher hasher) throws IOException {
        Set<Boolean> keyMatches = new HashSet<>();
        reader.forEachRecord(record -> {
            String code = record.getOutcome().getGiftCardCode();
            if (!code.isEmpty()
                    && RequestCodec.decodeRequest(record.getOutcome().getRequest())
                                    .operation()
                            instanceof Operation.GiftCardIssue issue) {
                keyMatches.add(hasher.computeKey(code) == issue.giftCard().key());
            }
        });
        return keyMatches.equals(Set.of(true));
    }

    @Override
    public List<String> readSkus(int shard, int firstIndex) {
        return IntStream.range(0, shard <= shardCount ? MAX_PAGE_SKU_COUNT : 0)
                .mapToObj(offset -> skuOfKey.apply(Keys.ofItem(firstIndex + offset, shard, shardCount)))
                .flatMap(Optional::stream)
                .toList();
    }

    @Override
    public Doubts readDoubts() {
        return doubts;
    }

    @Override
    public List<RequestKey> findSettledRequests(List<RequestKey> requests) throws IOException {
        Map<Identity, List<RequestKey>> requestsByIdentity =
                requests.stream().collect(Collectors.groupingBy(RequestKey::identity));
        Set<RequestKey> settled = new LinkedHashSet<>();
        requests.stream()
                .filter(key -> conflicts != null && conflicts.hasRequest(key.identity(), key.fingerprint()))
                .forEach(settled::add);
        requests.stream().filter(retainedIntents::contains).forEach(settled::add);
        reader.forEachRecord(record -> {
            EncodedRequest request = record.getOutcome().getRequest();
            Stream.of(RequestCodec.getIdentity(request), RequestCodec.getOriginalIdentity(request))
                    .flatMap(identity -> requestsByIdentity.getOrDefault(identity, List.of()).stream())
                    .filter(key -> key.isSettledBy(record.getOutcome()))
                    .forEach(settled::add);
        });
        return List.copyOf(settled);
    }

    @Override
    public Page readPage(long afterPosition, List<Long> stampPositions) throws IOException {
        List<LogRecord> records = readRecords(afterPosition, MAX_PAGE_EVENT_COUNT);
        if (records.isEmpty()) {
            return new Page(reader.readLogId(), null);
        }
        LogPage page =
                encodePage(records).addAllStamps(readStamps(stampPositions)).build();
        return new Page(reader.readLogId(), Base64.getEncoder().encodeToString(page.toByteArray()));
    }

    /** Returns the first page after {@code afterPosition}, which must precede the log's end, with the stamp of each of its events. */
    public LogPage readStampedPage(long afterPosition, int maxEventCount) throws IOException {
        List<LogRecord> records = readRecords(afterPosition, maxEventCount);
        return encodePage(records)
                .addAllStamps(records.stream().map(LogReader::createStamp).toList())
                .build();
    }

    private LogPage.Builder encodePage(List<LogRecord> records) {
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
                .setRestartPosition(restartPosition)
                .setIsLatestBranch(divergence.getLastPosition() > 0);
        for (long key : itemKeys) {
            skuOfKey.apply(key).ifPresent(sku -> page.addItemKeys(key).addSkus(sku));
        }
        if (divergence.getLastPosition() > 0 && lastPosition == reader.getEndPosition()) {
            page.setDivergence(divergence);
        }
        return page;
    }

    /** Returns nothing for a damaged log, which may lack the event that shows that a delivery is not archived. */
    public List<LogPage> encodePendingLinePages() throws IOException {
        return doubts.damagedParts().isEmpty() ? pendingLines.encodePages(store, reader) : List.of();
    }

    void forEachRefusal(Consumer<Identity> visitor) throws IOException {
        reader.forEachRecord(record -> {
            if (record.getOutcome().hasRefusal()) {
                visitor.accept(RequestCodec.getIdentity(record.getOutcome().getRequest()));
            }
        });
    }

    List<EventStamp> readStamps(List<Long> positions) throws IOException {
        List<EventStamp> stamps = new ArrayList<>();
        for (long position : positions) {
            reader.readStamp(position).ifPresent(stamps::add);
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

    /** Returns the key itself if the log has lost its catalog. */
    String getSku(long itemKey) {
        return skuOfKey.apply(itemKey).orElseGet(() -> "#" + itemKey);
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

    private List<LogRecord> readRecords(long afterPosition, int maxEventCount) throws IOException {
        SegmentSummary segment = reader.findSegmentAfter(afterPosition).orElse(null);
        if (segment == null) {
            return List.of();
        }
        long startPosition = Math.max(afterPosition, segment.getStartPosition());
        List<LogRecord> records = new ArrayList<>();
        int[] sizeBytes = {0};
        reader.scanRecords(startPosition, Math.min(segment.getEndPosition(), startPosition + maxEventCount), record -> {
            records.add(record);
            sizeBytes[0] += record.getSerializedSize();
            return sizeBytes[0] < MAX_PAGE_SIZE_BYTES;
        });
        return records;
    }
}
