package com.valmere.escrow.hub.archive.discrepancy;

import com.valmere.escrow.hub.archive.TaskQueue;
import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.hub.wire.Reversals;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the voids and linked returns in this node's archive, and sends each to the {@link ExcessReturnFinder} of the
 * node in this hub that archives its original.
 *
 * <p>The scan starts over when this node restarts or a finder's incarnation changes. A round that a finder refuses is
 * repeated. Confined to the event loop.
 */
public final class ReversalScanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReversalScanner.class);
    private static final long ROUND_INTERVAL_MS = 2_000;
    private static final int MAX_WAITING_FLUSH_COUNT = 64;
    private static final long SEND_TIMEOUT_MS = 5_000;
    /** Ends a round at the next block, which keeps a message below the network's limit. */
    private static final int MAX_ROUND_SIZE_BYTES = 256 << 10;

    private record Progress(int store, long position) {}

    private record Round(List<Reversal> reversals, List<Progress> progress, boolean hasMore) {}

    private final NodeContext context;
    private final ArchiveStorage storage;
    private final HistoryClient client;
    private final MergedHistoryBarrier barrier;
    private final TaskQueue rounds = new TaskQueue(1);
    private final Int2LongOpenHashMap scannedPositionByStore = new Int2LongOpenHashMap();
    private List<Long> finderIncarnations = List.of();

    public ReversalScanner(
            NodeContext context, ArchiveStorage storage, HistoryClient client, MergedHistoryBarrier barrier) {
        this.barrier = barrier;
        this.context = context;
        this.storage = storage;
        this.client = client;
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
                        hasMore ? runRemainingRounds() : CompletableFuture.completedFuture(finderIncarnations));
    }

    /** Returns whether some of the archive is left to scan. */
    private CompletableFuture<Boolean> runRound() {
        Int2LongOpenHashMap startByStore = scannedPositionByStore.clone();
        List<Extent> extents = new ArrayList<>();
        for (int store : storage.getStores()) {
            extents.addAll(storage.getExtents(store, startByStore.get(store), Long.MAX_VALUE));
        }
        return context.loop()
                .runInBackground(() -> scanExtents(extents, startByStore))
                .thenCompose(round -> sendReversals(round.reversals()).thenApply(incarnations -> {
                    boolean hasRestarted = !finderIncarnations.isEmpty() && !finderIncarnations.equals(incarnations);
                    finderIncarnations = incarnations;
                    round.progress().forEach(done -> scannedPositionByStore.put(done.store(), done.position()));
                    if (hasRestarted) {
                        scannedPositionByStore.clear();
                    }
                    return hasRestarted || round.hasMore();
                }));
    }

    private Round scanExtents(List<Extent> extents, Int2LongOpenHashMap startByStore) throws IOException {
        List<Reversal> reversals = new ArrayList<>();
        List<Progress> progress = new ArrayList<>();
        long sizeBytes = 0;
        for (Extent extent : extents) {
            if (sizeBytes >= MAX_ROUND_SIZE_BYTES) {
                return new Round(reversals, progress, true);
            }
            if (storage.readHeader(extent).getReversalCount() > 0) {
                int firstIndex = reversals.size();
                addReversals(extent, startByStore.get(extent.store()), reversals);
                sizeBytes += reversals.subList(firstIndex, reversals.size()).stream()
                        .mapToLong(Reversal::getSerializedSize)
                        .sum();
            }
            progress.add(new Progress(extent.store(), extent.lastPosition()));
        }
        return new Round(reversals, progress, false);
    }

    private void addReversals(Extent extent, long afterPosition, List<Reversal> reversals) throws IOException {
        try {
            storage.openExtent(extent, afterPosition)
                    .forEachRemaining(recorded -> Optional.ofNullable(createReversal(extent.store(), recorded))
                            .ifPresent(reversals::add));
        } catch (MalformedBlockException e) {
            // Its checksums are valid, so no repair will come, and it must not hold up the other stores.
            LOGGER.warn("Skipping the reversals of {}: {}", extent, e.getMessage());
        }
    }

    /** Sends a message to every node, even an empty one, to learn its incarnation. */
    private CompletableFuture<List<Long>> sendReversals(List<Reversal> reversals) {
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount()).mapToObj(shard -> {
            Reversals.Builder batch = Reversals.newBuilder();
            reversals.stream()
                    .filter(reversal -> Keys.getHomeShard(reversal.getOriginalStore(), context.shardCount()) == shard)
                    .forEach(batch::addReversals);
            HistoryRequest request =
                    HistoryRequest.newBuilder().setAddReversals(batch).build();
            return client.callThisHub(shard, request, SEND_TIMEOUT_MS).thenApply(HistoryResponse::getIncarnation);
        }));
    }

    private static @Nullable Reversal createReversal(int store, RecordedOperation recorded) {
        Operation operation = recorded.request().operation();
        if (operation instanceof Operation.Return saleReturn && saleReturn.original() != null) {
            return createBuilder(store, recorded, saleReturn.original(), saleReturn.giftCard())
                    .setRestoredPoints(saleReturn.restorePoints())
                    .setAccountKey(saleReturn.accountKey())
                    .setReversedPoints(saleReturn.reversePoints())
                    .build();
        }
        if (operation instanceof Operation.VoidSale(Identity original) && recorded.voidedSale() != null) {
            return createBuilder(
                            store,
                            recorded,
                            new Operation.OriginalSale(store, original),
                            recorded.voidedSale().giftCard())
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
            Operation.@Nullable GiftCardAmount giftCard) {
        Reversal.Builder reversal = Reversal.newBuilder()
                .setOriginalStore(original.store())
                .setOriginalTill(original.identity().till())
                .setOriginalSequence(original.identity().sequence())
                .setStore(store)
                .setTill(recorded.request().identity().till())
                .setSequence(recorded.request().identity().sequence());

        recorded.getLines().forEach(line -> reversal.addItemKeys(line.itemKey()).addQuantities(line.quantity()));

        if (giftCard != null) {
            reversal.setGiftCardKey(giftCard.key()).setGiftCardAmount(giftCard.amount());
        }

        return reversal;
    }
}
