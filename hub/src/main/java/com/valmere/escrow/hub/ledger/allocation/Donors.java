package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds the live holders among which {@link Recalls} chooses. Of an item in a large chain it takes a sample, whose size follows
 * the quantity that is needed. journal/ledger-scale.md has the measurements.
 */
record Donors(Sessions sessions, LedgerClock clock) {
    /** The best of this many stores is expected to be above 96% of all. */
    private static final int MIN_SAMPLE_SIZE = 24;

    /** A sample has this many times the units that are needed, so that no store has to give all of its own. */
    private static final int SAMPLE_QUANTITY_FACTOR = 4;

    /**
     * Returns live holders that can give {@code exclusiveQuantity} of their exclusive parts and {@code heldQuantity} of their
     * slices, or else all live holders.
     *
     * @param isPreferred selects the holders whose units count towards those quantities
     */
    List<Session> findDonors(Escrow escrow, long exclusiveQuantity, long heldQuantity, Predicate<Session> isPreferred) {
        if (exclusiveQuantity <= 0 && heldQuantity <= 0) {
            return List.of();
        }
        if (!(escrow instanceof Item item)
                || !PassQueue.mayDivide(sessions.getAll().size())
                || item.hasFlag(Escrow.Flag.SATURATED)) {
            return sessions.getLiveHolders(escrow);
        }
        Sample sample = new Sample(item, exclusiveQuantity, heldQuantity, isPreferred);
        sample.unseenHeld = item.getTotalHeld()
                - sessions.getHolderIndex().getPartitionedSlices(item).held();
        if (sample.unseenHeld > 0) {
            int seed = (int) HashCommon.mix(clock.getLedgerIndex() ^ HashCommon.mix(item.getKey()));
            sessions.visitHolders(item, seed & Integer.MAX_VALUE, sample::addHolder);
        }
        return sample.holders;
    }

    private static final class Sample {
        final List<Session> holders = new ArrayList<>();
        final Item item;
        final Predicate<Session> isPreferred;
        long missingExclusive;
        long missingHeld;
        int missingDonorCount = MIN_SAMPLE_SIZE;
        long unseenHeld;

        Sample(Item item, long exclusiveQuantity, long heldQuantity, Predicate<Session> isPreferred) {
            this.item = item;
            this.isPreferred = isPreferred;
            missingExclusive = getSampleQuantity(exclusiveQuantity);
            missingHeld = getSampleQuantity(heldQuantity);
        }

        static long getSampleQuantity(long quantity) {
            return SAMPLE_QUANTITY_FACTOR * Math.clamp(quantity, 0, Quantities.LIMIT / SAMPLE_QUANTITY_FACTOR);
        }

        /** Returns whether the sample needs more holders, and there are any. */
        boolean addHolder(Session holder) {
            if (!holder.isLive()) {
                return true;
            }
            holders.add(holder);
            unseenHeld -= item.getHeld(holder);
            if (isPreferred.test(holder) && !holder.getDirectives().hasRecallOrDemotion(item.getKey())) {
                missingExclusive = Quantities.add(missingExclusive, -item.getExclusive(holder));
                missingHeld = Quantities.add(missingHeld, -item.getHeld(holder));
                missingDonorCount--;
            }
            return (missingExclusive > 0 || missingHeld > 0 || missingDonorCount > 0) && unseenHeld > 0;
        }
    }
}
