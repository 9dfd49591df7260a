package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.CountReversal;
import com.valmere.escrow.hub.wire.RecentCount;
import com.valmere.escrow.protocol.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * The import rows of 0 that have cleared retired stores' records. Such a row follows all operations of its store, including those on
 * a disk that is merged at any later time, so the rows are kept permanently.
 */
record ClearedRecords(RecordFile file, Adjustments adjustments, StockRecords stockRecords) {
    /** Keeps the first {@code row} of {@code item} after the retirement of {@code session}, and ignores any other. */
    void addRow(Item item, Session session, RecentCount.Builder row) {
        if (session.isRetired() && findRow(item, session) == null) {
            putRow(item, session, row);
        }
    }

    /** Returns the row's change of the record, which follows every operation that is merged now, or 0 without a row. */
    long getRecordChange(Item item, Session session) {
        RecentCount row = findRow(item, session);
        return row == null ? 0 : row.getRecordChange();
    }

    /** Call after a merge. Clears the record again, and applies the difference that the merged operations make to the row's effect. */
    void reviseRow(Item item, Session session) {
        RecentCount row = findRow(item, session);
        if (row == null) {
            return;
        }
        long cancellation = adjustments.getPendingCancellation(item, session);
        long mergedChange = Quantities.add(item.getStock(session), -cancellation);
        // The row can absorb only the unlocated stock that preceded it, and that no count has used since.
        long unusedUnlocated =
                Quantities.add(adjustments.getSettledUnlocated(item), row.getRecordChange() - row.getBalanceChange());
        RecentCount.Builder revised = row.toBuilder()
                .setRecordChange(Quantities.add(row.getRecordChange(), -mergedChange))
                .setPriorBalance(Quantities.add(row.getPriorBalance(), mergedChange))
                .setPriorUnlocated(Counts.clampTowardZero(row.getPriorUnlocated(), unusedUnlocated))
                .setDecisionId(new Fingerprint()
                        .addLong(item.getKey())
                        .addLong(row.getDecisionId())
                        .addLong(mergedChange)
                        .getValue());
        putRow(item, session, revised.setBalanceChange(Counts.evaluateCount(revised)));
        adjustments.dropFindCancellations(item, session);
        stockRecords.finishCount(item, session, 0);
        item.addStock(session, -item.getStock(session));
        adjustments.applyCount(
                item,
                session,
                Quantities.add(revised.getBalanceChange() - row.getBalanceChange(), -cancellation),
                revised.getDecisionId(),
                CountReversal.getDefaultInstance());
    }

    private @Nullable RecentCount findRow(Item item, Session session) {
        return session.isRetired() ? openTable().find(formatKey(item, session)) : null;
    }

    private void putRow(Item item, Session session, RecentCount.Builder row) {
        openTable().put(formatKey(item, session), row.build());
    }

    private RecordTable<RecentCount> openTable() {
        return new RecordTable<>(file, "cleared-records", RecentCount.parser());
    }

    private static String formatKey(Item item, Session session) {
        return session.getStore() + "/" + item.getIndex();
    }
}
