package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

/** A borrow lists the stores that it visits, so its allocated bytes measure their number without a clock. */
class ScarceBorrowTest {
    @Test
    void borrowOfAnItemWithFewUnitsDoesNotVisitEveryStore() {
        long smallChainBytes = measureBorrowBytes(30);

        assertThat(measureBorrowBytes(6_000)).isLessThan(2 * smallChainBytes);
    }

    /** Returns the least allocation of five borrows, which excludes class loading. */
    private static long measureBorrowBytes(int storeCount) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        ModelChain chain = new ModelChain(storeCount);
        long minBytes = Long.MAX_VALUE;
        for (int round = 0; round < 5; round++) {
            long key = chain.importItem(3);
            chain.runUntilConverged();
            ModelStore borrower = chain.stores.stream()
                    .filter(store -> store.getSlice(key) == 0)
                    .findFirst()
                    .orElseThrow();

            long startBytes = threads.getCurrentThreadAllocatedBytes();
            chain.borrowWithoutSale(borrower, key, 1);
            minBytes = Math.min(minBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);

            chain.runUntilConverged();
            assertThat(borrower.getSlice(key)).isPositive();
        }
        return minBytes;
    }
}
