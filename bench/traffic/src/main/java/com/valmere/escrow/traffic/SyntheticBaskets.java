package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Line;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Grocery baskets with a mean of 10 lines, a median of 8 and a p99 of 40. The catalog is the ordinary items, then one
 * staple that is in half of all baskets, then the scarce items. It depends on sizes alone, so runs with different seeds
 * can share one import.
 */
public final class SyntheticBaskets implements BasketModel {
    public static final int MIN_ITEM_COUNT = 50;

    private static final double MEAN_LINE_COUNT = 10;
    private static final double LOG_MEDIAN_LINE_COUNT = 2.065;
    private static final double LOG_LINE_COUNT_DEVIATION = 0.695;
    private static final int MAX_LINE_COUNT = 200;
    private static final double STAPLE_BASKET_SHARE = 0.5;
    private static final int ITEMS_PER_SCARCE_ITEM = 50;
    private static final int LINES_PER_SCARCE_LINE = 20_000;
    private static final int ITEMS_PER_WEIGHED_ITEM = 10;
    private static final double MULTIPLE_UNIT_SHARE = 0.135;
    private static final int MAX_UNITS = 5;
    private static final double MEAN_UNITS = 1 + MULTIPLE_UNIT_SHARE * MAX_UNITS / 2;
    private static final int MIN_GRAMS = 100;
    private static final int MAX_GRAMS = 1_500;
    private static final long FIRST_GTIN = 2_000_000_000_000L;

    /** Slow sellers and items that no store carries still get this many lines' worth, and two for each store. */
    private static final int MIN_STOCK_LINE_COUNT = 100;

    private final int assortmentDivisor;
    private final int stapleIndex;
    private final List<Product> products;

    public SyntheticBaskets(StoreSizes stores, int itemCount) {
        this(stores, itemCount, 1);
    }

    /** @param assortmentDivisor divides the number of items that each store carries */
    public SyntheticBaskets(StoreSizes stores, int itemCount, int assortmentDivisor) {
        this.assortmentDivisor = assortmentDivisor;
        if (itemCount < MIN_ITEM_COUNT) {
            throw new IllegalArgumentException("itemCount must be at least " + MIN_ITEM_COUNT + ", got: " + itemCount);
        }
        stapleIndex = itemCount - itemCount / ITEMS_PER_SCARCE_ITEM - 1;
        double[] weeklyLines = new double[itemCount];
        for (int store = 1; store <= stores.getStoreCount(); store++) {
            SalesPlan week =
                    SalesPlan.ofRate(stores.getSalesPerSecond(store), Duration.ofSeconds(STOCK_DURATION_SECONDS));
            forEachExpectedLineCount(store, week, (index, lineCount) -> weeklyLines[index] += lineCount);
        }
        products = IntStream.range(0, itemCount)
                .mapToObj(index -> createProduct(index, weeklyLines[index], stores.getStoreCount()))
                .toList();
    }

    @Override
    public List<Product> getProducts() {
        return products;
    }

    @Override
    public Source createSource(int store, SplittableRandom random) {
        Assortment assortment = new Assortment(store, stapleIndex, assortmentDivisor);
        return elapsedMs -> {
            double size = StrictMath.exp(random.nextGaussian(LOG_MEDIAN_LINE_COUNT, LOG_LINE_COUNT_DEVIATION));
            int lineCount = Math.clamp(Math.round(size), 1, MAX_LINE_COUNT);
            List<Line> lines = new ArrayList<>(lineCount);
            if (random.nextDouble() < STAPLE_BASKET_SHARE) {
                lines.add(createLine(stapleIndex, random));
            }
            while (lines.size() < lineCount) {
                if (random.nextInt(LINES_PER_SCARCE_LINE) == 0) {
                    int index = random.nextInt(stapleIndex + 1, products.size());
                    lines.add(new Line(index, 1, getUnitPrice(index)));
                } else {
                    lines.add(createLine(assortment.drawItem(random, elapsedMs), random));
                }
            }
            return lines;
        };
    }

    @Override
    public void forEachExpectedQuantity(int store, SalesPlan plan, DemandConsumer consumer) {
        forEachExpectedLineCount(
                store, plan, (index, lineCount) -> consumer.accept(index, lineCount * getMeanQuantity(index)));
    }

    private void forEachExpectedLineCount(int store, SalesPlan plan, DemandConsumer consumer) {
        new Assortment(store, stapleIndex, assortmentDivisor)
                .forEachExpectedLineCount(
                        plan.saleCount() * (MEAN_LINE_COUNT - STAPLE_BASKET_SHARE),
                        plan.duration().toMillis(),
                        consumer);
        consumer.accept(stapleIndex, plan.saleCount() * STAPLE_BASKET_SHARE);
    }

    private double getMeanQuantity(int index) {
        return isWeighed(index) ? (MIN_GRAMS + MAX_GRAMS) / 2.0 : MEAN_UNITS;
    }

    private Product createProduct(int index, double weeklyLines, int storeCount) {
        String sku = Long.toString(FIRST_GTIN + index);
        if (index > stapleIndex) {
            return new Product(sku, false, 1 + index % Math.max(1, storeCount - 1), true);
        }
        double lineCount = Math.max(weeklyLines, MIN_STOCK_LINE_COUNT + 2.0 * storeCount);

        return new Product(sku, isWeighed(index), (long) Math.ceil(lineCount * getMeanQuantity(index)), false);
    }

    private Line createLine(int index, SplittableRandom random) {
        if (isWeighed(index)) {
            return new Line(index, random.nextInt(MIN_GRAMS, MAX_GRAMS + 1), 1 + index % 3);
        }
        int quantity = random.nextDouble() < MULTIPLE_UNIT_SHARE ? random.nextInt(2, MAX_UNITS + 1) : 1;
        return new Line(index, quantity, getUnitPrice(index));
    }

    private boolean isWeighed(int index) {
        return index < stapleIndex && index % ITEMS_PER_WEIGHED_ITEM == 3;
    }

    private static long getUnitPrice(int index) {
        return 49 + 10L * Math.floorMod(HashCommon.murmurHash3(index), 80);
    }
}
