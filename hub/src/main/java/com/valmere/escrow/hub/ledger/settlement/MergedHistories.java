package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergeRecordQuery;
import com.valmere.escrow.hub.wire.MergedHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Stores each rebuilt store's {@link MergedHistory}. Its records have no bound, so they are in the record file. */
public final class MergedHistories {
    private static final int MAX_PAGE_SIZE_BYTES = 512 << 10;

    private final RecordTable<MergeRecord> records;
    private final Map<Integer, MergedHistory> historyByStore = new TreeMap<>();

    public MergedHistories(RecordFile file) {
        this.records = new RecordTable<>(file, "merge-records", MergeRecord.parser());
    }

    Collection<MergedHistory> getHistories() {
        return historyByStore.values();
    }

    MergedHistory getHistory(int store) {
        return historyByStore.getOrDefault(
                store, MergedHistory.newBuilder().setStore(store).build());
    }

    void putHistory(MergedHistory history) {
        historyByStore.put(history.getStore(), history);
    }

    void appendRecords(int store, List<MergeRecord> newRecords) {
        MergedHistory history = getHistory(store);
        int recordCount = history.getRecordCount();
        for (MergeRecord record : newRecords) {
            records.put(formatKey(store, recordCount++), record);
        }
        putHistory(history.toBuilder().setRecordCount(recordCount).build());
    }

    public List<MergeRecord> listRecords(MergeRecordQuery query) {
        List<MergeRecord> page = new ArrayList<>();
        int recordCount = getHistory(query.getStore()).getRecordCount();
        int sizeBytes = 0;
        for (int index = Math.max(0, query.getFirstIndex());
                index < recordCount && sizeBytes < MAX_PAGE_SIZE_BYTES;
                index++) {
            page.add(Objects.requireNonNull(records.find(formatKey(query.getStore(), index))));
            sizeBytes += page.getLast().getSerializedSize();
        }
        return page;
    }

    private static String formatKey(int store, int index) {
        return store + "/" + index;
    }
}
