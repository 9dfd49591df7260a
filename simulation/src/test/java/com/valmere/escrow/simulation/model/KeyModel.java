package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P2;
import static com.valmere.escrow.simulation.model.Promise.P5;
import static com.valmere.escrow.simulation.model.Promise.S3;

import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.simulation.model.LedgerStep.KeyState;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Follows one item or account through its shard's commands, and checks the grant rule and the settlement rule. */
final class KeyModel {
    private final Key key;
    private final long[] slicesAtCut;
    private final long[] partitionedSlices;
    private final Set<List<Long>> compensatedEpochs = new HashSet<>();
    private KeyState state = new KeyState(0, 0, 0, List.of(), 0, true);
    private long maxBalance;

    /** The compensated part of the negative balance. For an account, the total of its compensations. */
    private long debt;

    KeyModel(Key key, int storeCount) {
        this.key = key;
        this.slicesAtCut = new long[storeCount];
        this.partitionedSlices = new long[storeCount];
    }

    KeyState getState() {
        return state;
    }

    long getMaxBalance() {
        return maxBalance;
    }

    /** Returns P2's bound for an item: what is compensated, and the slices of stores whose cut is not yet settled. */
    long getMaxOversell() {
        return debt + Arrays.stream(slicesAtCut).sum();
    }

    void checkStep(LedgerStep step, List<Compensation> newCompensations) {
        KeyState previous = state;
        state = step.keys().get(key);
        maxBalance = Math.max(maxBalance, state.balance());
        for (Compensation compensation : newCompensations) {
            debt += compensation.getQuantity();
            long compensated = key.kind() == Key.Kind.ITEM ? debt : compensation.getQuantity();
            P5.check(compensated <= -state.balance(), "%s has %d compensated at %s", key, compensated, state);
            boolean isFirst = compensatedEpochs.add(List.of((long) compensation.getStore(), compensation.getEpoch()));
            P5.check(isFirst || key.kind() != Key.Kind.ITEM, "%s has a second compensation: %s", key, compensation);
        }
        P5.check(-state.balance() <= debt || step.hasOpenClaims(), "%s has an overrun without a claim: %s", key, state);
        if (key.kind() == Key.Kind.ITEM) {
            checkOvercommitment(previous);
            checkSlices(step);
        }
    }

    /** Slices may come to exceed the balance only by a reclaim within the limit, or by a negative adjustment. */
    private void checkOvercommitment(KeyState previous) {
        long removed = Math.max(0, previous.hubCredits() - state.hubCredits());
        long limit = Math.max(previous.oversellLimit(), state.oversellLimit());
        P2.check(
                state.held() - state.balance() <= Math.max(limit, previous.held() - previous.balance()) + removed,
                "%s exceeds its oversell limit: %s became %s",
                key,
                previous,
                state);
        S3.check(
                state.slices().stream().mapToLong(Long::longValue).sum() == state.held()
                        && state.slices().stream().allMatch(slice -> slice >= 0),
                "%s has inconsistent slices: %s",
                key,
                state);
    }

    private void checkSlices(LedgerStep step) {
        long liveHeld = 0;
        for (SessionView session : step.sessions()) {
            int index = session.getStore() - 1;
            long held = state.slices().get(index);
            long partitionedHeld = session.getMode() == SessionMode.SESSION_MODE_PARTITIONED ? held : 0;
            slicesAtCut[index] += Math.max(0, partitionedHeld - partitionedSlices[index]);
            partitionedSlices[index] = partitionedHeld;
            liveHeld += held - partitionedHeld;
        }
        if (liveHeld > Math.max(0, state.balance()) || -state.balance() > debt) {
            P5.check(step.hasOpenClaims(), "%s is in deficit without a claim: %s, debt %d", key, state, debt);
            return;
        }
        debt = Math.min(debt, Math.max(0, -state.balance()));
        for (SessionView session : step.sessions()) {
            if (session.getMode() == SessionMode.SESSION_MODE_CONNECTED) {
                slicesAtCut[session.getStore() - 1] = 0;
            }
        }
    }
}
