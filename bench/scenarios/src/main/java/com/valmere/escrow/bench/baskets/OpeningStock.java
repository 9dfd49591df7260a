package com.valmere.escrow.bench.baskets;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.traffic.Shelf;
import com.valmere.escrow.traffic.TradingDays;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** What each store has on its shelves before the first day, and what its records say. */
final class OpeningStock {
    private final List<List<Line>> shelves = new ArrayList<>();
    private final List<List<Line>> records = new ArrayList<>();
    private final long[] recordTotals;

    OpeningStock(TradingDays days, int storeCount, int productCount, boolean hasWrongRecords, SplittableRandom random) {
        // A separate random generator keeps the shelves equal with and without wrong records.
        SplittableRandom errorRandom = random.split();
        recordTotals = new long[productCount];
        for (int store = 1; store <= storeCount; store++) {
            List<Line> shelf = days.drawStock(store, random);
            shelves.add(shelf);
            records.add(hasWrongRecords ? Shelf.drawWrongRecords(shelf, errorRandom) : shelf);
            records.getLast().forEach(line -> recordTotals[(int) line.itemKey()] += line.quantity());
        }
    }

    List<Line> getShelfLines(int store) {
        return shelves.get(store - 1);
    }

    /** A wrong record may have a quantity of 0. */
    List<Line> getRecords(int store) {
        return records.get(store - 1);
    }

    /** Returns the sum of all stores' records, by product index. */
    long[] getRecordTotals() {
        return recordTotals;
    }
}
