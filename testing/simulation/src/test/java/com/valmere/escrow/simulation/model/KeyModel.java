package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;
import static com.valmere.escrow.simulation.model.Promise.P2;
import static com.valmere.escrow.simulation.model.Promise.P5;
import static com.valmere.escrow.simulation.model.Promise.S3;

import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ReclaimPolicy;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.simulation.model.LedgerStep.KeyState;
import com.valmere.escrow.simulation.model.LedgerStep.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Follows one item or account through its shard's commands, and checks the grant rule and the settlement rule. */
final class KeyModel {
    private final Key key;
    private final int storeCount;

    /** By store, from store 1: the whole slices at the end of the cuts that are merged but not yet settled. */
    private final long[] unsettledSlices;

    private final Set<List<Long>> compensatedEpochs = new HashSet<>();
    private LedgerStep step;
    private KeyState state = KeyState.ABSENT;
    private long maxBalance;

    /** The compensated part of the negative balance. For an account, the total of its compensations. */
    private long debt;

    /** The highest debt at the time of a count's gain. A correction restores the debt to at most this value. */
    private long maxDebtBeforeGain;

    /** The sum of those gains, each limited to the debt at its time. A correction restores at most this quantity. */
    private long countRepaidDebt;

    /** The highest balance since the last compensation, less later removals. */
    private long peakSurplus;

    /** The debt that corrections may have restored since the item last had no deficit. At least {@link #maxSummedDebt}. */
    private long maxRestoredDebt;

    /** The part of that debt which {@link #peakSurplus} cannot have repaid, plus later compensations. */
    private long maxSummedDebt;

    /** The store and epoch of each of those corrections, and of each store with a later backlog. Each allows one more overrun. */
    private final List<List<Long>> correctionEpochs = new ArrayList<>();

    /** The units that counts and stock rows have added to the balance, less the overruns that corrections have revealed. */
    private long countGain;

    /** The part of settled cuts' slices that would have been an overrun without {@link #countGain}. */
    private long hiddenOverrun;

    /** What corrections have taken from {@link #hiddenOverrun} since the item last had no deficit. */
    private long revealedOverrun;

    KeyModel(Key key, int storeCount) {
        this.key = key;
        this.storeCount = storeCount;
        this.unsettledSlices = new long[storeCount];
    }

    KeyState getState() {
        return state;
    }

    long getMaxBalance() {
        return maxBalance;
    }

    /**
     * Returns P2's bound for an item: what is compensated, and the slices of stores whose cut is not yet settled. A store
     * may notice its cut before the shard does, and its standby part is then at stake too.
     */
    long getMaxOversell(History history) {
        long bound = getMaxDebt() + Arrays.stream(unsettledSlices).sum();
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

    /** Returns the part of the negative balance, beyond the debt, that a correction attributes to the slices of settled cuts. */
    long getRevealedOverrun() {
        return Math.clamp(-state.balance() - getMaxDebt(), 0, revealedOverrun);
    }

    /**
     * @param maxCorrectedShortfall how far below 0 a correction may take the balance in {@code newStep}; 0 if there is none
     * @param hasLaterBacklog whether a store has a backlog debit that was merged between a count and that correction
     */
    void checkStep(
            LedgerStep newStep,
            List<Compensation> newCompensations,
            long maxCorrectedShortfall,
            IntPredicate hasLaterBacklog) {
        LedgerStep previousStep = Objects.requireNonNullElse(step, newStep);
        KeyState previous = state;
        step = newStep;
        state = step.getState(key);
        maxBalance = Math.max(maxBalance, state.balance());
        long previousRepaidDebt = countRepaidDebt;
        if (key.kind() == Key.Kind.ITEM) {
            recordRepayment(previous, previousRepaidDebt);
            applyCounts(previous, maxCorrectedShortfall, hasLaterBacklog);
        }
        for (Compensation compensation : newCompensations) {
            debt += compensation.getQuantity();
            peakSurplus = 0;
            if (maxSummedDebt > 0) {
                maxSummedDebt += compensation.getQuantity();
                maxRestoredDebt = Math.max(maxRestoredDebt, maxSummedDebt);
            }
            long compensated = key.kind() == Key.Kind.ITEM ? debt : compensation.getQuantity();
            P5.check(
                    compensated <= getReleasedGain() - state.balance(),
                    "%s has %d compensated at %s",
                    key,
                    compensated,
                    state);
            List<Long> epoch = List.of((long) compensation.getStore(), compensation.getEpoch());
            boolean isAllowed = compensatedEpochs.add(epoch) || correctionEpochs.remove(epoch);
            P5.check(isAllowed || key.kind() != Key.Kind.ITEM, "%s has a second compensation: %s", key, compensation);
        }
        if (key.kind() == Key.Kind.ITEM && getReleasedGain() > 0) {
            // The gain also repays the compensations of this step.
            recordRepayment(previous, previousRepaidDebt);
        }
        if (!step.hasOpenClaims()) {
            debt = getMaxDebt();
        }
        P5.check(-state.balance() <= debt || step.hasOpenClaims(), "%s has an overrun without a claim: %s", key, state);
        if (key.kind() == Key.Kind.ITEM) {
            checkSums(key, step);
            checkGrantRule(previous, Math.max(getOversellLimit(previousStep), getOversellLimit(step)));
            checkSettlement(previousStep);
            peakSurplus = Math.max(0, Math.max(peakSurplus - sumRemovals(List.of()), state.balance()));
        }
    }

    /** Sets {@link #countRepaidDebt} to {@code previousRepaidDebt} plus the debt that this step's gains can repay. */
    private void recordRepayment(KeyState previous, long previousRepaidDebt) {
        long gain = Math.max(0, state.imported() - previous.imported())
                + step.listCountAdjustments(key).stream()
                        .mapToLong(count -> Math.max(0, count.getQuantity()))
                        .sum();
        if (gain > 0) {
            maxDebtBeforeGain = Math.max(maxDebtBeforeGain, debt);
            countRepaidDebt = previousRepaidDebt + Math.min(debt, gain);
        }
    }

    private void applyCounts(KeyState previous, long maxCorrectedShortfall, IntPredicate hasLaterBacklog) {
        List<Adjustment> counts = step.listCountAdjustments(key);
        countGain += step.stockRows().isEmpty() ? 0 : state.imported() - previous.imported();
        // A decrease that stops at the restored debt leaves its remainder unlocated.
        long decrease = sumRemovals(List.of()) + Math.max(0, state.unlocated() - previous.unlocated());
        long maxUnrepaidDebt = Math.max(debt, maxSummedDebt) + Math.max(0, decrease - peakSurplus);
        for (Adjustment count : counts) {
            countGain += Math.max(0, count.getQuantity());
            if (count.getQuantity() < 0 && state.balance() < 0 && maxCorrectedShortfall > 0) {
                long restoredDebt =
                        Math.min(maxCorrectedShortfall, Math.min(maxDebtBeforeGain, debt + countRepaidDebt));
                maxRestoredDebt = Math.max(maxRestoredDebt, restoredDebt);
                maxSummedDebt = Math.max(maxSummedDebt, Math.min(restoredDebt, maxUnrepaidDebt));
                long revealed = Math.min(Math.min(hiddenOverrun, -count.getQuantity()), maxCorrectedShortfall);
                countGain -= revealed;
                hiddenOverrun -= revealed;
                revealedOverrun += revealed;
                step.sessions().stream()
                        .filter(session ->
                                session.getStore() == count.getStore() || hasLaterBacklog.test(session.getStore()))
                        .forEach(session ->
                                correctionEpochs.add(List.of((long) session.getStore(), session.getEpoch())));
            }
        }
    }

    /** Returns what counts added after the step's last compensation: the units that they withheld beyond it. */
    private long getReleasedGain() {
        return step.feedEntries().reversed().stream()
                .takeWhile(entry -> !entry.hasCompensation()
                        || !LedgerStep.getKey(entry.getCompensation()).equals(key))
                .map(FeedEntry::getAdjustment)
                .filter(step.listCountAdjustments(key)::contains)
                .mapToLong(adjustment -> Math.max(0, adjustment.getQuantity()))
                .sum();
    }

    private long getMaxDebt() {
        return Math.max(debt, Math.min(maxRestoredDebt, -state.balance()));
    }

    /** The checks of an item that need no earlier step. */
    static void checkSums(Key key, LedgerStep step) {
        KeyState state = step.getState(key);
        S3.check(
                state.slices().stream().mapToLong(Slice::held).sum() == state.held()
                        && step.sessions().stream()
                                .allMatch(session -> isValidSlice(state.getSlice(session.getStore()), session)),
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
     * A grant and a cancelled find keep both invariants. Only a removal, which states a fact, may leave the slices further
     * above the balance than {@code oversellLimit}.
     */
    private void checkGrantRule(KeyState previous, long oversellLimit) {
        List<Adjustment> cancelledFinds = step.listCancelledFinds(key).stream()
                .filter(adjustment -> adjustment.getQuantity() < 0)
                .toList();
        boolean hasExclusiveGrant = IntStream.rangeClosed(1, storeCount)
                .anyMatch(store -> state.getSlice(store).exclusive()
                        > previous.getSlice(store).exclusive());
        P2.check(
                (!hasExclusiveGrant && cancelledFinds.isEmpty()) || step.sumLiveExclusive(key) <= state.balance(),
                "the exclusive parts of %s exceed its balance: %s became %s",
                key,
                previous,
                state);
        long removed = sumRemovals(cancelledFinds);
        P2.check(
                state.held() - state.balance()
                        <= Math.max(oversellLimit, previous.held() - previous.balance()) + removed,
                "%s exceeds its oversell limit: %s became %s",
                key,
                previous,
                state);
    }

    private long sumRemovals(List<Adjustment> excludedAdjustments) {
        return step.feedEntries().stream()
                .map(FeedEntry::getAdjustment)
                .filter(adjustment ->
                        adjustment.getSku().equals(key.name()) && !excludedAdjustments.contains(adjustment))
                .mapToLong(adjustment -> Math.max(0, -adjustment.getQuantity()))
                .sum();
    }

    /** A promotion in flight counts in full, even if the store has meanwhile released those standby units. */
    private static boolean isValidSlice(Slice slice, SessionView session) {
        return slice.held() >= 0
                && slice.exclusive() >= 0
                && (slice.exclusive() <= slice.held() || session.getAppliedDirective() < session.getLastDirective());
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
        if (step.sumLiveExclusive(key) > Math.max(0, state.balance()) || -state.balance() > debt) {
            P5.check(step.hasOpenClaims(), "%s is in deficit without a claim: %s, debt %d", key, state, debt);
        } else {
            debt = Math.min(debt, Math.max(0, -state.balance()));
            if (debt >= maxDebtBeforeGain) {
                // All of it is debt again.
                maxDebtBeforeGain = 0;
                countRepaidDebt = 0;
            }
            maxRestoredDebt = 0;
            maxSummedDebt = 0;
            correctionEpochs.clear();
            long settledSlices = Arrays.stream(unsettledSlices).sum() + revealedOverrun;
            hiddenOverrun =
                    Math.min(countGain, hiddenOverrun + Math.clamp(countGain - state.balance(), 0, settledSlices));
            revealedOverrun = 0;
            Arrays.fill(unsettledSlices, 0);
        }
    }
}
