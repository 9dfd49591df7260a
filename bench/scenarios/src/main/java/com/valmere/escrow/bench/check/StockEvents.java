package com.valmere.escrow.bench.check;

import com.valmere.escrow.traffic.Product;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The sales refused for lack of stock, and the changes of scarce products, from which false refusals follow. */
public record StockEvents(List<Change> changes, List<Refusal> refusals) {
    public record Change(long timeNs, int product, long quantity) {}

    public record Refusal(long timeNs, List<ShortLine> shortLines) {}

    public record ShortLine(int product, long requested, long available) {}

    /**
     * @param saleCount the sales of which the chain had every short line, or the redeemed points
     * @param lineCount the short lines that the chain had
     * @param maxRemainingStock the most units of a scarce product that remained when a line of it was falsely refused
     */
    public record FalseRefusals(long saleCount, long lineCount, long maxRemainingStock) {}

    public StockEvents() {
        this(new ArrayList<>(), new ArrayList<>());
    }

    public void addChange(long timeNs, int product, long quantity) {
        changes.add(new Change(timeNs, product, quantity));
    }

    public void addRefusal(long timeNs, List<ShortLine> shortLines) {
        refusals.add(new Refusal(timeNs, shortLines));
    }

    public void addAll(StockEvents other) {
        changes.addAll(other.changes);
        refusals.addAll(other.refusals);
    }

    public StockEvents withRefusalsOf(StockEvents other) {
        return new StockEvents(changes, other.refusals);
    }

    /** Replays the events from {@code initial}. A product that is not scarce keeps its initial balance throughout. */
    public FalseRefusals countFalseRefusals(ItemTotals initial, List<Product> products) {
        changes.sort(Comparator.comparingLong(Change::timeNs));
        refusals.sort(Comparator.comparingLong(Refusal::timeNs));
        long[] stock = initial.balances().clone();
        long saleCount = 0;
        long lineCount = 0;
        long maxRemainingStock = 0;
        int changeIndex = 0;
        for (Refusal refusal : refusals) {
            while (changeIndex < changes.size() && changes.get(changeIndex).timeNs() <= refusal.timeNs()) {
                Change change = changes.get(changeIndex++);
                stock[change.product()] += change.quantity();
            }
            int falseLineCount = 0;
            for (ShortLine line : refusal.shortLines()) {
                if (stock[line.product()] >= line.requested()) {
                    falseLineCount++;
                    if (products.get(line.product()).isScarce()) {
                        maxRemainingStock = Math.max(maxRemainingStock, stock[line.product()]);
                    }
                }
            }
            lineCount += falseLineCount;
            saleCount += falseLineCount == refusal.shortLines().size() ? 1 : 0;
        }
        return new FalseRefusals(saleCount, lineCount, maxRemainingStock);
    }
}
