package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;
import static com.valmere.escrow.simulation.model.Promise.P2;
import static com.valmere.escrow.simulation.model.Promise.P5;
import static com.valmere.escrow.simulation.model.Promise.S3;

import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.ReclaimPolicy;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.simulation.model.LedgerStep.KeyState;
import com.valmere.escrow.simulation.model.LedgerStep.Slice;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Follows one item or account through its shard's commands, and checks the grant rule and the settlement rule. */
final class KeyModel {
    private final Key key;
    private final int storeCount;
    private final History history;

    /** By store, from store 1: the whole slices at the end of the cuts that are merged but not yet settled. */
    private final long[] unsettledSlices;

    private final Set<List<Long>> compensatedEpochs = new HashSet<>();
    private LedgerStep step;
    private KeyState state = KeyState.ABSENT;
    private long maxBalance;

    /** The last step without a deficit. */
    private LedgerStep settledStep = LedgerStep.INITIAL;
    /** The units that counts, finds and adjustments have removed since {@link #settledStep}. */
    private long unsettledRemovals;
    /** Bounds of the compensated part of the negative balance. For an account, the total of its compensations. */
    private long minDebt;

    private long maxDebt;
    private long compensatedTotal;

    /** The highest {@code found_limit} since {@link #settledStep}. */
    private long maxFoundLimit;
    /** Bounds how far the earlier steps' removals and shortfalls have raised the item's found limit. */
    private long maxExtraFoundLimit;

    KeyModel(Key key, int storeCount, History history) {
        this.key = key;
        this.storeCount = storeCount;
        this.history = history;
        this.unsettledSlices = new long[storeCount];
    }

    KeyState getState() {
        return state;
    }

    long getMaxBalance() {
        return maxBalance;
    }

    /**
     * Returns P2's bound for an item: what was missing when it was last settled, what was removed since, and the slices of
     * stores whose cut is not yet settled. A store may notice its cut before the shard does, and its standby part is then at stake too.
     */
    long getMaxOversell() {
        long bound = Math.max(0, -settledStep.getState(key).balance())
                + sumUnsettledRemovals()
                + sumUnsettledTransfers()
                + Arrays.stream(unsettledSlices).sum();
        for (int store = 1; store <= storeCount; store++) {
            Slice slice = state.getSlice(store);
            if (step.isPartitioned(store)) {
                bound += slice.held();
            } else if (history
                    .getAccepted(store)
                    .tailMap(step.getSession(store).getMergedPosition(), false)
                    .values()
                    .stream()
                    .anyMatch(TillOperation::isPartitioned)) {
                bound += slice.held() - slice.exclusive();
            }
        }
        return bound;
    }

    void checkStep(LedgerStep newStep, List<Compensation> newCompensations) {
        LedgerStep previousStep = Objects.requireNonNullElse(step, newStep);
        KeyState previous = state;
        step = newStep;
        state = step.getState(key);
        maxBalance = Math.max(maxBalance, state.balance());
        if (key.kind() == Key.Kind.ITEM) {
            long removed = sumAdjustments(-1) + sumMergedDeliveryVoids(previousStep);
            unsettledRemovals += sumAdjustments(-1);
            checkSums(key, step, false);
            long transferred = sumUncoveredTransfers(operation -> operation.mayBeUnmerged(previousStep)
                    && (!operation.hasOutcome() || !operation.mayBeUnmerged(step)));
            checkGrantRule(
                    previous, Math.max(getOversellLimit(previousStep), getOversellLimit(step)), removed + transferred);
            maxFoundLimit = Math.max(maxFoundLimit, step.settings().getFoundLimit());
            maxExtraFoundLimit += removed;
            checkItemCompensations(previous, newCompensations, removed);
            maxExtraFoundLimit += Math.max(0, state.shortfall() - previous.shortfall());
            checkSettlement(previousStep);
        } else {
            for (Compensation compensation : newCompensations) {
                maxDebt += compensation.getQuantity();
                P5.check(compensation.getQuantity() <= -state.balance(), "%s has %s at %s", key, compensation, state);
            }
            P5.check(
                    -state.balance() <= maxDebt || step.hasOpenClaims(),
                    "%s has an overrun without a claim: %s",
                    key,
                    state);
        }
    }

    /** Only a removal can restore a repaid debt, or reveal a second overrun of one epoch. A shortfall needs a removal or a write-off. */
    private void checkItemCompensations(KeyState previous, List<Compensation> newCompensations, long removed) {
        long missing = Math.max(0, -state.balance());
        long gain = sumAdjustments(1) + state.imported() - previous.imported();
        minDebt = Math.clamp(minDebt - gain, 0, Math.max(0, missing - state.shortfall()));
        maxDebt = Math.min(maxDebt + removed, compensatedTotal);
        for (Compensation compensation : newCompensations) {
            minDebt += compensation.getQuantity();
            maxDebt += compensation.getQuantity();
            compensatedTotal += compensation.getQuantity();
            P5.check(
                    compensatedEpochs.add(List.of((long) compensation.getStore(), compensation.getEpoch()))
                            || mayFollowUndo(compensation),
                    "%s has a second compensation: %s",
                    key,
                    compensation);
        }
        // A refund releases the units that the count of its backlog has reserved.
        if (newCompensations.stream()
                .anyMatch(compensation -> compensation.getAction() == Compensation.Action.ACTION_REFUND)) {
            minDebt -= Math.clamp(minDebt + state.shortfall() - missing, 0, sumAdjustments(1));
        }
        P5.check(
                state.shortfall() >= 0 && minDebt + state.shortfall() <= missing,
                "%s has %d compensated at %s",
                key,
                minDebt,
                state);
        long newShortfall = state.shortfall() - settledStep.getState(key).shortfall();
        P5.check(
                newShortfall <= 0
                        || newShortfall
                                <= sumUnsettledRemovals()
                                        + sumUnsettledWriteOffs()
                                        + sumUnsettledTransfers()
                                        + sumFindsBesideCounts()
                                        + sumUnsettledSalesInHand(),
                "the shortfall of %s exceeds what was removed: %s",
                key,
                state);
    }

    /** Returns the counts that may have been merged since {@code previousStep}. */
    private List<TillOperation> listMergedCounts(LedgerStep previousStep) {
        return history.findOperations(operation -> operation.type == TillOperation.OperationKind.COUNT
                && operation.getLines().stream().anyMatch(line -> line.sku().equals(key.name()))
                && operation.mayBeUnmerged(previousStep)
                && (!operation.hasOutcome() || !operation.mayBeUnmerged(step)));
    }

    /** An undo reveals at most the units that it removes. If its compensation came first, the second is that of the epoch's own backlog. */
    private boolean mayFollowUndo(Compensation compensation) {
        List<TillOperation> counts = listMergedCounts(settledStep);
        if (counts.stream().anyMatch(count -> !count.hasOutcome())) {
            return true;
        }
        // A lower correction removes units from the past, even if the next count absorbs its change.
        long undone = sumUnsettledRemovals()
                + counts.stream()
                        .flatMap(count -> count.response.path("lines").valueStream())
                        .filter(line -> line.required("sku").asString().equals(key.name()) && line.has("corrects"))
                        .mapToLong(
                                line -> Math.max(0, -line.required("difference").asLong()))
                        .sum();
        boolean isBacklogUnsettled =
                settledStep.getSession(compensation.getStore()).getEpoch() < compensation.getEpoch();
        return compensation.getQuantity() <= undone || (undone > 0 && isBacklogUnsettled);
    }

    /** One feed entry nets a store's cancelled finds against the gain of its count, so it does not show them as a removal. */
    private long sumFindsBesideCounts() {
        List<TillOperation> counts = listMergedCounts(settledStep);
        // A final find lowers no balance, unless an undo makes the record cover it.
        boolean mayCoverFinalFinds =
                counts.stream().anyMatch(count -> !count.hasOutcome() || count.response.findValue("corrects") != null)
                        || !history.findOperations(operation -> mayVoidDeliveryAfter(operation, settledStep))
                                .isEmpty();
        return counts.stream()
                .map(count -> count.store)
                .distinct()
                .flatMap(store -> history.getAccepted(store).values().stream())
                .filter(sale -> sale.mayBeUnmerged(settledStep) && !sale.mayBeUnmerged(step))
                .mapToLong(sale ->
                        mayCoverFinalFinds ? sale.getFoundQuantity(key) : history.getBookedFoundQuantity(sale, key))
                .sum();
    }

    private long sumUnsettledRemovals() {
        return unsettledRemovals
                + history.sumChanges(key, operation -> mayVoidDeliveryAfter(operation, settledStep), -1);
    }

    /** Sums the units beyond the balance of the transfers that match {@code filter}. */
    private long sumUncoveredTransfers(Predicate<TillOperation> filter) {
        return history.getOperations().stream()
                .filter(operation -> operation.type == TillOperation.OperationKind.WRITE_OFF && filter.test(operation))
                .mapToLong(operation -> operation.getMaxUncoveredQuantity(key))
                .sum();
    }

    private long sumUnsettledTransfers() {
        return sumUncoveredTransfers(operation -> operation.mayBeUnmerged(settledStep));
    }

    private long sumUnsettledWriteOffs() {
        return sumUnsettledBacklogDebits(operation -> operation.type == TillOperation.OperationKind.WRITE_OFF);
    }

    /** Such units can be beyond the record, and then need no compensation, up to the found limit in each backlog. */
    private long sumUnsettledSalesInHand() {
        long total = 0;
        for (SessionView session : step.sessions()) {
            long backlogCount = session.getEpoch()
                    - settledStep.getSession(session.getStore()).getEpoch();
            long units = sumUnsettledBacklogDebits(
                    operation -> operation.store == session.getStore() && operation.body.containsKey("goods_in_hand"));
            total += Math.min(units, Math.min(units, backlogCount) * (maxFoundLimit + maxExtraFoundLimit));
        }
        return total;
    }

    /** Only a store that has had a backlog since {@link #settledStep} can debit units that the chain lacks. */
    private long sumUnsettledBacklogDebits(Predicate<TillOperation> filter) {
        return history.sumChanges(
                key,
                operation -> filter.test(operation)
                        && operation.mayBeUnmerged(settledStep)
                        && step.getSession(operation.store).getEpoch()
                                != settledStep.getSession(operation.store).getEpoch(),
                -1);
    }

    /** Counts an unanswered void in every step, because it may be merged before its till has the answer. */
    private long sumMergedDeliveryVoids(LedgerStep previousStep) {
        return history.sumChanges(
                key,
                operation -> mayVoidDeliveryAfter(operation, previousStep)
                        && (!operation.hasOutcome() || !mayVoidDeliveryAfter(operation, step)),
                -1);
    }

    private static boolean mayVoidDeliveryAfter(TillOperation operation, LedgerStep step) {
        return (operation.undoesMovement() || operation.rebooked != null) && operation.mayBeUnmerged(step);
    }

    /** Sums the magnitudes of the step's adjustments that have {@code sign}. */
    private long sumAdjustments(int sign) {
        return step.listAdjustments(key).stream()
                .mapToLong(adjustment -> Math.max(0, sign * adjustment.getQuantity()))
                .sum();
    }

    /**
     * The checks of an item that need no earlier step.
     *
     * @param mayHaveReset whether a partitioned store's slices may come from a reset, and so include promotions of unmerged credits
     */
    static void checkSums(Key key, LedgerStep step, boolean mayHaveReset) {
        KeyState state = step.getState(key);
        S3.check(
                state.slices().stream().mapToLong(Slice::held).sum() == state.held()
                        && step.sessions().stream()
                                .allMatch(session -> isValidSlice(
                                        state.getSlice(session.getStore()),
                                        session,
                                        mayHaveReset && step.isPartitioned(session.getStore()))),
                "%s has inconsistent slices: %s",
                key,
                state);
        long located = state.slices().stream()
                .map(Slice::stock)
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue)
                .sum();
        P1.check(
                state.balance() == state.unlocated() + located,
                "the stock records of %s do not add up: %s",
                key,
                state);
    }

    /**
     * A grant keeps both invariants. Only a removal, which states a fact, may leave the slices further above the balance than
     * {@code oversellLimit}.
     */
    private void checkGrantRule(KeyState previous, long oversellLimit, long removed) {
        boolean hasExclusiveGrant = IntStream.rangeClosed(1, storeCount)
                .anyMatch(store -> state.getSlice(store).exclusive()
                        > previous.getSlice(store).exclusive());
        P2.check(
                !hasExclusiveGrant || step.sumLiveExclusive(key) <= state.balance(),
                "the exclusive parts of %s exceed its balance: %s became %s",
                key,
                previous,
                state);
        P2.check(
                state.held() - state.balance()
                        <= Math.max(oversellLimit, previous.held() - previous.balance()) + removed,
                "%s exceeds its oversell limit: %s became %s",
                key,
                previous,
                state);
    }

    /** A promotion in flight counts in full, even if the store has meanwhile released those standby units. */
    private static boolean isValidSlice(Slice slice, SessionView session, boolean hasReset) {
        return slice.held() >= 0
                && slice.exclusive() >= 0
                && (slice.exclusive() <= slice.held()
                        || hasReset
                        || session.getAppliedDirective() < session.getLastDirective());
    }

    private long getOversellLimit(LedgerStep limitStep) {
        return limitStep.settings().getReclaimPolicy() == ReclaimPolicy.RECLAIM_POLICY_NONE
                ? 0
                : limitStep.getState(key).oversellLimit();
    }

    private void checkSettlement(LedgerStep previousStep) {
        for (int store = 1; store <= storeCount; store++) {
            if (step.getSession(store).getEpoch()
                    != previousStep.getSession(store).getEpoch()) {
                unsettledSlices[store - 1] +=
                        previousStep.getState(key).getSlice(store).held();
            }
        }
        long debt = Math.max(0, -state.balance()) - state.shortfall();
        boolean exceedsBalance = step.sumLiveExclusive(key) > Math.max(0, state.balance());
        P5.check(
                step.hasOpenClaims() || (!exceedsBalance && debt <= maxDebt),
                "%s is in deficit without a claim: %s, debt %d",
                key,
                state,
                maxDebt);
        if (!exceedsBalance && (debt <= minDebt || !step.hasOpenClaims())) {
            minDebt = debt;
            maxDebt = debt;
            settledStep = step;
            unsettledRemovals = 0;
            maxFoundLimit = step.settings().getFoundLimit();
            Arrays.fill(unsettledSlices, 0);
        }
    }
}
