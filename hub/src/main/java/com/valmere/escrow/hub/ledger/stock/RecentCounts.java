package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.LaterDebit;
import com.valmere.escrow.hub.wire.LaterFind;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.RecentCount;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shard's latest counts and import rows, each with the state that it was evaluated against, so that they can be
 * evaluated again with a corrected quantity.
 */
public final class RecentCounts {
    private static final int CAPACITY = 65_536;
    private static final int MAX_LATER_FIND_COUNT = 262_144;
    private static final Deque<RecentCount.Builder> NO_COUNTS = new ArrayDeque<>(0);

    /** Oldest first. */
    private final Deque<RecentCount.Builder> counts = new ArrayDeque<>();
    /** The elements of {@link #counts} by item index, newest first. Derived. */
    private final Int2ObjectOpenHashMap<Deque<RecentCount.Builder>> countsByItem = new Int2ObjectOpenHashMap<>();
    /** The newest element of {@link #counts} by {@link StockRecords#getPairKey}. Derived. */
    private final Long2ObjectOpenHashMap<RecentCount.Builder> latestCountByPair = new Long2ObjectOpenHashMap<>();
    /** Includes the indexes of all items with a count that withholds a gain for an overrun. Derived. */
    private final IntSet withholdingItemIndexes = new IntOpenHashSet();
    /** The number of later finds of all {@link #counts}. Derived. */
    private int laterFindCount;
    /** The number of {@link #counts} with {@code was_unchanged}. Derived. */
    private int unchangedCount;

    RecentCount.@Nullable Builder findLatestCount(Item item, Session session) {
        return latestCountByPair.get(StockRecords.getPairKey(session.getStore(), item.getIndex()));
    }

    /** Prevents the store's next count of the item from correcting its latest one. */
    void endCorrectionWindow(Item item, Session session) {
        RecentCount.Builder latest = findLatestCount(item, session);
        if (latest != null) {
            latest.clearRecordedAtMs().clearMergedAtMs().clearMonotonicTime();
        }
    }

    /** Records that {@code quantity} units of the decrease by the store's latest count have stayed in the balance. */
    void addUnappliedDecrease(Item item, Session session, long quantity) {
        RecentCount.Builder latest = findLatestCount(item, session);
        if (latest != null) {
            // Every count so far has contributed to the balance that stopped the decrease. A resync does not know which
            // those were.
            RecentCount.Builder last =
                    latest.getDecidedAtMs() == 0 ? getCounts(item).getFirst() : latest;
            last.setUnappliedDecrease(Quantities.add(last.getUnappliedDecrease(), quantity));
        }
    }

    /** Remembers the net debit {@code quantity} of a backlog, if it overruns the balance without the gains of correctable counts. */
    void addLaterDebit(Item item, Session session, long quantity, LongSupplier balanceSupplier) {
        Deque<RecentCount.Builder> itemCounts = getCounts(item);
        if (itemCounts.isEmpty() || quantity == 0) {
            return;
        }
        long balance = balanceSupplier.getAsLong();
        RecentCount.Builder newest = itemCounts.getFirst();
        long total = quantity;
        // One entry for each store bounds the memory.
        for (int index = newest.getLaterDebitsCount() - 1; index >= 0; index--) {
            if (newest.getLaterDebits(index).getStore() == session.getStore()) {
                total = Quantities.add(total, newest.getLaterDebits(index).getQuantity());
                newest.removeLaterDebits(index);
            }
        }
        if (total > 0 && sumCorrectableGains(item) > balance && hasCorrectableCount(item)) {
            newest.addLaterDebits(LaterDebit.newBuilder()
                    .setStore(session.getStore())
                    .setQuantity(total)
                    .setBalance(balance));
        }
    }

    long sumCorrectableGains(Item item) {
        return getCounts(item).stream()
                .filter(count -> count.getRecordedAtMs() != 0)
                .mapToLong(count -> Math.max(0, count.getBalanceChange()))
                .reduce(0, Quantities::add);
    }

    /** Returns whether the store's first count of {@code item} is remembered, and is no import row. */
    boolean hasCountWithoutRow(Item item, Session session) {
        return getCounts(item).stream()
                .anyMatch(count ->
                        count.getStore() == session.getStore() && !count.getIsRow() && !count.getFollowsCount());
    }

    boolean hasCorrectableCount(Item item) {
        return getCounts(item).stream().anyMatch(count -> count.getRecordedAtMs() != 0);
    }

    /** Remembers {@code find}, if it follows a correctable count. It replaces its store's entry without a quantity since the last find. */
    void addLaterFind(Item item, LaterFind find) {
        if (!hasCorrectableCount(item)) {
            return;
        }
        RecentCount.Builder newest = getCounts(item).getFirst();
        for (int index = newest.getLaterFindsCount() - 1;
                index >= 0 && newest.getLaterFinds(index).getQuantity() == 0;
                index--) {
            if (newest.getLaterFinds(index).getStore() == find.getStore()) {
                newest.removeLaterFinds(index);
                laterFindCount--;
                break;
            }
        }
        newest.addLaterFinds(find.toBuilder().setPriorUnappliedDecrease(newest.getUnappliedDecrease()));
        laterFindCount++;
        evictOldestCounts();
    }

    /** The next count or find enforces the capacity, because a correction of {@code count} is in progress. */
    void prependLaterFinds(RecentCount.Builder count, List<LaterFind> finds) {
        finds.reversed().forEach(find -> count.addLaterFinds(0, find));
        laterFindCount += finds.size();
    }

    /** Call after adding or revising {@code changedCounts}. Returns whether any withholds a gain for an overrun. */
    boolean indexWithheldGains(List<RecentCount.Builder> changedCounts) {
        boolean withholds = changedCounts.stream().anyMatch(Counts::withholdsForOverrun);
        if (withholds) {
            withholdingItemIndexes.add(changedCounts.getFirst().getItemIndex());
        }
        return withholds;
    }

    boolean hasWithheldGains(Item item) {
        if (withholdingItemIndexes.contains(item.getIndex())
                && getCounts(item).stream().noneMatch(Counts::withholdsForOverrun)) {
            withholdingItemIndexes.remove(item.getIndex());
        }
        return withholdingItemIndexes.contains(item.getIndex());
    }

    /** Returns the item's counts, oldest first. */
    List<RecentCount.Builder> listCounts(Item item) {
        return List.copyOf(getCounts(item).reversed());
    }

    /** Returns {@code first} and the later counts of its item, oldest first. */
    List<RecentCount.Builder> listCountsSince(RecentCount.Builder first) {
        List<RecentCount.Builder> laterCounts = new ArrayList<>();
        for (RecentCount.Builder count : countsByItem.get(first.getItemIndex())) {
            laterCounts.add(count);
            if (count == first) {
                break;
            }
        }
        return laterCounts.reversed();
    }

    /** Also covers the hub adjustments that a correction has repeated if they were its repair. */
    long computeUncertainAdjustment(Item item, long unlocated) {
        long possibleRepair = 0;
        RecentCount.Builder oldest = null;
        for (RecentCount.Builder count : getCounts(item)) {
            if (count.getPossibleRepair() != 0) {
                possibleRepair = Quantities.add(possibleRepair, count.getPossibleRepair());
                oldest = count;
            }
        }
        long adjustedSince = oldest == null
                ? 0
                : CountRevisions.sumAdjustments(listCountsSince(oldest), unlocated)
                        - oldest.getAdjustedBeforeCorrection();
        return Quantities.add(
                computeMistypedDifference(item, unlocated),
                -Counts.clampTowardZero(possibleRepair + adjustedSince, possibleRepair));
    }

    /**
     * Returns what the item's balance lacks if each count that the same store's next count reversed was mistyped, less
     * what operators' adjustments have made up since. Without those, a real loss or surplus is assumed.
     */
    private long computeMistypedDifference(Item item, long unlocated) {
        if (getCounts(item).size() < 2) {
            return 0;
        }
        List<RecentCount.Builder> copies =
                getCounts(item).stream().map(RecentCount.Builder::clone).toList();
        Int2ObjectOpenHashMap<RecentCount.Builder> nextCountByStore = new Int2ObjectOpenHashMap<>();
        int affectedCount = 0;
        for (int index = 0; index < copies.size(); index++) {
            RecentCount.Builder count = copies.get(index);
            if (isUnchanged(count)) {
                continue;
            }
            RecentCount.Builder next = nextCountByStore.put(count.getStore(), count);
            long error = next == null || next.getIsReplay() || count.getIsReplay()
                    ? 0
                    : Counts.clampTowardZero(-next.getRecordChange(), count.getRecordChange());
            if (next != null && error != 0) {
                count.setStock(count.getStock() - error).setRecordChange(count.getRecordChange() - error);
                next.setRecordChange(next.getRecordChange() + error);
                affectedCount = index + 1;
            }
        }
        if (affectedCount == 0) {
            return 0;
        }
        List<RecentCount.Builder> originals =
                getCounts(item).stream().limit(affectedCount).toList().reversed();
        long difference = CountRevisions.reevaluateCounts(
                originals, copies.subList(0, affectedCount).reversed(), null);
        return Quantities.add(
                difference, -Counts.clampTowardZero(CountRevisions.sumAdjustments(originals, unlocated), difference));
    }

    /** Returns whether only recent counts have stocked a launch, and corrections have undone all that they added. */
    boolean isStockingUndone(Item item) {
        boolean isUndone = false;
        for (RecentCount.Builder count : getCounts(item).reversed()) {
            isUndone |= count.getEndsLaunch();
            if (isUndone && Counts.stocksItem(count)) {
                return false;
            }
        }
        return isUndone;
    }

    /** Returns whether corrections can still make the item a launch again. */
    boolean isStockingReversible(Item item) {
        return getCounts(item).stream().anyMatch(RecentCount.Builder::getEndsLaunch);
    }

    /** Prevents corrections from making the item a launch again. */
    void confirmStocking(Item item) {
        getCounts(item).forEach(RecentCount.Builder::clearEndsLaunch);
    }

    /**
     * Remembers a count that equals its record, if a correction may revise the finds before or after it. Such counts have their own
     * capacity, so that they evict no others.
     */
    void addUnchangedCount(Item item, RecentCount.Builder count, boolean followsFind) {
        if ((followsFind && unchangedCount < 3 * CAPACITY && hasCorrectableCount(item))
                || (count.getRecordedAtMs() != 0 && unchangedCount < getUnchangedCapacity(item, count))) {
            appendCount(count.setWasUnchanged(true).build());
        }
    }

    /** Without unlocated stock, a correction revises only the finds that the balance limited. */
    private int getUnchangedCapacity(Item item, RecentCount.Builder count) {
        return count.getPriorUnlocated() > 0 || mayReturnUnlocated(item) ? 2 * CAPACITY : CAPACITY;
    }

    RecentCount.@Nullable Builder findLatestChangedCount(Item item, Session session) {
        return getCounts(item).stream()
                .filter(count -> count.getStore() == session.getStore() && !isUnchanged(count))
                .findFirst()
                .orElse(null);
    }

    private boolean mayReturnUnlocated(Item item) {
        return getCounts(item).stream()
                .anyMatch(count -> count.getRecordedAtMs() != 0 && count.getRecordChange() > count.getBalanceChange());
    }

    static boolean isUnchanged(RecentCount.Builder count) {
        return count.getWasUnchanged() && count.getRecordChange() == 0;
    }

    /** Ignores a count that has changed nothing. */
    void addCount(RecentCount count) {
        if (count.getRecordChange() != 0 || count.getBalanceChange() != 0) {
            appendCount(count);
            if (count.getDecidedAtMs() != 0) {
                sortNewestCount(count.getItemIndex());
            }
        }
    }

    /** Returns whether the lost ledger decided {@code count} before {@code other}, which this ledger has merged first. */
    static boolean precedesCount(RecentCount.Builder count, RecentCount.Builder other) {
        return count.getDecidedAtMs() != 0
                && count.getStore() != other.getStore()
                && (other.getIsProvisional() || other.getDecidedAtMs() > count.getDecidedAtMs());
    }

    /** Restores the lost ledger's order. It swaps the entries' contents, so that {@link #counts} has the same order. */
    private void sortNewestCount(int itemIndex) {
        RecentCount.Builder newer = null;
        for (RecentCount.Builder older : countsByItem.get(itemIndex)) {
            if (newer != null) {
                if (!precedesCount(newer, older)) {
                    return;
                }
                latestCountByPair.put(StockRecords.getPairKey(newer.getStore(), itemIndex), older);
                latestCountByPair.replace(StockRecords.getPairKey(older.getStore(), itemIndex), older, newer);
                RecentCount moved = newer.build();
                newer.clear().mergeFrom(older.build());
                older.clear().mergeFrom(moved);
            }
            newer = older;
        }
    }

    /** Call when a restore begins, unless a store still replays an earlier one. The counts of a backup precede all lost ones. */
    public void confirmProvisionalCounts() {
        counts.forEach(RecentCount.Builder::clearIsProvisional);
    }

    /** See {@code ResyncView.uncertain_skus}. */
    public IntStream streamUncertainItemIndexes() {
        return counts.stream()
                .filter(RecentCount.Builder::getIsUncertain)
                .mapToInt(RecentCount.Builder::getItemIndex)
                .distinct();
    }

    /** Records that a store has counted {@code item} since the resync. */
    void clearUncertainty(Item item, Session session) {
        getCounts(item).stream()
                .filter(count -> count.getStore() == session.getStore())
                .forEach(RecentCount.Builder::clearIsUncertain);
    }

    private void appendCount(RecentCount count) {
        RecentCount.Builder entry = count.toBuilder();
        counts.addLast(entry);
        countsByItem
                .computeIfAbsent(count.getItemIndex(), _ -> new ArrayDeque<>(1))
                .addFirst(entry);
        latestCountByPair.put(StockRecords.getPairKey(count.getStore(), count.getItemIndex()), entry);
        indexWithheldGains(List.of(entry));
        laterFindCount += count.getLaterFindsCount();
        unchangedCount += count.getWasUnchanged() ? 1 : 0;
        evictOldestCounts();
    }

    private void evictOldestCounts() {
        while (counts.size() - unchangedCount > CAPACITY || laterFindCount > MAX_LATER_FIND_COUNT) {
            RecentCount.Builder oldest = counts.removeFirst();
            laterFindCount -= oldest.getLaterFindsCount();
            unchangedCount -= oldest.getWasUnchanged() ? 1 : 0;
            latestCountByPair.remove(StockRecords.getPairKey(oldest.getStore(), oldest.getItemIndex()), oldest);
            Deque<RecentCount.Builder> itemCounts = countsByItem.get(oldest.getItemIndex());
            itemCounts.removeLast();
            if (itemCounts.isEmpty()) {
                countsByItem.remove(oldest.getItemIndex());
            }
        }
    }

    private Deque<RecentCount.Builder> getCounts(Item item) {
        return countsByItem.getOrDefault(item.getIndex(), NO_COUNTS);
    }

    public void saveTo(LedgerImage.Builder image) {
        counts.forEach(image::addRecentCounts);
    }

    public void restoreFrom(LedgerImage image) {
        image.getRecentCountsList().forEach(this::appendCount);
    }
}
