package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.ItemPeriods;
import com.valmere.escrow.hub.wire.StockImage;
import com.valmere.escrow.hub.wire.StockPeriod;
import com.valmere.escrow.protocol.wire.CountDifference;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Each item's adjustments and count differences, summed by period. An adjustment's stamp starts a period, and a difference
 * belongs to the period of its own stamp, so the unlocated stock does not depend on the order of the merges.
 */
final class Periods {
    /** Bounds the heap, and the cost of a count. An older period is folded into the first one. */
    static final int MAX_PERIOD_COUNT = 256;

    /**
     * @param unlocated the unlocated stock after the last period
     * @param created the part of the gains that no positive unlocated stock has absorbed
     * @param removed the part of the losses that no negative unlocated stock has absorbed
     */
    record Totals(long unlocated, long created, long removed) {}

    private final PeriodTable table = new PeriodTable();
    /** Every count's difference, which an adjustment with an earlier stamp needs to split a period. */
    private final RecordTable<StockPeriod> differences;

    private LongSet waitingKeys = LongSet.of();

    Periods(RecordFile file) {
        differences = new RecordTable<>(file, "differences", StockPeriod.parser());
    }

    /** @param keys a live view of the items whose removal waits, and may therefore start a period before a row that is merged meanwhile */
    void setWaitingKeys(LongSet keys) {
        waitingKeys = keys;
    }

    ItemPeriods get(Item item) {
        return createBuilder(item).build();
    }

    ItemPeriods.Builder createBuilder(Item item) {
        return table.createBuilder(item.getIndex());
    }

    List<StockPeriod> listPeriods(Item item) {
        return table.listPeriods(item.getIndex());
    }

    /** Replaces the item's periods, and updates its unlocated stock. */
    void put(Item item, ItemPeriods.Builder periods) {
        ItemSums sums = item.getSums();
        if (periods.getPeriodsCount() > MAX_PERIOD_COUNT) {
            StockPeriod second = periods.getPeriods(1);
            sums.add(
                    Field.DELIVERED,
                    periods.getPeriods(0).getGain() > 0 || (!hasAdjustment(second) && second.getGain() > 0) ? 1 : 0);
            periods.getPeriodsBuilder(2).setFollowsFoldedAdjustment(hasAdjustment(second));
            sums.set(
                    Field.OPENING_UNLOCATED,
                    computeTotals(item, periods.getPeriodsList().subList(0, 2)).unlocated());
            periods.removePeriods(1)
                    .setPeriods(0, StockPeriod.getDefaultInstance())
                    .setLastUnrecordedStamp(Math.max(
                            periods.getLastUnrecordedStamp(),
                            Math.max(second.getStamp(), periods.getPeriods(1).getStamp() - 1)));
        }
        table.put(periods);
        sums.set(
                Field.PERIOD_UNLOCATED,
                computeTotals(item, periods.getPeriodsList()).unlocated());
    }

    void addOpeningUnlocated(Item item, long quantity) {
        ItemSums sums = item.getSums();
        sums.add(Field.OPENING_UNLOCATED, quantity);
        sums.set(Field.PERIOD_UNLOCATED, computeTotals(item, listPeriods(item)).unlocated());
    }

    /** Returns whether a gain precedes every adjustment that is not reversed. */
    boolean hasGainBeforeAdjustments(Item item) {
        for (StockPeriod period : listPeriods(item)) {
            if (hasAdjustment(period) || period.getGain() > 0) {
                return !hasAdjustment(period);
            }
        }
        return false;
    }

    /** Returns whether the item has an adjustment that is not reversed. */
    boolean hasAdjustment(Item item) {
        return listPeriods(item).stream().anyMatch(Periods::hasAdjustment);
    }

    private static boolean hasAdjustment(StockPeriod period) {
        return period.getAdjusted() != 0 || period.getFollowsFoldedAdjustment();
    }

    /** Gains locate positive unlocated stock, and losses explain negative unlocated stock. Neither changes its sign. */
    static Totals computeTotals(Item item, List<StockPeriod> periods) {
        long unlocated = item.getSums().get(Field.OPENING_UNLOCATED);
        long created = 0;
        long removed = 0;
        for (StockPeriod period : periods) {
            unlocated = Quantities.add(unlocated, period.getAdjusted());
            long absorbed = Math.clamp(unlocated, -Math.max(0, period.getLoss()), Math.max(0, period.getGain()));
            unlocated -= absorbed;
            created = Quantities.add(created, period.getGain() - Math.max(0, absorbed));
            removed = Quantities.add(removed, period.getLoss() + Math.min(0, absorbed));
        }
        return new Totals(unlocated, created, removed);
    }

    /** Returns the change of the totals. An import row is not recorded: a chain has 65 million. */
    Totals addDifference(Item item, ItemPeriods.Builder periods, CountDifference difference) {
        Totals before = computeTotals(item, periods.getPeriodsList());
        long stamp = difference.getStampMs();
        addToPeriod(periods, findPeriod(periods, stamp), difference.getGain(), difference.getLoss());
        periods.setLastStamp(Math.max(periods.getLastStamp(), stamp));
        if (difference.getIsRow() && !waitingKeys.contains(item.getKey())) {
            periods.setLastUnrecordedStamp(Math.max(periods.getLastUnrecordedStamp(), stamp));
        } else {
            differences.put(
                    Integer.toString(periods.getItemIndex()),
                    StockPeriod.newBuilder()
                            .setStamp(stamp)
                            .setGain(difference.getGain())
                            .setLoss(difference.getLoss())
                            .build());
        }
        Totals after = computeTotals(item, periods.getPeriodsList());
        return new Totals(
                after.unlocated() - before.unlocated(),
                after.created() - before.created(),
                after.removed() - before.removed());
    }

    /** Returns the item's periods with an adjustment of {@code quantity}, and changes nothing. */
    ItemPeriods.Builder withAdjustment(Item item, long stamp, long quantity, boolean startsPeriod) {
        ItemPeriods.Builder periods = createBuilder(item);
        int index = findPeriod(periods, stamp);
        if (startsPeriod && periods.getPeriods(index).getStamp() != stamp) {
            periods.addPeriods(++index, StockPeriod.newBuilder().setStamp(stamp));
            if (stamp <= periods.getLastStamp()) {
                moveDifferences(periods, index);
            }
        }
        StockPeriod.Builder period = periods.getPeriodsBuilder(index);
        period.setAdjusted(Quantities.add(period.getAdjusted(), quantity));
        return periods.setLastStamp(Math.max(periods.getLastStamp(), stamp));
    }

    /** Moves the differences of the new period at {@code index} out of the preceding one. */
    private void moveDifferences(ItemPeriods.Builder periods, int index) {
        for (StockPeriod difference : differences.listVersions(Integer.toString(periods.getItemIndex()))) {
            if (findPeriod(periods, difference.getStamp()) == index) {
                addToPeriod(periods, index - 1, -difference.getGain(), -difference.getLoss());
                addToPeriod(periods, index, difference.getGain(), difference.getLoss());
            }
        }
    }

    private static void addToPeriod(ItemPeriods.Builder periods, int index, long gain, long loss) {
        StockPeriod period = periods.getPeriods(index);
        periods.setPeriods(
                index,
                period.toBuilder()
                        .setGain(Quantities.add(period.getGain(), gain))
                        .setLoss(Quantities.add(period.getLoss(), loss)));
    }

    private static int findPeriod(ItemPeriods.Builder periods, long stamp) {
        int index = periods.getPeriodsCount() - 1;
        while (index > 0 && periods.getPeriods(index).getStamp() > stamp) {
            index--;
        }
        return index;
    }

    void saveTo(StockImage.Builder image) {
        table.saveTo(image);
    }

    void restoreFrom(StockImage image) {
        table.restoreFrom(image);
    }
}
