package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.SessionView;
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

    /** By store: the found units that were cancelled since its last count, and that a correction may restore. */
    private final Map<Integer, Long> restorableFinds = new HashMap<>();

    /** The stores without a change of their record or a find since their last count or import row. */
    private final Set<Integer> correctableStores = new HashSet<>();

    /** By store: the sum of the absolute differences of its corrections in the current command. */
    private final Map<Integer, Long> correctionsByStore = new HashMap<>();

    /** By store: the quantity of its last count or import row. */
    private final Map<Integer, Long> lastCounts = new HashMap<>();

    /** The cancellable finds before the current command's counts, whose adjustments may include their cancellation. */
    private long countedFinds;

    /** The {@link #countedFinds} of the counts before the last increase. Those counts may have located as many more units. */
    private long earlierCountedFinds;

    /** The increases among {@link #countDifferences} that may undo a previous count, whatever is unlocated now. */
    private long maxUpwardCorrection;

    private long maxDownwardCorrection;

    /** The part of the increases that only raises negative records to 0, and so repays no debt. */
    private long maxIncreaseUpToZero;

    /** The highest net change by the operations that follow one of the current command's counts. */
    private long maxLaterChange;

    /** Bounds of what counts have yet to remove from the balance. It is unlocated until their recalls are answered. */
    private long minPendingLoss;

    private long maxPendingLoss;

    /** What counts may have withheld for an overrun. It is released at most once, and no later than the last claim closes. */
    private long maxWithheldGain;

    /** By store: what its last count may have withheld. A downward correction can withhold that again after its release. */
    private final Map<Integer, Long> maxWithheldGainsAtCount = new HashMap<>();

    /** What the current command's corrections may withhold again or release. */
    private long maxCorrectionWithheldGain;

    /** By store: the lowest balance, at most 0, that its last count or import row may have met. A correction restores it. */
    private final Map<Integer, Long> minBalancesAtCount = new HashMap<>();

    /** The lowest balance that the corrections which have yet to be removed may restore. */
    private long minCorrectedBalance;

    /**
     * By store: what other stores' counts have added to the balance since its last count. Unlocated stock would have supplied
     * that, so a lower recount must deduct it before it returns any units there.
     */
    private final Map<Integer, Long> laterGains = new HashMap<>();

    /** The stores of {@link #countDifferences}. */
    private final List<Integer> countingStores = new ArrayList<>();

    /** By store: the stores with a backlog debit that was merged after its last count or import row. */
    private final Map<Integer, Set<Integer>> laterBacklogStores = new HashMap<>();

    /** The union of {@link #laterBacklogStores} over the corrections in {@link #minCorrectedBalance}. */
    private final Set<Integer> correctedBacklogStores = new HashSet<>();

    StockRecordModel(Key item) {
        this.item = item;
    }

    void checkStep(LedgerStep previous, LedgerStep step, List<TillOperation> mergedOperations) {
        if (maxPendingLoss == 0 || !hasLiveHolder(previous)) {
            // No removal waits.
            minCorrectedBalance = 0;
            correctedBacklogStores.clear();
        }
        maxCorrectionWithheldGain = 0;
        countDifferences.clear();
        countingStores.clear();
        correctionsByStore.clear();
        countedFinds = 0;
        earlierCountedFinds = 0;
        maxUpwardCorrection = 0;
        maxDownwardCorrection = 0;
        maxIncreaseUpToZero = 0;
        mergedOperations.forEach(this::applyOperation);
        maxLaterChange = 0;
        long laterChange = 0;
        long maxDebit =
                cancellableFinds.values().stream().mapToLong(Long::longValue).sum() + countedFinds;
        for (TillOperation operation : mergedOperations.reversed()) {
            if (operation.findCount(item).isPresent()) {
                maxLaterChange = Math.max(maxLaterChange, laterChange);
            }
            long balanceChange = operation.getChanges().stream()
                    .filter(change -> change.key().equals(item))
                    .mapToLong(change -> change.quantity())
                    .sum();
            laterChange += balanceChange;
            maxDebit += Math.max(0, -balanceChange);
        }
        for (SessionView session : step.sessions()) {
            if (laterChange < 0
                    && session.getEpoch()
                            != previous.getSession(session.getStore()).getEpoch()) {
                // Another store's correction may show that this backlog has oversold.
                long backlogChange = laterChange;
                minBalancesAtCount.replaceAll(
                        (store, balance) -> store == session.getStore() ? balance : balance + backlogChange);
                for (int store : minBalancesAtCount.keySet()) {
                    laterBacklogStores
                            .computeIfAbsent(store, _ -> new HashSet<>())
                            .add(session.getStore());
                }
            }
        }
        for (StockRow row : step.stockRows()) {
            if (row.sku().equals(item.name()) && isImportable(row, previous)) {
                applyCount(row.store(), row.stock());
            }
        }
        checkCounts(previous, step, maxDebit);
        step.listCancelledFinds(item).forEach(this::applyCancellation);
        checkRestoredFinds(step.listCancelledFinds(item));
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

    /** Returns how far below 0 a correction may have taken the balance in the last checked step. */
    long getMaxCorrectedShortfall() {
        return -minCorrectedBalance;
    }

    /** Returns whether a correction in the last checked step may show that a backlog of {@code store} has oversold. */
    boolean hasLaterBacklog(int store) {
        return correctedBacklogStores.contains(store);
    }

    private boolean hasLiveHolder(LedgerStep step) {
        return step.sessions().stream()
                .map(SessionView::getStore)
                .filter(store -> !step.isPartitioned(store))
                .map(step.getState(item)::getSlice)
                .anyMatch(slice -> slice.held() > 0 || slice.exclusive() > 0);
    }

    void checkLossesAreRemoved() {
        P1.check(minPendingLoss == 0, "counts lost %d of %s, which are still in its balance", minPendingLoss, item);
    }

    private boolean isImportable(StockRow row, LedgerStep previous) {
        SessionView session = previous.getSession(row.store());
        return session.getIsRetired()
                ? row.stock() == 0
                : !session.getIsRetiring() && !countedStores.contains(row.store());
    }

    private void applyOperation(TillOperation operation) {
        operation.findCount(item).ifPresent(stock -> applyStoreCount(operation.store, stock));
        operation.getChanges().stream()
                .filter(change -> change.key().equals(item))
                .forEach(change -> stockByStore.merge(operation.store, change.quantity(), Long::sum));
        cancellableFinds.merge(operation.store, operation.getFoundQuantity(item), Long::sum);
        if (operation.getFoundQuantity(item) > 0
                || operation.getChanges().stream()
                        .anyMatch(change -> change.key().equals(item) && change.quantity() != 0)) {
            correctableStores.remove(operation.store);
        }
    }

    private void applyStoreCount(int store, long stock) {
        long record = stockByStore.getOrDefault(store, 0L);
        long finds = cancellableFinds.getOrDefault(store, 0L);
        if (correctableStores.contains(store)) {
            correctionsByStore.merge(store, Math.abs(stock - record), Long::sum);
        }
        Long lastCount = lastCounts.get(store);
        if (lastCount != null && record - finds <= lastCount && lastCount <= record) {
            maxUpwardCorrection += Math.max(0, stock - lastCount);
            maxDownwardCorrection += Math.max(0, lastCount - stock);
            if (stock < lastCount) {
                minCorrectedBalance = Math.min(minCorrectedBalance, minBalancesAtCount.getOrDefault(store, 0L));
                correctedBacklogStores.addAll(laterBacklogStores.getOrDefault(store, Set.of()));
            }
            if (stock != lastCount) {
                maxCorrectionWithheldGain = maxWithheldGainsAtCount.values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
            }
        } else {
            // The store's previous count can no longer be corrected.
            minBalancesAtCount.remove(store);
            laterBacklogStores.remove(store);
            maxWithheldGainsAtCount.remove(store);
        }
        if (stock > record) {
            earlierCountedFinds = countedFinds;
        }
        countedFinds += finds;
        applyCount(store, stock);
    }

    private void applyCount(int store, long stock) {
        countDifferences.add(stock - stockByStore.getOrDefault(store, 0L));
        countingStores.add(store);
        maxIncreaseUpToZero +=
                Math.max(0, cancellableFinds.getOrDefault(store, 0L) - stockByStore.getOrDefault(store, 0L));
        stockByStore.put(store, stock);
        lastCounts.put(store, stock);
        countedStores.add(store);
        correctableStores.add(store);
        cancellableFinds.remove(store);
        restorableFinds.remove(store);
    }

    /** A count first moves unlocated units. {@code ReportSplitTest} checks the order of several counts; here they have bounds. */
    private void checkCounts(LedgerStep previousStep, LedgerStep step, long maxDebit) {
        KeyState previous = previousStep.getState(item);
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
        long maxDebt = Math.max(0, maxPendingLoss + maxDebit + decrease - previous.balance());
        long maxRetainedDebt = Math.min(maxDebt, maxIncreaseUpToZero);
        long minUnlocated = previous.unlocated() - maxPendingLoss;
        long maxUnlocated = previous.unlocated() - minPendingLoss;
        boolean isPlainCount = countDifferences.size() == 1
                && countedFinds == 0
                && maxDebt == 0
                && minUnlocated >= 0
                && maxWithheldGain == 0;
        long minLoss = Math.max(
                getExcess(decrease - increase, -minUnlocated) - maxDownwardCorrection,
                isPlainCount ? Math.min(decrease, laterGains.getOrDefault(countingStores.getFirst(), 0L)) : 0);
        updateLaterGains(step, isPlainCount && decrease == 0 && maxUpwardCorrection == 0, gain);
        for (int store : Set.copyOf(countingStores)) {
            minBalancesAtCount.merge(store, -maxDebt, Math::min);
            maxWithheldGainsAtCount.merge(store, maxRetainedDebt, Long::sum);
        }
        if (maxDownwardCorrection > 0) {
            if (countDifferences.size() > 1) {
                // The corrected count may be in this command too.
                minCorrectedBalance = Math.min(minCorrectedBalance, -maxDebt);
            }
            // Other stores' later counts are evaluated again at the corrected balance.
            minBalancesAtCount.replaceAll((_, minBalance) -> Math.min(minBalance, minCorrectedBalance));
        }
        long maxNewWithheldGain = maxRetainedDebt + maxCorrectionWithheldGain;
        long minReleasedGain =
                getExcess(gain, getExcess(increase, minUnlocated - earlierCountedFinds) + maxUpwardCorrection);
        minPendingLoss = Math.max(0, minPendingLoss + minLoss - removed);
        maxPendingLoss += getExcess(decrease, -maxUnlocated)
                + countedFinds
                + (maxDownwardCorrection > 0 ? maxDownwardCorrection + maxNewWithheldGain : 0)
                - removed;
        P1.check(
                getExcess(increase - decrease, maxUnlocated) - maxUpwardCorrection - maxRetainedDebt <= gain
                        && minReleasedGain <= maxWithheldGain + maxCorrectionWithheldGain
                        && maxPendingLoss >= 0
                        && (removed == 0
                                || step.getState(item).balance() >= minCorrectedBalance
                                || hasBacklogRemoval(previousStep, step)),
                "counts changed the records of %s by %s at index %d, and %s became %s",
                item,
                countDifferences,
                step.ledgerIndex(),
                previous,
                step.getState(item));
        maxWithheldGain = step.hasOpenClaims() ? maxWithheldGain + maxNewWithheldGain - minReleasedGain : 0;
        if (maxLaterChange > 0 || decrease > 0) {
            // A count removes at most what was on hand at its position.
            minPendingLoss = Math.clamp(step.getState(item).balance() - maxLaterChange, 0, minPendingLoss);
        }
        if (step.getState(item).balance() <= 0) {
            minPendingLoss = 0;
            laterGains.clear();
        }
        if (step.getState(item).balance() <= minCorrectedBalance) {
            maxPendingLoss = 0;
        }
    }

    /** Keeps {@link #laterGains} only while nothing but plain increases changes unlocated stock. */
    private void updateLaterGains(LedgerStep step, boolean isPlainIncrease, long gain) {
        boolean isAdjusted = step.feedEntries().stream()
                .map(FeedEntry::getAdjustment)
                .anyMatch(adjustment -> adjustment.getSku().equals(item.name()) && adjustment.getStore() == 0);
        if (isPlainIncrease) {
            laterGains.replaceAll((_, laterGain) -> laterGain + gain);
            laterGains.put(countingStores.getFirst(), 0L);
        } else if (isAdjusted || !countingStores.isEmpty()) {
            laterGains.clear();
        }
    }

    /** Besides a correction, only a backlog's count may take the balance below zero, which {@link KeyModel} then requires a claim for. */
    private boolean hasBacklogRemoval(LedgerStep previous, LedgerStep step) {
        return step.listCountAdjustments(item).stream()
                .filter(adjustment -> adjustment.getQuantity() < 0)
                .map(adjustment -> step.getSession(adjustment.getStore()))
                .anyMatch(session -> session.getEpoch()
                        != previous.getSession(session.getStore()).getEpoch());
    }

    /** Returns the part of {@code quantity} that {@code cover} leaves. A negative {@code cover} counts as 0. */
    private static long getExcess(long quantity, long cover) {
        return Math.max(0, quantity - Math.max(0, cover));
    }

    /**
     * Only another store's correction restores a find. The finds that it cancels can uncover further ones, so they add to the bound of
     * the sum over all stores.
     */
    private void checkRestoredFinds(List<Adjustment> adjustments) {
        long corrected =
                correctionsByStore.values().stream().mapToLong(Long::longValue).sum();
        Map<Integer, Long> restoredByStore = new HashMap<>();
        long netRestored = 0;
        for (Adjustment adjustment : adjustments) {
            long correctedByOthers = corrected - correctionsByStore.getOrDefault(adjustment.getStore(), 0L);
            long restored =
                    restoredByStore.merge(adjustment.getStore(), Math.max(0, adjustment.getQuantity()), Long::sum);
            P1.check(
                    restored <= correctedByOthers,
                    "%s restores %d in total, but other stores corrected their counts by %d",
                    adjustment,
                    restored,
                    correctedByOthers);
            netRestored += correctedByOthers > 0 ? adjustment.getQuantity() : 0;
        }
        P1.check(netRestored <= corrected, "%s exceed the command's corrections %s", adjustments, correctionsByStore);
    }

    private void applyCancellation(Adjustment cancellation) {
        long remaining = cancellableFinds.merge(cancellation.getStore(), cancellation.getQuantity(), Long::sum);
        P1.check(
                cancellation.getQuantity() != 0 && remaining >= 0,
                "%s exceeds what the store found since its last count",
                cancellation);
        long restorable = restorableFinds.merge(cancellation.getStore(), -cancellation.getQuantity(), Long::sum);
        P1.check(restorable >= 0, "%s exceeds the store's cancelled finds", cancellation);
        stockByStore.merge(cancellation.getStore(), cancellation.getQuantity(), Long::sum);
    }
}
