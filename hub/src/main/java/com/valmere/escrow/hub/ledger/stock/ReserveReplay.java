package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.StoredDifference;
import com.valmere.escrow.hub.wire.StoredDifferenceOrBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What counts do to the {@link Reserve}. An undo evaluates each later count twice, as it was merged and as it would have been without
 * the mistake, and carries the difference forward. So the events between the counts need no entry.
 */
final class ReserveReplay {
    record State(long unlocated, long reserved) {}

    /** An entry as it was merged, and with all later revisions. */
    private record Step(StoredDifference merged, StoredDifference.Builder revised) {
        Step(StoredDifference merged) {
            this(merged, merged.toBuilder());
        }
    }

    private ReserveReplay() {}

    /**
     * Returns the state after {@code count}.
     *
     * @param compensated the item's compensated units, whose customers have been told to wait
     */
    static State applyCount(StoredDifferenceOrBuilder count, long compensated) {
        long gain = Math.max(0, count.getGain());
        long loss = Math.max(0, count.getLoss());
        long located = Math.clamp(count.getUnlocated(), 0, gain);
        long explained = Math.clamp(-count.getUnlocated(), 0, loss);
        long unlocated = count.getUnlocated() - located + explained;
        long cleared = Math.clamp(count.getCleared(), 0, gain);
        long promised = Math.max(0, cleared - count.getInHand());
        // Unrecorded goods on the shelf show that as many customers have been served.
        long awaited = Math.max(promised - (gain - cleared), Math.min(promised, compensated));
        long drawn = Math.max(0, count.getDrawn());
        long reserved = Math.max(-drawn, Quantities.add(count.getReserved(), Math.max(0, awaited - located)));
        long sold = reserved + Math.max(0, drawn - Math.max(0, unlocated)) - count.getLaterDrawn();
        return new State(unlocated, reserved - Math.clamp(sold, 0, loss - explained));
    }

    /** Returns what {@code revision} adds to the reserve after {@code entries}, which include the ones since its stamp, oldest first. */
    static long computeChange(List<StoredDifference> entries, StoredDifference revision, long compensated) {
        List<Step> steps = new ArrayList<>(entries.size() + 2);
        for (StoredDifference entry : entries) {
            if (!entry.hasRevision()) {
                steps.add(new Step(entry));
            } else if (entry.getStamp() >= revision.getStamp()
                    || entry.getStamp() > entries.getFirst().getEarlierStamp()) {
                addRevision(steps, entry);
            }
        }
        addRevision(steps, revision);
        long unlocatedChange = 0;
        long reserveChange = 0;
        for (Step step : steps) {
            if (step.merged().hasRevision()) {
                // The later entries were merged with this revision's effect.
                unlocatedChange -= step.merged().getRevision().getUnlocatedChange();
                reserveChange -= step.merged().getRevision().getReserveChange();
            } else {
                StoredDifference.Builder revised = step.revised();
                revised.setUnlocated(Quantities.add(revised.getUnlocated(), unlocatedChange))
                        .setReserved(Quantities.add(revised.getReserved(), reserveChange));
                State before = applyCount(step.merged(), compensated);
                State after = applyCount(revised, compensated);
                unlocatedChange = after.unlocated() - before.unlocated();
                reserveChange = after.reserved() - before.reserved();
            }
        }
        // Units that were released outside the list cannot leave the reserve again.
        long loss = steps.stream()
                .filter(step -> !step.merged().hasRevision())
                .mapToLong(step -> Math.max(0, step.revised().getLoss()))
                .reduce(0, Quantities::add);
        return Math.max(reserveChange, -Math.max(0, revision.getReserved()) - loss);
    }

    /** Appends {@code entry}, and applies it to the earlier steps. */
    private static void addRevision(List<Step> steps, StoredDifference entry) {
        steps.add(new Step(entry));
        StoredDifference.Revision revision = entry.getRevision();
        if (revision.getDrawn() != 0) {
            steps.stream()
                    .map(Step::revised)
                    .filter(count -> count.getStore() != entry.getStore()
                            && count.getStamp() >= entry.getStamp()
                            && count.getStamp() < revision.getEndStamp())
                    .forEach(count -> count.setDrawn(Quantities.add(count.getDrawn(), revision.getDrawn())));
            return;
        }
        StoredDifference.Builder count = findOrInsertOriginal(steps, entry).revised();
        count.setGain(Quantities.add(count.getGain(), entry.getGain()))
                .setLoss(Quantities.add(count.getLoss(), entry.getLoss()))
                .setCleared(Quantities.add(count.getCleared(), entry.getCleared()))
                .setUnlocated(Quantities.add(count.getUnlocated(), revision.getAdjusted()));
    }

    /**
     * An adjustment has no entry. A count without a difference has one under the time of its merge, if the item had drawn units.
     * Otherwise it met only the unlocated stock of the next entry.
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
        StoredDifference.Builder original = isOriginal
                ? next.toBuilder()
                : StoredDifference.newBuilder()
                        .setUnlocated(next.getUnlocated())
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
