package com.valmere.escrow.simulation.oracle;

import java.util.HashMap;
import java.util.Map;

/**
 * The units that must be compensated, and those that may be. A backlog's overrun is the part of its sales that takes the
 * true balance below zero. The bounds differ where the hubs cannot know that balance, or may book a find instead.
 */
final class CompensationBounds {
    private final Knowledge knowledge;
    private final Map<Integer, Long> permittedByStore = new HashMap<>();
    private final Map<Integer, Long> permittedByMistakes = new HashMap<>();
    private long requiredUnits;
    private long hiddenUnits;
    private long compensatedUnits;

    CompensationBounds(Knowledge knowledge) {
        this.knowledge = knowledge;
    }

    long getRequiredUnits() {
        return requiredUnits;
    }

    long getCompensatedUnits() {
        return compensatedUnits;
    }

    /** Call this after {@code backlog} has been merged into the knowledge. */
    void addBacklog(int store, Knowledge.Backlog backlog) {
        repayOverruns(backlog.netChange);
        long deficit = -knowledge.getTrueBalance();
        long decrease = -backlog.netChange;
        long error = knowledge.getMistakeError();
        long gain = knowledge.getUnknownGain();
        long excess = knowledge.getMaxExcess();

        long permitted = clampToSales(backlog, Math.min(deficit + gain, decrease + excess + gain));
        long permittedWithMistakes = clampToSales(backlog, Math.min(deficit + gain, decrease + excess + gain) + error);
        permittedByStore.merge(store, permitted, Long::sum);
        permittedByMistakes.merge(store, permittedWithMistakes - permitted, Long::sum);

        long finds = Math.min(backlog.inHandUnits, Knowledge.FOUND_LIMIT);
        long overrun = Math.min(deficit - excess, decrease - gain) - backlog.writtenOffUnits;
        long certainOverrun = Math.max(0, clampToSales(backlog, overrun) - finds);
        long visibleOverrun = Math.max(0, certainOverrun - error);
        requiredUnits += visibleOverrun;
        // If connected stores have already sold a mistake's units, no history without it has this overrun.
        if (deficit <= decrease) {
            hiddenUnits += certainOverrun - visibleOverrun;
        }
        knowledge.permitFinds(Math.clamp(deficit + gain + error, 0, finds));
    }

    /** New goods end the overruns that a mistake still hides. */
    void repayOverruns(long netChange) {
        hiddenUnits = Math.max(0, hiddenUnits - Math.max(0, netChange));
    }

    /** Once no mistake is open, the overruns that they hid are due, and they justify no further compensation. */
    void settleMistakes() {
        if (knowledge.getMistakeError() == 0) {
            requiredUnits += hiddenUnits;
            hiddenUnits = 0;
            permittedByMistakes.clear();
        }
    }

    /** Returns the units of the compensation that no overrun of {@code store} justifies. */
    long addCompensation(int store, long quantity) {
        compensatedUnits += quantity;
        return deductUnits(permittedByStore, store, deductUnits(permittedByMistakes, store, quantity));
    }

    private static long deductUnits(Map<Integer, Long> unitsByStore, int store, long quantity) {
        long deducted = Math.min(quantity, unitsByStore.getOrDefault(store, 0L));
        unitsByStore.merge(store, -deducted, Long::sum);
        return quantity - deducted;
    }

    private static long clampToSales(Knowledge.Backlog backlog, long quantity) {
        return Math.clamp(quantity, 0, backlog.soldUnits);
    }
}
