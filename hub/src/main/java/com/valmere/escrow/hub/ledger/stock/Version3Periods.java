package com.valmere.escrow.hub.ledger.stock;

import com.google.protobuf.Int64Value;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.recordfile.RecordList;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ItemPeriods;
import com.valmere.escrow.hub.wire.StockPeriod;
import com.valmere.escrow.hub.wire.Version3Count;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Gives each adjustment of release 0.3.0 its period, so that a backlog's earlier count precedes it. The feed has the adjustments.
 * The counts between them come from that release's recent counts, or from its permanent effects of counts if those reach further
 * back. journal/migrated-periods.md explains both.
 */
final class Version3Periods {
    // Release 0.3.0 dropped its oldest recent count beyond this number.
    private static final int RECENT_COUNT_CAPACITY = 65_536;

    /** An adjustment, and the counts until the next one. */
    private static final class Period {
        final long stamp;
        final long adjusted;
        long gain;
        long loss;
        long absorbed;

        Period(long stamp, long adjusted) {
            this.stamp = stamp;
            this.adjusted = adjusted;
        }

        void addCount(Version3Count count) {
            gain = Quantities.add(gain, Math.max(0, count.getRecordChange()));
            loss = Quantities.add(loss, Math.max(0, -count.getRecordChange()));
            absorbed = Quantities.add(absorbed, getAbsorbed(count));
        }
    }

    private final Periods periods;
    private final Sessions sessions;
    private final RecordTable<Version3Count> effects;
    private final Map<Integer, List<Period>> adjustmentsByItem = new HashMap<>();
    private final Map<Integer, List<Version3Count>> recentCountsByItem;
    private final boolean usesRecentCounts;
    /** The counts and rows since this time are all known. */
    private final long horizonMs;

    private long lastStockImportMs;

    Version3Periods(
            Periods periods, Sessions sessions, Catalog catalog, Records records, List<Version3Count> recentCounts) {
        this.periods = periods;
        this.sessions = sessions;
        effects = new RecordTable<>(records.file, "count-effects", Version3Count.parser());
        recentCountsByItem = recentCounts.stream().collect(Collectors.groupingBy(Version3Count::getItemIndex));
        for (long index = 0; index < records.feedEntries.getSize(); index += RecordList.PAGE_SIZE) {
            records.feedEntries.readRange(index, RecordList.PAGE_SIZE).forEach(entry -> addFeedEntry(catalog, entry));
        }
        long recentHorizonMs = findRecentHorizonMs(recentCounts);
        usesRecentCounts = recentHorizonMs <= lastStockImportMs;
        Int64Value upgradeTimeMs =
                new RecordTable<>(records.file, "version-2-counts", Int64Value.parser()).find("upgrade-time-ms");
        horizonMs = Math.max(
                Math.min(recentHorizonMs, lastStockImportMs), upgradeTimeMs == null ? 0 : upgradeTimeMs.getValue());
    }

    private void addFeedEntry(Catalog catalog, FeedEntry entry) {
        Adjustment adjustment = entry.getAdjustment();
        if (entry.getAppliedImport().getSubject() == FeedEntry.AppliedImport.Subject.SUBJECT_STOCK) {
            lastStockImportMs = Math.max(lastStockImportMs, entry.getRecordedAtMs());
        } else if (adjustment.getStore() == 0 && adjustment.getQuantity() != 0) {
            int itemIndex = Objects.requireNonNull(catalog.findItem(adjustment.getSku()))
                    .getIndex();
            List<Period> adjustments = adjustmentsByItem.computeIfAbsent(itemIndex, _ -> new ArrayList<>(1));
            long previousStamp = adjustments.isEmpty() ? 1 : adjustments.getLast().stamp;
            adjustments.add(new Period(Math.max(previousStamp + 1, entry.getRecordedAtMs()), adjustment.getQuantity()));
        }
    }

    /** Returns a time since which {@code recentCounts} lacks no count. */
    private static long findRecentHorizonMs(List<Version3Count> recentCounts) {
        return recentCounts.size() < RECENT_COUNT_CAPACITY
                ? 0
                : recentCounts.stream()
                        .mapToLong(count -> count.getIsRow() ? count.getRecordedAtMs() : count.getMergedAtMs())
                        .filter(timeMs -> timeMs > 0)
                        .findFirst()
                        .orElse(Long.MAX_VALUE);
    }

    /** Changes no balance. Returns the stamp of the item's last period. */
    long convertItem(Item item) {
        List<Period> adjustments = adjustmentsByItem.getOrDefault(item.getIndex(), List.of());
        List<Period> converted = adjustments.stream()
                .skip(Math.max(0, adjustments.size() - (Periods.MAX_PERIOD_COUNT - 2)))
                .filter(period -> period.stamp > horizonMs)
                .toList();
        boolean hasFoldedAdjustment =
                converted.isEmpty() ? item.isLaunch() && item.isAdjusted() : converted.size() < adjustments.size();
        if (converted.isEmpty() && !hasFoldedAdjustment) {
            return 0;
        }
        ItemPeriods.Builder itemPeriods = periods.get(item).toBuilder();
        if (hasFoldedAdjustment) {
            // No later gain precedes that adjustment, so none ends a launch.
            itemPeriods.addPeriodsBuilder().setStamp(1).setFollowsFoldedAdjustment(true);
        }
        long lastStamp = 0;
        if (!converted.isEmpty()) {
            if (usesRecentCounts) {
                addRecentCounts(item, converted);
            } else {
                addEffects(item, converted);
            }
            lastStamp = converted.getLast().stamp;
            itemPeriods
                    .addAllPeriods(createPeriods(item, converted))
                    .setLastStamp(lastStamp)
                    .setLastUnrecordedStamp(lastStamp);
        }
        periods.put(item, itemPeriods);
        return lastStamp;
    }

    private void addEffects(Item item, List<Period> converted) {
        item.forEachCellStore(store -> {
            if (item.isCountedBy(sessions.get(store))) {
                for (Version3Count count : listEffects(item, store)) {
                    converted.reversed().stream()
                            .filter(period -> period.stamp <= count.getRecordedAtMs())
                            .findFirst()
                            .ifPresent(period -> period.addCount(count));
                }
            }
        });
    }

    /** Most recent counts have lost their time, but the unlocated stock around each shows which adjustments have followed it. */
    private void addRecentCounts(Item item, List<Period> converted) {
        long unlocated = item.getSums().get(Field.PERIOD_UNLOCATED);
        int index = converted.size() - 1;
        for (Version3Count count :
                recentCountsByItem.getOrDefault(item.getIndex(), List.of()).reversed()) {
            long laterAdjusted = Quantities.add(unlocated, getAbsorbed(count) - count.getPriorUnlocated());
            index = findPeriod(converted.subList(0, index + 1), laterAdjusted, findLatestTimeMs(item, count));
            if (index < 0) {
                return;
            }
            converted.get(index).addCount(count);
            unlocated = count.getPriorUnlocated();
        }
    }

    /**
     * Returns the index of the period after which the adjustments sum to {@code laterAdjusted}, or -1 for the time before all. If
     * several or none match, it prefers the last one that starts by {@code latestTimeMs}.
     */
    private static int findPeriod(List<Period> candidates, long laterAdjusted, long latestTimeMs) {
        int matchingIndex = Integer.MAX_VALUE;
        int timedIndex = -1;
        long adjusted = 0;
        for (int index = candidates.size() - 1; index >= -1; index--) {
            boolean isInTime = index < 0 || candidates.get(index).stamp <= latestTimeMs;
            if (adjusted == laterAdjusted) {
                if (isInTime) {
                    return index;
                }
                matchingIndex = index;
            }
            timedIndex = isInTime ? Math.max(timedIndex, index) : timedIndex;
            adjusted = Quantities.add(adjusted, index < 0 ? 0 : candidates.get(index).adjusted);
        }
        return matchingIndex == Integer.MAX_VALUE ? timedIndex : matchingIndex;
    }

    private long findLatestTimeMs(Item item, Version3Count count) {
        if (count.getIsRow()) {
            return count.getRecordedAtMs() > 0
                    ? Math.min(count.getRecordedAtMs(), lastStockImportMs)
                    : lastStockImportMs;
        }
        List<Version3Count> storeEffects = listEffects(item, count.getStore());
        return storeEffects.stream()
                .filter(effect -> effect.getRecordChange() == count.getRecordChange()
                        && effect.getBalanceChange() == count.getBalanceChange())
                .findFirst()
                .or(() -> storeEffects.stream().findFirst())
                .map(Version3Count::getRecordedAtMs)
                .orElse(0L);
    }

    /** Returns them newest first. */
    private List<Version3Count> listEffects(Item item, int store) {
        return effects.listVersions(store + "/" + item.getIndex());
    }

    private static long getAbsorbed(Version3Count count) {
        return Quantities.add(count.getRecordChange(), -count.getBalanceChange());
    }

    /**
     * Derives the opening unlocated stock backward from the present one. Release 0.3.0 had other rules, such as a loss that stops at
     * a balance of 0. What they added to the unlocated stock counts as adjusted in that period.
     */
    private static List<StockPeriod> createPeriods(Item item, List<Period> converted) {
        List<StockPeriod> result = new ArrayList<>();
        long unlocated = item.getSums().get(Field.PERIOD_UNLOCATED);
        for (Period period : converted.reversed()) {
            long absorbed =
                    Math.clamp(period.absorbed, unlocated > 0 ? 0 : -period.loss, unlocated < 0 ? 0 : period.gain);
            long adjusted = Quantities.add(period.adjusted, absorbed - period.absorbed);
            result.add(StockPeriod.newBuilder()
                    .setStamp(period.stamp)
                    .setAdjusted(adjusted)
                    .setGain(unlocated > 0 ? absorbed : period.gain)
                    .setLoss(unlocated < 0 ? -absorbed : period.loss)
                    .setFollowsFoldedAdjustment(adjusted == 0)
                    .build());
            unlocated = Quantities.add(unlocated, absorbed - adjusted);
        }
        item.getSums().set(Field.OPENING_UNLOCATED, unlocated);
        return result.reversed();
    }
}
