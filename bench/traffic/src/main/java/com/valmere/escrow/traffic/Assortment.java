package com.valmere.escrow.traffic;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The items that one store carries, with Zipf 0.8 popularity, computed without a table.
 *
 * <p>Octave {@code n} is the store's ranks from 2^n to 2^(n+1) - 1. It draws its items from band {@code n} of the
 * catalog, by a permutation of the store's own. Bands widen faster than octaves, so all stores share their best
 * sellers, in different orders, and differ in their slow sellers. Ranks rotate within their octave once a week.
 */
final class Assortment {
    private static final int MIN_SIZE = 15_000;
    private static final int MAX_SIZE = 60_000;
    private static final int ZIPF_ROOT = 5; // 1 / (1 - 0.8)
    private static final long PERMUTATION_PRIME = 2_147_483_647;
    private static final long ROTATION_MS = BasketModel.STOCK_DURATION_SECONDS * 1_000;

    /** The unnormalized Zipf distribution function at the lower edge of each rank. */
    private static final double[] ROOTS = IntStream.rangeClosed(0, MAX_SIZE + 1)
            .mapToDouble(rank -> StrictMath.pow(rank - 0.5, 1.0 / ZIPF_ROOT))
            .toArray();

    private final int store;
    private final int size;
    private final int[] bandStarts;
    private final double rootRange;

    /** Items are numbered from 0 to {@code itemCount - 1}. Assortments shrink with a catalog below 60,000 items. */
    Assortment(int store, int itemCount, int sizeDivisor) {
        int maxSize = Math.min(Math.ceilDiv(MAX_SIZE, sizeDivisor), itemCount);
        double sizeInFullCatalog = MIN_SIZE + (MAX_SIZE - MIN_SIZE) * StoreSizes.getQuantile(store);
        this.store = store;
        this.size = (int) Math.ceil(sizeInFullCatalog * maxSize / MAX_SIZE);
        this.rootRange = ROOTS[size + 1] - ROOTS[1];
        this.bandStarts = new int[getOctave(maxSize) + 2];
        double stretch = StrictMath.log(itemCount + 1) / StrictMath.log(maxSize + 1);
        for (int octave = 0; octave < bandStarts.length; octave++) {
            int firstRank = Math.min(1 << octave, maxSize + 1);
            bandStarts[octave] = (int) Math.round(StrictMath.pow(firstRank, stretch)) - 1;
        }
    }

    int drawItem(SplittableRandom random, long elapsedMs) {
        double root = ROOTS[1] + rootRange * random.nextDouble();
        int rank = Math.clamp(Math.round(root * root * root * root * root), 1, size);
        int octave = getOctave(rank);
        int rankCount = getRankCount(octave);
        long rotation = elapsedMs % ROTATION_MS * rankCount / ROTATION_MS;
        return getItem(octave, (rank + rotation) % rankCount);
    }

    /** Divides {@code lineCount} over the store's items, as the rotation from 0 to {@code durationMs} does. */
    void forEachExpectedLineCount(double lineCount, long durationMs, BasketModel.DemandConsumer consumer) {
        for (int octave = 0; octave <= getOctave(size); octave++) {
            int rankCount = getRankCount(octave);
            double rotation = Math.max(1, (double) durationMs * rankCount / ROTATION_MS);
            for (int index = 0; index < rankCount; index++) {
                // Each step of the rotation moves the item to the preceding rank.
                long endOffset = index + 1L - (1L << octave);
                long startOffset = endOffset - (long) rotation;
                double weight = sumWeights(octave, endOffset)
                        - (1 - rotation % 1) * sumWeights(octave, startOffset)
                        - rotation % 1 * sumWeights(octave, startOffset - 1);
                consumer.accept(getItem(octave, index), lineCount * weight / rootRange / rotation);
            }
        }
    }

    /** Returns the weight of the octave's ranks before {@code offset}, repeating the octave in both directions. */
    private double sumWeights(int octave, long offset) {
        int firstRank = 1 << octave;
        int rankCount = getRankCount(octave);
        return (double) Math.floorDiv(offset, rankCount) * (ROOTS[firstRank + rankCount] - ROOTS[firstRank])
                + ROOTS[firstRank + Math.floorMod(offset, rankCount)]
                - ROOTS[firstRank];
    }

    private int getItem(int octave, long indexInOctave) {
        int bandWidth = bandStarts[octave + 1] - bandStarts[octave];
        long offset = HashCommon.murmurHash3((long) store << 8 | octave) >>> 2;
        return bandStarts[octave] + (int) ((indexInOctave * PERMUTATION_PRIME + offset) % bandWidth);
    }

    private int getRankCount(int octave) {
        return Math.min(2 << octave, size + 1) - (1 << octave);
    }

    private static int getOctave(int rank) {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(rank);
    }
}
