package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;

/**
 * Sizes the slices of accounts and gift cards. Points are granted to the store where the member earned them. But they
 * are only standby there, so that another store can borrow them while that one is unreachable, and a redemption in a cut opens
 * no claim. journal/points.md compares the alternatives.
 */
public record BalanceSlices(
        Sessions sessions,
        Grants grants,
        Recalls recalls,
        WatchedKeys watchedKeys,
        PrefetchHolds prefetchHolds,
        StandbyLoans standbyLoans,
        int shardCount) {

    /** Bounds the memory that account slices take on a store node. */
    private static final int MAX_ACCOUNT_SLICES_PER_STORE = 131_072;

    private static final int MAX_STORES_PER_ACCOUNT = 4;

    /**
     * Grants the unallocated balance to a store that has credited the key, once that is a quarter of the balance.
     */
    void refillSlice(Escrow escrow, Session session) {
        long quantity = escrow.getBalance() - escrow.getTotalHeld();
        if (quantity <= 0 || quantity < Math.ceilDiv(escrow.getBalance(), 4) || !acceptsSlice(escrow, session)) {
            return;
        }
        if (!isStandbyOnly(escrow, session)) {
            grants.grantFromPool(escrow, session, quantity);
        }
        if (escrow.isAccount()) {
            grants.grantStandby(escrow, session, escrow.getBalance() - escrow.getTotalHeld());
        }
    }

    /** Undoes a borrow whose sale {@code session} has just reported, and takes spent points off the other slices. */
    public void restoreReserve(Escrow escrow, Session session) {
        standbyLoans.advanceLoan(escrow);
        long excess = getExcess(escrow);
        long held = excess > 0 ? escrow.getHeld(session) : 0;
        if (held > 0 && escrow.getStandby(session) == 0) {
            recalls.recallSlice(escrow, session, Math.max(0, held - excess));
        }
        if (isStandbyOnly(escrow, session)
                && escrow.getTotalExclusive() > 0
                && !prefetchHolds.deferDemotion(escrow.getKey(), session.getStore())) {
            recalls.demoteUnits(escrow, session, 0);
        }
        trimStandby(escrow);
        if (hasUnreachableExcess(escrow)) {
            watchedKeys.markForReview(escrow);
        }
    }

    /** Recalls standby points that exceed the balance. */
    public void trimStandby(Escrow escrow) {
        long excess = getExcess(escrow);
        if (excess > 0) {
            recalls.recallStandby(
                    escrow,
                    sessions.getLiveHolders(escrow),
                    excess - grants.getSupply(escrow).expectedRelease());
        }
    }

    /** Returns whether the key must stay watched, so that it is trimmed when a partitioned store reconnects. */
    public boolean hasUnreachableExcess(Escrow escrow) {
        return getExcess(escrow) > 0 && !sessions.getHolders(escrow).stream().allMatch(Session::isLive);
    }

    /** Returns whether the store may hold one more account. A sale's own borrow is exempt from this limit. */
    public boolean hasCapacityFor(Escrow escrow, Session session) {
        return !escrow.isAccount()
                || session.getAccountSliceCount() < MAX_ACCOUNT_SLICES_PER_STORE / shardCount
                || escrow.getHeld(session) > 0;
    }

    private boolean acceptsSlice(Escrow escrow, Session session) {
        return (escrow.getCellCount() < MAX_STORES_PER_ACCOUNT || escrow.hasCell(session))
                && hasCapacityFor(escrow, session);
    }

    private static long getExcess(Escrow escrow) {
        return escrow.mayHaveStandby() ? escrow.getTotalHeld() - Math.max(0, escrow.getBalance()) : 0;
    }

    private static boolean isStandbyOnly(Escrow escrow, Session session) {
        return escrow.isAccount() && session.hasStockRecords();
    }
}
