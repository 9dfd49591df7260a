package com.valmere.escrow.simulation.oracle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the hubs can know about one item. Their balance must equal the physically free units, without the effects of
 * unmerged backlogs. It may differ only by an event that no merged request has stated or revealed.
 */
final class Knowledge {
    /** The default {@code found_limit}. */
    static final long FOUND_LIMIT = 12;

    /** What a cut-off store has booked, in true quantities. */
    static final class Backlog {
        long firstSequence;
        long netChange;
        long soldUnits;
        long inHandUnits;
        long writtenOffUnits;
        private final List<Mistake> undoneMistakes = new ArrayList<>();
    }

    /** A mistyped request. {@code maxError} bounds its effect on the balance until its undo is merged. */
    record Mistake(Step.Kind kind, int store, long sequence, long trueQuantity, long typedQuantity, long maxError) {}

    private final Shelves shelves;
    private final Map<Integer, Backlog> backlogs = new HashMap<>();
    private final List<Mistake> openMistakes = new ArrayList<>();
    private final Map<Integer, Long> unknownLosses = new HashMap<>();
    private final Map<Integer, Long> unknownGains = new HashMap<>();
    /** The stores whose shelves or records may have changed since their last correct counts. The warehouse is never counted. */
    private final BitSet uncountedStores = new BitSet();

    private long permittedFinds;
    private boolean areCountsAmbiguous;

    Knowledge(Shelves shelves) {
        this.shelves = shelves;
    }

    /** Returns null while {@code store} is connected. */
    Backlog getBacklog(int store) {
        return backlogs.get(store);
    }

    boolean isConnected(int store) {
        return !backlogs.containsKey(store);
    }

    boolean isChainConnected() {
        return backlogs.isEmpty();
    }

    void startBacklog(int store, long firstSequence) {
        backlogs.computeIfAbsent(store, _ -> new Backlog()).firstSequence = firstSequence;
    }

    Backlog mergeBacklog(int store) {
        Backlog backlog = backlogs.remove(store);
        backlog.undoneMistakes.forEach(openMistakes::remove);
        return backlog;
    }

    long getTrueBalance() {
        return shelves.getFreeUnits()
                - backlogs.values().stream()
                        .mapToLong(backlog -> backlog.netChange)
                        .sum();
    }

    long getMaxBalance() {
        return getTrueBalance() + getMaxExcess() + getMistakeError();
    }

    long getMinBalance() {
        return getTrueBalance() - getUnknownGain() - getMistakeError();
    }

    /** Returns how far the balance may be too high without a mistake. */
    long getMaxExcess() {
        return sumValues(unknownLosses) + permittedFinds;
    }

    long getUnknownGain() {
        return sumValues(unknownGains);
    }

    long getMistakeError() {
        return openMistakes.stream().mapToLong(Mistake::maxError).sum();
    }

    void addUnknownLoss(int store, long quantity) {
        unknownLosses.merge(store, quantity, Long::sum);
    }

    void addUnknownGain(int store, long quantity) {
        unknownGains.merge(store, quantity, Long::sum);
    }

    /** The ledger may book {@code quantity} units as found although they were no new stock. */
    void permitFinds(long quantity) {
        permittedFinds += quantity;
    }

    /** Goods now move without a request that names their store, so a count's difference has several explanations. */
    void markCountsAmbiguous() {
        areCountsAmbiguous = true;
    }

    /** Call this before {@code quantity} units leave the shelf of {@code store}. */
    void recordRemoval(int store, long quantity) {
        if (quantity > shelves.getUnorderedUnits(store) - unknownGains.getOrDefault(store, 0L)) {
            markCountsAmbiguous();
        }
    }

    /** While all goods have moved with a request, a correct count reveals the store's thefts and unbooked deliveries. */
    void recordCorrectCount(int store) {
        if (!areCountsAmbiguous && isConnected(store) && openMistakes.isEmpty()) {
            unknownLosses.remove(store);
            unknownGains.remove(store);
        }
        if (isConnected(store) && openMistakes.isEmpty()) {
            uncountedStores.clear(store);
        }
        if (uncountedStores.isEmpty() && isChainConnected()) {
            // The records now equal the shelves, so only the units that customers await can have been freed.
            permittedFinds = Math.min(getMaxExcess(), shelves.getAwaitedUnits());
            unknownLosses.clear();
        }
    }

    /** Call this before each step. Any store's goods can serve a customer, so all but a correct count end a stocktake. */
    void recordStep(Step step) {
        if (step.kind() == Step.Kind.IMPORT || step.kind() == Step.Kind.ADJUST) {
            uncountedStores.set(Shelves.WAREHOUSE);
        } else if (step.kind() != Step.Kind.COUNT || step.quantity() != 0) {
            uncountedStores.set(1, Math.max(step.store(), Scenario.MIN_STORE_COUNT) + 1);
        }
    }

    void addMistake(Mistake mistake) {
        openMistakes.add(mistake);
    }

    Optional<Mistake> findOldestMistake(int store) {
        return openMistakes.stream()
                .filter(mistake -> mistake.store == store)
                .filter(mistake ->
                        isConnected(store) || !getBacklog(store).undoneMistakes.contains(mistake))
                .findFirst();
    }

    void undoMistake(Mistake mistake) {
        if (isConnected(mistake.store)) {
            openMistakes.remove(mistake);
        } else {
            getBacklog(mistake.store).undoneMistakes.add(mistake);
        }
    }

    private static long sumValues(Map<Integer, Long> quantities) {
        return quantities.values().stream().mapToLong(Long::longValue).sum();
    }
}
