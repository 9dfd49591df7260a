package com.valmere.escrow.hub.ledger.stock;

import com.google.protobuf.Int64Value;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.recordfile.RecordList;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.RecentCount;
import java.util.Objects;

/** Derives the {@link CountEffects} of the counts from before format version 3 from their adjustments in the feed. */
public final class Version2Counts {
    private static final String COUNT_REASON = "count";
    private static final String UPGRADE_KEY = "upgrade";
    private static final String UPGRADE_TIME_KEY = "upgrade-time-ms";

    private final Records records;
    private final Catalog catalog;

    /** By store: how many leading feed entries are not converted. The default is under {@link #UPGRADE_KEY}. Also has {@link #UPGRADE_TIME_KEY}. */
    private final RecordTable<Int64Value> entryCounts;

    public Version2Counts(Records records, Catalog catalog) {
        this.records = records;
        this.catalog = catalog;
        entryCounts = new RecordTable<>(records.file, "version-2-counts", Int64Value.parser());
    }

    /** Must precede the first command of version 3. */
    public void recordUpgrade(long timeMs) {
        if (records.feedEntries.getSize() > 0) {
            entryCounts.put(UPGRADE_KEY, Int64Value.of(records.feedEntries.getSize()));
            entryCounts.put(UPGRADE_TIME_KEY, Int64Value.of(timeMs));
        }
    }

    /** Returns whether a count at or after {@code sinceMs} may have changed unlocated stock without a recorded effect. */
    boolean mayLackEffects(long sinceMs) {
        Int64Value upgradeTimeMs = entryCounts.find(UPGRADE_TIME_KEY);
        return upgradeTimeMs != null && sinceMs <= upgradeTimeMs.getValue();
    }

    /** Converts each count of {@code store} that was merged at or after {@code sinceMs}, once. */
    public void convertCounts(int store, long sinceMs) {
        Int64Value upgradeEntryCount = entryCounts.find(UPGRADE_KEY);
        if (upgradeEntryCount == null) {
            return;
        }
        String key = Integer.toString(store);
        long endIndex = Objects.requireNonNullElse(entryCounts.find(key), upgradeEntryCount)
                .getValue();
        long firstIndex = convertEntries(store, sinceMs, endIndex);
        if (firstIndex < endIndex) {
            entryCounts.put(key, Int64Value.of(firstIndex));
        }
    }

    /** Reads backward from {@code endIndex}, and returns the index after the first entry that precedes {@code sinceMs}. */
    private long convertEntries(int store, long sinceMs, long endIndex) {
        long index = endIndex;
        while (index > 0) {
            int entryCount = (int) ((index - 1) % RecordList.PAGE_SIZE) + 1;
            for (FeedEntry entry : records.feedEntries
                    .readRange(index - entryCount, entryCount)
                    .reversed()) {
                if (entry.getRecordedAtMs() < sinceMs) {
                    return index;
                }
                convertEntry(store, entry);
                index--;
            }
        }
        return 0;
    }

    /** The feed lacks what unlocated stock absorbed, which a replay treats as a new count. */
    private void convertEntry(int store, FeedEntry entry) {
        Adjustment adjustment = entry.getAdjustment();
        if (adjustment.getStore() == store && adjustment.getReason().equals(COUNT_REASON)) {
            new CountEffects(records.file)
                    .addEffect(RecentCount.newBuilder()
                            .setStore(store)
                            .setItemIndex(Objects.requireNonNull(catalog.findItem(adjustment.getSku()))
                                    .getIndex())
                            .setRecordedAtMs(entry.getRecordedAtMs())
                            .setRecordChange(adjustment.getQuantity())
                            .setBalanceChange(adjustment.getQuantity())
                            .build());
        }
    }
}
