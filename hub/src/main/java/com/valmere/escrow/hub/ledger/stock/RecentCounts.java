package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.ItemCounts;
import com.valmere.escrow.hub.wire.ItemCountsOrBuilder;
import com.valmere.escrow.hub.wire.MergedCount;
import com.valmere.escrow.hub.wire.MergedCredit;
import com.valmere.escrow.hub.wire.ReserveState;
import com.valmere.escrow.hub.wire.StockImage;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Each item's last counts in merge order, each with the balance that it met. An undo
 * edits them to what they would have been without the mistake.
 */
final class RecentCounts {
    /** Bounds the heap, and the cost of a count. An older count is folded into the opening state. */
    static final int MAX_LENGTH = 32;

    /** Of the credits between two counts. The older ones are summed. */
    private static final int MAX_CREDIT_COUNT = 8;

    private final ItemMap<ItemCounts> countsByItem = new ItemMap<>();

    boolean hasCounts(Item item) {
        return countsByItem.find(item.getIndex()) != null;
    }

    ItemCounts get(Item item) {
        return Objects.requireNonNullElse(countsByItem.find(item.getIndex()), ItemCounts.getDefaultInstance());
    }

    void put(Item item, ItemCounts.Builder counts) {
        if (counts.getCountsCount() > MAX_LENGTH) {
            int foldedLength = counts.getCountsCount() - MAX_LENGTH;
            ReserveState opening =
                    CountReplay.ofCompensated(counts, foldedLength).toState();
            List<MergedCount> retained =
                    List.copyOf(counts.getCountsList().subList(foldedLength, counts.getCountsCount()));
            counts.clearCounts().addAllCounts(retained).setOpening(opening);
        }
        if (counts.getCountsCount() > 0) {
            countsByItem.put(
                    item.getIndex(), counts.setItemIndex(item.getIndex()).build());
        }
    }

    /** Returns the index of the last count of {@code store} with {@code stamp}, or -1. */
    static int findCount(ItemCountsOrBuilder counts, int store, long stamp) {
        int index = counts.getCountsCount() - 1;
        while (index >= 0
                && (counts.getCounts(index).getStore() != store
                        || counts.getCounts(index).getStamp() != stamp)) {
            index--;
        }
        return index;
    }

    /**
     * Inserts the original of {@code revision} by its stamp, unless {@code counts} has it. It may have had no difference.
     *
     * @param balance the current balance, in the terms of {@code MergedCount.balance}
     */
    static void insertOriginal(ItemCounts.Builder counts, MergedCount revision, long balance) {
        if (findCount(counts, revision.getStore(), revision.getStamp()) >= 0) {
            return;
        }
        int index = 0;
        while (index < counts.getCountsCount() && counts.getCounts(index).getStamp() < revision.getStamp()) {
            index++;
        }
        long gain = Math.max(0, -revision.getGain());
        long loss = Math.max(0, -revision.getLoss());
        MergedCount.Builder original = revision.toBuilder()
                .setGain(gain)
                .setLoss(loss)
                .setCreated(gain)
                .setRemoved(loss)
                .setCleared(Math.max(0, -revision.getCleared()));
        if (revision.getCleared() > 0) {
            long laterBalance = counts.getCountsList().stream()
                    .skip(index)
                    .filter(MergedCount::hasBalance)
                    .mapToLong(MergedCount::getBalance)
                    .findFirst()
                    .orElse(balance);
            original.setBalance(Quantities.add(laterBalance, loss - gain));
        }
        counts.addCounts(index, original);
    }

    /** Adds {@code revision} to the count at {@code index}, and its change to the balances that later counts met. */
    static void reviseCount(ItemCounts.Builder counts, int index, MergedCount revision) {
        MergedCount.Builder count = counts.getCountsBuilder(index);
        count.setGain(Quantities.add(count.getGain(), revision.getGain()))
                .setLoss(Quantities.add(count.getLoss(), revision.getLoss()))
                .setCleared(Quantities.add(count.getCleared(), revision.getCleared()))
                .setCreated(Quantities.add(count.getCreated(), revision.getCreated()))
                .setRemoved(Quantities.add(count.getRemoved(), revision.getRemoved()));
        addToBalances(counts, index + 1, revision.getCreated() - revision.getRemoved());
    }

    /** Adds {@code credit}, which follows all counts, unless it is empty or the item has no count. */
    void addCredit(Item item, MergedCredit.Builder credit) {
        if (credit.getQuantity() <= 0 || !hasCounts(item)) {
            return;
        }
        ItemCounts.Builder counts = get(item).toBuilder();
        MergedCount.Builder last =
                counts.getCountsBuilder(counts.getCountsCount() - 1).addLaterCredits(credit);
        if (last.getLaterCreditsCount() > MAX_CREDIT_COUNT) {
            long quantity = Quantities.add(
                    last.getLaterCredits(0).getQuantity(),
                    last.getLaterCredits(1).getQuantity());
            last.removeLaterCredits(0)
                    .setLaterCredits(0, MergedCredit.newBuilder().setQuantity(quantity));
        }
        put(item, counts);
    }

    /**
     * Adds the {@code change} of a void or a reversal to the balances of the counts that followed its original.
     *
     * @param index of a count that is known to follow the original, or the number of counts
     * @param mayBeOriginal selects among the credits that have a position. The newest match is the original.
     */
    static void undoMovement(ItemCounts.Builder counts, int index, long change, Predicate<MergedCredit> mayBeOriginal) {
        addToBalances(counts, index, change);
        long remaining = -change;
        for (int earlierIndex = index - 1; earlierIndex >= 0 && remaining > 0; earlierIndex--) {
            MergedCount.Builder count = counts.getCountsBuilder(earlierIndex);
            for (int creditIndex = count.getLaterCreditsCount() - 1; creditIndex >= 0; creditIndex--) {
                MergedCredit credit = count.getLaterCredits(creditIndex);
                if (credit.getLastPosition() == 0 || mayBeOriginal.test(credit)) {
                    long quantity = Math.min(remaining, credit.getQuantity());
                    count.getLaterCreditsBuilder(creditIndex).setQuantity(credit.getQuantity() - quantity);
                    remaining -= quantity;
                }
            }
            addToBalance(count, -remaining);
        }
    }

    static boolean includesPosition(MergedCredit credit, int store, long position) {
        return credit.getStore() == store
                && credit.getAfterPosition() < position
                && position <= credit.getLastPosition();
    }

    /** Makes {@code quantity} units new stock, of the newest gains that had only located unlocated stock. */
    static void addCreated(ItemCounts.Builder counts, long quantity) {
        long remaining = quantity;
        for (int index = counts.getCountsCount() - 1; index >= 0 && remaining > 0; index--) {
            MergedCount count = counts.getCounts(index);
            long created = Math.clamp(count.getGain() - count.getCreated(), 0, remaining);
            reviseCount(
                    counts, index, MergedCount.newBuilder().setCreated(created).build());
            remaining -= created;
        }
    }

    /** Lets the gains reserve up to {@code maxReserved} units in total, as they would if every backorder had a compensation. */
    static void assignReserve(ItemCounts.Builder counts, long maxReserved) {
        ItemCounts old = counts.build();
        long[] reservations = CountReplay.ofAll(old).reservations;
        for (int index = 0; index < reservations.length; index++) {
            counts.getCountsBuilder(index)
                    .setCompensated(
                            Math.max(reservations[index], old.getCounts(index).getCompensated()));
        }
        limitReserve(counts, maxReserved);
        // No compensation covers a reservation that a later loss has released.
        ReserveState state = CountReplay.ofCompensated(counts).toState();
        for (int index = 0; index < reservations.length; index++) {
            long compensated = counts.getCounts(index).getCompensated();
            if (compensated > old.getCounts(index).getCompensated()) {
                counts.getCountsBuilder(index)
                        .setCompensated(old.getCounts(index).getCompensated());
                if (!CountReplay.ofCompensated(counts).toState().equals(state)) {
                    counts.getCountsBuilder(index).setCompensated(compensated);
                }
            }
        }
    }

    /** Lowers the newest reservations until at most {@code maxReserved} units are reserved. */
    static void limitReserve(ItemCounts.Builder counts, long maxReserved) {
        CountReplay replay = CountReplay.ofCompensated(counts);
        for (int index = counts.getCountsCount() - 1; index >= 0 && replay.reserved > maxReserved; index--) {
            long excess = replay.reserved - maxReserved;
            lowerCompensated(counts, index, Math.max(0, replay.reservations[index] - excess), maxReserved);
            replay = CountReplay.ofCompensated(counts);
        }
    }

    /**
     * Sets the count's compensated units to the most, up to {@code maxQuantity}, with which at most {@code maxReserved} are
     * reserved, or to 0. A lower reservation can turn a later gain into surplus, which then absorbs a loss instead of the reserve.
     */
    private static void lowerCompensated(ItemCounts.Builder counts, int index, long maxQuantity, long maxReserved) {
        long low = 0;
        long high = maxQuantity;
        for (long quantity = high; low < high; quantity = low + Math.ceilDiv(high - low, 2)) {
            counts.getCountsBuilder(index).setCompensated(quantity);
            if (CountReplay.ofCompensated(counts).reserved <= maxReserved) {
                low = quantity;
            } else {
                high = quantity - 1;
            }
        }
        counts.getCountsBuilder(index).setCompensated(low);
    }

    private static void addToBalances(ItemCounts.Builder counts, int firstIndex, long quantity) {
        for (int index = firstIndex; index < counts.getCountsCount(); index++) {
            addToBalance(counts.getCountsBuilder(index), quantity);
        }
    }

    private static void addToBalance(MergedCount.Builder count, long quantity) {
        if (count.hasBalance()) {
            count.setBalance(Quantities.add(count.getBalance(), quantity));
        }
    }

    void saveTo(StockImage.Builder image) {
        countsByItem.forEach((counts, _) -> image.addCounts(counts));
    }

    void restoreFrom(StockImage image) {
        image.getCountsList().forEach(counts -> countsByItem.put(counts.getItemIndex(), counts));
    }
}
