package com.valmere.escrow.hub.archive.discrepancy;

import com.valmere.escrow.hub.archive.TaskQueue;
import com.valmere.escrow.hub.archive.query.OperationScanner;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.ExcessReturnQuery;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.Operation.OriginalSale;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compares the sales of this node's stores with their reversals from all stores, which no single store can do.
 * Confined to the event loop.
 */
public final class ExcessReturnFinder {
    private static final long ROUND_INTERVAL_MS = 1_000;
    /** An older sale without an excess is forgotten, so its later returns are checked on their own. */
    private static final long MAX_REVERSALS_SIZE_BYTES = 128 << 20;

    /** About 250 reversals of one sale. It keeps a page of the list within one message. */
    private static final long MAX_ORIGINAL_SIZE_BYTES = 128 << 10;

    private static final int MAX_WAITING_READ_COUNT = 64;

    /** The originals of one store that await a comparison. */
    private static final class Backlog {
        final Set<Identity> changed = new LinkedHashSet<>();
        /** The originals that are not in the archive through {@link #searchedPosition}. */
        final Set<Identity> missing = new LinkedHashSet<>();

        long searchedPosition;
    }

    private final NodeContext context;
    private final ArchiveStorage storage;
    private final long incarnation;
    private final TaskQueue rounds = new TaskQueue(1);
    private final SequencedMap<OriginalSale, Set<Reversal>> reversalsByOriginal = new LinkedHashMap<>();
    private final SequencedMap<Integer, Backlog> backlogByStore = new LinkedHashMap<>();
    private final ExcessReturns excessReturns = new ExcessReturns();
    private long reversalsSizeBytes;

    public ExcessReturnFinder(NodeContext context, ArchiveStorage storage) {
        this.context = context;
        this.storage = storage;
        this.incarnation = context.random().nextLong();
    }

    public void start() {
        Futures.repeatThrottled(context.loop(), ROUND_INTERVAL_MS, () -> rounds.submit(this::runRound));
    }

    /** Returns a value that changes when this node restarts, and so forgets its reversals. */
    public long getIncarnation() {
        return incarnation;
    }

    /** Ignores a reversal that it has already. */
    public void addReversals(List<Reversal> batch) {
        batch.forEach(this::addReversal);
        while (reversalsSizeBytes > MAX_REVERSALS_SIZE_BYTES) {
            forgetOldestOriginal();
        }
    }

    public CompletableFuture<List<ExcessReturn>> listExcessReturns(ExcessReturnQuery query) {
        CompletableFuture<Boolean> round = query.getAllowsStale()
                ? CompletableFuture.completedFuture(false)
                : rounds.submitUnlessFull(MAX_WAITING_READ_COUNT, this::runRound);
        return round.thenApply(_ -> excessReturns.listAfter(query.getAfterId(), query.getLimit()));
    }

    private void addReversal(Reversal reversal) {
        OriginalSale original = getOriginal(reversal);
        Set<Reversal> reversals = reversalsByOriginal.computeIfAbsent(original, _ -> {
            Set<Reversal> listed = copyExcessReversals(original);
            reversalsSizeBytes += ExcessReturns.estimateSizeBytes(listed);
            return listed;
        });
        if (reversals.contains(reversal)) {
            return;
        }
        long sizeBytes = ExcessReturns.estimateSizeBytes(reversal);
        if (ExcessReturns.estimateSizeBytes(reversals) + sizeBytes > MAX_ORIGINAL_SIZE_BYTES) {
            excessReturns.markIncomplete(reversal.getStore());
            return;
        }
        reversals.add(reversal);
        reversalsSizeBytes += sizeBytes;
        // A store checks each void itself.
        if (reversals.size() > 1 || !reversal.getIsVoid()) {
            backlogByStore
                    .computeIfAbsent(original.store(), _ -> new Backlog())
                    .changed
                    .add(original.identity());
        }
    }

    private void forgetOldestOriginal() {
        Map.Entry<OriginalSale, Set<Reversal>> oldest = reversalsByOriginal.pollFirstEntry();
        reversalsSizeBytes -= ExcessReturns.estimateSizeBytes(oldest.getValue());
        Backlog backlog = backlogByStore.get(oldest.getKey().store());
        if (backlog != null && backlog.changed.remove(oldest.getKey().identity())) {
            oldest.getValue().forEach(unchecked -> excessReturns.markIncomplete(unchecked.getStore()));
        }
    }

    private boolean isForgotten(OriginalSale original) {
        return !reversalsByOriginal.containsKey(original)
                && excessReturns.getReversals(computeId(original)).isEmpty();
    }

    private Set<Reversal> copyExcessReversals(OriginalSale original) {
        return new LinkedHashSet<>(excessReturns.getReversals(computeId(original)));
    }

    /** Takes the stores one after another, so that the check uses one background thread at most. */
    private CompletableFuture<Boolean> runRound() {
        backlogByStore.values().removeIf(backlog -> backlog.changed.isEmpty() && backlog.missing.isEmpty());
        TaskQueue checks = new TaskQueue(1);
        return Futures.awaitAll(List.copyOf(backlogByStore.keySet()).stream()
                        .map(store -> checks.submit(() -> checkStore(store))))
                .thenApply(_ -> false);
    }

    private CompletableFuture<Void> checkStore(int store) {
        Backlog backlog = Objects.requireNonNull(backlogByStore.get(store));
        Set<Identity> changed = new LinkedHashSet<>(backlog.changed);
        Set<Identity> missed = new LinkedHashSet<>(backlog.missing);
        backlog.changed.clear();
        long position = storage.getPosition(store);
        List<Extent> allExtents = changed.isEmpty() ? List.of() : storage.getExtents(store, 0, position);
        List<Extent> newExtents = storage.getExtents(store, backlog.searchedPosition, position);
        return context.loop()
                .runInBackground(() -> {
                    Map<Identity, Operation> found = findOriginals(allExtents, changed);
                    found.putAll(findOriginals(newExtents, missed));
                    return found;
                })
                .whenComplete((_, failure) -> backlog.changed.addAll(failure == null ? Set.of() : changed))
                .thenAccept(found -> {
                    backlog.searchedPosition = position;
                    backlog.missing.addAll(changed);
                    // A sale that is missing from a pruned history may have been pruned.
                    boolean isPruned = storage.getCheckpointPosition(store) > 0;
                    for (Identity identity : List.copyOf(backlog.missing)) {
                        if (found.containsKey(identity) || (changed.contains(identity) && !isPruned)) {
                            checkOriginal(new OriginalSale(store, identity), found.get(identity));
                        }
                    }
                    backlog.missing.removeIf(
                            identity -> found.containsKey(identity) || isForgotten(new OriginalSale(store, identity)));
                });
    }

    private Map<Identity, Operation> findOriginals(List<Extent> extents, Set<Identity> identities) throws IOException {
        Map<Identity, Operation> found = new HashMap<>();
        new OperationScanner(storage)
                .findOperations(extents, identities)
                .forEach(recorded -> found.put(
                        recorded.request().identity(), recorded.request().operation()));
        return found;
    }

    private void checkOriginal(OriginalSale original, @Nullable Operation operation) {
        Set<Reversal> reversals = reversalsByOriginal.getOrDefault(original, copyExcessReversals(original));
        ExcessReturn excess =
                computeExcess(computeId(original), operation instanceof Operation.Sale sale ? sale : null, reversals);
        if (excess.getItemKeysCount() > 0 || excess.getPoints() > 0) {
            excessReturns.putExcess(excess);
        } else {
            excessReturns.removeExcess(excess.getId());
        }
    }

    private static ExcessReturn computeExcess(long id, Operation.@Nullable Sale sale, Set<Reversal> reversals) {
        Long2LongAVLTreeMap excessByItem = new Long2LongAVLTreeMap();
        Long2LongAVLTreeMap excessByAccount = new Long2LongAVLTreeMap();
        for (Reversal reversal : reversals) {
            for (int i = 0; i < reversal.getItemKeysCount(); i++) {
                excessByItem.addTo(reversal.getItemKeys(i), reversal.getQuantities(i));
            }
            excessByAccount.addTo(reversal.getAccountKey(), reversal.getReversedPoints());
        }
        if (sale != null) {
            sale.lines().forEach(line -> excessByItem.addTo(line.itemKey(), -line.quantity()));
            excessByAccount.addTo(sale.accountKey(), -sale.earnPoints());
        }
        excessByItem.values().removeIf(quantity -> quantity <= 0);
        return ExcessReturn.newBuilder()
                .setId(id)
                .setIsOriginalFound(sale != null)
                .addAllReversals(reversals)
                .addAllItemKeys(excessByItem.keySet())
                .addAllQuantities(excessByItem.values())
                .setPoints(excessByAccount
                        .values()
                        .longStream()
                        .filter(points -> points > 0)
                        .sum())
                .build();
    }

    private static OriginalSale getOriginal(Reversal reversal) {
        return new OriginalSale(
                reversal.getOriginalStore(), new Identity(reversal.getOriginalTill(), reversal.getOriginalSequence()));
    }

    /** Returns a positive 62-bit hash. */
    private static long computeId(OriginalSale original) {
        long hash = HashCommon.murmurHash3(HashCommon.murmurHash3((long) original.store())
                + original.identity().sequence());
        for (char character : original.identity().till().toCharArray()) {
            hash = HashCommon.murmurHash3(hash + character);
        }
        return (hash >>> 2) + 1;
    }
}
