package com.valmere.escrow.bench.baskets;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.traffic.BasketHistory.Basket;
import com.valmere.escrow.traffic.Shelf;
import java.util.List;
import java.util.function.IntToLongFunction;

/** The reference policy at one store: a fixed, equal share of each product's chain-wide stock, and no borrows. */
final class StaticSplit {
    private final Shelf shelf;
    private final Shelf slices;

    StaticSplit(List<Line> stock, IntToLongFunction sliceOfProduct) {
        shelf = new Shelf(stock);
        slices = new Shelf(stock.stream()
                .map(line -> new Line(line.itemKey(), sliceOfProduct.applyAsLong((int) line.itemKey()), Line.NO_PRICE))
                .toList());
    }

    BasketCounts sellBaskets(List<Basket> baskets) {
        BasketCounts counts = new BasketCounts();
        for (Basket basket : baskets) {
            List<Line> taken = shelf.takeLines(basket.lines());
            List<Line> sold = slices.takeLines(taken);
            if (!taken.isEmpty()) {
                counts.addEvent(BasketCounts.Event.OFFERED);
            }
            if (!sold.equals(taken)) {
                counts.addEvent(BasketCounts.Event.REFUSED);
                shelf.restoreUnsold(taken, sold);
            }
        }
        return counts;
    }
}
