package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Line;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The quantity of each product that one store carries. Products are indexes; any that it does not list is unlimited. Thread-safe. */
public final class Shelf {
    private static final int[] CASE_SIZES = {6, 12, 24};
    private static final double STOCK_TO_DEMAND = 1.5;
    private static final double WRONG_RECORD_SHARE = 0.6;
    private static final double MEAN_ERROR_UNITS = 3;
    private static final long UNLIMITED = -1;

    private final Int2LongOpenHashMap quantities;

    public Shelf(List<Line> stock) {
        quantities = new Int2LongOpenHashMap(stock.size());
        stock.forEach(line -> quantities.put((int) line.itemKey(), line.quantity()));
    }

    /** Returns the opening units of a product: part of a case, plus 1.5 times {@code demandUnits}. */
    static long drawUnits(double demandUnits, SplittableRandom random) {
        int caseSize = CASE_SIZES[random.nextInt(CASE_SIZES.length)];
        return random.nextInt(1, caseSize + 1) + (long) (STOCK_TO_DEMAND * demandUnits);
    }

    /** Returns records of {@code stock}, of which 60% are off by a geometric error of mean 3 units, up or down. */
    public static List<Line> drawWrongRecords(List<Line> stock, SplittableRandom random) {
        List<Line> records = new ArrayList<>(stock.size());
        for (Line line : stock) {
            long error = 0;
            if (random.nextDouble() < WRONG_RECORD_SHARE) {
                error = 1 + (long) (random.nextExponential() / -StrictMath.log(1 - 1 / MEAN_ERROR_UNITS));
            }
            records.add(withQuantity(line, Math.max(0, line.quantity() + (random.nextBoolean() ? error : -error))));
        }
        return records;
    }

    /** Removes and returns the part of {@code basket} that is in stock. */
    public synchronized List<Line> takeLines(List<Line> basket) {
        List<Line> taken = new ArrayList<>(basket.size());
        for (Line line : basket) {
            long stock = quantities.getOrDefault((int) line.itemKey(), UNLIMITED);
            if (stock == UNLIMITED) {
                taken.add(line);
            } else if (stock > 0) {
                long quantity = Math.min(line.quantity(), stock);
                quantities.put((int) line.itemKey(), stock - quantity);
                taken.add(withQuantity(line, quantity));
            }
        }
        return taken;
    }

    public synchronized void addLines(List<Line> lines) {
        for (Line line : lines) {
            if (quantities.containsKey((int) line.itemKey())) {
                quantities.addTo((int) line.itemKey(), line.quantity());
            }
        }
    }

    synchronized List<Line> toLines() {
        return quantities.int2LongEntrySet().stream()
                .map(entry -> new Line(entry.getIntKey(), entry.getLongValue(), Line.NO_PRICE))
                .toList();
    }

    /** Adds back the part of {@code taken} that is not in {@code sold}. */
    public synchronized void restoreUnsold(List<Line> taken, List<Line> sold) {
        addLines(taken);
        takeLines(sold);
    }

    private static Line withQuantity(Line line, long quantity) {
        return quantity == line.quantity() ? line : new Line(line.itemKey(), quantity, line.unitPrice());
    }
}
