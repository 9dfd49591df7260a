package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.wire.ItemPeriods;
import com.valmere.escrow.hub.wire.StockImage;
import com.valmere.escrow.hub.wire.StockPeriod;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Stores each item's {@link Periods}. An item without an adjustment has a single period, which every row of a stock import changes.
 * That one is kept in an array of longs, where a change leaves no object for the garbage collector to promote.
 */
final class PeriodTable {
    private static final int GAIN = 0;
    private static final int LOSS = 1;
    private static final int LAST_STAMP = 2;
    private static final int LAST_UNRECORDED_STAMP = 3;
    private static final int DIFFERENCE_LIST = 4;
    private static final int FIELD_COUNT = 5;

    private final ItemMap<ItemPeriods> adjustedItems = new ItemMap<>();
    private final BitSet unadjustedItems = new BitSet();
    private long[] fields = {};

    ItemPeriods.Builder createBuilder(int itemIndex) {
        ItemPeriods periods = adjustedItems.find(itemIndex);
        return periods != null
                ? periods.toBuilder()
                : ItemPeriods.newBuilder()
                        .setItemIndex(itemIndex)
                        .addPeriods(createFirstPeriod(itemIndex))
                        .setDifferenceList(getField(itemIndex, DIFFERENCE_LIST))
                        .setLastStamp(getField(itemIndex, LAST_STAMP))
                        .setLastUnrecordedStamp(getField(itemIndex, LAST_UNRECORDED_STAMP));
    }

    long getLastReplacedStamp(int itemIndex) {
        ItemPeriods periods = adjustedItems.find(itemIndex);
        return periods == null ? 0 : periods.getLastReplacedStamp();
    }

    List<StockPeriod> listPeriods(int itemIndex) {
        ItemPeriods periods = adjustedItems.find(itemIndex);
        return periods != null ? periods.getPeriodsList() : List.of(createFirstPeriod(itemIndex));
    }

    void put(ItemPeriods.Builder periods) {
        int itemIndex = periods.getItemIndex();
        StockPeriod first = periods.getPeriods(0);
        boolean isAdjusted = periods.getPeriodsCount() > 1
                || (first.getStamp() | first.getAdjusted() | periods.getLastReplacedStamp()) != 0
                || first.getFollowsFoldedAdjustment()
                || adjustedItems.find(itemIndex) != null;
        unadjustedItems.set(itemIndex, !isAdjusted);
        if (isAdjusted) {
            adjustedItems.put(itemIndex, periods.build());
            return;
        }
        int offset = itemIndex * FIELD_COUNT;
        if (offset >= fields.length) {
            fields = Arrays.copyOf(fields, 2 * (offset + FIELD_COUNT));
        }
        fields[offset + GAIN] = first.getGain();
        fields[offset + LOSS] = first.getLoss();
        fields[offset + DIFFERENCE_LIST] = periods.getDifferenceList();
        fields[offset + LAST_STAMP] = periods.getLastStamp();
        fields[offset + LAST_UNRECORDED_STAMP] = periods.getLastUnrecordedStamp();
    }

    private StockPeriod createFirstPeriod(int itemIndex) {
        return StockPeriod.newBuilder()
                .setGain(getField(itemIndex, GAIN))
                .setLoss(getField(itemIndex, LOSS))
                .build();
    }

    private long getField(int itemIndex, int field) {
        return unadjustedItems.get(itemIndex) ? fields[itemIndex * FIELD_COUNT + field] : 0;
    }

    void saveTo(StockImage.Builder image) {
        BitSet items = (BitSet) unadjustedItems.clone();
        adjustedItems.forEach((_, itemIndex) -> items.set(itemIndex));
        items.stream().forEach(itemIndex -> image.addPeriods(createBuilder(itemIndex)));
    }

    void restoreFrom(StockImage image) {
        image.getPeriodsList().forEach(periods -> put(periods.toBuilder()));
    }
}
