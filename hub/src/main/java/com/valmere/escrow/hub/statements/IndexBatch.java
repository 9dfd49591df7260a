package com.valmere.escrow.hub.statements;

import com.valmere.escrow.hub.statements.KeyValueStore.Write;
import com.valmere.escrow.hub.wire.IndexedTotals;
import com.valmere.escrow.hub.wire.StatementEntry;
import com.valmere.escrow.hub.wire.TransferSide;
import com.valmere.escrow.protocol.BalanceChanges;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.TransferLink;
import com.valmere.escrow.protocol.totals.BusinessDateResolver;
import com.valmere.escrow.protocol.totals.TillTotals;
import com.valmere.escrow.protocol.wire.TransferBooking;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns consecutive operations of one store into rows of the index. Not thread-safe. */
final class IndexBatch {
    private record TillDay(String businessDate, String till) {}

    private static final class TotalsRow {
        final TillTotals totals = new TillTotals();
        long lastPosition;
    }

    private final int store;
    private final BusinessDateResolver dates;
    private final List<Write> entries = new ArrayList<>();
    private final Map<TillDay, TotalsRow> totalsByTillDay = new HashMap<>();
    private final Long2ObjectMap<StatementEntry.Builder> entryByKey = new Long2ObjectArrayMap<>();

    IndexBatch(int store, BusinessDateResolver dates) {
        this.store = store;
        this.dates = dates;
    }

    void addOperation(RecordedOperation recorded) {
        if (TillTotals.isCounted(recorded)) {
            TillDay tillDay = new TillDay(
                    dates.resolveDate(recorded), recorded.request().identity().till());
            TotalsRow row = totalsByTillDay.computeIfAbsent(tillDay, _ -> new TotalsRow());
            row.totals.addOperation(recorded);
            row.lastPosition = recorded.position();
        }

        BalanceChanges.forEachChange(recorded, (kind, key, amount) -> {
            StatementEntry.Builder entry = entryByKey.computeIfAbsent(key, _ -> createEntry(recorded.request()));
            entry.addKinds(kind.getApiName()).addAmounts(amount).setChange(entry.getChange() + kind.getSign() * amount);
        });
        entryByKey.forEach((key, entry) -> entries.add(new Write(
                IndexKeys.createEntryKey(key, recorded.recordedAtMs(), store, recorded.position()),
                entry.build().toByteArray())));
        entryByKey.clear();

        TransferLink.findBooking(recorded)
                .ifPresent(booking -> addTransferRow(booking, TransferSides.createRow(store, booking, recorded)));
    }

    void addPrunedTransfer(TransferBooking booking) {
        addTransferRow(booking, TransferSides.createPrunedRow(store, booking));
    }

    private void addTransferRow(TransferBooking booking, TransferSide row) {
        entries.add(new Write(
                IndexKeys.createTransferKey(row.getTransferHash(), store, booking.getPosition()), row.toByteArray()));
    }

    /** Returns the entries, and the totals added to those in {@code engine} that end after {@code prunedPosition}. */
    List<Write> createWrites(KeyValueStore engine, long prunedPosition) throws IOException {
        List<Write> writes = new ArrayList<>(entries);
        for (Map.Entry<TillDay, TotalsRow> entry : totalsByTillDay.entrySet()) {
            byte[] key = IndexKeys.createTotalsKey(
                    store, entry.getKey().businessDate(), entry.getKey().till());
            TillTotals totals = entry.getValue().totals;
            byte[] storedValue = engine.readValue(key);
            IndexedTotals stored =
                    storedValue == null ? IndexedTotals.getDefaultInstance() : IndexedTotals.parseFrom(storedValue);
            if (stored.getLastPosition() > prunedPosition) {
                totals.addTotals(toTillTotals(stored));
            }
            IndexedTotals.Builder row = IndexedTotals.newBuilder()
                    .setLastPosition(entry.getValue().lastPosition)
                    .putAllOperationCounts(totals.operationCounts())
                    .putAllAmounts(totals.amounts());
            writes.add(new Write(key, row.build().toByteArray()));
        }
        return writes;
    }

    static TillTotals toTillTotals(IndexedTotals row) {
        return new TillTotals(row.getOperationCountsMap(), row.getAmountsMap());
    }

    private static StatementEntry.Builder createEntry(TillRequest request) {
        StatementEntry.Builder entry = StatementEntry.newBuilder()
                .setType(OperationType.of(request.operation()).getApiName())
                .setTill(request.identity().till())
                .setSequence(request.identity().sequence());
        if (request.reference() != null) {
            entry.setReference(request.reference());
        }
        if (request.businessDate() != null) {
            entry.setBusinessDate(request.businessDate());
        }
        return entry;
    }
}
