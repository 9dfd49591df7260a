package com.valmere.escrow.hub.discrepancy;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.discrepancy.ScanHandshake.Finder;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.hub.wire.Reversals;
import com.valmere.escrow.hub.wire.ScanCursor;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TaskQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the voids and linked returns in this node's archive, and sends each to the {@link ExcessReturnFinder} of the
 * node in this hub that archives its original.
 *
 * <p>When this node restarts or a finder's incarnation changes, a {@link ScanHandshake} finds where to resume. A round
 * that a finder refuses is repeated. Confined to the event loop.
 */
public final class ReversalScanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReversalScanner.class);
    private static final long ROUND_INTERVAL_MS = 2_000;
    private static final int MAX_WAITING_FLUSH_COUNT = 64;

    /** Ends a round at the next block, which keeps a message below the network's limit. */
    private static final int MAX_ROUND_SIZE_BYTES = 256 << 10;

    private record Round(List<Reversal> reversals, Map<Integer, ScanCursor> cursorByStore, boolean hasMore) {}

    private final NodeContext context;
    private final ArchiveStorage storage;
    private final HistoryClient client;
    private final MergedHistoryBarrier barrier;
    private final TaskQueue rounds = new TaskQueue(1);
    private final ScanHandshake handshake;
    private Map<Integer, ScanCursor> cursorByStore = Map.of();

    /** Empty while a handshake is due. */
    private List<Finder> finders = List.of();

    public ReversalScanner(
            NodeContext context, ArchiveStorage storage, HistoryClient client, MergedHistoryBarrier barrier) {
        this.barrier = barrier;
        this.context = context;
        this.storage = storage;
        this.client = client;
        this.handshake = new ScanHandshake(context, storage, client);
    }

    public void start() {
        Futures.repeatThrottled(context.loop(), ROUND_INTERVAL_MS, () -> rounds.submit(this::runRound));
    }

    /** Delivers every reversal that the ledger has merged, and returns the incarnations of the nodes that have them. */
    public CompletableFuture<List<Long>> flushReversals() {
        return barrier.awaitMergedHistory()
                .thenCompose(_ -> rounds.submitUnlessFull(MAX_WAITING_FLUSH_COUNT, this::runRemainingRounds));
    }

    private CompletableFuture<List<Long>> runRemainingRounds() {
        return runRound()
                .thenCompose(hasMore ->
                        hasMore ? runRemainingRounds() : CompletableFuture.completedFuture(listIncarnations()));
    }

    /** Returns whether some of the archive is left to scan. */
    private CompletableFuture<Boolean> runRound() {
        if (finders.isEmpty()) {
            return handshake.connectFinders().thenApply(connected -> {
                finders = connected;
                cursorByStore = Map.of();
                return true;
            });
        }
        Map<Integer, ScanCursor> cursors = new TreeMap<>();
        List<List<Extent>> histories = new ArrayList<>();
        for (int store : storage.getStores()) {
            ScanCursor cursor = getCursor(store);
            cursors.put(
                    store,
                    cursor.toBuilder()
                            .setPrunedPosition(storage.getPrunedPosition(store))
                            .build());
            histories.add(storage.getExtents(store, cursor.getPosition(), Long.MAX_VALUE));
        }
        return context.loop()
                .runInBackground(() -> scanHistories(histories, cursors))
                .thenCompose(round -> Futures.awaitAll(finders.stream().map(finder -> sendRound(round, finder)))
                        .thenApply(incarnations -> {
                            cursorByStore = round.cursorByStore();
                            if (!incarnations.equals(listIncarnations())) {
                                finders = List.of();
                            }
                            return finders.isEmpty() || round.hasMore();
                        }));
    }

    private List<Long> listIncarnations() {
        return finders.stream().map(Finder::incarnation).toList();
    }

    private ScanCursor getCursor(int store) {
        ScanCursor cursor = cursorByStore.get(store);
        return cursor != null
                ? cursor
                : finders.stream()
                        .map(finder -> finder.getCursor(store))
                        .min(Comparator.comparingLong(ScanCursor::getPosition))
                        .orElseThrow();
    }

    /** Advances {@code cursors} over the extents that it scans. */
    private Round scanHistories(List<List<Extent>> histories, Map<Integer, ScanCursor> cursors) throws IOException {
        List<Reversal> reversals = new ArrayList<>();
        long sizeBytes = 0;
        for (List<Extent> history : histories) {
            for (Extent extent : history) {
                if (sizeBytes >= MAX_ROUND_SIZE_BYTES) {
                    return new Round(reversals, cursors, true);
                }
                BlockHeader header = storage.readHeader(extent);
                if (header.getReversalCount() > 0) {
                    int firstIndex = reversals.size();
                    addReversals(
                            extent,
                            Objects.requireNonNull(cursors.get(extent.store())).getPosition(),
                            reversals);
                    sizeBytes += reversals.subList(firstIndex, reversals.size()).stream()
                            .mapToLong(Reversal::getSerializedSize)
                            .sum();
                }
                long timeMs = handshake.readLastTimeMs(extent, header, extent.lastPosition());
                cursors.computeIfPresent(
                        extent.store(),
                        (_, cursor) -> cursor.toBuilder()
                                .setPosition(extent.lastPosition())
                                .setLastTimeMs(timeMs == 0 ? cursor.getLastTimeMs() : timeMs)
                                .build());
            }
        }
        return new Round(reversals, cursors, false);
    }

    private void addReversals(Extent extent, long afterPosition, List<Reversal> reversals) throws IOException {
        try {
            storage.openExtent(extent, afterPosition)
                    .forEachRemaining(recorded -> Optional.ofNullable(createReversal(extent.store(), recorded))
                            .ifPresent(reversals::add));
        } catch (MalformedBlockException e) {
            // The block's checksums are valid, so no repair will replace it. It must not block the scan of the other
            // stores.
            LOGGER.warn("Skipping the reversals of {}: {}", extent, e.getMessage());
        }
    }

    /** Sends even an empty batch, and returns the finder's current incarnation. */
    private CompletableFuture<Long> sendRound(Round round, Finder finder) {
        Reversals.Builder batch = Reversals.newBuilder();
        batch.getScanCursorsBuilder()
                .setIncarnation(finder.incarnation())
                .addAllCursors(round.cursorByStore().values());
        round.reversals().stream()
                .filter(reversal ->
                        Keys.getHomeShard(reversal.getOriginalStore(), context.shardCount()) == finder.shard())
                .forEach(batch::addReversals);
        HistoryRequest request =
                HistoryRequest.newBuilder().setAddReversals(batch).build();
        return client.callThisHub(finder.shard(), request, ScanHandshake.CALL_TIMEOUT_MS)
                .thenApply(HistoryResponse::getIncarnation);
    }

    private static @Nullable Reversal createReversal(int store, RecordedOperation recorded) {
        Operation operation = recorded.request().operation();
        if (operation instanceof Operation.Return saleReturn && saleReturn.original() != null) {
            return createBuilder(store, recorded, saleReturn.original(), saleReturn.giftCards())
                    .setRestoredPoints(saleReturn.restorePoints())
                    // Only version 3 sets hasRequestId. A salvaged return may be in doubt, or from another branch.
                    .setIsRefundChecked(recorded.hasRequestId() && !Generations.isSalvagePosition(recorded.position()))
                    .setAccountKey(saleReturn.accountKey())
                    .setReversedPoints(saleReturn.reversePoints())
                    .build();
        }
        if (operation instanceof Operation.VoidSale(Identity original) && recorded.voidedSale() != null) {
            return createBuilder(
                            store,
                            recorded,
                            new Operation.OriginalSale(store, original),
                            recorded.voidedSale().giftCards())
                    .setRestoredPoints(recorded.voidedSale().redeemPoints())
                    .setIsVoid(true)
                    .setAccountKey(recorded.voidedSale().accountKey())
                    .setReversedPoints(recorded.voidedSale().earnPoints())
                    .build();
        }
        return null;
    }

    private static Reversal.Builder createBuilder(
            int store,
            RecordedOperation recorded,
            Operation.OriginalSale original,
            List<Operation.GiftCardAmount> giftCards) {
        Reversal.Builder reversal = Reversal.newBuilder()
                .setOriginalStore(original.store())
                .setOriginalTill(original.identity().till())
                .setOriginalSequence(original.identity().sequence())
                .setStore(store)
                .setPosition(recorded.position())
                .setTill(recorded.request().identity().till())
                .setSequence(recorded.request().identity().sequence());

        recorded.getLines().forEach(line -> reversal.addItemKeys(line.itemKey()).addQuantities(line.quantity()));

        if (!giftCards.isEmpty()) {
            reversal.setGiftCardKey(giftCards.getFirst().key())
                    .setGiftCardAmount(giftCards.getFirst().amount());
        }
        giftCards.stream()
                .skip(1)
                .forEach(card -> reversal.addFurtherGiftCardKeys(card.key()).addFurtherGiftCardAmounts(card.amount()));

        return reversal;
    }
}
