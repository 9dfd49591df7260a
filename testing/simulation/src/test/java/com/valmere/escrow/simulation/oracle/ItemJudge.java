package com.valmere.escrow.simulation.oracle;

import com.valmere.escrow.simulation.oracle.Shelves.Purchase;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Compares the chain's answers about one item with its shelves, and keeps the first failure of each outcome. */
final class ItemJudge {
    final Shelves shelves;
    final Knowledge knowledge;
    final CompensationBounds compensations;

    private final Map<Outcome, String> failures = new EnumMap<>(Outcome.class);
    private final List<String> trace = new ArrayList<>();
    private final Map<Integer, Long> foundUnitsByStore = new HashMap<>();
    private final Map<Integer, Long> receiptFindsByStore = new HashMap<>();
    private final Map<Integer, Long> uncountedFindsByStore = new HashMap<>();
    private long balance;
    private long realLoss;
    private long maxDeficit;
    private boolean isBalanceWrong;
    private boolean areFindsPossible;
    private boolean hasWrongBalance;
    private boolean hasHighBalance;
    private boolean hasOrdered;
    private boolean hasUndone;

    ItemJudge(int storeCount) {
        shelves = new Shelves(storeCount);
        knowledge = new Knowledge(shelves);
        compensations = new CompensationBounds(knowledge);
    }

    Map<Outcome, String> getFailures() {
        return failures;
    }

    List<String> getTrace() {
        return trace;
    }

    /** Returns the balance of the last read. */
    long getBalance() {
        return balance;
    }

    boolean wasTooHigh() {
        return hasHighBalance;
    }

    /** Returns the most that the balance has been too low by. */
    long getMaxDeficit() {
        return maxDeficit;
    }

    /** Returns whether the balance of the last read was outside its bounds. */
    boolean isBalanceWrong() {
        return isBalanceWrong;
    }

    void startTraceLine(Step step) {
        trace.add(String.format("%-20s", step));
    }

    void appendToTrace(String text) {
        trace.set(trace.size() - 1, trace.getLast() + " " + text);
    }

    void addFailure(Outcome outcome, String message) {
        if (failures.putIfAbsent(outcome, message) == null) {
            appendToTrace("<- OUTCOME " + outcome.getNumber() + ": " + message);
        }
    }

    /** A correctly booked change of the shelf of {@code store}. */
    void bookUnits(int store, long quantity) {
        if (quantity < 0) {
            knowledge.recordRemoval(store, -quantity);
        }
        shelves.addUnits(store, quantity);
        recordChange(store, quantity);
    }

    /** The item has stock from a source other than adjustments, so it is no flash sale. */
    void enableFinds() {
        areFindsPossible = true;
    }

    void stealUnits(int store, long quantity) {
        shelves.addUnits(store, -quantity);
        knowledge.addUnknownLoss(store, quantity);
        realLoss += quantity;
    }

    void recordCount(int store, boolean isCorrect) {
        long remainingLimit = Knowledge.FOUND_LIMIT - foundUnitsByStore.getOrDefault(store, 0L);
        knowledge.permitFinds(Math.max(0, Math.min(uncountedFindsByStore.getOrDefault(store, 0L), remainingLimit)));
        uncountedFindsByStore.remove(store);
        foundUnitsByStore.remove(store);
        receiptFindsByStore.remove(store);
        if (isCorrect) {
            knowledge.recordCorrectCount(store);
        }
    }

    void recordUndo(Knowledge.Mistake mistake) {
        hasUndone = true;
        knowledge.undoMistake(mistake);
    }

    void recordPurchase(Purchase purchase, boolean isFlagFalse) {
        hasOrdered |= purchase.isOrder;
        long oldFoundUnits = foundUnitsByStore.getOrDefault(purchase.store, 0L);
        Knowledge.Backlog backlog = knowledge.getBacklog(purchase.store);
        if (backlog != null) {
            backlog.soldUnits += purchase.quantity;
            backlog.inHandUnits += purchase.isInHand ? purchase.quantity : 0;
        } else if (!purchase.isInHand || isFlagFalse) {
            checkConnectedSale(purchase);
        }
        if (isFlagFalse && (backlog != null || !isBalanceCertain())) {
            knowledge.permitFinds(Math.min(purchase.quantity, Knowledge.FOUND_LIMIT));
        }
        if (isFlagFalse && backlog == null && areFindsPossible) {
            // The store's next count cannot tell the units that its shelf lacked from unrecorded goods.
            long lackingUnits = purchase.quantity - shelves.getUnorderedUnits(purchase.store);
            long foundUnits = foundUnitsByStore.getOrDefault(purchase.store, 0L) - oldFoundUnits;
            uncountedFindsByStore.merge(purchase.store, Math.max(0, lackingUnits - foundUnits), Long::sum);
        }
        knowledge.recordRemoval(purchase.store, purchase.quantity);
        shelves.addPurchase(purchase);
        recordChange(purchase.store, -purchase.quantity);
    }

    /** The find of a truthful till excuses an oversell up to the found limit, but not a wrong balance. */
    void recordFind(int store, long quantity) {
        receiptFindsByStore.merge(store, quantity, Long::sum);
    }

    void recordVoid(Purchase purchase) {
        Knowledge.Backlog backlog = knowledge.getBacklog(purchase.store);
        if (backlog != null && purchase.sequence >= backlog.firstSequence) {
            backlog.soldUnits -= purchase.quantity;
            backlog.inHandUnits -= purchase.isInHand ? purchase.quantity : 0;
        }
        shelves.cancelPurchase(purchase);
        recordChange(purchase.store, purchase.quantity);
    }

    void checkRefusedSale(long quantity, JsonNode refusal) {
        if (!hasWrongBalance
                && knowledge.isChainConnected()
                && quantity <= knowledge.getMinBalance()
                && refusal.required("code").asString().equals("insufficient_stock")) {
            addFailure(
                    Outcome.RESERVE_IS_EXACT,
                    "a sale of %d is refused as %s, but %d units are free"
                            .formatted(quantity, refusal.path("cause"), knowledge.getTrueBalance()));
        }
    }

    /** Call this before the transfer of {@code quantity} units is booked. Only those beyond the free units may lack a slice. */
    void checkUncoveredTransfer(long quantity, long uncoveredUnits) {
        if (!hasWrongBalance && uncoveredUnits > Math.max(0, quantity - Math.max(0, knowledge.getMinBalance()))) {
            addFailure(
                    Outcome.NO_CONNECTED_OVERSELL,
                    "%d of %d units are uncovered, but %d are free"
                            .formatted(uncoveredUnits, quantity, knowledge.getTrueBalance()));
        }
    }

    void checkCompensation(JsonNode compensation) {
        int store = compensation.required("store").asInt();
        long quantity = compensation.required("quantity").asLong();
        String action = compensation.required("action").asString();
        appendToTrace("[%s of %d for store %d]".formatted(action, quantity, store));
        long unjustifiedUnits = compensations.addCompensation(store, quantity);
        if (unjustifiedUnits > 0) {
            addFailure(
                    Outcome.COMPENSATION_HAS_OVERRUN,
                    "%d compensated units are no overrun of a cut of store %d".formatted(unjustifiedUnits, store));
        }
        if (action.equals("refund")) {
            // No request states that these customers have stopped waiting.
            knowledge.addUnknownGain(store, shelves.refundCustomers(store, quantity));
        }
    }

    boolean isCompensationPending() {
        return compensations.getCompensatedUnits() < compensations.getRequiredUnits()
                && !failures.containsKey(Outcome.OVERRUN_IS_COMPENSATED);
    }

    /** Call this once the hubs have had the time to merge the last step, and to compensate its overrun. */
    void checkItem(JsonNode item) {
        balance = item.required("on_hand").asLong()
                - item.required("debt").asLong()
                - item.required("shortfall").asLong();
        long minBalance = knowledge.getMinBalance();
        long maxBalance = knowledge.getMaxBalance();
        appendToTrace("| balance %d, free %d".formatted(balance, knowledge.getTrueBalance()));
        if (isCompensationPending()) {
            addFailure(
                    Outcome.OVERRUN_IS_COMPENSATED,
                    "cuts have overrun by at least %d, but %d units are compensated"
                            .formatted(compensations.getRequiredUnits(), compensations.getCompensatedUnits()));
        }
        maxDeficit = Math.max(maxDeficit, minBalance - balance);
        isBalanceWrong = balance < minBalance || balance > maxBalance;
        // Only the first difference counts, because it stays in every later balance.
        if (!hasWrongBalance && isBalanceWrong) {
            hasWrongBalance = true;
            addFailure(
                    classifyWrongBalance(),
                    "the balance is too %s: expected %d to %d"
                            .formatted(balance < minBalance ? "low" : "high", minBalance, maxBalance));
        }
        if (!hasHighBalance && balance > maxBalance) {
            hasHighBalance = true;
            appendToTrace("(too high)");
        }
        hasUndone &= !knowledge.isChainConnected();
    }

    private Outcome classifyWrongBalance() {
        if (hasUndone) {
            return Outcome.UNDO_RESTORES_STATE;
        }
        return hasOrdered || compensations.getCompensatedUnits() > 0
                ? Outcome.RESERVE_IS_EXACT
                : Outcome.GOODS_ARE_BOOKED_ONCE;
    }

    private boolean isBalanceCertain() {
        return knowledge.isChainConnected() && knowledge.getMinBalance() == knowledge.getTrueBalance();
    }

    private void checkConnectedSale(Purchase purchase) {
        long excusedUnits = receiptFindsByStore.values().stream()
                .mapToLong(units -> areFindsPossible ? Math.min(units, Knowledge.FOUND_LIMIT) : 0)
                .sum();
        long excess = purchase.quantity - Math.max(0, knowledge.getMaxBalance() + excusedUnits);
        if (excess <= 0) {
            return;
        }
        long foundUnits = foundUnitsByStore.getOrDefault(purchase.store, 0L);
        long foundLimit = areFindsPossible ? Knowledge.FOUND_LIMIT + realLoss + knowledge.getMistakeError() : 0;
        if (purchase.isInHand && foundUnits + excess <= foundLimit) {
            foundUnitsByStore.put(purchase.store, foundUnits + excess);
            knowledge.permitFinds(excess);
        } else {
            addFailure(
                    Outcome.NO_CONNECTED_OVERSELL,
                    "a sale of %d is accepted, but %d units are free, and at most %d can be on record"
                            .formatted(purchase.quantity, knowledge.getTrueBalance(), knowledge.getMaxBalance()));
        }
    }

    private void recordChange(int store, long quantity) {
        if (knowledge.isConnected(store)) {
            compensations.repayOverruns(quantity);
        } else {
            knowledge.getBacklog(store).netChange += quantity;
        }
    }
}
