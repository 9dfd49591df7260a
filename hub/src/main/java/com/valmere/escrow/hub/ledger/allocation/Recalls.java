package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.WorkCounts;
import com.valmere.escrow.hub.ledger.session.DirectiveQueue;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Asks live stores to shrink their slices. A <em>recall</em> lowers a slice, and a <em>demotion</em> only its exclusive
 * part. The shard's record changes when the store reports the result.
 */
public record Recalls(Sessions sessions, AllocationPolicy policy, LedgerClock clock, WorkCounts workCounts) {
    /** After this timeout, the shard no longer expects a recall to release anything. */
    private static final int TIMEOUT_TICKS = 3;

    private static final int MEAN_VISITS_PER_REVIEW = 64;

    private record Candidate(Session session, long surplus) {}

    /** Returns the store's slice after the recall in flight, at most. */
    static long getExpectedHeld(Escrow escrow, Session session) {
        return Math.min(
                escrow.getHeld(session), getKeptQuantity(session.getDirectives().findRecall(escrow.getKey())));
    }

    public static long getExpectedExclusive(Escrow escrow, Session session) {
        DirectiveQueue directives = session.getDirectives();
        long keptQuantity = Math.min(
                getKeptQuantity(directives.findRecall(escrow.getKey())),
                getKeptQuantity(directives.findDemotion(escrow.getKey())));
        return Math.min(escrow.getExclusive(session), keptQuantity);
    }

    /** Returns whether the store has left a recall or a demotion of the key unanswered for too long. */
    boolean isOverdue(Escrow escrow, Session session) {
        DirectiveQueue directives = session.getDirectives();
        return isOverdue(directives.findRecall(escrow.getKey())) || isOverdue(directives.findDemotion(escrow.getKey()));
    }

    private boolean isOverdue(DirectiveQueue.@Nullable Recall recall) {
        return recall != null && clock.getTickCount() - recall.tick() >= TIMEOUT_TICKS;
    }

    /** See {@link Donors#findDonors}. */
    public List<Session> findDonors(
            Escrow escrow, long exclusiveQuantity, long heldQuantity, Predicate<Session> isPreferred) {
        return new Donors(sessions, clock).findDonors(escrow, exclusiveQuantity, heldQuantity, isPreferred);
    }

    /**
     * Returns whether this command should do a step of a review that visits {@code storeCount} stores. Each of them sends a
     * report that reviews the key again, so a long step runs only in a matching fraction of the commands, and with each tick.
     */
    public boolean isReviewDue(int storeCount) {
        return storeCount <= MEAN_VISITS_PER_REVIEW
                || clock.isTick()
                || Math.floorMod(HashCommon.mix(clock.getLedgerIndex()), storeCount) < MEAN_VISITS_PER_REVIEW;
    }

    /** Has a store release what it holds above {@code keptQuantity}, unless a recall in flight does that. */
    public void recallSlice(Escrow escrow, Session session, long keptQuantity) {
        if (getKeptQuantity(session.getDirectives().findRecall(escrow.getKey())) > keptQuantity) {
            // Without the limit, the store would also release a delivery that the shard has not merged yet.
            OptionalLong maxRelease = escrow instanceof Item
                    ? OptionalLong.of(Math.max(0, getExpectedHeld(escrow, session) - keptQuantity))
                    : OptionalLong.empty();
            session.getDirectives()
                    .addRecall(escrow.getKey(), keptQuantity, maxRelease, OptionalLong.of(session.getMergedPosition()));
            workCounts.add(WorkCounts.Kind.RECALL, 1);
        }
    }

    /** Lowers a store's exclusive part to {@code keptQuantity}. Its own goods and its margin stay in its slice. */
    public void lowerExclusive(Escrow escrow, Session session, long keptQuantity) {
        boolean keepsSlice = session.hasStockRecords()
                && (getOwnGoods(escrow, session) > keptQuantity || escrow.getStandby(session) > 0);
        if (!keepsSlice) {
            recallSlice(escrow, session, keptQuantity);
        } else {
            demoteUnits(escrow, session, keptQuantity);
        }
    }

    void demoteUnits(Escrow escrow, Session session, long keptQuantity) {
        if (getExpectedExclusive(escrow, session) > keptQuantity) {
            session.getDirectives().addDemotion(escrow.getKey(), keptQuantity);
            workCounts.add(WorkCounts.Kind.RECALL, 1);
        }
    }

    /**
     * Returns at least {@code quantity} to the pool, from the holders furthest above their targets first. Each gives at least
     * half of its exclusive part, so that it is asked a logarithmic number of times.
     *
     * @return what the holders could not cover
     */
    public long refillPool(Escrow escrow, List<Session> holders, long quantity) {
        List<Session> candidates = new ArrayList<>(holders);
        candidates.removeIf(holder ->
                escrow.getExclusive(holder) == 0 || holder.getDirectives().hasRecallOrDemotion(escrow.getKey()));
        long remaining = quantity;
        for (Session holder :
                sortBySurplus(candidates, holder -> escrow.getExclusive(holder) - policy.getTarget(escrow, holder))) {
            if (remaining <= 0) {
                break;
            }
            long exclusive = escrow.getExclusive(holder);
            long keptQuantity = Math.clamp(exclusive - remaining, 0, exclusive / 2);
            lowerExclusive(escrow, holder, keptQuantity);
            remaining -= exclusive - keptQuantity;
        }
        return Math.max(0, remaining);
    }

    /** Takes {@code quantity} off the holders' standby parts, margins before own goods. Returns what they could not cover. */
    long recallStandby(Escrow escrow, List<Session> holders, long quantity) {
        long remaining = recallAbove(
                escrow,
                holders,
                quantity,
                holder -> Math.max(getExpectedExclusive(escrow, holder), getOwnGoods(escrow, holder)));
        return recallAbove(escrow, holders, remaining, holder -> getExpectedExclusive(escrow, holder));
    }

    /** Takes {@code quantity} off the holders' slices, standby parts first. Returns what they could not cover. */
    public long recallSlices(Escrow escrow, List<Session> holders, long quantity) {
        return recallAbove(escrow, holders, recallStandby(escrow, holders, quantity), _ -> 0);
    }

    /** Returns the sessions in descending order of {@code surplus}. */
    static List<Session> sortBySurplus(List<Session> sessions, ToLongFunction<Session> surplus) {
        return sessions.stream()
                .map(session -> new Candidate(session, surplus.applyAsLong(session)))
                .sorted(Comparator.comparingLong(Candidate::surplus).reversed())
                .map(Candidate::session)
                .toList();
    }

    private long recallAbove(Escrow escrow, List<Session> holders, long quantity, ToLongFunction<Session> floor) {
        if (quantity <= 0) {
            return 0;
        }
        ToLongFunction<Session> getSurplus = holder -> getExpectedHeld(escrow, holder) - floor.applyAsLong(holder);
        long remaining = quantity;
        for (Session holder : sortBySurplus(holders, getSurplus)) {
            long surplus = getSurplus.applyAsLong(holder);
            if (remaining <= 0 || surplus <= 0) {
                break;
            }
            if (!isOverdue(escrow, holder)) {
                long released = Math.clamp(remaining, Math.ceilDiv(surplus, 2), surplus);
                recallSlice(escrow, holder, getExpectedHeld(escrow, holder) - released);
                remaining -= released;
            }
        }
        return Math.max(0, remaining);
    }

    private static long getOwnGoods(Escrow escrow, Session session) {
        return escrow instanceof Item item ? item.getStock(session) : 0;
    }

    private static long getKeptQuantity(DirectiveQueue.@Nullable Recall recall) {
        return recall == null ? Long.MAX_VALUE : recall.keptQuantity();
    }
}
