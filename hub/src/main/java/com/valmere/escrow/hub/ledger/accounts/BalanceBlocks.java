package com.valmere.escrow.hub.ledger.accounts;

import com.valmere.escrow.hub.ledger.allocation.BalanceSlices;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyList;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.List;

/**
 * Blocks accounts and gift cards, for ever. A store refuses a sale on a key that it knows to be blocked, and the shard tells a store
 * before that can hold a slice. So a blocked key can still be borrowed, for the transfer to its replacement.
 */
public record BalanceBlocks(
        Sessions sessions, Accounts accounts, BalanceSlices balanceSlices, WatchedKeys watchedKeys) {
    public static boolean isBlocked(Escrow escrow) {
        return escrow.hasFlag(Escrow.Flag.BLOCKED) && !(escrow instanceof Item);
    }

    /** Tells each store that has a cell, and so has held or spent the key, because a void or a return there adds to its slice without a grant. */
    void blockKey(long key) {
        Escrow escrow = accounts.getOrCreateUnregistered(key);
        if (isBlocked(escrow)) {
            return;
        }
        accounts.markBlocked(escrow);
        listCellSessions(escrow).forEach(session -> sendBlock(key, session));
        watchedKeys.markForReview(escrow);
    }

    /** Call it when the store has reported a debit or a refund of an account or a gift card, which it can refund or spend later. */
    public void recordUse(Escrow escrow, Session session) {
        // A roaming allowance, or a grant that a restore has lost, leaves no cell.
        if (!escrow.hasCell(session)) {
            escrow.setHeld(session, 0);
        }
        if (isBlocked(escrow)) {
            sendBlock(escrow.getKey(), session);
        }
    }

    /** Sends the blocks that a store has missed, because it could not apply them before its upgrade. */
    public void sendEarlierBlocks(Session session) {
        accounts.streamBlockedBalances()
                .filter(escrow -> escrow.hasCell(session))
                .forEach(escrow -> sendBlock(escrow.getKey(), session));
    }

    /** Returns false if the store cannot apply the block, so that it must get no slice of {@code key}. */
    public boolean sendBlock(long key, Session session) {
        if (!FormatFeature.BALANCE_OPERATIONS.isSupportedBy(session.getFormatVersion()) || session.isRetiring()) {
            return false;
        }
        session.getDirectives()
                .add(Directive.newBuilder()
                        .setBlockBalances(KeyList.newBuilder().addKeys(key)));
        return true;
    }

    /** Recalls the live stores' slices of a blocked key. The caller watches it until all are released. */
    public void recallSlices(Escrow escrow) {
        for (Session holder : sessions.getHolders(escrow)) {
            if (holder.isLive()) {
                balanceSlices.recalls().recallSlice(escrow, holder, 0);
            }
        }
    }

    /** Returns whether a live store may still accept a sale on the blocked key. */
    public boolean isPending(Escrow escrow) {
        return listCellSessions(escrow).stream()
                .anyMatch(session -> session.isLive()
                        && (escrow.getExclusive(session) > 0 || hasUnacknowledgedBlock(escrow.getKey(), session)));
    }

    private static boolean hasUnacknowledgedBlock(long key, Session session) {
        return session.getDirectives().getPending().stream()
                .anyMatch(pending ->
                        pending.getDirective().getBlockBalances().getKeysList().contains(key));
    }

    private List<Session> listCellSessions(Escrow escrow) {
        IntSortedSet stores = new IntAVLTreeSet();
        escrow.forEachCellStore(stores::add);
        return stores.intStream().mapToObj(sessions::get).toList();
    }
}
