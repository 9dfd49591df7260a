package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.traffic.BasketHistory.Basket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A {@link BasketHistory} as two trading days of a chain of any size. Stores beyond those of the history are copies of
 * them, with the baskets in another order and shelves of their own.
 */
public final class TradingDays {
    public static final int DAY_COUNT = 2;
    public static final int HOURS_PER_DAY = 12;

    private static final int STAPLE_COUNT = 50;
    private static final int STAPLE_RUN_FACTOR = 5;

    private final BasketHistory history;
    private final List<List<Basket>> stores = new ArrayList<>();

    public TradingDays(BasketHistory history, int storeCount, SplittableRandom random) {
        this.history = history;
        for (int store = 1; store <= storeCount; store++) {
            List<Basket> baskets = new ArrayList<>(history.stores().get(getSourceIndex(store)));
            if (getCopyIndex(store) > 0) {
                int accountOffset = getCopyIndex(store) * history.accountCount();
                baskets.replaceAll(basket -> basket.accountIndex() == Basket.NO_ACCOUNT
                        ? basket
                        : new Basket(basket.accountIndex() + accountOffset, basket.lines()));
                Collections.shuffle(baskets, random);
            }
            stores.add(baskets);
        }
    }

    public Members getMembers() {
        return new Members((getCopyIndex(stores.size()) + 1) * history.accountCount(), stores.size(), false);
    }

    /** Selects every second store, and every second copy of each. */
    public boolean isInCutHalf(int store) {
        return (getSourceIndex(store) + getCopyIndex(store)) % 2 == 0;
    }

    /** Selects every second pair of stores with all their copies, so that the other half's baskets are held out. */
    public boolean isInTuningHalf(int store) {
        return getSourceIndex(store) / 2 % 2 == 0;
    }

    /** Returns the baskets of {@code day}, which is 1 or 2. */
    public List<Basket> getBaskets(int store, int day) {
        List<Basket> baskets = stores.get(store - 1);
        return baskets.subList(baskets.size() * (day - 1) / DAY_COUNT, baskets.size() * day / DAY_COUNT);
    }

    /** Returns the opening stock of each item that {@code store} sells on either day. */
    public List<Line> drawStock(int store, SplittableRandom random) {
        Map<Long, Long> demand = new TreeMap<>();
        stores.get(store - 1)
                .forEach(basket ->
                        basket.lines().forEach(line -> demand.merge(line.itemKey(), line.quantity(), Long::sum)));
        List<Line> stock = new ArrayList<>(demand.size());
        demand.forEach((item, units) ->
                stock.add(new Line(item, Shelf.drawUnits((double) units / DAY_COUNT, random), Line.NO_PRICE)));
        return stock;
    }

    /** Returns the 50 items that are in the most baskets. */
    public Set<Long> findStaples() {
        Map<Long, Long> basketCounts = history.stores().stream()
                .flatMap(List::stream)
                .flatMap(basket -> basket.lines().stream())
                .collect(Collectors.groupingBy(Line::itemKey, TreeMap::new, Collectors.counting()));
        return basketCounts.entrySet().stream()
                .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
                .limit(STAPLE_COUNT)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Returns baskets of {@code staples} alone, with five times the store's mean demand for them in an hour. */
    public List<Basket> drawStapleRun(int store, Set<Long> staples, SplittableRandom random) {
        List<Basket> baskets = stores.get(store - 1);
        return random.ints(
                        Math.ceilDiv(STAPLE_RUN_FACTOR * baskets.size(), DAY_COUNT * HOURS_PER_DAY), 0, baskets.size())
                .mapToObj(baskets::get)
                .map(basket -> new Basket(
                        basket.accountIndex(),
                        basket.lines().stream()
                                .filter(line -> staples.contains(line.itemKey()))
                                .toList()))
                .filter(basket -> !basket.lines().isEmpty())
                .toList();
    }

    private int getSourceIndex(int store) {
        return (store - 1) % history.stores().size();
    }

    private int getCopyIndex(int store) {
        return (store - 1) / history.stores().size();
    }
}
