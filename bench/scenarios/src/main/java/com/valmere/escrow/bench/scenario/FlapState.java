package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.check.StockEvents.FalseRefusals;
import com.valmere.escrow.bench.load.Measurements;
import com.valmere.escrow.bench.load.Measurements.Latency;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.Traffic;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What flapping may change at the hubs.
 *
 * @param sliceRatio the flapping stores' slices over the others', on a sample of items; with shelves, each
 *     group's slices count relative to its stock records
 * @param epochCount the sum of all stores' epochs
 */
public record FlapState(List<Integer> flappingStores, double sliceRatio, long epochCount) {
    /** The sample has every best seller, and its density falls with an item's rank: about 220 of 400,000 items. */
    private static final int SAMPLE_DENSITY = 20;

    private static final int CONCURRENT_READ_COUNT = 8;

    public static FlapState read(Chain chain, Traffic traffic, StoreGroups groups) {
        HubApi hub = new HubApi(chain, 1);
        List<Product> products = traffic.getProducts();
        boolean hasShelves = traffic.inventory() != null;
        List<Product> sample = IntStream.iterate(
                        0, index -> index < products.size(), index -> index + 1 + index / SAMPLE_DENSITY)
                .mapToObj(products::get)
                .filter(product -> product.stock() > 0 && !(hasShelves && product.isScarce()))
                .toList();
        double sliceRatio = readRatio(hub, sample, groups, "held");
        if (hasShelves) {
            // Slices follow the shelves, which empty faster at larger stores whether or not a link flaps.
            sliceRatio /= readRatio(hub, sample, groups, "stock");
        }
        long epochCount = hub.countEpochs();
        return new FlapState(groups.affected(), sliceRatio, epochCount);
    }

    /** Returns the flapping stores' sum of {@code field} over the others'. Each item counts in shares of its initial stock. */
    private static double readRatio(HubApi hub, List<Product> sample, StoreGroups groups, String field) {
        double[] affectedShares = new double[sample.size()];
        double[] unaffectedShares = new double[sample.size()];
        hub.runAll(
                sample.size(),
                CONCURRENT_READ_COUNT,
                index -> hub.readSlices(sample.get(index).sku(), field).thenAccept(values -> {
                    double stock = (double) sample.get(index).stock();
                    affectedShares[index] = (double) groups.affected().stream()
                                    .mapToLong(values::get)
                                    .sum()
                            / stock;
                    unaffectedShares[index] = (double) groups.unaffected().stream()
                                    .mapToLong(values::get)
                                    .sum()
                            / stock;
                }));
        return Arrays.stream(affectedShares).sum()
                / Arrays.stream(unaffectedShares).sum();
    }

    /** Adds the figures of a run that began in {@code initial} and ended in this state. */
    public void putFigures(
            Figures figures,
            FlapState initial,
            Measurements flapping,
            Measurements control,
            FalseRefusals falseRefusals,
            FalseRefusals controlFalseRefusals) {
        figures.putCount("flapping_stores", flappingStores.size());
        figures.putCount("epochs", epochCount - initial.epochCount);
        figures.putDecimal("slice_ratio", sliceRatio / initial.sliceRatio);
        figures.putDecimal("p99_ms", flapping.getPercentileMs(Latency.SALE, 99));
        figures.putDecimal("control_p99_ms", control.getPercentileMs(Latency.SALE, 99));
        figures.putCount("partitioned_sales", flapping.getCount(Latency.SALE_WHILE_PARTITIONED));
        PeakScenario.putFalseRefusals(figures, "", flapping, falseRefusals);
        PeakScenario.putFalseRefusals(figures, "control_", control, controlFalseRefusals);
        figures.putPercentage(
                "borrow_pct", flapping.getCount(Latency.SALE_WITH_BORROW), flapping.getCount(Latency.SALE));
        figures.putPercentage(
                "control_borrow_pct", control.getCount(Latency.SALE_WITH_BORROW), control.getCount(Latency.SALE));
    }
}
