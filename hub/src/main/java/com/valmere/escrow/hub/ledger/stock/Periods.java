package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.ItemPeriods;
import com.valmere.escrow.hub.wire.ItemPeriodsOrBuilder;
import com.valmere.escrow.hub.wire.StockImage;
import com.valmere.escrow.hub.wire.StockPeriod;
import com.valmere.escrow.hub.wire.StoredDifference;
import com.valmere.escrow.protocol.wire.CountDifference;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Each item's adjustments and count differences, summed by period. An adjustment's stamp starts a period, and a difference
 * belongs to the period of its own stamp, so the unlocated stock does not depend on the order of the merges.
 */
final class Periods {
    /** Bounds the heap, and the cost of a count. An older period is folded into the first one. */
    static final int MAX_PERIOD_COUNT = 256;

    /** Bounds the work of an adjustment with {@code effective_at} and of an undo, which read the differences that were merged since. */
    static final int MAX_READ_DIFFERENCE_COUNT = 16_384;

    /** How far a count's stamp may be ahead of the shard's clock. Later adjustments are stamped after it. */
    static final long MAX_CLOCK_SKEW_MS = 60_000;

    /**
     * @param unlocated the unlocated stock after the last period
     * @param created the part of the gains that no positive unlocated stock has absorbed
     * @param removed the part of the losses that no negative unlocated stock has absorbed
     */
    record Totals(long unlocated, long created, long removed) {}

    private final PeriodTable table = new PeriodTable();
    /** Every count's difference, which an adjustment with an earlier stamp needs to split a period, and an undo to revise the {@link Reserve}. */
    private final RecordTable<StoredDifference> differences;

    /** The stamp under which each count from a clock that was too far ahead was merged. */
    private final RecordTable<StockPeriod> replacedStamps;

    private LongSet waitingKeys = LongSet.of();

    Periods(RecordFile file) {
        differences = new RecordTable<>(file, "differences", StoredDifference.parser());
        replacedStamps = new RecordTable<>(file, "replaced-stamps", StockPeriod.parser());
    }

    /** Returns {@code difference} with a stamp that is not far after {@code nowMs}. Its revisions get the same stamp. */
    CountDifference limitStamp(Item item, int store, CountDifference difference, long nowMs) {
        long stamp = difference.getStampMs();
        boolean isAhead = stamp > nowMs + MAX_CLOCK_SKEW_MS;
        if (!isAhead && stamp > table.getLastReplacedStamp(item.getIndex())) {
            return difference;
        }
        String key = item.getIndex() + "/" + store + "/" + stamp;
        StockPeriod replacement = replacedStamps.find(key);
        ItemPeriods.Builder periods = createBuilder(item);
        // A stamp that the item has already reached may be that of a count which was merged before the clock was set
        // back.
        if (replacement == null && isAhead && stamp > periods.getLastStamp()) {
            replacement = StockPeriod.newBuilder()
                    .setStamp(Math.max(nowMs, periods.getLastStamp()))
                    .build();
            replacedStamps.put(key, replacement);
            table.put(periods.setLastReplacedStamp(Math.max(periods.getLastReplacedStamp(), stamp)));
        }
        return replacement == null
                ? difference
                : difference.toBuilder().setStampMs(replacement.getStamp()).build();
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

    /** Returns whether {@code stamp} precedes the periods that the item keeps apart, and may belong to a folded one. */
    boolean isFolded(Item item, long stamp) {
        List<StockPeriod> periods = listPeriods(item);
        return periods.size() == MAX_PERIOD_COUNT && stamp < periods.get(1).getStamp();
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

    /** Adds {@code difference} to its period, and returns the change of the totals. The caller passes it to {@link #storeDifference}. */
    Totals addDifference(Item item, ItemPeriods.Builder periods, CountDifference difference) {
        Totals before = computeTotals(item, periods.getPeriodsList());
        addToPeriod(periods, findPeriod(periods, difference.getStampMs()), difference.getGain(), difference.getLoss());
        Totals after = computeTotals(item, periods.getPeriodsList());
        return new Totals(
                after.unlocated() - before.unlocated(),
                after.created() - before.created(),
                after.removed() - before.removed());
    }

    /** Appends {@code entry} to the item's list. The caller must {@link #put} {@code periods}. */
    void storeDifference(ItemPeriods.Builder periods, StoredDifference.Builder entry) {
        entry.setEarlierStamp(periods.getLastStamp());
        periods.setDifferenceList(differences
                .file()
                .appendToList(periods.getDifferenceList(), entry.build().toByteString()));
        if (!entry.hasRevision() || (entry.getGain() | entry.getLoss()) != 0) {
            periods.setLastStamp(Math.max(periods.getLastStamp(), entry.getStamp()));
        }
    }

    /**
     * Like {@link #storeDifference}. A chain imports 65 million rows, so one is stored only if it {@code changesReserve}, or if a
     * period may yet start before it.
     */
    void storeRow(Item item, ItemPeriods.Builder periods, StoredDifference.Builder entry, boolean changesReserve) {
        boolean isWaiting = waitingKeys.contains(item.getKey());
        if (changesReserve || isWaiting) {
            storeDifference(periods, entry);
        }
        if (!isWaiting) {
            periods.setLastStamp(Math.max(periods.getLastStamp(), entry.getStamp()))
                    .setLastUnrecordedStamp(Math.max(periods.getLastUnrecordedStamp(), entry.getStamp()));
        }
    }

    /** Returns the newest entries of the item's list, oldest first, up to the first one that {@code isNeeded} rejects. */
    List<StoredDifference> listNewestDifferences(Item item, Predicate<StoredDifference> isNeeded) {
        List<StoredDifference> entries = new ArrayList<>();
        differences.scanList(
                createBuilder(item).getDifferenceList(),
                entry -> isNeeded.test(entry) && entries.add(entry) && entries.size() < MAX_READ_DIFFERENCE_COUNT);
        return entries.reversed();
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
        long stamp = periods.getPeriods(index).getStamp();
        for (StoredDifference difference : listDifferences(periods, stamp, Integer.MAX_VALUE)) {
            if (findPeriod(periods, difference.getStamp()) == index) {
                addToPeriod(periods, index - 1, -difference.getGain(), -difference.getLoss());
                addToPeriod(periods, index, difference.getGain(), difference.getLoss());
            }
        }
    }

    boolean hasTooManyDifferencesSince(Item item, long stamp) {
        ItemPeriods periods = get(item);
        return stamp <= periods.getLastStamp()
                && listDifferences(periods, stamp, MAX_READ_DIFFERENCE_COUNT + 1)
                                .size()
                        > MAX_READ_DIFFERENCE_COUNT;
    }

    /** Returns the newest {@code maxCount} of the differences that were merged since the item first reached {@code stamp}. */
    private List<StoredDifference> listDifferences(ItemPeriodsOrBuilder periods, long stamp, int maxCount) {
        List<StoredDifference> result = new ArrayList<>();
        boolean mayHaveOlder = differences.scanList(
                periods.getDifferenceList(),
                difference ->
                        result.add(difference) && result.size() < maxCount && difference.getEarlierStamp() >= stamp);
        if (mayHaveOlder) {
            // Format version 4 kept them under the item's key.
            result.addAll(differences.listVersions(Integer.toString(periods.getItemIndex())));
        }
        return result;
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
