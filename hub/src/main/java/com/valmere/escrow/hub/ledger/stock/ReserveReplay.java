package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.StoredDifference;
import com.valmere.escrow.hub.wire.StoredDifferenceOrBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * What counts do to the {@link Reserve}. An undo evaluates each later count twice, as it was merged and as it would have been without
 * the mistake, and carries the difference forward. So the events between the counts need no entry.
 */
final class ReserveReplay {
    /** @param doubtful see {@code ItemSums.getDoubtful} */
    record State(long unlocated, long reserved, long doubtful) {
        static final State ZERO = new State(0, 0, 0);

        State add(State other) {
            return new State(
                    Quantities.add(unlocated, other.unlocated),
                    Quantities.add(reserved, other.reserved),
                    Quantities.add(doubtful, other.doubtful));
        }

        State subtract(State other) {
            return add(new State(-other.unlocated, -other.reserved, -other.doubtful));
        }

        static State readFrom(StoredDifferenceOrBuilder entry) {
            return new State(entry.getUnlocated(), entry.getReserved(), entry.getDoubtful());
        }

        StoredDifference.Builder writeTo(StoredDifference.Builder entry) {
            return entry.setUnlocated(unlocated).setReserved(reserved).setDoubtful(doubtful);
        }

        /** Gives back the provisional losses that have proved to be handovers, because unlocated stock cannot explain the reserve. */
        State releaseProvisionalLosses(long backordered) {
            long released = Math.clamp(reserved - Math.max(0, unlocated) - backordered, 0, Math.max(0, -doubtful));
            return new State(unlocated, reserved - released, doubtful + released);
        }
    }

    /** An entry as it was merged, and with all later revisions. */
    private record Step(StoredDifference merged, StoredDifference.Builder revised) {
        Step(StoredDifference merged) {
            this(merged, merged.toBuilder());
        }

        long countEndedDrawn() {
            return Math.max(0, merged.getCleared() - revised.getCleared());
        }
    }

    private ReserveReplay() {}

    /**
     * Returns the state after {@code count}. A gain is new stock only if nothing else can explain it, and a loss is a handover only if
     * no other goods can have served the customers. Only the found limit and thefts can take the balance above the free units.
     */
    static State applyCount(StoredDifferenceOrBuilder count) {
        State state = applyLoss(applyGain(State.readFrom(count), count), count)
                .releaseProvisionalLosses(count.getBackordered());
        // A provisional loss was no handover of the draws that the seller's own credits have served.
        long served = Math.max(0, count.getCleared() - Math.max(0, count.getGain()));
        long confirmed = Math.clamp(
                -state.doubtful() - Math.max(0, state.reserved()),
                0,
                Math.min(served, Math.max(0, -count.getDoubtful())));
        return new State(state.unlocated(), state.reserved(), state.doubtful() + confirmed);
    }

    private static State applyGain(State state, StoredDifferenceOrBuilder count) {
        long gain = Math.max(0, count.getGain());
        long located = Math.clamp(state.unlocated(), 0, gain);
        long inHand = Math.min(Math.max(0, count.getInHand()), count.getFoundLimit() + located);
        long awaited = Math.clamp(count.getCleared() - inHand, 0, Math.max(0, Math.min(gain, count.getCleared())));
        // The unlocated units that other sellers' gains have located may be these.
        long unlocated = located + Math.max(0, state.doubtful());
        long arrived = Math.min(gain - awaited, unlocated);
        return new State(
                state.unlocated() - located,
                Quantities.add(state.reserved(), awaited + arrived - located),
                Quantities.add(state.doubtful(), located - arrived));
    }

    private static State applyLoss(State state, StoredDifferenceOrBuilder count) {
        long explained = Math.clamp(-state.unlocated(), 0, Math.max(0, count.getLoss()));
        long loss = Math.max(0, count.getLoss()) - explained;
        long drawn = Math.max(0, count.getDrawn());
        // No more units have been handed over than were sold.
        long reserved = Math.max(state.reserved(), -drawn);
        long doubtful = Math.max(state.doubtful(), -drawn - reserved);
        long sold = reserved + drawn - count.getLaterDrawn();
        long possible = Math.clamp(sold + doubtful, 0, loss);
        long certain = Math.clamp(
                sold - Math.clamp(count.getDoubtfulDrawn(), 0, drawn) - Math.max(0, state.unlocated()), 0, possible);
        return new State(state.unlocated() + explained, reserved - certain, doubtful - (possible - certain));
    }

    /**
     * Returns what {@code revision} adds to the state after the command with a given ledger index.
     *
     * @param entries include the ones since its stamp, oldest first
     */
    static LongFunction<State> computeChanges(List<StoredDifference> entries, StoredDifference revision) {
        List<Step> steps = new ArrayList<>(entries.size() + 2);
        for (StoredDifference entry : entries) {
            // An adjustment has no entry of its own, so its revision needs no earlier one.
            long minStamp = entry.getStore() == 0 ? 0 : entries.getFirst().getEarlierStamp() + 1;
            if (!entry.hasRevision()) {
                steps.add(new Step(entry));
            } else if (entry.getStamp() >= Math.min(revision.getStamp(), minStamp)) {
                addRevision(steps, entry);
            }
        }
        NavigableMap<Long, State> oldChanges = replaySteps(steps);
        // The new revision has had no effect yet.
        addRevision(steps, revision);
        // An adjustment follows the counts with earlier stamps, also those that were merged after it.
        long adjusted = revision.getRevision().getAdjusted();
        long adjustmentIndex = adjusted == 0
                ? 0
                : findOrInsertOriginal(steps, revision).merged().getLedgerIndex();
        steps.removeLast();
        NavigableMap<Long, State> newChanges = replaySteps(steps);
        // Units that were released outside the list cannot leave the reserve again.
        long minReserveChange = -steps.stream()
                .filter(step -> !step.merged().hasRevision())
                .mapToLong(step -> Math.max(0, step.revised().getLoss()))
                .reduce(Math.max(0, revision.getReserved()), Quantities::add);
        return index -> {
            if (index < adjustmentIndex) {
                return new State(adjusted, 0, 0);
            }
            State change = newChanges
                    .floorEntry(index)
                    .getValue()
                    .subtract(oldChanges.floorEntry(index).getValue());
            boolean isBounded = index >= revision.getLedgerIndex() && change.reserved() < minReserveChange;
            return isBounded ? new State(change.unlocated(), minReserveChange, change.doubtful()) : change;
        };
    }

    /** Returns how the revised states differ from the merged ones, by ledger index. */
    private static NavigableMap<Long, State> replaySteps(List<Step> steps) {
        State change = State.ZERO;
        NavigableMap<Long, State> changes = new TreeMap<>(Map.of(Long.MIN_VALUE, change));
        for (Step step : steps) {
            if (step.merged().hasRevision()) {
                // The later entries were merged with this revision's effect.
                StoredDifference.Revision revision = step.merged().getRevision();
                change = change.subtract(new State(
                        revision.getUnlocatedChange(), revision.getReserveChange(), revision.getDoubtfulChange()));
            } else {
                State state = State.readFrom(step.revised()).add(change);
                change = applyCount(state.writeTo(step.revised().clone())).subtract(applyCount(step.merged()));
            }
            changes.put(step.merged().getLedgerIndex(), change);
        }
        return changes;
    }

    /** Appends {@code entry}, and applies it to the earlier steps. */
    private static void addRevision(List<Step> steps, StoredDifference entry) {
        steps.add(new Step(entry));
        StoredDifference.Revision revision = entry.getRevision();
        if ((revision.getDrawn() | revision.getDoubtfulDrawn()) != 0) {
            steps.stream()
                    .map(Step::revised)
                    .filter(count -> count.getStore() != entry.getStore()
                            && count.getStamp() >= entry.getStamp()
                            && count.getStamp() < revision.getEndStamp())
                    .forEach(count -> count.setDrawn(Quantities.add(count.getDrawn(), revision.getDrawn()))
                            .setDoubtfulDrawn(Quantities.add(count.getDoubtfulDrawn(), revision.getDoubtfulDrawn())));
            return;
        }
        Step original = findOrInsertOriginal(steps, entry);
        StoredDifference.Builder count = original.revised();
        long oldEndedDrawn = original.countEndedDrawn();
        count.setGain(Quantities.add(count.getGain(), entry.getGain()))
                .setLoss(Quantities.add(count.getLoss(), entry.getLoss()))
                .setCleared(Quantities.add(count.getCleared(), entry.getCleared()))
                .setUnlocated(Quantities.add(count.getUnlocated(), revision.getAdjusted()));
        // The draws that the revision has ended may be those in hand.
        count.setInHand(count.getInHand() + entry.getInHand() + oldEndedDrawn - original.countEndedDrawn())
                .setFoundLimit(Math.max(count.getFoundLimit(), entry.getFoundLimit()));
    }

    /**
     * An adjustment has no entry. A count without a difference has one under the time of its merge, if the item had drawn units.
     * Otherwise it met the state of the next entry.
     */
    private static Step findOrInsertOriginal(List<Step> steps, StoredDifference revision) {
        for (Step step : steps.reversed()) {
            StoredDifference entry = step.merged();
            if (!entry.hasRevision()
                    && entry.getStore() == revision.getStore()
                    && entry.getStamp() == revision.getStamp()) {
                return step;
            }
        }
        int index = IntStream.range(0, steps.size())
                .filter(i -> !steps.get(i).merged().hasRevision()
                        && steps.get(i).merged().getStamp() >= revision.getStamp())
                .findFirst()
                .orElse(steps.size() - 1);
        StoredDifference next = steps.get(index).merged();
        boolean isOriginal =
                !next.hasRevision() && next.getStore() == revision.getStore() && (next.getGain() | next.getLoss()) == 0;
        if (isOriginal) {
            steps.set(
                    index,
                    new Step(
                            next.toBuilder().setStamp(revision.getStamp()).build(),
                            steps.get(index).revised()));
            return steps.get(index);
        }
        StoredDifference.Builder original = State.readFrom(next)
                .writeTo(StoredDifference.newBuilder())
                .setLedgerIndex(index == 0 ? 0 : steps.get(index - 1).merged().getLedgerIndex())
                .setBackordered(Quantities.LIMIT)
                .setDrawn(Quantities.LIMIT / 2)
                .setLaterDrawn(Quantities.LIMIT / 2);
        steps.add(
                index,
                new Step(original.setStore(revision.getStore())
                        .setStamp(revision.getStamp())
                        .build()));
        return steps.get(index);
    }
}
