package com.valmere.escrow.store.statistics;

import com.valmere.escrow.store.state.Slices;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import java.util.BitSet;

/** Records, for the latest baskets, whether the whole slices covered their items on arrival. Confined to the event loop. */
public final class BasketSample {
    private static final int MAX_BASKET_COUNT = 1_000;

    private final BitSet coveredBaskets = new BitSet(MAX_BASKET_COUNT);
    private long sampledCount;
    private int remainingQuota;

    /** Call it before {@code attempt} is applied. It ignores other operations, and any sale beyond the quota. */
    public void sampleAttempt(Attempt attempt, Slices slices) {
        if (remainingQuota > 0
                && attempt.getRequest().getType() == EncodedRequest.Type.TYPE_SALE
                && attempt.getUnknownSkusCount() == 0) {
            remainingQuota--;
            coveredBaskets.set((int) (sampledCount++ % MAX_BASKET_COUNT), slices.coversItems(attempt.getRequest()));
        }
    }

    void renewQuota(int basketCount) {
        remainingQuota = basketCount;
    }

    void discardBaskets() {
        coveredBaskets.clear();
        sampledCount = 0;
    }

    int getSampledCount() {
        return (int) Math.min(sampledCount, MAX_BASKET_COUNT);
    }

    int getCoveredCount() {
        return coveredBaskets.cardinality();
    }
}
