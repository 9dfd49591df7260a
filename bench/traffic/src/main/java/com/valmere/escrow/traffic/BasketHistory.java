package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Line;
import java.util.List;

/**
 * The baskets of some stores, each store's in the order of sale. An item key is an index into {@code skus}.
 *
 * @param stores at least one, each with at least one basket
 */
public record BasketHistory(List<String> skus, int accountCount, List<List<Basket>> stores) {
    /**
     * @param accountIndex from 0 to {@code accountCount - 1}, or {@link #NO_ACCOUNT}
     * @param lines of distinct items
     */
    public record Basket(int accountIndex, List<Line> lines) {
        public static final int NO_ACCOUNT = -1;
    }
}
