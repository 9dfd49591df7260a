package com.valmere.escrow.hub.feed;

import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.hub.archive.query.OperationScanner;
import com.valmere.escrow.hub.archive.query.OperationScanner.OperationPage;
import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.storage.HistorySearch;
import com.valmere.escrow.hub.archive.transfer.SourcePositions;
import com.valmere.escrow.hub.audit.HistorySums;
import com.valmere.escrow.hub.http.ApiValues;
import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.FeedPart;
import com.valmere.escrow.hub.wire.FeedQuery;
import com.valmere.escrow.hub.wire.PositionsByShard;
import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.json.OperationWriter;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.TaskQueue;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;

/**
 * Reads this node's part of a feed page: the backed-up operations that follow a consumer's positions. Confined to the
 * event loop; it decodes and renders in the background.
 */
public final class FeedReader {
    private static final int MAX_CONCURRENT_READ_COUNT = 4;
    private static final int MAX_WAITING_READ_COUNT = 128;

    /** {@code allExtents} is the whole history, or empty if the range has no salvaged operation. */
    private record Backlog(
            int store,
            long afterPosition,
            long lastPosition,
            long readPosition,
            List<Long> exportedPositions,
            List<Extent> extents,
            List<Extent> allExtents) {}

    private sealed interface Entry {}

    private record OperationEntry(int store, RecordedOperation recorded, String idSuffix, Long2LongMap exportedChanges)
            implements Entry {}

    private record PrunedEntry(int store, long afterPosition, long lastPosition) implements Entry {}

    private final EventLoop loop;
    private final ArchiveStorage storage;
    private final SourcePositions sources;
    private final IntToLongFunction backedUpPositions;
    private final SkuCache skus;
    private final PublicGiftCardKeys giftCardKeys;
    private final OperationScanner scanner;
    private final TaskQueue reads = new TaskQueue(MAX_CONCURRENT_READ_COUNT);

    public FeedReader(
            EventLoop loop,
            ArchiveStorage storage,
            SourcePositions sources,
            IntToLongFunction backedUpPositions,
            SkuCache skus,
            PublicGiftCardKeys giftCardKeys) {
        this.giftCardKeys = giftCardKeys;
        this.backedUpPositions = backedUpPositions;
        this.loop = loop;
        this.storage = storage;
        this.sources = sources;
        this.skus = skus;
        this.scanner = new OperationScanner(storage);
    }

    public CompletableFuture<FeedPart> readPart(FeedQuery query, boolean isRefilling) {
        return reads.submitUnlessFull(MAX_WAITING_READ_COUNT, () -> {
            FeedPart.Builder part = FeedPart.newBuilder().setIsBehind(isRefilling || isBehindConsumer(query));
            List<Backlog> backlogs = listBacklogs(query, part);
            return backlogs.isEmpty()
                    ? CompletableFuture.completedFuture(part.build())
                    : readBacklogs(backlogs, query.getLimit(), part.build(), _ -> false);
        });
    }

    /** Returns whether a peer has a store's next operation, while this node has yet to reach the consumer's position. */
    private boolean isBehindConsumer(FeedQuery query) {
        int storeCount = Math.min(query.getPositionsCount(), query.getLastStore() - query.getFirstStore() + 1);
        return IntStream.range(0, storeCount).anyMatch(index -> {
            int store = query.getFirstStore() + index;
            long position = query.getPositions(index);
            return position > 0
                    && storage.getPosition(store) < position
                    && sources.findLeadingPeer(store, position) != null;
        });
    }

    /** After a lossy restore, the ledger can lack an item of the history. Each store's entries end before the first of those. */
    private CompletableFuture<FeedPart> readBacklogs(
            List<Backlog> backlogs, int limit, FeedPart emptyPart, LongPredicate isItemMissing) {
        FeedPart.Builder part = emptyPart.toBuilder();
        return loop.runInBackground(() -> readEntries(backlogs, limit, part, isItemMissing))
                .thenCompose(entries -> renderEntries(entries, part))
                .exceptionallyCompose(
                        failure -> Futures.unwrapFailure(failure) instanceof SkuCache.MissingItemException missing
                                ? readBacklogs(backlogs, limit, emptyPart, isItemMissing.or(missing::coversItem))
                                : CompletableFuture.failedFuture(failure));
    }

    /** Lists stores until their new positions could fill the page, and makes the one after them the next store. */
    private List<Backlog> listBacklogs(FeedQuery query, FeedPart.Builder part) {
        List<Backlog> backlogs = new ArrayList<>();
        // A refusal or a release takes a position too.
        long remainingPositionCount = 2L * query.getLimit();
        for (int store : storage.getStores()) {
            int index = store - query.getFirstStore();
            long after = index >= 0 && index < query.getPositionsCount() ? query.getPositions(index) : 0;
            long last = backedUpPositions.applyAsLong(store);
            if (index < 0 || store > query.getLastStore() || last <= after) {
                continue;
            }
            if (remainingPositionCount <= 0) {
                part.setNextStore(store);
                break;
            }
            boolean mayHaveSalvage = Generations.isSalvagePosition(last) || !Generations.isSameGeneration(after, last);
            backlogs.add(new Backlog(
                    store,
                    after,
                    last,
                    query.getReadPositionsOrDefault(store, 0),
                    query.getExportedPositionsOrDefault(store, PositionsByShard.getDefaultInstance())
                            .getPositionsList(),
                    clipExtents(storage.getExtents(store, after, last), last),
                    mayHaveSalvage ? storage.getExtents(store, 0, last) : List.of()));
            remainingPositionCount -= last - after;
        }
        return backlogs;
    }

    /** Returns a view, because a consumer that starts from the beginning would otherwise copy a year's extents for each page. */
    private static List<Extent> clipExtents(List<Extent> extents, long lastPosition) {
        return new AbstractList<>() {
            @Override
            public int size() {
                return extents.size();
            }

            @Override
            public Extent get(int index) {
                return extents.get(index).clipToRange(0, lastPosition);
            }
        };
    }

    private List<Entry> readEntries(
            List<Backlog> backlogs, int limit, FeedPart.Builder part, LongPredicate isItemMissing) throws IOException {
        List<Entry> entries = new ArrayList<>();
        int remainingBytes = OperationScanner.MAX_PAGE_SIZE_BYTES;
        for (Backlog backlog : backlogs) {
            int store = backlog.store();
            if (entries.size() == limit || remainingBytes <= 0) {
                part.setNextStore(store);
                break;
            }
            long position = backlog.afterPosition();
            OperationPage page = scanner.readPage(backlog.extents(), position, limit - entries.size(), remainingBytes);
            boolean hasMore = page.hasMore();
            long prunedPosition = scanner.findPrunedPosition(
                    backlog.extents(), hasMore ? page.operations().getLast().position() : backlog.lastPosition());
            if (prunedPosition > position) {
                entries.add(new PrunedEntry(store, position, prunedPosition));
                position = prunedPosition;
            }
            if (backlog.readPosition() > 0
                    && page.operations().stream()
                            .findFirst()
                            .filter(FeedReader::hasStableId)
                            .isPresent()) {
                part.addUnfilteredStores(store);
            }
            boolean awaitsItem = false;
            Map<String, Long> firstRequestHashById = readFirstRequestHashes(backlog, page);
            for (RecordedOperation recorded : page.operations()) {
                if (recorded.position() <= position) {
                    continue;
                }
                if (recorded.position() <= backlog.readPosition() && !hasStableId(recorded)) {
                    position = recorded.position();
                    continue;
                }
                awaitsItem = recorded.getLines().stream().anyMatch(line -> isItemMissing.test(line.itemKey()));
                if (awaitsItem || entries.size() == limit) {
                    hasMore = true;
                    break;
                }
                entries.add(new OperationEntry(
                        store,
                        recorded,
                        formatIdSuffix(store, recorded, firstRequestHashById),
                        computeExportedChanges(recorded, backlog.exportedPositions())));
                remainingBytes -= OperationScanner.estimateSizeBytes(recorded);
                position = recorded.position();
            }
            part.getPositionsBuilder().addStores(store).addPositions(hasMore ? position : backlog.lastPosition());
            if (hasMore && !awaitsItem) {
                part.setNextStore(store);
                break;
            }
        }
        return entries;
    }

    /** Returns the changes of {@code recorded} that an export includes, whose shards had merged {@code exportedPositions}. */
    private static Long2LongMap computeExportedChanges(RecordedOperation recorded, List<Long> exportedPositions) {
        if (exportedPositions.isEmpty()) {
            return Long2LongMaps.EMPTY_MAP;
        }
        HistorySums sums = new HistorySums();
        sums.addOperation(
                recorded,
                key -> recorded.position() <= exportedPositions.get(Keys.getShard(key, exportedPositions.size()) - 1));
        return sums.computeBalanceChanges();
    }

    /**
     * Returns false if release 0.1.0 may have delivered {@code recorded}, under an id by which a consumer cannot recognize a repetition.
     * That release had no salvage, and this one records at format version 3 or later.
     */
    private static boolean hasStableId(RecordedOperation recorded) {
        return recorded.hasRequestId() || Generations.isSalvagePosition(recorded.position());
    }

    /** Returns the hash of the history's first request with each id that a salvaged operation of {@code page} has. */
    private Map<String, Long> readFirstRequestHashes(Backlog backlog, OperationPage page) throws IOException {
        Set<Identity> identities = page.operations().stream()
                .filter(FeedReader::mayNeedIdSuffix)
                .map(recorded -> recorded.request().identity())
                .collect(Collectors.toSet());
        Map<String, Long> hashById = new HashMap<>();
        new HistorySearch(storage, identities)
                .scanOperations(
                        backlog.allExtents(),
                        recorded -> hashById.putIfAbsent(
                                formatId(backlog.store(), recorded), computeRequestHash(recorded)));
        return hashById;
    }

    /** {@link #formatId} omits some fields, and released ids must not change. So only a second request with an id gets a suffix. */
    private static String formatIdSuffix(
            int store, RecordedOperation recorded, Map<String, Long> firstRequestHashById) {
        if (!mayNeedIdSuffix(recorded)) {
            return "";
        }
        long hash = computeRequestHash(recorded);
        return firstRequestHashById.getOrDefault(formatId(store, recorded), hash) == hash
                ? ""
                : "-" + Long.toHexString(hash);
    }

    private static boolean mayNeedIdSuffix(RecordedOperation recorded) {
        return Generations.isSalvagePosition(recorded.position()) && !isMatchedVoid(recorded);
    }

    private static boolean isMatchedVoid(RecordedOperation recorded) {
        return recorded.request().operation() instanceof Operation.VoidSale && !recorded.isUnmatchedVoid();
    }

    private static long computeRequestHash(RecordedOperation recorded) {
        return OperationFingerprints.computeFingerprint(
                new RecordedOperation(0, 0, recorded.mode(), recorded.request(), null));
    }

    private CompletableFuture<FeedPart> renderEntries(List<Entry> entries, FeedPart.Builder part) {
        LongArrayList itemKeys = new LongArrayList();
        for (Entry entry : entries) {
            if (entry instanceof OperationEntry operation) {
                operation.recorded().getLines().forEach(line -> itemKeys.add(line.itemKey()));
            }
        }
        return skus.loadSkus(itemKeys)
                .thenCompose(skuOfKey -> loop.runInBackground(() -> {
                    OperationWriter writer = OperationWriter.ofHubHistory(skuOfKey, giftCardKeys::formatKey);
                    byte[] array = OperationWriter.encodeValue(json -> {
                        json.writeStartArray();
                        BalanceWriter balanceWriter = new BalanceWriter(skuOfKey, giftCardKeys);
                        entries.forEach(entry -> writeEntry(json, writer, balanceWriter, entry));
                        json.writeEndArray();
                    });
                    return part.setEntryCount(entries.size())
                            .setEntriesJson(UnsafeByteOperations.unsafeWrap(array, 1, array.length - 2))
                            .build();
                }));
    }

    /** Omits the position, which a salvage changes. The hash tells apart two branches' requests under one identity. */
    private static String formatId(int store, RecordedOperation recorded) {
        TillRequest request = recorded.request();
        if (recorded.hasRequestId() && !mayBeRecordedByHub(request.operation())) {
            return formatId(store, computeRequestHash(recorded), request);
        }
        // Which void undoes a sale depends on the order in which its branches reach the hubs, so the sale identifies
        // it.
        if (isMatchedVoid(recorded) && request.operation() instanceof Operation.VoidSale voidSale) {
            request = new TillRequest(voidSale.original(), voidSale, null, null);
        }
        Fingerprint hash = new Fingerprint().addText(request.identity().till()).addText(request.reference());
        recorded.getLines()
                .forEach(line ->
                        hash.addLong(line.itemKey()).addLong(line.quantity()).addLong(line.unitPrice()));
        Fingerprint fullHash = switch (request.operation()) {
            case Operation.Sale sale ->
                sale.fulfillment()
                        .addTo(hash.addText("sale"))
                        .addLong(sale.accountKey())
                        .addLong(sale.earnPoints())
                        .addLong(sale.redeemPoints())
                        .addLong(sale.giftCards().stream()
                                .mapToLong(Operation.GiftCardAmount::amount)
                                .sum());
            case Operation.VoidSale(Identity original) ->
                hash.addText(original.till()).addLong(original.sequence());
            case Operation.Return saleReturn ->
                hash.addText("return")
                        .addLong(saleReturn.accountKey())
                        .addLong(saleReturn.reversePoints())
                        .addLong(saleReturn.restorePoints());
            case Operation.Delivery _ -> hash.addText("delivery");
            case Operation.WriteOff _ -> hash.addText("write_off");
            case Operation.Count _ -> hash.addText("count");
            case Operation.AccountSignup signup -> hash.addLong(signup.accountKey());
            case Operation.GiftCardIssue issue -> hash.addText(issue.giftCard().codeSuffix());
            case Operation.SupplierCharge charge ->
                hash.addText(charge.supplier()).addLong(charge.amount());
            case BalanceOperation _, Operation.ItemBlock _ ->
                hash.addLong(OperationFingerprints.computeRequestHash(request));
        };
        return formatId(store, fullHash.getValue(), request);
    }

    /** A salvage creates voids and books pending lines, without knowing the version at which another branch did. */
    private static boolean mayBeRecordedByHub(Operation operation) {
        return operation instanceof Operation.VoidSale
                || (operation instanceof Operation.Delivery delivery && delivery.original() != null);
    }

    private static String formatId(int store, long hash, TillRequest request) {
        return "store-" + store + "-" + Long.toHexString(hash) + "-"
                + request.identity().sequence();
    }

    private static void writeEntry(
            JsonGenerator json, OperationWriter writer, BalanceWriter balanceWriter, Entry entry) {
        json.writeStartObject();
        switch (entry) {
            case OperationEntry(
                    int store,
                    RecordedOperation recorded,
                    String idSuffix,
                    Long2LongMap exportedChanges) -> {
                json.writeStringProperty("id", formatId(store, recorded) + idSuffix);
                json.writeStringProperty("type", "operation");
                json.writeStringProperty("recorded_at", ApiValues.formatTime(recorded.recordedAtMs()));
                balanceWriter.writeExportedChanges(json, exportedChanges);
                json.writeObjectPropertyStart("data");
                writer.writeRecordedFields(json, store, recorded);
            }
            case PrunedEntry(int store, long afterPosition, long lastPosition) -> {
                json.writeStringProperty("id", "pruned-" + store + "-" + lastPosition);
                json.writeStringProperty("type", "pruned_history");
                json.writeObjectPropertyStart("data");
                json.writeNumberProperty("store", store);
                json.writeNumberProperty("after_position", afterPosition);
                json.writeNumberProperty("last_position", lastPosition);
            }
        }
        json.writeEndObject();
        json.writeEndObject();
    }
}
