package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.SliceDirectives;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.StockReplay;
import com.valmere.escrow.protocol.StockTotals;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.RecordCorrections;
import com.valmere.escrow.protocol.wire.StockRows;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.log.StockCodec;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Applies the directives that change stock records. */
record StockDirectives(StoreState state) {
    /** Logs the rows of the items that the store has never counted, as counts of {@link Identity#IMPORT_TILL}. */
    void applyRows(int shard, StockRows rows) {
        LongSet seenKeys = new LongOpenHashSet();
        int[] indexes = IntStream.range(0, rows.getKeysCount())
                .filter(i ->
                        state.getStockRecords().getCountPosition(rows.getKeys(i)) == 0 && seenKeys.add(rows.getKeys(i)))
                .toArray();
        StockReplay later = state.getImportReplays().completeReplay(shard, rows);
        LongSet recordKeys = state.supports(FormatFeature.EXPORTED_ROWS)
                ? new LongOpenHashSet(rows.getRecordKeysList())
                : LongSet.of();
        for (int start = 0; start < indexes.length; start += Limits.MAX_LINE_COUNT) {
            logRows(
                    rows,
                    later,
                    recordKeys,
                    Arrays.copyOfRange(indexes, start, Math.min(indexes.length, start + Limits.MAX_LINE_COUNT)));
        }
    }

    private void logRows(StockRows rows, StockReplay later, LongSet recordKeys, int[] indexes) {
        Fingerprint content = new Fingerprint().addLong(rows.getStampMs());
        List<Line> lines = new ArrayList<>(indexes.length);
        for (int index : indexes) {
            long key = rows.getKeys(index);
            content.addLong(key).addLong(rows.getQuantities(index));
            // A count has all units in the store.
            long ordered = recordKeys.contains(key) ? Counts.getOrderedAtImport(state, later, key) : 0;
            lines.add(new Line(key, rows.getQuantities(index) + ordered, Line.NO_PRICE));
        }
        Outcome.Builder outcome = createImportOutcome(content, lines);
        // A restart point clears the records, but the salvage has merged the rows that the retained log has.
        if (state.getLog().findOutcome(RequestCodec.getIdentity(outcome.getRequest())) != null) {
            return;
        }
        LogRecord.Builder record = LogRecord.newBuilder();
        long[] books = Arrays.stream(indexes).mapToLong(rows::getBooks).toArray();
        new Counts(state, outcome, record).applyRows(lines, books, rows, later);
        state.getAppender().appendOutcome(record, outcome);
    }

    /** Replaces the caps of the items whose slices {@code directive} changes. */
    void applyUnlocatedCaps(Directive directive) {
        KeyQuantities changes = SliceDirectives.getSliceChanges(directive);
        for (int i = 0; i < changes.getKeysCount(); i++) {
            if (Keys.isItem(changes.getKeys(i))) {
                state.getStockRecords()
                        .setEncodedUnlocatedCap(
                                changes.getKeys(i),
                                i < directive.getUnlocatedCapsCount() ? directive.getUnlocatedCaps(i) : 0);
            }
        }
    }

    /** Applies the changes that the shard has already made to its copy of the records. */
    void applyCorrections(RecordCorrections corrections) {
        StockRecords records = state.getStockRecords();
        for (int i = 0; i < corrections.getKeysCount(); i++) {
            long key = corrections.getKeys(i);
            long change = corrections.getStockChanges(i);
            if (records.getCountPosition(key) <= corrections.getPosition()) {
                records.addStock(key, change);
            } else if (change != 0 && state.supports(FormatFeature.COUNT_DIFFERENCES)) {
                absorbCorrection(key, change, corrections.getPosition());
            }
            records.addFound(key, corrections.getFoundChanges(i));
        }
    }

    /** A later count has reported its difference from a book that lacked {@code change}, so the store logs the revision. */
    private void absorbCorrection(long key, long change, long position) {
        StockRecord record = state.getStockRecords().loadRecord(key);
        if (record.getHistory().listCounts().isEmpty()) {
            return;
        }
        StockTotals effects = new StockTotals();
        record.applyEarlierChange(position, change, effects);
        state.getStockRecords().saveRecord(key, record);
        Outcome.Builder outcome = createImportOutcome(
                new Fingerprint().addLong(key).addLong(change).addLong(position), List.of());
        outcome.setStockEffects(StockCodec.encodeEffects(outcome, effects.listEffects()));
        state.getAppender().appendOutcome(LogRecord.newBuilder(), outcome);
    }

    /** The identity depends on {@code content} alone, so two copies of a store that both log it record one operation. */
    private Outcome.Builder createImportOutcome(Fingerprint content, List<Line> lines) {
        Identity identity = Identity.ofHash(Identity.IMPORT_TILL, content.getValue());
        return state.getAppender()
                .createOutcome(
                        RequestCodec.encodeRequest(new TillRequest(identity, new Operation.Count(lines), null, null)));
    }
}
