package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainImport;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements.Counter;
import com.valmere.escrow.bench.load.Pacing;
import com.valmere.escrow.hub.archive.transfer.SourcePositions.Source;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.traffic.BasketModel;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.SalesPlan;
import com.valmere.escrow.traffic.Shelf;
import com.valmere.escrow.traffic.Traffic;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * A sixth of the stores meet the demand of {@code cutDuration} while cut off, as fast as they can sell. The same
 * baskets also meet a static even split. With plentiful stock, the hubs first import a day of every store's demand.
 *
 * @param allocationTime how long the hubs get to move slices before the cut
 */
public record LongCutScenario(TrafficSettings settings, Duration cutDuration, Duration allocationTime) {
    private static final Duration LEARNED_DURATION = Duration.ofDays(1);
    private static final Duration MAX_SELLING_TIME = Duration.ofHours(1);
    private static final int TILL_COUNT = 32;

    public Figures run(Chain chain, Consumer<String> progress) throws IOException {
        Traffic traffic = settings.createStockedTraffic(OperationMix.SALES_ONLY, cutDuration);
        CutBaskets baskets = new CutBaskets(traffic.withOpeningInventory());
        Figures figures = new Figures("long-cut", settings.seed(), chain.getStoreCount());
        CheckedRun run = CheckedRun.importAndStart(
                chain,
                new Traffic(
                        traffic.seed(),
                        traffic.stores(),
                        baskets,
                        traffic.members(),
                        traffic.mix(),
                        traffic.inventory()),
                progress);
        HubApi hub = new HubApi(chain, 1);
        if (traffic.inventory() == null) {
            progress.accept("Importing a day of demand.");
            for (int store : CheckedRun.listStores(chain)) {
                long saleCount = countSales(traffic, store, LEARNED_DURATION);
                ChainImport.importDemand(hub, traffic, store, saleCount, saleCount);
            }
        }
        chain.sleep(allocationTime);
        hub.waitForPropagation();

        List<Integer> cutStores = StoreGroups.ofChain(chain.getStoreCount()).affected();
        progress.accept("Selling at " + cutStores.size() + " stores that are cut off.");
        chain.setCut(cutStores, true);
        hub.waitForMode(cutStores, "partitioned");
        Pacing pacing = new Pacing.ClosedLoop(TILL_COUNT, store -> countSales(traffic, store, cutDuration));
        LoadResult result = chain.await(run.startLoad(
                cutStores, pacing, CheckedRun.createWindow(chain, Duration.ZERO, MAX_SELLING_TIME), false));
        chain.setCut(cutStores, false);

        long lineCount = result.measurements().getCount(Counter.LINES);
        figures.putCount("cut_stores", cutStores.size());
        figures.putCount("lines", lineCount);
        figures.putPercentage("false_line_pct", run.countFalseRefusals(result).lineCount(), lineCount);
        figures.putPercentage("even_split_false_line_pct", baskets.evenSplitFalseLineCount.sum(), lineCount);
        figures.putCount(
                "false_points_refusals",
                result.measurements().getCount(Counter.FALSE_BALANCE_REFUSALS)
                        + run.countFalseExhaustedRefusals(result));
        figures.putCount(
                "exhausted_points_refusals", result.measurements().getCount(Counter.EXHAUSTED_POINTS_REFUSALS));
        figures.putCount("merge_ms", run.checkHubs(figures).toMillis());
        return figures;
    }

    private static long countSales(Traffic traffic, int store, Duration duration) {
        return Math.round(traffic.stores().getSalesPerSecond(store) * duration.toSeconds());
    }

    /** Dates each basket as if the store sold at its real rate, and offers it to the static even split as well. */
    private static final class CutBaskets implements BasketModel {
        private final Traffic traffic;
        private final LongAdder evenSplitFalseLineCount = new LongAdder();

        CutBaskets(Traffic traffic) {
            this.traffic = traffic;
        }

        @Override
        public List<Product> getProducts() {
            return traffic.getProducts();
        }

        @Override
        public void forEachExpectedQuantity(int store, SalesPlan plan, DemandConsumer consumer) {
            traffic.baskets().forEachExpectedQuantity(store, plan, consumer);
        }

        @Override
        public Source createSource(int store, SplittableRandom random) {
            Source source = traffic.baskets().createSource(store, random);
            double intervalMs = 1_000 / traffic.stores().getSalesPerSecond(store);
            long startMs = traffic.inventory() == null ? LEARNED_DURATION.toMillis() : 0;
            Shelf shelf = traffic.getShelf(store);
            Long2LongOpenHashMap spentUnits = new Long2LongOpenHashMap();
            return new Source() {
                private long basketCount;

                @Override
                public List<Line> createBasket(long elapsedMs) {
                    List<Line> basket = source.createBasket(startMs + Math.round(intervalMs * basketCount++));
                    List<Line> taken = shelf.takeLines(basket);
                    if (!sellFromEvenSplit(store, taken, spentUnits)) {
                        shelf.addLines(taken);
                    }
                    return basket;
                }
            };
        }

        /** Returns whether the basket is accepted. */
        private boolean sellFromEvenSplit(int store, List<Line> basket, Long2LongOpenHashMap spentUnits) {
            Long2LongMap totals = new Long2LongArrayMap();
            basket.forEach(line -> totals.put(line.itemKey(), spentUnits.get(line.itemKey())));
            basket.forEach(line -> totals.mergeLong(line.itemKey(), line.quantity(), Math::addExact));
            int storeCount = traffic.stores().getStoreCount();
            boolean isRefused = false;
            for (Long2LongMap.Entry total : totals.long2LongEntrySet()) {
                long stock = getProducts().get((int) total.getLongKey()).stock();
                long slice = (stock + (store + total.getLongKey()) % storeCount) / storeCount;
                if (total.getLongValue() > slice) {
                    isRefused = true;
                    evenSplitFalseLineCount.add(total.getLongValue() <= stock ? 1 : 0);
                }
            }
            if (!isRefused) {
                spentUnits.putAll(totals);
            }
            return !isRefused;
        }
    }
}
