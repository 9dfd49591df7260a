package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.RebalancerImage;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Moves items' slices towards their {@link SlicePlan}. A pass over one item visits all its stores, so items queue for one,
 * and each tick spends a fixed budget on the queue. Slices are recalled only for a store that is well below its plan, so
 * the directives follow the sales, and not the number of stores.
 */
final class Rebalancer {
    private static final int STORE_VISITS_PER_TICK = 50_000;
    /** A store is low when it lacks more than this fraction of its plan. */
    private static final int LOW_DIVISOR = Integer.getInteger("tune.low", 4);

    private final EscrowTable table;
    private final Sessions sessions;
    private final Grants grants;
    private final Recalls recalls;
    private final WatchedKeys watchedKeys;
    private final LedgerClock clock;
    private final Int2LongLinkedOpenHashMap requestIndexByItem = new Int2LongLinkedOpenHashMap();

    Rebalancer(EscrowTable table, Sessions sessions, Grants grants, WatchedKeys watchedKeys, LedgerClock clock) {
        this.table = table;
        this.sessions = sessions;
        this.grants = grants;
        this.recalls = grants.recalls();
        this.watchedKeys = watchedKeys;
        this.clock = clock;
    }

    static boolean isLow(long quantity, long target) {
        return quantity < target - target / LOW_DIVISOR;
    }

    void requestPass(Item item) {
        requestIndexByItem.putIfAbsent(item.getIndex(), clock.getLedgerIndex());
    }

    /** Returns whether a pass that was requested at or before {@code ledgerIndex} has yet to run. */
    boolean hasRequestThrough(long ledgerIndex) {
        return !requestIndexByItem.isEmpty() && requestIndexByItem.get(requestIndexByItem.firstIntKey()) <= ledgerIndex;
    }

    /** Runs the oldest passes. An item stays in the queue while {@code isAwaited} says that something waits for its units. */
    void runPasses(LongPredicate isAwaited) {
        int visitCount = 0;
        for (int count = requestIndexByItem.size(); count > 0 && visitCount < STORE_VISITS_PER_TICK; count--) {
            Item item = table.getItem(requestIndexByItem.firstIntKey());
            requestIndexByItem.removeFirstLong();
            if (isAwaited.test(item.getKey())) {
                requestPass(item);
            } else {
                visitCount += 1 + runPass(item);
            }
        }
    }

    /** Returns the number of stores visited. */
    private int runPass(Item item) {
        List<Session> stores = item.getUnassigned() >= sessions.getOpenStoreCount()
                ? sessions.getAll()
                : sessions.getPossibleHolders(item);
        // After a reclaim, only borrows move units.
        if (!item.hasFlag(Escrow.Flag.BLOCKED) && !item.isOvercommitted()) {
            List<Session> grantees =
                    stores.stream().filter(Session::acceptsGrants).toList();
            SlicePlan plan = new SlicePlan(item, grantees, grants.policy(), grants.getOversellLimit(item));
            grantFreeUnits(item, plan);
            recallForLowStores(item, plan);
        }
        if (trimStandby(item)) {
            watchedKeys.markForReview(item);
        }
        return stores.size();
    }

    /**
     * Recalls standby units that exceed the oversell limit, or that the balance no longer justifies.
     *
     * @return whether any exceed those bounds, so that the item must stay watched for stores that reconnect
     */
    boolean trimStandby(Item item) {
        long headroom = grants.getHeadroom(item);
        long maxLiveHeld = SlicePlan.MAX_BALANCE_MULTIPLE * Math.max(0, item.getBalance());
        if (item.getTotalStandby() <= 0 || (headroom >= 0 && item.getTotalHeld() <= maxLiveHeld)) {
            return false;
        }
        Supply supply = grants.getSupply(item);
        long excess = Math.max(-headroom, item.getTotalHeld() - supply.partitionedHeld() - maxLiveHeld);
        recalls.recallStandby(
                item, supply.liveHolders(), excess - recalls.getExpectedRelease(item, supply.liveHolders()));
        return true;
    }

    /** Low stores come first. A store without a cell gets nothing unless it is low, because a grant would create one. */
    private void grantFreeUnits(Item item, SlicePlan plan) {
        IntList indexes = new IntArrayList();
        IntList laterIndexes = new IntArrayList();
        for (int i = 0; i < plan.stores.size(); i++) {
            Session store = plan.stores.get(i);
            if (isLow(item.getExclusive(store), plan.exclusiveParts[i]) || isSliceLow(item, store, plan.slices[i])) {
                indexes.add(i);
            } else if (item.hasCell(store)) {
                laterIndexes.add(i);
            }
        }
        if (item.mayHaveStandby()) {
            indexes.addAll(laterIndexes);
        }
        for (int i : indexes) {
            Session store = plan.stores.get(i);
            grants.grantFromPool(item, store, plan.exclusiveParts[i] - item.getExclusive(store));
            if (item.mayHaveStandby()) {
                grants.grantStandby(item, store, Math.min(plan.slices[i] - item.getHeld(store), plan.getHeadroom()));
            }
        }
    }

    private void recallForLowStores(Item item, SlicePlan plan) {
        long missingExclusive = -Math.max(0, item.getPool());
        long missingHeld = -plan.getHeadroom();
        for (int i = 0; i < plan.stores.size(); i++) {
            Session store = plan.stores.get(i);
            long exclusive = item.getExclusive(store);
            long held = item.getHeld(store);
            boolean isExclusiveLow = isLow(exclusive, plan.exclusiveParts[i]);
            missingExclusive += isExclusiveLow ? plan.exclusiveParts[i] - exclusive : 0;
            missingHeld +=
                    isExclusiveLow || isSliceLow(item, store, plan.slices[i]) ? Math.max(0, plan.slices[i] - held) : 0;
            if (store.getDirectives().hasRecallOrDemotion(item.getKey())) {
                missingExclusive -= exclusive - Recalls.getExpectedExclusive(item, store);
                missingHeld -= held - Recalls.getExpectedHeld(item, store);
            }
        }
        takeSurplus(
                plan,
                missingHeld,
                i -> Recalls.getExpectedHeld(item, plan.stores.get(i)) - plan.slices[i],
                i -> recalls.recallSlice(item, plan.stores.get(i), plan.slices[i]));
        takeSurplus(
                plan,
                missingExclusive,
                i -> Recalls.getExpectedExclusive(item, plan.stores.get(i)) - plan.exclusiveParts[i],
                i -> recalls.lowerExclusive(item, plan.stores.get(i), plan.exclusiveParts[i]));
    }

    /** Calls {@code recall} for the indexes with the largest surplus, until their surplus covers {@code quantity}. */
    private static void takeSurplus(
            SlicePlan plan, long quantity, IntToLongFunction surplusAtIndex, IntConsumer recall) {
        if (quantity <= 0) {
            return;
        }
        long[] surpluses =
                IntStream.range(0, plan.stores.size()).mapToLong(surplusAtIndex).toArray();
        int[] donors = IntStream.range(0, surpluses.length)
                .filter(i -> surpluses[i] > 0)
                .toArray();
        IntHeapPriorityQueue queue =
                new IntHeapPriorityQueue(donors, (a, b) -> Long.compare(surpluses[b], surpluses[a]));
        for (long remaining = quantity; remaining > 0 && !queue.isEmpty(); ) {
            int index = queue.dequeueInt();
            recall.accept(index);
            remaining -= surpluses[index];
        }
    }

    /** A slice that lacks any of the store's own goods is low. */
    private static boolean isSliceLow(Item item, Session store, long target) {
        long held = item.getHeld(store);
        return held < target && (isLow(held, target) || held < item.getStock(store));
    }

    RebalancerImage toImage() {
        return RebalancerImage.newBuilder()
                .addAllItemIndexes(requestIndexByItem.keySet())
                .addAllLedgerIndexes(requestIndexByItem.values())
                .build();
    }

    void restore(RebalancerImage image) {
        for (int i = 0; i < image.getItemIndexesCount(); i++) {
            requestIndexByItem.put(image.getItemIndexes(i), image.getLedgerIndexes(i));
        }
    }
}
