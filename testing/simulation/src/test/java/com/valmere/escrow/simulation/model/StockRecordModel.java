package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.simulation.model.LedgerStep.KeyState;
import com.valmere.escrow.simulation.model.LedgerStep.StockRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Derives one item's stock records from the merged operations, and checks what counts and finds do to its balance. */
final class StockRecordModel {
    private final Key item;
    private final Map<Integer, Long> stockByStore = new HashMap<>();
    private final Set<Integer> countedStores = new HashSet<>();

    /** The signed differences that the current command's counts made to the records. */
    private final List<Long> countDifferences = new ArrayList<>();

    /** By store: the found units that neither a cancellation nor a count has dealt with. */
    private final Map<Integer, Long> cancellableFinds = new HashMap<>();

    /** Bounds of what counts have yet to remove from the balance. It is unlocated until their recalls are answered. */
    private long minPendingLoss;

    private long maxPendingLoss;

    StockRecordModel(Key item) {
        this.item = item;
    }

    void checkStep(LedgerStep previous, LedgerStep step, List<TillOperation> mergedOperations) {
        countDifferences.clear();
        mergedOperations.forEach(this::applyOperation);
        for (StockRow row : step.stockRows()) {
            if (row.sku().equals(item.name()) && isImportable(row.store(), previous)) {
                applyCount(row.store(), row.stock());
            }
        }
        checkCounts(previous.getState(item), step);
        step.listCancelledFinds(item).forEach(this::applyCancellation);
        for (int store = 1; store <= step.sessions().size(); store++) {
            P1.check(
                    Objects.equals(step.getState(item).getSlice(store).stock(), stockByStore.get(store)),
                    "%s should have the stock records %s at index %d: %s",
                    item,
                    stockByStore,
                    step.ledgerIndex(),
                    step.getState(item));
        }
    }

    void checkLossesAreRemoved() {
        P1.check(minPendingLoss == 0, "counts lost %d of %s, which are still in its balance", minPendingLoss, item);
    }

    private boolean isImportable(int store, LedgerStep previous) {
        return !previous.isPartitioned(store)
                && !previous.getSession(store).getIsRetiring()
                && !countedStores.contains(store);
    }

    private void applyOperation(TillOperation operation) {
        operation.findCount(item).ifPresent(stock -> applyCount(operation.store, stock));
        operation.getChanges().stream()
                .filter(change -> change.key().equals(item))
                .forEach(change -> stockByStore.merge(operation.store, change.quantity(), Long::sum));
        cancellableFinds.merge(operation.store, operation.getFoundQuantity(item), Long::sum);
    }

    private void applyCount(int store, long stock) {
        countDifferences.add(stock - stockByStore.getOrDefault(store, 0L));
        stockByStore.put(store, stock);
        countedStores.add(store);
        cancellableFinds.remove(store);
    }

    /** A count first moves unlocated units. The shard may combine several counts of one command, so they have only bounds. */
    private void checkCounts(KeyState previous, LedgerStep step) {
        long gain = step.stockRows().isEmpty() ? 0 : step.getState(item).imported() - previous.imported();
        long removed = 0;
        for (Adjustment adjustment : step.listCountAdjustments(item)) {
            gain += Math.max(0, adjustment.getQuantity());
            removed += Math.max(0, -adjustment.getQuantity());
        }
        long increase = countDifferences.stream()
                .mapToLong(difference -> Math.max(0, difference))
                .sum();
        long decrease = countDifferences.stream()
                .mapToLong(difference -> Math.max(0, -difference))
                .sum();
        long minUnlocated = previous.unlocated() - maxPendingLoss;
        long maxUnlocated = previous.unlocated() - minPendingLoss;
        minPendingLoss = Math.max(0, minPendingLoss + getExcess(decrease - increase, -minUnlocated) - removed);
        maxPendingLoss += getExcess(decrease, -maxUnlocated) - removed;
        P1.check(
                getExcess(increase - decrease, maxUnlocated) <= gain
                        && gain <= getExcess(increase, minUnlocated)
                        && maxPendingLoss >= 0
                        && (removed == 0 || step.getState(item).balance() >= 0),
                "counts changed the records of %s by %s at index %d, and %s became %s",
                item,
                countDifferences,
                step.ledgerIndex(),
                previous,
                step.getState(item));
        if (step.getState(item).balance() <= 0) {
            minPendingLoss = 0;
            maxPendingLoss = 0;
        }
    }

    /** Returns the part of {@code quantity} that {@code cover} leaves. A negative {@code cover} counts as 0. */
    private static long getExcess(long quantity, long cover) {
        return Math.max(0, quantity - Math.max(0, cover));
    }

    private void applyCancellation(Adjustment cancellation) {
        long remaining = cancellableFinds.merge(cancellation.getStore(), cancellation.getQuantity(), Long::sum);
        P1.check(
                cancellation.getQuantity() < 0 && remaining >= 0,
                "%s exceeds what the store found since its last count",
                cancellation);
        stockByStore.merge(cancellation.getStore(), cancellation.getQuantity(), Long::sum);
    }
}
