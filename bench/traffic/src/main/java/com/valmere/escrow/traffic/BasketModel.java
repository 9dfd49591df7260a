package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Line;
import java.util.List;
import java.util.SplittableRandom;

/** What customers buy. Implementations are immutable. */
public interface BasketModel {
    /** How long the stock of a product that is not scarce lasts, unless an {@link Inventory} replaces it. */
    long STOCK_DURATION_SECONDS = 7 * 24 * 3_600;

    List<Product> getProducts();

    /** Returns the baskets of one store. Equal arguments give equal baskets. */
    Source createSource(int store, SplittableRandom random);

    /** Passes each product on the shelves of {@code store} to {@code consumer}, with its mean demand in {@code plan}. */
    void forEachExpectedQuantity(int store, SalesPlan plan, DemandConsumer consumer);

    interface DemandConsumer {
        void accept(int product, double quantity);
    }

    /** A sequence of baskets, confined to one thread. */
    interface Source {
        /** Returns the next basket, whose item keys are product indexes. Popularity drifts with {@code elapsedMs}. */
        List<Line> createBasket(long elapsedMs);
    }
}
