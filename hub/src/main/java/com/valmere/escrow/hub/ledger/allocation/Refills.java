package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import java.util.List;

/**
 * Reacts to a change of a key with the grants that depend on one store alone, and leaves the rest to the {@link
 * Rebalancer}.
 */
public record Refills(
        Sessions sessions, AllocationPolicy policy, Grants grants, Rebalancer rebalancer, BalanceSlices balanceSlices) {
    /** Tops up the slice of a store that has just used the key, unless others wait for the pool. */
    public void refillSlice(Escrow escrow, Session session) {
        if (escrow instanceof Item item) {
            refillItem(item, session);
        } else if (acceptsRefills(escrow)) {
            balanceSlices.refillSlice(escrow, session);
        }
    }

    /** Lets a store sell {@code quantity} units that it has just received or counted: while connected, and in a cut. */
    public void grantOwnGoods(Item item, Session session, long quantity) {
        if (acceptsRefills(item)) {
            long sellable = Math.max(item.getStock(session), item.getHeld(session));
            grants.grantFromPool(item, session, Math.min(quantity, sellable - item.getExclusive(session)));
            grants.grantStandby(
                    item, session, Math.min(item.getStock(session), item.getBalance()) - item.getHeld(session));
        }
        requestPassIfPlanned(item);
    }

    /** Requests a full pass, unless all of the item is rationed, which needs none. */
    public void requestPassIfPlanned(Item item) {
        if (isPlanned(item)) {
            rebalancer.requestPass(item);
        }
    }

    /** Like {@link #requestPassIfPlanned}, for a pass that only has to include {@code session}. */
    public void requestGroupPassIfPlanned(Item item, Session session) {
        if (isPlanned(item)) {
            rebalancer.requestGroupPass(item, session);
        }
    }

    /** The review of a watched item gives the released units to those that wait for them. Otherwise a pass hands them out. */
    public void handleRelease(Item item, Session session) {
        if (item.hasFlag(Escrow.Flag.WATCHED)) {
            rebalancer.markLent(item);
        } else if (isPlanned(item)) {
            rebalancer.requestPassForRelease(item, session);
        }
    }

    /**
     * Requests the passes for the stores that wait for {@code recall}, which {@code session} has acknowledged. If a sale has
     * overtaken it, no release requests them.
     */
    public void requestAwaitedPasses(EscrowTable table, KeyQuantities recall, Session session) {

        for (int i = 0; i < recall.getKeysCount(); i++) {
            if (table.get(recall.getKeys(i)) instanceof Item item && item.getWaitingGroups() != 0) {
                handleRelease(item, session);
            }
        }
    }

    /** Call after granting a borrow. Its sale's report rebalances the key, or else {@link #expireHolds} does. */
    void awaitSale(Escrow escrow, Session session) {

        if (escrow instanceof Item item && item.mayHaveStandby()) {
            rebalancer.markLent(item);
            balanceSlices.prefetchHolds().holdGrant(item.getKey(), session.getStore());
        } else if (escrow.isAccount()) {
            balanceSlices.prefetchHolds().holdGrant(escrow.getKey(), session.getStore());
        }
    }

    /** Call after granting a prefetch, which no sale may follow. */
    void lendStandby(Escrow escrow, Session session) {
        if (escrow.isAccount()) {
            balanceSlices.standbyLoans().beginLoan(escrow, session);
        }
    }

    /** Undoes the borrows that no sale has used, and issues the demotions that expired holds have deferred. */
    public void expireHolds(EscrowTable table) {
        balanceSlices.prefetchHolds().expireHolds(hold -> {
            Escrow escrow = table.get(hold.getKey());
            Session session = sessions.get(hold.getStore());
            if (escrow instanceof Item item) {
                if (rebalancer.isLent(item)) {
                    requestPassIfPlanned(item);
                }
            } else if (session.isLive()) {
                balanceSlices.restoreReserve(escrow, session);
            } else {
                deferRefill(escrow.getKey(), session);
            }
        });
    }

    /** Has a partitioned store's next fence resize its slice of {@code key}, by queueing an empty grant for it to cancel. */
    public void deferRefill(long key, Session session) {
        Grants.deferRefill(key, session);
    }

    /** Requests the pass that makes the grants which a backlog's merge left out. */
    public void requestPassForBacklog(Item item, Session session, boolean hasFreedUnits) {
        if (hasFreedUnits) {
            rebalancer.requestPass(item);
        } else if (item.getUnassigned() > 0) {
            rebalancer.requestGroupPass(item, session);
        } else {
            rebalancer.requestPassIfLow(item, session);
        }
    }

    /** Allocates stock that the hub has added to an item. */
    public void allocateByPolicy(Item item) {
        item.setFlag(Escrow.Flag.PINNED, false);
        long share = policy.getEvenShare(item);
        for (Session session : sessions.getGrantees()) {
            grants.grantFromPool(
                    item, session, share + Math.max(0, item.getStock(session)) - item.getExclusive(session));
        }
        requestPassIfPlanned(item);
    }

    /** Splits {@code quantity}, or as much of it as the pool has, over the live stores. */
    public void allocateEvenly(Item item, long quantity) {
        item.setFlag(Escrow.Flag.PINNED, true);
        List<Session> grantees = sessions.getGrantees();
        long total = Math.clamp(item.getPool(), 0, quantity);
        for (int i = 0; i < grantees.size(); i++) {
            grants.grantFromPool(
                    item, grantees.get(i), total / grantees.size() + (i < total % grantees.size() ? 1 : 0));
        }
    }

    private void refillItem(Item item, Session session) {
        if (acceptsRefills(item)) {
            grantUnassignedShare(item, session);
        }
        // After the grant, which may leave other stores with excess standby.
        if (rebalancer.isLent(item)) {
            requestPassIfPlanned(item);
        } else if (item.mayHaveStandby()) {
            rebalancer.requestPassIfLow(item, session);
        }
    }

    private void grantUnassignedShare(Item item, Session session) {
        if (item.getBalance() > item.getTrimBalance()) {
            item.setTrimBalance(item.getBalance());
        }
        boolean isRationed = policy.isRationed(item);
        if (isRationed && policy.rationing().shouldTrim(item)) {
            trimRationedSlices(item);
        }
        long target = policy.getTarget(item, session);
        long exclusive = item.getExclusive(session);
        if (isRationed ? 2 * exclusive < target : SlicePlan.isLow(exclusive, target)) {
            grants.grantFromPool(item, session, target - exclusive);
            if (item.getExclusive(session) < target) {
                requestGroupPassIfPlanned(item, session);
            }
        }
    }

    private void trimRationedSlices(Item item) {
        item.setTrimBalance(item.getBalance());
        for (Session holder : sessions.getHolders(item)) {
            long target = policy.getTarget(item, holder) + Math.max(0, item.getStock(holder));
            if (holder.isLive() && item.getHeld(holder) > 2 * target) {
                grants.recalls().recallSlice(item, holder, target);
            }
        }
    }

    private boolean isPlanned(Item item) {
        return item.mayHaveStandby() || !policy.isRationed(item);
    }

    private static boolean acceptsRefills(Escrow escrow) {
        return !escrow.hasFlag(Escrow.Flag.WATCHED)
                && !escrow.hasFlag(Escrow.Flag.PARKED)
                && !escrow.hasFlag(Escrow.Flag.BLOCKED);
    }
}
