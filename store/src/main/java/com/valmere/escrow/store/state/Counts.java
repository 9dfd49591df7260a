package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.StockHistory;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.StockReplay;
import com.valmere.escrow.protocol.StockTotals;
import com.valmere.escrow.protocol.wire.StockRows;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.log.StockCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** From version 4, applies one count to the stock records, and completes the record that the caller then logs. */
final class Counts {
    private final StoreState state;
    private final StockRecords records;
    private final Outcome.Builder outcome;
    private final LogRecord.Builder logRecord;
    private final StockTotals effects = new StockTotals();

    Counts(StoreState state, Outcome.Builder outcome, LogRecord.Builder logRecord) {
        this.state = state;
        this.records = state.getStockRecords();
        this.outcome = outcome;
        this.logRecord = logRecord;
    }

    /** Returns null if {@code count} names no count, or one whose lines it can correct. Changes nothing. */
    Refusal.@Nullable Builder checkCorrection(Operation.Count count) {
        if (count.corrects() == null) {
            return null;
        }
        LogRecord original = state.getLog().findOutcome(count.corrects());
        if (original == null) {
            boolean isExpired = state.getLog().isExpired(count.corrects());
            return Refusals.of(isExpired ? Refusal.Code.CODE_ORIGINAL_EXPIRED : Refusal.Code.CODE_ORIGINAL_NOT_FOUND);
        }
        if (original.getOutcome().getRequest().getType() != EncodedRequest.Type.TYPE_COUNT) {
            return Refusals.of(Refusal.Code.CODE_NOT_A_COUNT);
        }
        Map<Long, Identity> roots = findRoots(count.corrects());
        List<String> missingSkus = count.lines().stream()
                .filter(line -> !roots.containsKey(line.itemKey()))
                .map(line -> state.getCatalog().getSku(line.itemKey()))
                .toList();
        if (!missingSkus.isEmpty()) {
            return Refusals.of(Refusal.Code.CODE_ORIGINAL_NOT_FOUND).addAllSkus(missingSkus);
        }
        boolean isRetained = count.lines().stream().allMatch(line -> findNamedCount(line, roots) != null);
        return isRetained ? null : Refusals.of(Refusal.Code.CODE_ORIGINAL_EXPIRED);
    }

    /** Requires that {@link #checkCorrection} has passed. */
    void applyCount(Operation.Count count) {
        Map<Long, Identity> roots = count.corrects() == null ? Map.of() : findRoots(count.corrects());
        for (Line line : count.lines()) {
            StockHistory.Count original = findNamedCount(line, roots);
            if (count.infersCorrection()
                    && records.isInCorrectionWindow(
                            line.itemKey(), state.getAppender().getCountTime())) {
                original = records.loadRecord(line.itemKey())
                        .getHistory()
                        .listCounts()
                        .getLast();
            }
            if (original == null) {
                applyNewCount(line);
            } else {
                applyCorrection(line, original);
            }
        }
        saveEffects();
    }

    /**
     * Applies the {@code lines} of {@code rows} as counts directly after its merged position.
     *
     * @param shardBooks parallel to {@code lines}: the books at that position
     * @param later the operations since that position
     */
    void applyRows(List<Line> lines, long[] shardBooks, StockRows rows, StockReplay later) {
        long position = Math.min(rows.getMergedPosition(), state.getLog().getPosition()) + 1;
        for (int i = 0; i < lines.size(); i++) {
            long key = lines.get(i).itemKey();
            StockRecord laterRecord = later.getRecord(key);
            beginCount(key, laterRecord.getDetails().foundSinceCount());
            StockRecord record = records.loadRecord(key);
            long laterChange = record.getBook() - shardBooks[i] - later.getEarlierChange(key);
            long ordered = getOrderedAtImport(state, later, key);
            StockHistory.Count row =
                    createCount(position, rows.getStampMs(), lines.get(i).quantity(), ordered);
            CountedLine counted = record.insertCount(row, laterRecord, laterChange, effects);
            Identity precedes = later.findFirstOperation(key);
            saveLine(key, record, counted.withPrecedes(precedes));
            if (precedes != null || laterChange != 0) {
                records.endCorrectionWindow(key);
            }
        }
        saveEffects();
    }

    /** Returns the item's units in the orders that were open before the {@code later} operations. */
    static long getOrderedAtImport(StoreState state, StockReplay later, long itemKey) {
        return state.getOpenOrders().getQuantity(itemKey) - later.getOrderedChange(itemKey);
    }

    private void applyNewCount(Line line) {
        long key = line.itemKey();
        beginCount(key, 0);
        long ordered = state.getOpenOrders().getQuantity(key);
        StockRecord record = records.loadRecord(key);
        StockHistory.Count count = createCount(
                records.getCountPosition(key), state.getAppender().getCountStampMs(), line.quantity(), ordered);
        saveLine(key, record, record.applyCount(count, 0, effects));
    }

    private StockHistory.Count createCount(long position, long stampMs, long countedQuantity, long ordered) {
        boolean hasVersion5Effects = state.supports(FormatFeature.UNFILLED_ORDERS);
        return new StockHistory.Count(
                position, getIdentity(), stampMs, countedQuantity - ordered, ordered, hasVersion5Effects);
    }

    private void beginCount(long key, long laterFound) {
        records.beginCount(
                key,
                state.getLog().getPosition() + 1,
                state.getSessionOfKey(key).getMergedPosition(),
                laterFound);
        records.setCountTime(key, state.getAppender().getCountTime());
    }

    private Identity getIdentity() {
        return RequestCodec.getIdentity(outcome.getRequest());
    }

    private void applyCorrection(Line line, StockHistory.Count original) {
        long key = line.itemKey();
        StockRecord record = records.loadRecord(key);
        if (original.equals(record.getHistory().listCounts().getLast())) {
            records.setCountTime(key, state.getAppender().getCountTime());
        }
        long book = line.quantity() - original.ordered();
        outcome.addAllRevisions(record.listRevisions(original.position(), book - original.quantity(), true));
        saveLine(key, record, record.applyCorrection(original, book, effects));
    }

    private void saveLine(long key, StockRecord record, CountedLine counted) {
        Releases.addStockRelease(state, outcome, logRecord, key, record.getStock());
        records.saveRecord(key, record);
        outcome.addCountResults(StockCodec.encodeCountedLine(counted));
        // The next sale of added goods must borrow, not be refused because the shard has yet to lift the marker.
        state.getSessionOfKey(key).soldOutMarkers.removeMarker(key);
    }

    private void saveEffects() {
        outcome.setStockEffects(StockCodec.encodeEffects(outcome, effects.listEffects()));
    }

    private StockHistory.@Nullable Count findNamedCount(Line line, Map<Long, Identity> roots) {
        Identity root = roots.get(line.itemKey());
        return root == null ? null : records.loadRecord(line.itemKey()).findCount(root);
    }

    /** Returns, for each item of the count {@code named}, that count or the one which its line corrects. */
    private Map<Long, Identity> findRoots(Identity named) {
        LogRecord original = state.getLog().findOutcome(named);
        Map<Long, Identity> roots = new HashMap<>();
        if (original != null) {
            List<Line> lines = RequestCodec.decodeLines(original.getOutcome().getRequest());
            List<CountedLine> countedLines =
                    StockCodec.decodeStockOutcome(original.getOutcome()).countedLines();
            for (int i = 0; i < lines.size(); i++) {
                Identity corrects =
                        countedLines.isEmpty() ? null : countedLines.get(i).corrects();
                roots.put(lines.get(i).itemKey(), corrects == null ? named : corrects);
            }
        }
        return roots;
    }
}
