package com.valmere.escrow.bench.baskets;

import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainImport;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.chain.HubWork;
import com.valmere.escrow.bench.load.Restocking;
import com.valmere.escrow.bench.scenario.CheckedRun;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.traffic.BasketHistory;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.TradingDays;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Every store sells recorded baskets from realistic shelves, and half of the stores are cut off for one trading day.
 *
 * @param hasGoodsInHand whether sales set {@code goods_in_hand}
 */
public record BasketsScenario(
        long seed,
        BasketHistory history,
        StockSource stockSource,
        boolean hasWrongRecords,
        boolean hasGoodsInHand,
        Schedule schedule) {

    /** How the stores' records reach the ledger. */
    public enum StockSource {
        /** Each store books deliveries. */
        DELIVERED,
        /** The stock import sets each store's record. */
        IMPORTED,
        /** The product import has each item's chain-wide total, and no location. */
        UNLOCATED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * @param dayCount the days that are replayed, 1 or 2
     * @param cutDay from 1 to {@code dayCount}
     * @param dayDuration how long the replay of one day takes on the chain's clock
     * @param allocationTime the idle time before each day
     * @param hasStapleRun whether an hour with five times the demand for 50 staples immediately precedes the cut
     */
    public record Schedule(
            int dayCount, int cutDay, Duration dayDuration, Duration allocationTime, boolean hasStapleRun) {}

    public Figures run(Chain chain, Consumer<String> progress) {
        Figures figures = new Figures("baskets", seed, chain.getStoreCount());
        SplittableRandom random = new SplittableRandom(seed);
        TradingDays days = new TradingDays(history, chain.getStoreCount(), random);
        OpeningStock stock =
                new OpeningStock(days, chain.getStoreCount(), history.skus().size(), hasWrongRecords, random);
        List<Product> products = createProducts(chain, stock);
        HubApi hub = new HubApi(chain, 1);

        HubWork initialWork = HubWork.readCounters(hub);
        ChainImport.importCatalog(chain, products, days.getMembers(), progress);
        stockStores(chain, products, stock, progress);
        HubWork stockedWork = HubWork.readCounters(hub);

        ExpectedLedger ledger = new ExpectedLedger(products, stock.getRecordTotals(), createUnitsInHand(chain, stock));
        StoreReplay.Context context = new StoreReplay.Context(
                chain.getClients().getFirst(),
                products,
                days.getMembers(),
                hasGoodsInHand,
                ledger,
                figures.getErrors());
        ChainReplay replay = new ChainReplay(chain, days, stock, context, figures);
        for (int day = 1; day <= schedule.dayCount; day++) {
            chain.sleep(schedule.allocationTime);
            if (day == schedule.cutDay && schedule.hasStapleRun) {
                progress.accept("Selling staples at five times their demand.");
                Set<Long> staples = days.findStaples();
                replay.sellPeriod(
                        "staple_run",
                        schedule.dayDuration.dividedBy(TradingDays.HOURS_PER_DAY),
                        store -> days.drawStapleRun(store, staples, random),
                        Set.of());
            }
            sellDay(chain, days, replay, day, progress);
        }

        progress.accept("Checking the three hubs.");
        ledger.checkHubs(chain, figures);
        HubWork work = HubWork.readCounters(hub).minus(stockedWork);
        figures.putCount("stocking_hub_work", stockedWork.minus(initialWork).getTotal());
        figures.putCount("hub_work", work.getTotal());
        figures.putCount("hub_borrows", work.borrowCount());
        figures.putCount("hub_grants", work.grantCount());
        figures.putCount("hub_recalls", work.recallCount());
        CheckedRun.runAudit(chain, figures);
        return figures;
    }

    private UnitsInHand createUnitsInHand(Chain chain, OpeningStock stock) {
        UnitsInHand unitsInHand = new UnitsInHand(new HubApi(chain, 1)
                .execute(Call.ofGet("/v1/settings"))
                .required("found_limit")
                .longValue());
        if (stockSource != StockSource.UNLOCATED) {
            CheckedRun.listStores(chain).forEach(store -> unitsInHand.setRecords(store, stock.getRecords(store)));
        }
        return unitsInHand;
    }

    /** The time in each sku keeps this run's stock apart from what a running chain already has. */
    private List<Product> createProducts(Chain chain, OpeningStock stock) {
        String prefix = "baskets-" + Long.toString(chain.getTimeNs(), Character.MAX_RADIX) + "-";
        return IntStream.range(0, history.skus().size())
                .mapToObj(index -> new Product(
                        prefix + index,
                        false,
                        stockSource == StockSource.UNLOCATED ? stock.getRecordTotals()[index] : 0,
                        true))
                .toList();
    }

    private void stockStores(Chain chain, List<Product> products, OpeningStock stock, Consumer<String> progress) {
        if (stockSource == StockSource.DELIVERED) {
            progress.accept("Delivering each store's stock.");
            new Restocking(chain, products).deliverStock(CheckedRun.listStores(chain), stock::getRecords);
        } else if (stockSource == StockSource.IMPORTED) {
            progress.accept("Importing each store's stock.");
            ChainImport.importStock(chain, products, CheckedRun.listStores(chain), stock::getRecords);
        }
    }

    private void sellDay(Chain chain, TradingDays days, ChainReplay replay, int day, Consumer<String> progress) {
        List<Integer> cutStores = CheckedRun.listStores(chain).stream()
                .filter(store -> day == schedule.cutDay && days.isInCutHalf(store))
                .toList();
        progress.accept("Selling day " + day + ", with " + cutStores.size() + " stores cut off.");
        HubApi hub = new HubApi(chain, 1);
        chain.setCut(cutStores, true);
        hub.waitForMode(cutStores, "partitioned");
        replay.sellPeriod(
                "day" + day, schedule.dayDuration, store -> days.getBaskets(store, day), Set.copyOf(cutStores));
        chain.setCut(cutStores, false);
        hub.waitForMode(cutStores, "connected");
    }
}
