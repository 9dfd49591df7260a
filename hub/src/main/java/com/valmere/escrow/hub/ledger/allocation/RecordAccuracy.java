package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.wire.RecordAccuracyImage;

/**
 * Learns whether the stock records of a shard are exact. A sale that empties a record either ends at 0 or exceeds it, and only a
 * record that was too low is exceeded. Records count as wrong until enough sales have shown otherwise.
 * journal/avoidable-borrows.md has the measurements behind the constants.
 */
public final class RecordAccuracy {
    private static final int MIN_SAMPLE_COUNT = 128;

    /** Both counts are halved at this many samples, so the estimate follows a change. */
    private static final int MAX_SAMPLE_COUNT = 4_096;

    // The two orders of a SlicePlan cause equally many borrows at a ratio between these two.
    private static final int SAMPLES_PER_EXCESS_IF_EXACT = 32;
    private static final int SAMPLES_PER_EXCESS_IF_WRONG = 16;

    private int sampleCount;
    private int excessCount;
    private boolean isExact;

    boolean isExact() {
        return isExact;
    }

    /** Counts a sale that has left a record of {@code stock}, at most 0. Returns whether {@link #isExact} has changed. */
    boolean addSample(long stock) {
        if (sampleCount == MAX_SAMPLE_COUNT) {
            sampleCount /= 2;
            excessCount /= 2;
        }
        sampleCount++;
        excessCount += stock < 0 ? 1 : 0;
        boolean wasExact = isExact;
        isExact = sampleCount >= MIN_SAMPLE_COUNT
                && excessCount * (wasExact ? SAMPLES_PER_EXCESS_IF_WRONG : SAMPLES_PER_EXCESS_IF_EXACT) < sampleCount;
        return isExact != wasExact;
    }

    RecordAccuracyImage toImage() {
        return RecordAccuracyImage.newBuilder()
                .setSampleCount(sampleCount)
                .setExcessCount(excessCount)
                .setIsExact(isExact)
                .build();
    }

    void restoreFrom(RecordAccuracyImage image) {
        sampleCount = image.getSampleCount();
        excessCount = image.getExcessCount();
        isExact = image.getIsExact();
    }
}
