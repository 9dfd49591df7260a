package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.SettledUnits;
import com.valmere.escrow.hub.wire.SettledUnits.Range;
import com.valmere.escrow.hub.wire.StockImage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Divides each item's negative balance into debt, shortfall and unsettled units. Debited units are numbered in merge order,
 * and at a balance of {@code -n} the last {@code n} lack stock. A unit stays settled after credits have covered it, so
 * that it is not compensated again if a correction withdraws them.
 */
public final class MissingUnits {
    private static final int MAX_RANGE_COUNT = 64;

    private final ItemMap<SettledUnits> settledByItem = new ItemMap<>();
    private final StockRecords stockRecords;
    private final FoundLimitPublisher foundLimits;

    MissingUnits(StockRecords stockRecords, FoundLimitPublisher foundLimits) {
        this.stockRecords = stockRecords;
        this.foundLimits = foundLimits;
    }

    boolean hasSettledUnits(Item item) {
        return settledByItem.find(item.getIndex()) != null;
    }

    /** Marks the newest {@code quantity} unsettled units as compensated. They are debt while they are missing. */
    public void addDebt(Item item, long quantity) {
        settleUnits(item, quantity, true);
    }

    /** Marks as compensated the {@code quantity} units before both the last {@code laterCount} and the missing ones. */
    public void addRepaidDebt(Item item, long quantity, long laterCount) {
        long last = item.getSums().get(Field.DEBIT_COUNT) - Math.max(laterCount, -item.getBalance());
        settleRanges(item, listUnsettledRanges(item, last - quantity, last), quantity, true);
    }

    /** Numbers further units until {@code count} follow the last settled one. Credits then cover the settled units first. */
    public void ensureUnsettledUnits(Item item, long count) {
        if (!listRanges(item).isEmpty()) {
            long minDebitCount = Quantities.add(listRanges(item).getLast().getLast(), count);
            item.getSums().set(Field.DEBIT_COUNT, Math.max(item.getSums().get(Field.DEBIT_COUNT), minDebitCount));
            updateDebt(item);
        }
    }

    /**
     * Turns the oldest {@code quantity} unsettled units into shortfall, and lists the records that can explain it. Until they
     * are counted, the shortfall uses up other stores' deliveries, so those stores may find as many more units.
     *
     * @param raisedLimit by how much the losses behind these units have already raised the found limit
     */
    public void addShortfall(Item item, Session session, long quantity, long raisedLimit) {
        stockRecords.listForShortfall(item, session);
        settleUnits(item, quantity, false);
        updateExtraFoundLimit(item, Math.max(0, quantity - raisedLimit));
    }

    /** Makes the item's shortfall unsettled, and returns it. */
    long reopenShortfall(Item item) {
        long count = item.getSums().get(Field.SHORTFALL);
        long last = item.getSums().get(Field.DEBIT_COUNT);
        long remaining = count;
        List<Range> ranges = new ArrayList<>();
        for (Range range : listRanges(item).reversed()) {
            long end = Math.min(range.getLast(), last);
            long reopened = range.getIsCompensated() ? 0 : Math.clamp(end - range.getAfter(), 0, remaining);
            if (reopened == 0) {
                ranges.add(range);
            } else if (range.getAfter() < end - reopened) {
                ranges.add(createRange(range.getAfter(), end - reopened, false));
            }
            remaining -= reopened;
        }
        if (count > 0) {
            putRanges(item, ranges.reversed());
            updateExtraFoundLimit(item, -Math.min(count, item.getSums().get(Field.EXTRA_FOUND_LIMIT)));
            updateDebt(item);
        }
        return count;
    }

    /** Raises the extra found limit by {@code quantity}, and caps it at what the positive records exceed the balance by. */
    void updateExtraFoundLimit(Item item, long quantity) {
        long oldLimit = item.getSums().get(Field.EXTRA_FOUND_LIMIT);
        long limit = Math.clamp(item.getLocated() - item.getBalance(), 0, Quantities.add(oldLimit, quantity));
        if (limit != oldLimit) {
            foundLimits.publishAfter(item, () -> item.getSums().set(Field.EXTRA_FOUND_LIMIT, limit));
        }
    }

    /** Call after each change of the balance. */
    void updateDebt(Item item) {
        ItemSums sums = item.getSums();
        if (item.getBalance() >= 0 && item.getDebt() == 0 && sums.get(Field.SHORTFALL) == 0) {
            return;
        }
        long debt = countSettled(item, -item.getBalance(), true);
        long shortfall = countSettled(item, -item.getBalance(), false);
        item.checkInvariant(debt + shortfall <= Math.max(0, -item.getBalance()), "debt + shortfall <= missing units");
        item.setDebt(debt);
        // Settled units that are missing again pass no addShortfall, which caps the limit for new ones.
        if (shortfall > sums.get(Field.SHORTFALL)) {
            updateExtraFoundLimit(item, 0);
        }
        sums.set(Field.SHORTFALL, shortfall);
        if (shortfall > 0) {
            stockRecords.ensureListedRecord(item);
        }
    }

    /** Returns how many of the last {@code newestCount} debited units are debt, or else shortfall, whenever they are missing. */
    private long countSettled(Item item, long newestCount, boolean isCompensated) {
        long last = item.getSums().get(Field.DEBIT_COUNT);
        long count = 0;
        for (Range range : listRanges(item)) {
            if (range.getIsCompensated() == isCompensated) {
                count += Math.max(0, Math.min(range.getLast(), last) - Math.max(range.getAfter(), last - newestCount));
            }
        }
        return count;
    }

    private void settleUnits(Item item, long quantity, boolean isCompensated) {
        long last = item.getSums().get(Field.DEBIT_COUNT);
        long after = last + Math.min(0, item.getBalance());
        settleRanges(item, listUnsettledRanges(item, after, last), quantity, isCompensated);
    }

    private void settleRanges(Item item, List<Range> unsettled, long quantity, boolean isCompensated) {
        List<Range> ranges = new ArrayList<>(listRanges(item));
        long remaining = quantity;
        for (Range range : isCompensated ? unsettled.reversed() : unsettled) {
            long count = Math.min(remaining, range.getLast() - range.getAfter());
            long after = isCompensated ? range.getLast() - count : range.getAfter();
            if (count > 0) {
                ranges.add(createRange(after, after + count, isCompensated));
            }
            remaining -= count;
        }

        ranges.sort(Comparator.comparingLong(Range::getAfter));
        putRanges(item, joinRanges(ranges));
        updateDebt(item);
    }

    /** Returns those among the units in {@code (firstAfter, last]}. */
    private List<Range> listUnsettledRanges(Item item, long firstAfter, long last) {
        List<Range> unsettled = new ArrayList<>();
        long after = firstAfter;
        for (Range range : listRanges(item)) {
            if (after < Math.min(last, range.getAfter())) {
                unsettled.add(createRange(after, Math.min(last, range.getAfter()), false));
            }
            after = Math.max(after, range.getLast());
        }
        if (after < last) {
            unsettled.add(createRange(after, last, false));
        }
        return unsettled;
    }

    private static List<Range> joinRanges(List<Range> ranges) {
        List<Range> joined = new ArrayList<>();
        for (Range range : ranges) {
            boolean isAdjacent = !joined.isEmpty()
                    && joined.getLast().getLast() == range.getAfter()
                    && joined.getLast().getIsCompensated() == range.getIsCompensated();
            joined.add(
                    isAdjacent
                            ? joined.removeLast().toBuilder()
                                    .setLast(range.getLast())
                                    .build()
                            : range);
        }
        return joined;
    }

    /** Drops the oldest ranges beyond {@link #MAX_RANGE_COUNT}, unless they still have missing units. */
    private void putRanges(Item item, List<Range> ranges) {
        long lastCovered = item.getSums().get(Field.DEBIT_COUNT) + item.getBalance();
        int firstIndex = 0;
        while (ranges.size() - firstIndex > MAX_RANGE_COUNT
                && ranges.get(firstIndex).getLast() <= lastCovered) {
            firstIndex++;
        }
        settledByItem.put(
                item.getIndex(),
                SettledUnits.newBuilder()
                        .setItemIndex(item.getIndex())
                        .addAllRanges(ranges.subList(firstIndex, ranges.size()))
                        .build());
    }

    private List<Range> listRanges(Item item) {
        SettledUnits units = settledByItem.find(item.getIndex());
        return units == null ? List.of() : units.getRangesList();
    }

    private static Range createRange(long after, long last, boolean isCompensated) {
        return Range.newBuilder()
                .setAfter(after)
                .setLast(last)
                .setIsCompensated(isCompensated)
                .build();
    }

    /** Makes the debt of an item of format version 3 one range. Any overrun follows it, and stays unsettled. */
    void convertVersion3(Item item) {
        if (item.getDebt() > 0) {
            putRanges(item, List.of(createRange(item.getBalance(), item.getBalance() + item.getDebt(), true)));
        }
    }

    void saveTo(StockImage.Builder image) {
        settledByItem.forEach((units, _) -> image.addSettledUnits(units));
    }

    void restoreFrom(StockImage image) {
        image.getSettledUnitsList().forEach(units -> settledByItem.put(units.getItemIndex(), units));
    }
}
