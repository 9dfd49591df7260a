package com.valmere.escrow.simulation.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Where an item's goods physically are, and which customers wait for them. It knows no record and no balance. */
final class Shelves {
    static final int WAREHOUSE = 0;

    /** An accepted sale or open order. */
    static final class Purchase {
        final int store;
        final long sequence;
        final long quantity;
        final boolean isOrder;
        final boolean isInHand;
        private long awaitedQuantity;

        Purchase(int store, long sequence, long quantity, boolean isOrder, boolean isInHand) {
            this.store = store;
            this.sequence = sequence;
            this.quantity = quantity;
            this.isOrder = isOrder;
            this.isInHand = isInHand;
            awaitedQuantity = quantity;
        }
    }

    private final long[] unitsByStore;
    private final List<Purchase> purchases = new ArrayList<>();

    Shelves(int storeCount) {
        unitsByStore = new long[storeCount + 1];
    }

    long getUnits(int store) {
        return unitsByStore[store];
    }

    void addUnits(int store, long quantity) {
        unitsByStore[store] += quantity;
    }

    /** Returns the units in the store that none of its open orders needs. */
    long getUnorderedUnits(int store) {
        return Math.max(0, unitsByStore[store] - sumAwaited(purchase -> purchase.isOrder && purchase.store == store));
    }

    long getAwaitedUnits() {
        return sumAwaited(_ -> true);
    }

    /** Returns the chain's goods less those that customers wait for, which is negative after an oversell. */
    long getFreeUnits() {
        long units = -getAwaitedUnits();
        for (long storeUnits : unitsByStore) {
            units += storeUnits;
        }
        return units;
    }

    /** The customer of a sale takes what the shelf has. */
    void addPurchase(Purchase purchase) {
        if (!purchase.isOrder) {
            handOver(purchase, purchase.store);
        }
        purchases.add(purchase);
    }

    void cancelPurchase(Purchase purchase) {
        unitsByStore[purchase.store] += purchase.quantity - purchase.awaitedQuantity;
        purchases.remove(purchase);
    }

    void collectOrder(Purchase order) {
        unitsByStore[order.store] -= order.quantity;
        purchases.remove(order);
    }

    /** Hands the goods of {@code store} to the waiting customers of the stores that match {@code isReachable}. */
    void shipGoods(int store, IntPredicate isReachable) {
        purchases.stream()
                .filter(purchase -> !purchase.isOrder && isReachable.test(purchase.store))
                .forEach(purchase -> handOver(purchase, store));
    }

    /** Up to {@code quantity} units of the store's customers are refunded. Returns how many of them were awaited. */
    long refundCustomers(int store, long quantity) {
        long refunded = 0;
        for (Purchase purchase : List.copyOf(purchases).reversed()) {
            if (purchase.store == store && !purchase.isOrder) {
                long units = Math.min(purchase.awaitedQuantity, quantity - refunded);
                purchase.awaitedQuantity -= units;
                refunded += units;
            }
        }
        return refunded;
    }

    Optional<Purchase> findNewestPurchase(int store) {
        return purchases.reversed().stream()
                .filter(purchase -> purchase.store == store)
                .findFirst();
    }

    Optional<Purchase> findOldestOrder(int store) {
        return purchases.stream()
                .filter(purchase -> purchase.isOrder && purchase.store == store)
                .findFirst();
    }

    private void handOver(Purchase purchase, int store) {
        long units = Math.min(purchase.awaitedQuantity, getUnorderedUnits(store));
        unitsByStore[store] -= units;
        purchase.awaitedQuantity -= units;
    }

    private long sumAwaited(Predicate<Purchase> filter) {
        return purchases.stream()
                .filter(filter)
                .mapToLong(purchase -> purchase.awaitedQuantity)
                .sum();
    }
}
