package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockHistory;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.wire.StockRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Logs the rows of a stock import as counts. An emulated store keeps no stock records, so it takes the hub's for its own.
 * Confined to the store's event loop.
 */
final class EmulatedCounts {
    private final EmulatedHistory history;
    private final BitSet countedKeys = new BitSet();

    EmulatedCounts(EmulatedHistory history) {
        this.history = history;
    }

    /** @param sums those of the shard that sent {@code rows} */
    void applyRows(StockRows rows, UnmergedSums sums) {
        for (int start = 0; start < rows.getKeysCount(); start += Limits.MAX_LINE_COUNT) {
            logRows(rows, start, Math.min(rows.getKeysCount(), start + Limits.MAX_LINE_COUNT), sums);
        }
    }

    private void logRows(StockRows rows, int startIndex, int endIndex, UnmergedSums sums) {
        long position = history.getPosition() + 1;
        Identity identity = new Identity(Identity.IMPORT_TILL, position);
        List<Line> lines = new ArrayList<>();
        List<StockOutcome.CountedLine> countedLines = new ArrayList<>();
        List<StockEffect> effects = new ArrayList<>();
        for (int i = startIndex; i < endIndex; i++) {
            int key = Math.toIntExact(rows.getKeys(i));
            if (!countedKeys.get(key)) {
                countedKeys.set(key);
                StockRecord record = new StockRecord(key, rows.getBooks(i), 0, 0, StockRecord.Details.EMPTY);
                lines.add(new Line(key, rows.getQuantities(i), Line.NO_PRICE));
                countedLines.add(record.applyCount(
                        new StockHistory.Count(position, identity, rows.getStampMs(), rows.getQuantities(i), 0),
                        0,
                        effects::add));
            }
        }
        if (!lines.isEmpty()) {
            effects.forEach(sums.getOpenSums()::addEffect);
            history.appendOperation(
                    identity,
                    new Operation.Count(lines),
                    Mode.CONNECTED,
                    new StockOutcome(countedLines, null, effects));
            sums.finishOperation(position);
        }
    }
}
