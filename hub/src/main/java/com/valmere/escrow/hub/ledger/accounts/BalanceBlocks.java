package com.valmere.escrow.hub.ledger.accounts;

import com.valmere.escrow.hub.ledger.allocation.BalanceSlices;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.session.Reconnections;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyList;
import com.valmere.escrow.protocol.wire.SessionMode;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.List;
import java.util.function.Function;

/**
 * Blocks accounts and gift cards, for ever if they exist. A store refuses a sale on a key that it knows to be blocked, and the shard tells a store
 * before that can hold a slice. So a blocked key can still be borrowed, for the transfer to its replacement.
 */
public record BalanceBlocks(
        Sessions sessions,
        Accounts accounts,
        BalanceSlices balanceSlices,
        WatchedKeys watchedKeys,
        Reconnections reconnections) {
    public static boolean isBlocked(Escrow escrow) {
        return escrow.hasFlag(Escrow.Flag.BLOCKED) && !(escrow instanceof Item);
    }

    public static boolean isPermanentlyBlocked(Escrow escrow) {
        return isBlocked(escrow) && !escrow.hasFlag(Escrow.Flag.PARKED);
    }

    public static boolean wasEverBlocked(Escrow escrow) {
        return isBlocked(escrow) || escrow.hasFlag(Escrow.Flag.UNBLOCKED);
    }

    /** Tells each store that has a cell, and so has held or spent the key, because a void or a return there adds to its slice without a grant. */
    void blockKey(long key, Session origin) {
        Escrow escrow = accounts.getOrCreateUnregistered(key);
        if (!isBlocked(escrow)) {
            accounts.markBlocked(escrow);
            listCellSessions(escrow).forEach(session -> sendBlock(key, session));
            watchedKeys.markForReview(escrow);
            if (!escrow.hasFlag(Escrow.Flag.PARKED) && origin.getMode() != SessionMode.SESSION_MODE_CONNECTED) {
                sendToWitnesses(escrow, origin);
            }
        }
        // The cell makes unblockNewKey tell the origin.
        if (escrow.hasFlag(Escrow.Flag.PARKED)) {
            addCellIfAbsent(escrow, origin);
        }
    }

    /** A block from a cut is acknowledged before its backup. The witnesses return it to a restored shard even if {@code origin} is cut off. */
    private void sendToWitnesses(Escrow escrow, Session origin) {
        reconnections.listWitnesses(origin, FormatFeature.BALANCE_OPERATIONS).stream()
                .filter(witness -> !escrow.hasCell(witness))
                .forEach(witness -> sendBlock(escrow.getKey(), witness));
    }

    /**
     * Removes the block of {@code key}, which has never existed and is about to be created, if every store that has the block can remove
     * it too. A block from release 0.4.0 has no cell, so its store is unknown.
     */
    void unblockNewKey(long key) {
        Escrow escrow = accounts.getOrCreateUnregistered(key);
        List<Session> holders = listCellSessions(escrow);
        if (!holders.isEmpty() && holders.stream().allMatch(BalanceBlocks::supportsUnblocks)) {
            accounts.markUnblocked(escrow);
            holders.forEach(session -> sendUnblock(key, session));
        }
    }

    private static boolean supportsUnblocks(Session session) {
        return FormatFeature.BALANCE_UNBLOCKS.isSupportedBy(session.getFormatVersion());
    }

    /** Returns whether the store may still list {@code key} as blocked, only because it has not applied {@link #unblockNewKey}. */
    public boolean hasUnacknowledgedUnblock(long key, Session session) {
        return accounts.wasUnblocked(key) && hasPendingKey(session, Directive::getUnblockBalances, key);
    }

    /** Call it when the store has reported a debit or a refund of an account or a gift card, which it can refund or spend later. */
    public void recordUse(Escrow escrow, Session session) {
        // A roaming allowance, or a grant that a restore has lost, leaves no cell.
        addCellIfAbsent(escrow, session);
        if (isBlocked(escrow)) {
            sendBlock(escrow.getKey(), session);
        }
    }

    private static void addCellIfAbsent(Escrow escrow, Session session) {
        if (!escrow.hasCell(session)) {
            escrow.setHeld(session, 0);
        }
    }

    /** Sends the blocks and unblocks that a store may lack after its upgrade or its rebuild. */
    public void sendEarlierBlocks(Session session) {
        accounts.streamEverBlockedBalances()
                .filter(escrow -> escrow.hasCell(session))
                .forEach(escrow -> {
                    if (isBlocked(escrow)) {
                        sendBlock(escrow.getKey(), session);
                    } else {
                        sendUnblock(escrow.getKey(), session);
                    }
                });
    }

    /** Returns false if the store cannot apply the block, so that it must get no slice of {@code key}. */
    public boolean sendBlock(long key, Session session) {
        return sendDirective(
                Directive.newBuilder().setBlockBalances(KeyList.newBuilder().addKeys(key)), session);
    }

    private static void sendUnblock(long key, Session session) {
        if (supportsUnblocks(session)) {
            sendDirective(
                    Directive.newBuilder()
                            .setUnblockBalances(KeyList.newBuilder().addKeys(key)),
                    session);
        }
    }

    private static boolean sendDirective(Directive.Builder directive, Session session) {
        if (!FormatFeature.BALANCE_OPERATIONS.isSupportedBy(session.getFormatVersion()) || session.isRetiring()) {
            return false;
        }
        session.getDirectives().add(directive);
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
                        && (escrow.getExclusive(session) > 0
                                || hasPendingKey(session, Directive::getBlockBalances, escrow.getKey())));
    }

    private static boolean hasPendingKey(Session session, Function<Directive, KeyList> keysOfDirective, long key) {
        return session.getDirectives().getPending().stream()
                .anyMatch(pending -> keysOfDirective
                        .apply(pending.getDirective())
                        .getKeysList()
                        .contains(key));
    }

    private List<Session> listCellSessions(Escrow escrow) {
        IntSortedSet stores = new IntAVLTreeSet();
        escrow.forEachCellStore(stores::add);
        return stores.intStream().mapToObj(sessions::get).toList();
    }
}
