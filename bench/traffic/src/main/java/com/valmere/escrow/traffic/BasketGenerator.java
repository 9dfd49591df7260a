package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Line;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Generates 30 stores' baskets with the statistics of the Complete Journey 2.0 data of 84.51°: their sizes, quantities
 * and item popularity, and how far the stores' assortments overlap.
 */
public final class BasketGenerator {
    private static final int STORE_COUNT = 30;
    private static final int ACCOUNTS_PER_STORE = 57;
    private static final int ITEM_COUNT = 60_000;

    /** Households buy the same items again, so this share of lines repeats the item of one of the store's first lines. */
    private static final double REPEATED_LINE_SHARE = 0.28;

    private static final int REPEATABLE_LINE_COUNT = 3_000;

    private static final Curve BASKET_COUNT_BY_QUANTILE =
            new Curve(new double[] {0, 0.5, 0.7, 0.9, 1}, new double[] {1_435, 1_610, 1_710, 2_140, 2_217});
    private static final Curve LINE_COUNT_BY_QUANTILE = new Curve(
            new double[] {
                0, 0.1521, 0.2814, 0.379, 0.5178, 0.6488, 0.7564, 0.8345, 0.9057, 0.9449, 0.9691, 0.9904, 0.9974,
                0.9993, 1
            },
            new double[] {1, 2, 3, 4, 6, 9, 13, 18, 26, 34, 43, 59, 75, 92, 131});
    private static final Curve QUANTITY_BY_QUANTILE = new Curve(
            new double[] {0, 0.805, 0.9488, 0.9741, 0.9889, 0.9963, 0.9991, 0.9999, 1},
            new double[] {1, 2, 3, 4, 5, 7, 11, 20, 53});
    private static final Curve WEIGHT_BY_RANK = new Curve(
            new double[] {1, 2, 4, 10, 31, 100, 300, 1_000, 3_000, 10_000, 20_000, 30_000, ITEM_COUNT},
            new double[] {6_500, 3_100, 1_700, 1_127, 700, 290, 140, 65, 30, 9, 3, 1.5, 0.35});

    /** Interpolates geometrically between points whose {@code inputs} ascend. */
    private record Curve(double[] inputs, double[] outputs) {
        double getValue(double input) {
            int index = 1;
            while (inputs[index] < input) {
                index++;
            }
            double fraction = (input - inputs[index - 1]) / (inputs[index] - inputs[index - 1]);
            return outputs[index - 1] * StrictMath.pow(outputs[index] / outputs[index - 1], fraction);
        }
    }

    private final SplittableRandom random;
    private final double[] cumulativeWeights = new double[ITEM_COUNT];
    private final Map<String, Integer> indexOfSku = new LinkedHashMap<>();

    private BasketGenerator(long seed) {
        random = new SplittableRandom(seed);
        double totalWeight = 0;
        for (int rank = 1; rank <= ITEM_COUNT; rank++) {
            totalWeight += WEIGHT_BY_RANK.getValue(rank);
            cumulativeWeights[rank - 1] = totalWeight;
        }
    }

    /** Returns the stores in descending order of size. */
    public static BasketHistory generateHistory(long seed) {
        BasketGenerator generator = new BasketGenerator(seed);
        List<List<BasketHistory.Basket>> stores = new ArrayList<>();
        for (int storeIndex = 0; storeIndex < STORE_COUNT; storeIndex++) {
            stores.add(generator.generateStore(storeIndex));
        }
        return new BasketHistory(List.copyOf(generator.indexOfSku.keySet()), STORE_COUNT * ACCOUNTS_PER_STORE, stores);
    }

    private List<BasketHistory.Basket> generateStore(int storeIndex) {
        int basketCount = (int) BASKET_COUNT_BY_QUANTILE.getValue(1 - storeIndex / (STORE_COUNT - 1.0));
        List<BasketHistory.Basket> baskets = new ArrayList<>(basketCount);
        List<Line> earlierLines = new ArrayList<>();
        while (baskets.size() < basketCount) {
            int lineCount = (int) LINE_COUNT_BY_QUANTILE.getValue(random.nextDouble());
            Map<Long, Line> lines = new LinkedHashMap<>();
            while (lines.size() < lineCount) {
                long item = drawItem(earlierLines);
                lines.put(
                        item, new Line(item, (long) QUANTITY_BY_QUANTILE.getValue(random.nextDouble()), Line.NO_PRICE));
            }
            earlierLines.addAll(lines.values());
            int accountIndex = storeIndex * ACCOUNTS_PER_STORE + random.nextInt(ACCOUNTS_PER_STORE);
            baskets.add(new BasketHistory.Basket(accountIndex, List.copyOf(lines.values())));
        }
        // Otherwise the second day would repeat more items than the first.
        Collections.shuffle(baskets, random);
        return baskets;
    }

    private long drawItem(List<Line> earlierLines) {
        if (!earlierLines.isEmpty() && random.nextDouble() < REPEATED_LINE_SHARE) {
            return earlierLines
                    .get(random.nextInt(Math.min(REPEATABLE_LINE_COUNT, earlierLines.size())))
                    .itemKey();
        }
        int searchResult = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[ITEM_COUNT - 1]));
        int rank = Math.abs(searchResult + 1);
        return indexOfSku.computeIfAbsent("item-" + rank, _ -> indexOfSku.size());
    }
}
