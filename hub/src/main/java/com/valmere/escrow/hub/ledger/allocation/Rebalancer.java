package com.valmere.escrow.hub.ledger.allocation;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.RebalancerImage;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;

/**
 * Moves items' slices towards their {@link SlicePlan}. A pass over one item visits all its stores, so items queue for one,
 * and each tick spends a fixed budget on the queue. Slices are recalled only for a store that is well below its plan, so
 * the directives follow the sales, and not the number of stores.
 */
public final class Rebalancer {
    private static final int STORE_VISITS_PER_TICK = 30_000;
    /** A store is low when it lacks more than this fraction of its plan. */
    private static final int LOW_DIVISOR = 4;

    private record Request(int itemIndex, long ledgerIndex) {}

    private final EscrowTable table;
    private final Sessions sessions;
    private final Grants grants;
    private final Recalls recalls;
    private final WatchedKeys watchedKeys;
    private final LedgerClock clock;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private final BitSet requestedItems = new BitSet();
    private final BitSet restockedItems = new BitSet();
    private final BitSet lentItems = new BitSet();

    public Rebalancer(EscrowTable table, Sessions sessions, Grants grants, WatchedKeys watchedKeys, LedgerClock clock) {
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

    public void requestPass(Item item) {
        addRequest(item.getIndex(), clock.getLedgerIndex());
    }

    /** Has the item's next pass fill every margin. Otherwise the stores that were stocked first would keep most of the limit. */
    public void markRestocked(Item item) {
        restockedItems.set(item.getIndex());
    }

    /** Records that a store has given up units for a borrower, whose sale then requests the pass that refills that store. */
    void markLent(Item item) {
        lentItems.set(item.getIndex());
    }

    boolean isLent(Item item) {
        return lentItems.get(item.getIndex());
    }

    private void addRequest(int itemIndex, long ledgerIndex) {
        if (!requestedItems.get(itemIndex)) {
            requestedItems.set(itemIndex);
            requests.add(new Request(itemIndex, ledgerIndex));
        }
    }

    /** Requests a pass after a sale, unless the store is not low even by the largest plan that it could have. */
    void requestPassIfLow(Item item, Session store) {
        long ownGoods = Math.max(0, item.getStock(store));
        if (isLow(item.getExclusive(store), SlicePlan.getMaxExclusive(ownGoods, item.getLineQuantity()))
                || isSliceLow(item.getHeld(store), ownGoods, SlicePlan.getMaxSlice(ownGoods, item.getLineQuantity()))
                || hasExcessStandby(item)) {
            requestPass(item);
        }
    }

    /** Returns whether a pass that was requested at or before {@code ledgerIndex} has yet to run. */
    public boolean hasRequestThrough(long ledgerIndex) {
        return !requests.isEmpty() && requests.getFirst().ledgerIndex() <= ledgerIndex;
    }

    /** Runs the oldest passes. An item stays in the queue while {@code isAwaited} is true for it. */
    public void runPasses(LongPredicate isAwaited) {
        int visitCount = 0;
        for (int count = requests.size(); count > 0 && visitCount < STORE_VISITS_PER_TICK; count--) {
            Item item = table.getItem(requests.removeFirst().itemIndex());
            requestedItems.clear(item.getIndex());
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
        // After a reclaim, units move between stores only through borrows.
        if (!item.hasFlag(Escrow.Flag.BLOCKED) && !item.isOvercommitted()) {
            List<Session> grantees =
                    stores.stream().filter(Session::acceptsGrants).toList();
            SlicePlan plan = new SlicePlan(item, grantees, grants.policy(), grants.getOversellLimit(item));
            grantFreeUnits(item, plan);
            recallForLowStores(item, plan);
        }
        restockedItems.clear(item.getIndex());
        lentItems.clear(item.getIndex());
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
    public boolean trimStandby(Item item) {
        if (!hasExcessStandby(item)) {
            return false;
        }
        Supply supply = grants.getSupply(item);
        long excess = Math.max(
                -grants.getHeadroom(item),
                item.getTotalHeld() - supply.partitionedHeld() - SlicePlan.getMaxLiveHeld(item));
        recalls.recallStandby(
                item, supply.liveHolders(), excess - recalls.getExpectedRelease(item, supply.liveHolders()));
        return true;
    }

    private boolean hasExcessStandby(Item item) {
        return item.getTotalStandby() > 0
                && (grants.getHeadroom(item) < 0 || item.getTotalHeld() > SlicePlan.getMaxLiveHeld(item));
    }

    /**
     * Serves low stores first. Of the others, only those that carry the item get a grant, because any other would need
     * a new cell.
     */
    private void grantFreeUnits(Item item, SlicePlan plan) {
        for (int i = 0; i < plan.stores.size(); i++) {
            if (isExclusiveLow(plan, i) || isSliceLow(plan, i)) {
                grantPlannedUnits(item, plan, i);
            }
        }
        for (int i = 0; i < plan.stores.size() && item.mayHaveStandby(); i++) {
            if (plan.isCarrier(i)) {
                grantPlannedUnits(item, plan, i);
            }
        }
    }

    private void grantPlannedUnits(Item item, SlicePlan plan, int index) {
        Session store = plan.stores.get(index);
        if (plan.exclusiveParts[index] > plan.currentExclusiveParts[index] && item.getPool() > 0) {
            grants.grantFromPool(item, store, plan.exclusiveParts[index] - plan.currentExclusiveParts[index]);
            plan.readCurrentSlice(index);
        }
        if (plan.slices[index] > plan.currentSlices[index] && plan.getHeadroom() > 0 && item.mayHaveStandby()) {
            grants.grantStandby(
                    item, store, Math.min(plan.slices[index] - plan.currentSlices[index], plan.getHeadroom()));
            plan.readCurrentSlice(index);
        }
    }

    private void recallForLowStores(Item item, SlicePlan plan) {
        long missingExclusive = -Math.max(0, item.getPool());
        long missingHeld = -plan.getHeadroom();
        boolean isRestocked = restockedItems.get(item.getIndex());
        for (int i = 0; i < plan.stores.size(); i++) {
            missingExclusive += isExclusiveLow(plan, i) ? plan.exclusiveParts[i] - plan.currentExclusiveParts[i] : 0;
            missingHeld += (isRestocked && plan.isCarrier(i)) || isExclusiveLow(plan, i) || isSliceLow(plan, i)
                    ? Math.max(0, plan.slices[i] - plan.currentSlices[i])
                    : 0;
        }
        takeSurplus(
                plan.currentSlices,
                plan.slices,
                missingHeld,
                i -> Recalls.getExpectedHeld(item, plan.stores.get(i)),
                i -> recalls.recallSlice(item, plan.stores.get(i), plan.slices[i]));
        takeSurplus(
                plan.currentExclusiveParts,
                plan.exclusiveParts,
                missingExclusive,
                i -> Recalls.getExpectedExclusive(item, plan.stores.get(i)),
                i -> recalls.lowerExclusive(item, plan.stores.get(i), plan.exclusiveParts[i]));
    }

    /**
     * Calls {@code recall} for the indexes furthest above their targets, until that and the recalls in flight cover {@code quantity}.
     *
     * @param expectedAtIndex the current value after the recalls in flight
     */
    private static void takeSurplus(
            long[] current, long[] targets, long quantity, IntToLongFunction expectedAtIndex, IntConsumer recall) {
        if (quantity <= 0) {
            return;
        }
        long remaining = quantity;
        long[] surpluses = new long[current.length];
        IntHeapPriorityQueue donors = new IntHeapPriorityQueue((a, b) -> Long.compare(surpluses[b], surpluses[a]));
        for (int i = 0; i < current.length && remaining > 0; i++) {
            long expected = current[i] > targets[i] ? expectedAtIndex.applyAsLong(i) : current[i];
            remaining -= current[i] - expected;
            surpluses[i] = expected - targets[i];
            if (surpluses[i] > 0) {
                donors.enqueue(i);
            }
        }
        while (remaining > 0 && !donors.isEmpty()) {
            int index = donors.dequeueInt();
            recall.accept(index);
            remaining -= surpluses[index];
        }
    }

    private static boolean isExclusiveLow(SlicePlan plan, int index) {
        return isLow(plan.currentExclusiveParts[index], plan.exclusiveParts[index]);
    }

    private static boolean isSliceLow(SlicePlan plan, int index) {
        return isSliceLow(plan.currentSlices[index], plan.ownGoods[index], plan.slices[index]);
    }

    /** A slice that lacks any of the store's own goods is low. */
    private static boolean isSliceLow(long held, long ownGoods, long target) {
        return held < target && (isLow(held, target) || held < ownGoods);
    }

    public RebalancerImage toImage() {
        RebalancerImage.Builder image = RebalancerImage.newBuilder();
        requests.forEach(request -> image.addItemIndexes(request.itemIndex()).addLedgerIndexes(request.ledgerIndex()));
        return image.setLentItems(ByteString.copyFrom(lentItems.toByteArray()))
                .setRestockedItems(ByteString.copyFrom(restockedItems.toByteArray()))
                .build();
    }

    public void restore(RebalancerImage image) {
        lentItems.or(BitSet.valueOf(image.getLentItems().asReadOnlyByteBuffer()));
        restockedItems.or(BitSet.valueOf(image.getRestockedItems().asReadOnlyByteBuffer()));
        for (int i = 0; i < image.getItemIndexesCount(); i++) {
            addRequest(image.getItemIndexes(i), image.getLedgerIndexes(i));
        }
    }
}
