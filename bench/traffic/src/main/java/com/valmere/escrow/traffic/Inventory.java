package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Line;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The stores' shelves and the members' points, as this process's operations change them. Scarce products are on no
 * shelf. The opening stock depends on no seed, so every process of a run computes the same. Thread-safe.
 */
public final class Inventory {
    private static final int GRAMS_PER_UNIT = 800;

    private final BasketModel baskets;
    private final Members members;
    private final IntFunction<SalesPlan> planOfStore;
    private final List<Product> products;
    private final BitSet weighedProducts;
    private final Map<Integer, Shelf> shelves = new ConcurrentHashMap<>();
    private final Int2LongOpenHashMap pointsChanges = new Int2LongOpenHashMap();

    /** The part of {@link #pointsChanges} that stores have earned in a cut, which the ledger lacks until their merge. */
    private final Int2LongOpenHashMap backlogEarnings = new Int2LongOpenHashMap();

    private final BitSet storesWithBacklog = new BitSet();

    /** One store's shelf, and the changes of points by account index, for another process to continue from. */
    public record StoreState(int store, List<Line> shelf, Map<Integer, Long> pointsChanges) {}

    Inventory(BasketModel baskets, Members members, IntFunction<SalesPlan> planOfStore) {
        this.baskets = baskets;
        this.members = members;
        this.planOfStore = planOfStore;
        List<Product> catalog = baskets.getProducts();
        weighedProducts = new BitSet(catalog.size());
        IntStream.range(0, catalog.size())
                .filter(index -> catalog.get(index).isWeighed())
                .forEach(weighedProducts::set);
        long[] totals = new long[catalog.size()];
        for (int store = 1; store <= members.storeCount(); store++) {
            forEachOpeningLine(store, line -> totals[(int) line.itemKey()] += line.quantity());
        }
        products = IntStream.range(0, totals.length)
                .mapToObj(index -> catalog.get(index).isScarce()
                        ? catalog.get(index)
                        : catalog.get(index).withStock(totals[index]))
                .toList();
    }

    /** Creates the opening state of {@code original}. */
    Inventory(Inventory original) {
        baskets = original.baskets;
        members = original.members;
        planOfStore = original.planOfStore;
        products = original.products;
        weighedProducts = original.weighedProducts;
    }

    /** Returns the opening quantity of each product that {@code store} carries. */
    public List<Line> drawStock(int store) {
        List<Line> stock = new ArrayList<>();
        forEachOpeningLine(store, stock::add);
        return stock;
    }

    /** Returns the state of an inventory from which only {@code store} has sold. */
    public synchronized StoreState exportState(int store) {
        return new StoreState(store, getShelf(store).toLines(), pointsChanges.clone());
    }

    /** Applies the {@code state} after a store's backlog. Call it before a source of that store is created. */
    public synchronized void importState(StoreState state) {
        shelves.put(state.store, new Shelf(state.shelf));
        storesWithBacklog.set(state.store);
        state.pointsChanges.forEach((accountIndex, points) -> {
            addPoints(accountIndex, points);
            backlogEarnings.addTo(accountIndex, Math.max(0, points));
        });
    }

    /** Returns the catalog, with the sum of the opening shelves as the stock of each product that is not scarce. */
    List<Product> getProducts() {
        return products;
    }

    Shelf getShelf(int store) {
        return shelves.computeIfAbsent(store, _ -> new Shelf(drawStock(store)));
    }

    /**
     * Deducts and returns {@code share} of the account's balance, rounded up. The till of a connected store offers the
     * ledger's balance, so only a {@code store} with a backlog counts {@link #backlogEarnings}.
     */
    synchronized long takePoints(int store, int accountIndex, double share) {
        long unmergedPoints = storesWithBacklog.get(store) ? 0 : backlogEarnings.get(accountIndex);
        long balance = Math.max(0, members.getPoints(accountIndex) + pointsChanges.get(accountIndex) - unmergedPoints);
        long points = (long) Math.ceil(share * (double) balance);
        pointsChanges.addTo(accountIndex, -points);
        return points;
    }

    synchronized void addPoints(int accountIndex, long points) {
        pointsChanges.addTo(accountIndex, points);
    }

    private void forEachOpeningLine(int store, Consumer<Line> consumer) {
        SplittableRandom random = new SplittableRandom(store);
        baskets.forEachExpectedQuantity(store, planOfStore.apply(store), (product, quantity) -> {
            int unitSize = weighedProducts.get(product) ? GRAMS_PER_UNIT : 1;
            consumer.accept(new Line(product, unitSize * Shelf.drawUnits(quantity / unitSize, random), Line.NO_PRICE));
        });
    }
}
