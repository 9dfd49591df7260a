package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.common.WorkCounts;
import com.valmere.escrow.hub.ledger.session.PartitionedSlices;
import com.valmere.escrow.hub.ledger.session.Reconnections;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.protocol.Keys;
import java.util.function.Predicate;

/**
 * Enlarges slices, under the grant rule. A grant keeps two invariants:
 *
 * <ol>
 *   <li>{@code exclusive parts of live stores <= balance}, by taking exclusive units only from the pool or from {@link Supply#reclaimable}.
 *   <li>{@code all slices - balance <= oversell_limit}, by enlarging a slice only within the {@linkplain #getHeadroom headroom}.
 * </ol>
 *
 * @param isWithheld tells whether nothing of a key may be granted now
 */
public record Grants(
        Sessions sessions,
        AllocationPolicy policy,
        Recalls recalls,
        Settings settings,
        WorkCounts workCounts,
        Predicate<Escrow> isWithheld,
        Reconnections reconnections) {
    /** Returns whether a restore would not yet wait for the store's report of a gift card's grant. */
    boolean awaitsConfirmation(Escrow escrow, Session session) {
        return Keys.isGiftCard(escrow.getKey()) && !reconnections.isConfirmed(session);
    }

    /** Returns how much all slices together may still grow. It is negative after a removal, or a lower limit. */
    public long getHeadroom(Escrow escrow) {
        return escrow.getBalance() + getOversellLimit(escrow) - escrow.getTotalHeld();
    }

    /**
     * The limit also bounds the oversell in a rolling storm, in which each store that received reclaimed units is cut
     * off next.
     */
    public long getOversellLimit(Escrow escrow) {
        return settings.forbidsOversell() ? 0 : escrow.getOversellLimit();
    }

    /** Visits the stores that are being recalled, and no others. */
    public Supply getSupply(Escrow escrow) {
        long unresponsiveExclusive = 0;
        long expectedPool = 0;
        long expectedRelease = 0;
        for (Session holder : sessions.getHolderIndex().listRecalledStores(escrow)) {
            long exclusive = escrow.getExclusive(holder);
            if (recalls.isOverdue(escrow, holder)) {
                unresponsiveExclusive = Quantities.add(unresponsiveExclusive, exclusive);
            } else {
                expectedPool = Quantities.add(expectedPool, exclusive - Recalls.getExpectedExclusive(escrow, holder));
                expectedRelease = Quantities.add(
                        expectedRelease, escrow.getHeld(holder) - Recalls.getExpectedHeld(escrow, holder));
            }
        }
        PartitionedSlices partitioned = sessions.getHolderIndex().getPartitionedSlices(escrow);
        long reclaimable = policy.getReclaimable(escrow, partitioned);
        return new Supply(
                partitioned.held(),
                partitioned.exclusive(),
                Math.min(reclaimable, getOversellLimit(escrow)),
                getObtainable(escrow, partitioned, reclaimable),
                unresponsiveExclusive,
                expectedPool,
                expectedRelease);
    }

    /** Returns {@link Supply#obtainable}, and visits no live store. */
    long getObtainable(Escrow escrow) {
        PartitionedSlices partitioned = sessions.getHolderIndex().getPartitionedSlices(escrow);
        return getObtainable(escrow, partitioned, policy.getReclaimable(escrow, partitioned));
    }

    private long getObtainable(Escrow escrow, PartitionedSlices partitioned, long reclaimable) {
        return escrow.getBalance()
                + Math.min(reclaimable - partitioned.exclusive(), getOversellLimit(escrow) - partitioned.held());
    }

    /** Returns the most that the store's exclusive part may grow by now, if {@code reclaimable} units are reclaimed. */
    public long getGrantable(Escrow escrow, Session session, long reclaimable) {
        if (isWithheld.test(escrow) || awaitsConfirmation(escrow, session)) {
            return 0;
        }
        return Math.min(
                escrow.getPool() + reclaimable, getPromotable(escrow, session) + Math.max(0, getHeadroom(escrow)));
    }

    /** Enlarges the store's exclusive part, from its own standby part first. */
    void grantUnits(Escrow escrow, Session session, long quantity, long reclaimable) {
        if (quantity <= 0 || quantity > getGrantable(escrow, session, reclaimable) || !session.acceptsGrants()) {
            throw new IllegalStateException("key " + escrow.getKey() + ": cannot grant " + quantity + " to store "
                    + session.getStore() + " with pool " + escrow.getPool() + ", reclaimable " + reclaimable
                    + " and headroom " + getHeadroom(escrow));
        }
        long promoted = Math.min(quantity, getPromotable(escrow, session));
        session.changeSlice(escrow, quantity - promoted, -promoted);
        checkExclusiveParts(escrow);

        if (promoted > 0) {
            session.getDirectives().addPromotion(escrow.getKey(), promoted);
        }
        if (quantity > promoted) {
            checkOversellLimit(escrow);
            session.getDirectives().addGrant(escrow.getKey(), quantity - promoted);
        }
        workCounts.add(WorkCounts.Kind.GRANT, 1);
    }

    /** Grants as much of {@code quantity} as needs no reclaim. */
    public void grantFromPool(Escrow escrow, Session session, long quantity) {
        if (quantity <= 0 || !session.acceptsGrants()) {
            return;
        }
        long granted = Math.min(quantity, getGrantable(escrow, session, 0));
        if (granted > 0) {
            grantUnits(escrow, session, granted, 0);
        }
    }

    /** Adds as much of {@code quantity} to the store's standby part as the headroom allows. */
    void grantStandby(Escrow escrow, Session session, long quantity) {
        long granted = Math.min(quantity, getHeadroom(escrow));
        if (granted > 0 && session.acceptsGrants() && session.hasStockRecords()) {
            session.changeSlice(escrow, granted, granted);
            checkOversellLimit(escrow);
            session.getDirectives().addStandbyGrant(escrow.getKey(), granted);
            workCounts.add(WorkCounts.Kind.GRANT, 1);
        }
    }

    /** See {@link Refills#deferRefill}. */
    static void deferRefill(long key, Session session) {
        if (!session.isLive() && !session.isRetiring()) {
            session.getDirectives().addStandbyGrant(key, 0);
        }
    }

    /** Only a reclaim leaves the pool negative. The check then reads the partitioned stores' sum, and does not trust the caller's. */
    private void checkExclusiveParts(Escrow escrow) {
        escrow.checkInvariant(
                escrow.getPool() >= 0 || sessions.isShortagePartitioned(escrow),
                "exclusive parts of live stores <= balance");
    }

    private void checkOversellLimit(Escrow escrow) {
        escrow.checkInvariant(getHeadroom(escrow) >= 0, "all slices - balance <= oversell_limit");
    }

    static long getPromotable(Escrow escrow, Session session) {
        return Math.max(0, escrow.getStandby(session));
    }
}
