package com.valmere.escrow.hub.ledger.allocation;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.WorkCounts;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.RebalancerImage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves items' slices towards their {@link SlicePlan}, in passes on which each tick spends a bounded budget.
 *
 * <p>A sale costs nothing until it leaves its store low by the levels of the item's last full pass. A pass then plans only that
 * store's {@linkplain PassQueue group}, with the units that the group and the pool have. If those do not suffice, it doubles the
 * group until they do. A <em>full pass</em> plans all stores and sets new levels. It also follows new stock and a borrow. So the work follows the sales,
 * and not the number of stores.
 */
public final class Rebalancer {
    private static final int STORE_VISITS_PER_TICK = 30_000;
    private static final int RESTOCK_VISITS_PER_TICK = 60_000;
    private static final int IMPORT_PAUSE_TICK_COUNT = 20;

    /** A trim looks up each store's recalls in flight, and sorts the stores. */
    private static final int VISITS_PER_TRIMMED_STORE = 3;

    private final EscrowTable table;
    private final Sessions sessions;
    private final Grants grants;
    private final Recalls recalls;
    private final WatchedKeys watchedKeys;
    private final LedgerClock clock;
    private final FenceSweep fenceSweep;
    private final PassQueue queue = new PassQueue();

    /** The passes that follow new stock in many stores. An import queues half a minute of them, for which no sale should wait. */
    private final PassQueue restockQueue = new PassQueue();

    private final BitSet restockedItems = new BitSet();
    private final BitSet lentItems = new BitSet();

    /** What is left of the current tick's budget. */
    private int remainingVisitCount;

    private int restockPauseTickCount;

    public Rebalancer(EscrowTable table, Sessions sessions, Grants grants, WatchedKeys watchedKeys, LedgerClock clock) {
        this.table = table;
        this.sessions = sessions;
        this.grants = grants;
        this.recalls = grants.recalls();
        this.watchedKeys = watchedKeys;
        this.clock = clock;
        this.fenceSweep = new FenceSweep(table, sessions);
    }

    /** Requests a full pass. */
    public void requestPass(Item item) {
        selectQueue(item).addRequest(item, PassQueue.ALL_GROUPS, clock.getLedgerIndex());
    }

    /** Requests a pass that includes {@code store}. */
    void requestGroupPass(Item item, Session store) {
        selectQueue(item).addRequest(item, PassQueue.getGroupMask(item, store), clock.getLedgerIndex());
    }

    /** Requests the pass that allocates what {@code store} has released. Its own group would only take the units back. */
    void requestPassForRelease(Item item, Session store) {
        long waitingGroups = item.getWaitingGroups();
        selectQueue(item)
                .addRequest(
                        item,
                        waitingGroups == 0 ? PassQueue.getGroupMask(item, store) : waitingGroups,
                        clock.getLedgerIndex());
    }

    /** Has the item's next pass fill every margin. Otherwise the stores that were stocked first would keep most of the limit. */
    public void markRestocked(Item item) {
        restockedItems.set(item.getIndex());
    }

    /** Call for each command of a stock import, whose next commands would make the passes obsolete. */
    public void postponeRestockPasses() {
        restockPauseTickCount = IMPORT_PAUSE_TICK_COUNT;
    }

    /** Records that a store has given up units for a borrower, whose sale then requests the pass that refills that store. */
    void markLent(Item item) {
        lentItems.set(item.getIndex());
    }

    boolean isLent(Item item) {
        return lentItems.get(item.getIndex());
    }

    /** Call after a sale at {@code store}. */
    void requestPassIfLow(Item item, Session store) {
        long ownGoods = Math.max(0, item.getStock(store));
        if (SlicePlan.isBelowLevels(item, grants.policy(), ownGoods, item.getHeld(store), item.getExclusive(store))
                || hasExcessStandby(item)) {
            requestGroupPass(item, store);
        }
    }

    /** Call after a connected {@code store} has sold the item. */
    public void sampleRecord(Item item, Session store) {
        long stock = item.getStock(store);
        if (stock <= 0
                && item.mayHaveStandby()
                && item.getUnassigned() == 0
                && grants.policy().recordAccuracy().addSample(stock)) {
            IntStream.range(0, table.getItemCount())
                    .mapToObj(table::getItem)
                    .filter(SlicePlan::dependsOnRecordAccuracy)
                    .forEach(this::requestPass);
        }
    }

    /** Has later ticks request the passes that could neither grant to nor recall from {@code store} before its new epoch. */
    public void requestPassesAfterFence(Session store) {
        fenceSweep.addStore(store.getStore(), clock.getLedgerIndex());
    }

    private void requestPassAfterFence(Item item, Session store) {
        if (item.hasFlag(Escrow.Flag.OWN_GOODS_UNCOVERED) && store.holdsSlice(item)) {
            requestPass(item);
        } else if (item.isCarriedBy(store)) {
            requestPassIfLow(item, store);
        }
    }

    /** Returns whether a pass that was requested at or before {@code ledgerIndex} has yet to run. */
    public boolean hasRequestThrough(long ledgerIndex) {
        return queue.hasRequestThrough(ledgerIndex)
                || restockQueue.hasRequestThrough(ledgerIndex)
                || fenceSweep.hasFenceThrough(ledgerIndex);
    }

    /** Runs the oldest passes. An item stays in the queue while {@code isAwaited} is true for it. */
    public void runPasses(LongPredicate isAwaited) {
        fenceSweep.visitNextItems(this::requestPassAfterFence);
        runQueue(queue, STORE_VISITS_PER_TICK, isAwaited);
        if (restockPauseTickCount > 0) {
            restockPauseTickCount--;
        } else {
            runQueue(restockQueue, RESTOCK_VISITS_PER_TICK + Math.max(0, remainingVisitCount), isAwaited);
        }
    }

    private PassQueue selectQueue(Item item) {
        boolean followsNewStock =
                restockedItems.get(item.getIndex()) || item.getWaitingGroups() == PassQueue.ALL_GROUPS;
        // An import that is sorted by store would otherwise plan an item again for each of its first carriers.
        boolean isImporting = restockPauseTickCount > 0 && PassQueue.mayDivide(sessions.getOpenStoreCount());
        return followsNewStock && (isImporting || PassQueue.isDivided(item)) ? restockQueue : queue;
    }

    private void runQueue(PassQueue requests, int visitCount, LongPredicate isAwaited) {
        remainingVisitCount = visitCount;
        for (int count = requests.getSize(); count > 0 && remainingVisitCount > 0; count--) {
            Item item = table.getItem(requests.removeFirst());
            long groupMask = item.getRequestedGroups();
            item.setRequestedGroups(0);
            if (isAwaited.test(item.getKey())) {
                requests.addRequest(item, groupMask, clock.getLedgerIndex());
            } else {
                runPass(item, groupMask);
            }
        }
    }

    private void runPass(Item item, long groupMask) {
        remainingVisitCount--;
        // After a reclaim, units move between stores only through borrows.
        if (!item.hasFlag(Escrow.Flag.BLOCKED) && !item.isOvercommitted() && !tryGroupPasses(item, groupMask)) {
            runFullPass(item);
        }
        restockedItems.clear(item.getIndex());
        lentItems.clear(item.getIndex());
        if (hasExcessStandby(item)) {
            trimStandby(item);
            remainingVisitCount -= VISITS_PER_TRIMMED_STORE * item.getCellCount();
            watchedKeys.watchKey(item);
        }
    }

    private void runFullPass(Item item) {
        item.checkInvariant(item.hasConsistentTotals(), "totals = sums of the cells");
        boolean hasUnitsForAll = item.getUnassigned() >= sessions.getOpenStoreCount();
        SlicePlan plan = createPlan(item, hasUnitsForAll ? sessions.getAll() : sessions.listPastHolders(item));
        plan.saveLevels();

        item.setFlag(
                Escrow.Flag.OWN_GOODS_UNCOVERED,
                IntStream.range(0, plan.stores.size()).anyMatch(i -> plan.slices[i] < plan.ownGoods[i]));
        grantToLowStores(item, plan);
        // Only stores that carry the item get the rest, because any other would need a new cell.
        for (int i = 0; i < plan.stores.size() && item.mayHaveStandby(); i++) {
            if (plan.isCarrier(i)) {
                grantPlannedUnits(item, plan, i);
            }
        }
        item.setWaitingGroups(0);
        if (recallForLowStores(item, plan)) {
            item.setWaitingGroups(
                    restockedItems.get(item.getIndex()) ? PassQueue.ALL_GROUPS : getLowGroups(item, plan));
        }
    }

    private static long getLowGroups(Item item, SlicePlan plan) {
        long groupMask = 0;
        for (int i = 0; i < plan.stores.size(); i++) {
            groupMask |=
                    plan.isExclusiveLow(i) || plan.isSliceLow(i) ? PassQueue.getGroupMask(item, plan.stores.get(i)) : 0;
        }
        return groupMask;
    }

    /** Returns false if the item needs a full pass. */
    private boolean tryGroupPasses(Item item, long groupMask) {
        if (groupMask == PassQueue.ALL_GROUPS) {
            return false;
        }
        int visitCountAfterFullPass = remainingVisitCount - item.getCellCount();
        for (long remainingMask = groupMask; remainingMask != 0; remainingMask &= remainingMask - 1) {
            int group = Long.numberOfTrailingZeros(remainingMask);
            // Many groups that widen would otherwise plan the same stores again and again.
            SlicePlan plan = remainingVisitCount < visitCountAfterFullPass ? null : findGroupPlan(item, group);
            if (plan == null) {
                return false;
            }
            grantToLowStores(item, plan);
            long otherGroups = item.getWaitingGroups() & ~(1L << group);
            item.setWaitingGroups(recallForLowStores(item, plan) ? otherGroups | 1L << group : otherGroups);
        }
        return true;
    }

    /** Plans the fewest slots around {@code group} whose stores need no others. Returns null if that takes all slots. */
    private @Nullable SlicePlan findGroupPlan(Item item, int group) {
        int slotsPerGroup = PassQueue.getSlotsPerGroup(item);
        for (int slotCount = slotsPerGroup; slotCount < item.getCellSlotCount(); slotCount *= 2) {
            int firstSlot = group * slotsPerGroup / slotCount * slotCount;
            SlicePlan plan = createPlan(item, sessions.listCellOwners(item, firstSlot, slotCount));
            if (!plan.needsOtherStores()) {
                return plan;
            }
        }
        return null;
    }

    private SlicePlan createPlan(Item item, List<Session> stores) {
        remainingVisitCount -= stores.size();
        grants.workCounts().add(WorkCounts.Kind.VISITED_STORE, stores.size());
        List<Session> grantees = new ArrayList<>(stores.size());
        for (Session store : stores) {
            if (store.acceptsGrants()) {
                grantees.add(store);
            }
        }
        return new SlicePlan(item, grantees, grants.policy(), grants.getOversellLimit(item));
    }

    /**
     * Trims standby units above the oversell limit at once, and leaves those that only the balance no longer justifies to a
     * pass. A trim visits all stores, and every sale of an item that is selling out would need one. While many recalls are in flight, each
     * of their acknowledgements reviews the item again, so only some reviews trim.
     *
     * @return whether any exceed those bounds, so that the item must stay watched for stores that reconnect
     */
    public boolean reviewStandby(Item item) {
        if (!hasExcessStandby(item)) {
            return false;
        }
        if (grants.getHeadroom(item) < 0
                && recalls.isReviewDue(sessions.getHolderIndex().countRecalledStores(item.getKey()))) {
            trimStandby(item);
        } else {
            queue.addRequest(item, PassQueue.FIRST_GROUP, clock.getLedgerIndex());
        }
        return true;
    }

    private void trimStandby(Item item) {
        Supply supply = grants.getSupply(item);
        long excess = Math.max(
                -grants.getHeadroom(item),
                item.getTotalHeld() - supply.partitionedHeld() - SlicePlan.getMaxLiveHeld(item));
        if (excess > supply.expectedRelease()) {
            List<Session> holders = sessions.getLiveHolders(item);
            // While partitioned stores hold the excess, every review gets here, and nearly no live store has standby
            // units left.
            if (sessions.getHolderIndex().countRecalledStores(item.getKey()) == 0) {
                holders.removeIf(holder -> item.getStandby(holder) <= 0);
            }
            recalls.recallStandby(item, holders, excess - supply.expectedRelease());
        }
    }

    private boolean hasExcessStandby(Item item) {
        return item.getTotalStandby() > 0
                && (grants.getHeadroom(item) < 0 || item.getTotalHeld() > SlicePlan.getMaxLiveHeld(item));
    }

    private void grantToLowStores(Item item, SlicePlan plan) {
        for (int i = 0; i < plan.stores.size(); i++) {
            if (plan.isExclusiveLow(i) || plan.isSliceLow(i)) {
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

    /** Returns whether a store waits for recalled units. */
    private boolean recallForLowStores(Item item, SlicePlan plan) {
        long missingExclusive = -Math.max(0, item.getPool());
        long missingHeld = -plan.getHeadroom();
        boolean isRestocked = restockedItems.get(item.getIndex());
        for (int i = 0; i < plan.stores.size(); i++) {
            missingExclusive += plan.isExclusiveLow(i) ? plan.exclusiveParts[i] - plan.currentExclusiveParts[i] : 0;
            missingHeld += (isRestocked && plan.isCarrier(i)) || plan.isExclusiveLow(i) || plan.isSliceLow(i)
                    ? Math.max(0, plan.slices[i] - plan.currentSlices[i])
                    : 0;
        }
        SlicePlan.takeSurplus(
                plan.currentSlices,
                plan.slices,
                missingHeld,
                i -> Recalls.getExpectedHeld(item, plan.stores.get(i)),
                i -> recalls.recallSlice(item, plan.stores.get(i), plan.slices[i]));
        SlicePlan.takeSurplus(
                plan.currentExclusiveParts,
                plan.exclusiveParts,
                missingExclusive,
                i -> Recalls.getExpectedExclusive(item, plan.stores.get(i)),
                i -> recalls.lowerExclusive(item, plan.stores.get(i), plan.exclusiveParts[i]));
        return missingHeld > 0 || missingExclusive > 0;
    }

    public RebalancerImage toImage() {
        RebalancerImage.Builder image = RebalancerImage.newBuilder();
        queue.saveTo(image);
        restockQueue.saveTo(image.getRestockQueueBuilder());
        image.setRestockPauseTickCount(restockPauseTickCount).setFenceSweep(fenceSweep.toImage());
        image.setRecordAccuracy(grants.policy().recordAccuracy().toImage());
        return image.setLentItems(ByteString.copyFrom(lentItems.toByteArray()))
                .setRestockedItems(ByteString.copyFrom(restockedItems.toByteArray()))
                .build();
    }

    public void restore(RebalancerImage image) {
        lentItems.or(BitSet.valueOf(image.getLentItems().asReadOnlyByteBuffer()));
        restockedItems.or(BitSet.valueOf(image.getRestockedItems().asReadOnlyByteBuffer()));

        queue.restoreFrom(image);
        fenceSweep.restoreFrom(image.getFenceSweep());
        grants.policy().recordAccuracy().restoreFrom(image.getRecordAccuracy());
        restockQueue.restoreFrom(image.getRestockQueue());
        restockPauseTickCount = image.getRestockPauseTickCount();
    }
}
