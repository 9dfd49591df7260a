package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Json;
import java.util.Map;

/** Applies one store's operations on one item in the order of their positions. Not thread-safe. */
final class RecordReplay {
    private final History history;
    private final Key key;
    private long stock;
    private long ordered;

    private long found;
    private long covered;
    private long inHand;

    private long netDifference;
    private long gains;
    private long losses;
    private long drawn;

    RecordReplay(History history, Key key, long importedStock) {
        this.history = history;
        this.key = key;
        stock = importedStock;
    }

    /**
     * @param source the original if {@code operation} is the void of a sale, and otherwise {@code operation}
     * @param revisedQuantities what later corrections and voids have made of an operation's quantity
     */
    void applyOperation(Operation operation, Operation source, Map<Identity, Long> revisedQuantities) {
        long quantity = revisedQuantities.getOrDefault(operation.identity(), source.sumLines(key));
        long replaced = history.sumReplacedLines(operation, key);
        ordered += (source.isOrder() ? (operation.isOrder() ? quantity : -quantity) : 0) - replaced;
        long oldDeficit = getDeficit();
        if (operation.isIn("counts")) {
            applyCount(quantity - ordered);
        } else if (operation.isIn("sales") || operation.isIn("write-offs")) {
            long newlyFound = operation.sumFoundLines(key);
            stock += replaced - quantity + newlyFound;
            found += newlyFound;
            covered += Math.clamp(stock + ordered - covered, 0, newlyFound);
            inHand += operation.getBody().has("goods_in_hand") ? quantity - newlyFound : 0;
        } else if (!Json.getText(operation.getBody(), "restock").equals("false")) {
            stock += quantity;
        }
        drawn += Math.max(0, getDeficit() - oldDeficit);
    }

    StockRecord.State getState() {
        return new StockRecord.State(stock, found, covered);
    }

    CountEffects getEffects() {
        return new CountEffects(netDifference, gains, losses, drawn, found, inHand);
    }

    private void applyCount(long countedStock) {
        long difference = countedStock - stock;
        netDifference += difference;
        gains += Math.max(0, difference + found);
        losses += Math.max(found, -difference);
        stock = countedStock;
        found = 0;
        covered = 0;
        inHand = 0;
    }

    /** Returns how far the record would be below zero if no find had been new stock. */
    private long getDeficit() {
        return Math.max(0, found - stock);
    }
}
