package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Moves units between a key's pool and its slices, under the grant rule: a grant keeps both
 * {@code live slices <= balance} and {@code all slices - balance <= oversell_limit}.
 *
 * <p>A grant from the pool meets both at once. A reclaim meets them by staying within {@link Supply#reclaimable}.
 */
final class Grants {
    /** After this, others stop counting on a recall. */
    private static final int RECALL_TIMEOUT_TICKS = 3;

    private record Candidate(Session session, long surplus) {}

    private final Sessions sessions;
    private final AllocationPolicy policy;
    private final LedgerClock clock;
    private final Settings settings;
    private final WorkCounts workCounts;

    Grants(Sessions sessions, AllocationPolicy policy, LedgerClock clock, Settings settings, WorkCounts workCounts) {
        this.sessions = sessions;
        this.policy = policy;
        this.clock = clock;
        this.settings = settings;
        this.workCounts = workCounts;
    }

    Supply getSupply(Escrow escrow) {
        List<Session> liveHolders = new ArrayList<>();
        long partitionedHeld = 0;
        long reclaimable = 0;
        long unresponsiveHeld = 0;
        long expectedRelease = 0;
        for (Session holder : sessions.getHolders(escrow)) {
            long held = escrow.getHeld(holder);
            if (!holder.isLive()) {
                partitionedHeld = Quantities.add(partitionedHeld, held);
                if (holder.isReclaimable()) {
                    reclaimable = Quantities.add(
                            reclaimable, policy.getReclaimable(escrow, holder, settings.getReclaimPolicy()));
                }
                continue;
            }
            liveHolders.add(holder);
            DirectiveQueue.Recall recall = holder.getDirectives().findRecall(escrow.getKey());
            if (recall != null && clock.getTickCount() - recall.tick() >= RECALL_TIMEOUT_TICKS) {
                unresponsiveHeld = Quantities.add(unresponsiveHeld, held);
            } else if (recall != null) {
                expectedRelease = Quantities.add(expectedRelease, Math.max(0, held - recall.keptQuantity()));
            }
        }
        return new Supply(
                liveHolders, partitionedHeld, limitOversell(escrow, reclaimable), unresponsiveHeld, expectedRelease);
    }

    /** Grants {@code quantity}, of which up to {@code reclaimable} may come from partitioned stores' slices. */
    void grantUnits(Escrow escrow, Session session, long quantity, long reclaimable) {
        if (quantity <= 0 || quantity > escrow.getPool() + reclaimable || !session.acceptsGrants()) {
            throw new IllegalStateException("key " + escrow.getKey() + ": cannot grant " + quantity + " to store "
                    + session.getStore() + " with pool " + escrow.getPool() + " and reclaimable " + reclaimable);
        }
        session.addHeld(escrow, quantity);
        session.getDirectives().addGrant(escrow.getKey(), quantity);
        workCounts.grantCount++;
    }

    /** Grants as much of {@code quantity} as the pool has. */
    void grantFromPool(Escrow escrow, Session session, long quantity) {
        long granted = Math.min(quantity, escrow.getPool());
        if (granted > 0 && session.acceptsGrants()) {
            grantUnits(escrow, session, granted, 0);
        }
    }

    /** Tops up the slice of a store that has just used the key, unless others wait for the pool. */
    void refillSlice(Escrow escrow, Session session) {
        if (escrow.hasFlag(Escrow.Flag.WATCHED)
                || escrow.hasFlag(Escrow.Flag.PARKED)
                || escrow.hasFlag(Escrow.Flag.BLOCKED)) {
            return;
        }
        if (escrow instanceof Item item) {
            trimIfNeeded(item);
        }
        if (escrow.getPool() > 0) {
            grantFromPool(escrow, session, policy.getRefill(escrow, session));
        }
    }

    /** Tops every store up to the even share of an item that has new stock. */
    void allocateByPolicy(Item item) {
        item.setFlag(Escrow.Flag.PINNED, false);
        long share = policy.getEvenShare(item);
        for (Session session : sessions.getGrantees()) {
            grantFromPool(item, session, share - item.getHeld(session));
        }
    }

    /** Splits {@code quantity}, or as much of it as the pool has, over the live stores. */
    void allocateEvenly(Item item, long quantity) {
        item.setFlag(Escrow.Flag.PINNED, true);
        List<Session> grantees = sessions.getGrantees();
        long total = Math.clamp(item.getPool(), 0, quantity);
        for (int i = 0; i < grantees.size(); i++) {
            grantFromPool(item, grantees.get(i), total / grantees.size() + (i < total % grantees.size() ? 1 : 0));
        }
    }

    /** Has a live store release what it holds above {@code keptQuantity}, unless a recall in flight does that. */
    void recallSlice(Escrow escrow, Session session, long keptQuantity) {
        DirectiveQueue.Recall pendingRecall = session.getDirectives().findRecall(escrow.getKey());
        if (pendingRecall == null || pendingRecall.keptQuantity() > keptQuantity) {
            session.getDirectives().addRecall(escrow.getKey(), keptQuantity);
            workCounts.recallCount++;
        }
    }

    /**
     * Recalls at least {@code quantity}, from the holders furthest above their targets first. Each releases at least
     * half, so that a slice is recalled a logarithmic number of times.
     *
     * @return what the holders could not cover
     */
    long recallQuantity(Escrow escrow, List<Session> holders, long quantity) {
        List<Candidate> candidates = new ArrayList<>();
        for (Session holder : holders) {
            if (holder.getDirectives().findRecall(escrow.getKey()) == null) {
                candidates.add(new Candidate(holder, escrow.getHeld(holder) - policy.getTarget(escrow, holder)));
            }
        }
        candidates.sort(Comparator.comparingLong(Candidate::surplus).reversed());

        long remaining = quantity;
        for (int i = 0; i < candidates.size() && remaining > 0; i++) {
            Session holder = candidates.get(i).session();
            long held = escrow.getHeld(holder);
            long keptQuantity = Math.clamp(held - remaining, 0, held / 2);
            recallSlice(escrow, holder, keptQuantity);
            remaining -= held - keptQuantity;
        }
        return Math.max(0, remaining);
    }

    private void trimIfNeeded(Item item) {
        if (item.getBalance() > item.getTrimBalance()) {
            item.setTrimBalance(item.getBalance());
        } else if (policy.shouldTrim(item)) {
            item.setTrimBalance(item.getBalance());
            for (Session holder : sessions.getHolders(item)) {
                long target = policy.getTarget(item, holder);
                if (holder.isLive() && item.getHeld(holder) > 2 * target) {
                    recallSlice(item, holder, target);
                }
            }
        }
    }

    /** Keeps a rolling storm, in which each store that got reclaimed units is cut off next, from reselling them. */
    private static long limitOversell(Escrow escrow, long reclaimable) {
        return Math.min(reclaimable, escrow.getOversellLimit());
    }
}
