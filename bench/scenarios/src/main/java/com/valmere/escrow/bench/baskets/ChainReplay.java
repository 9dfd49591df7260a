package com.valmere.escrow.bench.baskets;

import com.valmere.escrow.bench.baskets.BasketCounts.Event;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.CheckedRun;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.traffic.BasketHistory.Basket;
import com.valmere.escrow.traffic.Shelf;
import com.valmere.escrow.traffic.TradingDays;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Sells consecutive periods at all stores, on the chain and under two static splits, and reports each period. */
final class ChainReplay {
    private record Store(int id, Shelf shelf, StaticSplit evenSplit, StaticSplit fullSplit) {}

    private record StoreResult(int store, BasketCounts actual, BasketCounts evenSplit, BasketCounts fullSplit) {}

    private final Chain chain;
    private final TradingDays days;
    private final StoreReplay.Context context;
    private final Figures figures;
    private final List<Store> stores = new ArrayList<>();

    ChainReplay(Chain chain, TradingDays days, OpeningStock stock, StoreReplay.Context context, Figures figures) {
        this.chain = chain;
        this.days = days;
        this.context = context;
        this.figures = figures;
        int storeCount = chain.getStoreCount();
        long[] totals = stock.getRecordTotals();
        for (int store : CheckedRun.listStores(chain)) {
            List<Line> lines = stock.getShelfLines(store);
            // The even split rounds each share down. The full split also distributes the remainder.
            stores.add(new Store(
                    store,
                    new Shelf(lines),
                    new StaticSplit(lines, product -> totals[product] / storeCount),
                    new StaticSplit(
                            lines, product -> (totals[product] + (store + product) % storeCount) / storeCount)));
        }
    }

    /** Sells each store's baskets over {@code duration}. The keys of the figures start with {@code name}. */
    void sellPeriod(String name, Duration duration, IntFunction<List<Basket>> basketsOfStore, Set<Integer> cutStores) {
        Window window = CheckedRun.createWindow(chain, Duration.ZERO, duration);
        List<CompletableFuture<StoreResult>> replays = new ArrayList<>();
        for (Store store : stores) {
            List<Basket> baskets = basketsOfStore.apply(store.id);
            BasketCounts evenSplit = store.evenSplit.sellBaskets(baskets);
            BasketCounts fullSplit = store.fullSplit.sellBaskets(baskets);
            replays.add(new StoreReplay(context, store.id, store.shelf, baskets, cutStores.contains(store.id))
                    .start(window)
                    .thenApply(actual -> new StoreResult(store.id, actual, evenSplit, fullSplit)));
        }
        List<StoreResult> results = replays.stream().map(chain::await).toList();
        putHalves(name + "_cut_", selectStores(results, cutStores::contains));
        putHalves(name + "_connected_", selectStores(results, store -> !cutStores.contains(store)));
    }

    private void putHalves(String prefix, List<StoreResult> results) {
        putGroup(prefix, results);
        putGroup("tuning_" + prefix, selectStores(results, days::isInTuningHalf));
        putGroup("held_out_" + prefix, selectStores(results, store -> !days.isInTuningHalf(store)));
    }

    private void putGroup(String prefix, List<StoreResult> results) {
        if (results.isEmpty()) {
            return;
        }
        List<BasketCounts> actual = results.stream().map(StoreResult::actual).toList();
        figures.putCount(prefix + "baskets", sumCounts(actual, Event.OFFERED));
        putShare(prefix + "refusal_pct", actual, Event.REFUSED);
        putShare(prefix + "false_refusal_pct", actual, Event.FALSELY_REFUSED);
        putShare(prefix + "borrow_pct", actual, Event.BORROWED);
        putShare(prefix + "in_stock_borrow_pct", actual, Event.BORROWED_IN_STOCK);
        putShare(
                prefix + "even_split_refusal_pct",
                results.stream().map(StoreResult::evenSplit).toList(),
                Event.REFUSED);
        putShare(
                prefix + "full_split_refusal_pct",
                results.stream().map(StoreResult::fullSplit).toList(),
                Event.REFUSED);
    }

    private void putShare(String key, List<BasketCounts> counts, Event event) {
        figures.putPercentage(key, sumCounts(counts, event), sumCounts(counts, Event.OFFERED));
    }

    private static long sumCounts(List<BasketCounts> counts, Event event) {
        return counts.stream()
                .mapToLong(storeCounts -> storeCounts.getCount(event))
                .sum();
    }

    private static List<StoreResult> selectStores(List<StoreResult> results, IntPredicate isSelected) {
        return results.stream().filter(result -> isSelected.test(result.store)).toList();
    }
}
