package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.session.DirectiveQueue;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.PendingDirective;
import com.valmere.escrow.hub.wire.RetireStore;
import com.valmere.escrow.hub.wire.SessionEpoch;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.Retirement;
import com.valmere.escrow.protocol.wire.StockRows;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The commands of a session's lifecycle: opening, acknowledging directives, the fence, expiry and retirement. */
public record SessionCommands(
        EscrowTable table,
        Sessions sessions,
        Restores restores,
        Catalog catalog,
        WatchedKeys watchedKeys,
        LedgerClock clock) {

    /**
     * What {@link #fenceSession} has taken from the pending directives.
     *
     * @param cancelledKeys the keys whose slices the cancelled directives would have changed
     * @param stockDirectives the stock records and import rows, which are sent again after the items that they name
     */
    record Fence(LongList cancelledKeys, List<Directive> stockDirectives) {
        static final Fence NONE = new Fence(LongList.of(), List.of());
    }

    /** The store gets the catalog and its slices when it first connects. */
    public CommandResult.Builder openStore(int store) {
        if (store < 1 || store > Limits.MAX_STORE_COUNT) {
            return Results.ofConflict("store must be 1 to " + Limits.MAX_STORE_COUNT + ", got " + store);
        }
        Session session = sessions.find(store);
        if (session == null) {
            restores.recordOpening(sessions.add(store));
            return Results.of(CommandResult.Status.STATUS_CREATED);
        }
        return session.isRetiring()
                ? Results.ofConflict("store " + store + " was retired, and a number is never used again")
                : Results.ofOk();
    }

    void acknowledgeDirectives(Session session, long appliedDirective, Refills refills) {
        for (Directive directive : session.getDirectives().acknowledge(appliedDirective)) {
            // A recall that released nothing is in no sum, but borrowers and claims wait for it.
            reviewWatchedKeys(directive.getRecall());
            reviewWatchedKeys(directive.getDemotion());
            refills.requestAwaitedPasses(table, directive.getRecall(), session);
            refills.requestAwaitedPasses(table, directive.getDemotion(), session);
            if (directive.hasReconnectionNotice()) {
                restores.getReconnections().confirmThrough(directive.getReconnectionNotice());
            }
            if (directive.hasRetirement()) {
                session.finishRetirement();
                session.clearMissedDirective();
            }
        }
    }

    private void reviewWatchedKeys(KeyQuantities entries) {
        for (int i = 0; i < entries.getKeysCount(); i++) {
            Escrow escrow = table.get(entries.getKeys(i));
            // A standby grant may have followed the recall, so an account may still need a trim.
            if (escrow.hasFlag(Escrow.Flag.WATCHED) || (escrow.isAccount() && escrow.mayHaveStandby())) {
                watchedKeys.markForReview(escrow);
            }
        }
    }

    /**
     * Begins an epoch. The store committed it before reporting, so it can never apply the pending directives.
     */
    Fence fenceSession(Session session, long epoch) {
        List<Directive> stockDirectives = new ArrayList<>();
        LongList cancelledKeys = new LongArrayList();
        session.recordUndetectedCut(clock.getElapsedMs());
        session.beginEpoch(epoch);
        session.recordConnection(clock.getWallTimeMs());
        sessions.notifyStore(session.getStore());
        for (PendingDirective pending : session.getDirectives().cancelAll()) {
            Directive directive = pending.getDirective();
            cancelGrant(session, directive.getGrant(), 1, 0);
            cancelGrant(session, directive.getStandbyGrant(), 1, 1);
            cancelGrant(session, directive.getPromotion(), 0, -1);
            // Unlike add, addAll copies the whole list each time.
            Stream.of(
                            directive.getGrant(),
                            directive.getStandbyGrant(),
                            directive.getPromotion(),
                            directive.getRecall(),
                            directive.getDemotion())
                    .flatMap(entries -> entries.getKeysList().stream())
                    .forEach(key -> cancelledKeys.add(key.longValue()));
            if (directive.hasFoundLimits()) {
                session.markFoundLimitsStale(directive.getFoundLimits().getFirstIndex());
            }
            for (int i = 0; i < pending.getCatalogPageSize(); i++) {
                Item item = table.getItem(directive.getCatalogPage().getFirstIndex() + i);
                item.cancelInitialShare(session);
                watchedKeys.touchIfNeeded(item);
            }
            if (directive.hasStockRecords() || directive.hasStockRows() || directive.hasAdjustedItems()) {
                stockDirectives.add(directive);
            } else if (DirectiveQueue.survivesFence(directive)) {
                session.getDirectives().add(directive.toBuilder());
            }
        }
        return new Fence(cancelledKeys, stockDirectives);
    }

    /** Sends what a store must apply before it counts as connected. */
    void sendFenceDirectives(Session session, int storeCatalogSize, Fence fence) {
        if (session.isRetiring()) {
            // The store needs the new items to book its pending deliveries.
            session.getDirectives().addCatalogPages(storeCatalogSize, table.getItemCount());
        } else {
            catalog.catchUp(session, storeCatalogSize);
        }
        fence.stockDirectives().forEach(directive -> session.getDirectives().add(directive.toBuilder()));
        if (session.isRetiring()) {
            sendRetirement(session);
        }
        session.markFenceDirectives();
        // A store that was retired by force sells until it has applied the retirement, which it may never receive.
        if (!session.isRetired()) {
            session.clearMissedDirective();
        }
    }

    public CommandResult.Builder expireSession(SessionEpoch command) {
        Session session = sessions.find(command.getStore());
        if (session != null && session.getEpoch() == command.getEpoch() && session.isLive()) {
            expireSession(session);
            restores.deactivateIfPartitioned(session);
        }
        return Results.ofOk();
    }

    public CommandResult.Builder allowReclaim(SessionEpoch command) {
        Session session = sessions.find(command.getStore());
        if (session != null && session.getEpoch() == command.getEpoch() && !session.isLive()) {
            session.allowReclaim();
            watchedKeys.touchHeldBy(session);
        }
        return Results.ofOk();
    }

    public CommandResult.Builder retireStore(RetireStore command) {
        Session session = sessions.find(command.getStore());
        if (session == null) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        if (!session.isRetiring()) {
            sessions.beginRetirement(session);
            if (session.isLive()) {
                sendRetirement(session);
            }
        }
        if (command.getIsForced() && !session.isRetired()) {
            expireSession(session);
            // The store may have spent a gift card, which unlike stock and points must never be overdrawn.
            dropSlices(session, false);
            session.missDirectiveIfPartitioned();
            session.finishRetirement();
        }
        return Results.ofOk();
    }

    /** The store keeps its slices, because it sells until it learns of the fence. */
    public CommandResult.Builder fenceStore(SessionEpoch command) {
        Session session = sessions.find(command.getStore());
        if (session == null || session.isRetiring()) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        if (command.getEpoch() > session.getEpoch()) {
            restartSession(session, command.getEpoch(), LongSet.of());
        }
        return Results.ofOk();
    }

    /**
     * Leaves the session of a lost store partitioned in {@code epoch}. It keeps its slices, its import rows and its decisions, because a
     * restarted store keeps its pending intents.
     *
     * @param countedKeys the items whose rows are dropped, because the lost store has logged the row or a count
     */
    void restartSession(Session session, long epoch, LongSet countedKeys) {
        catalog.recordUnappliedBlocks(session);
        cancelExcessPromotions(session);
        session.getDirectives().restartAfter(0).stream()
                .filter(directive -> !session.isRetiring() && DirectiveQueue.survivesRebuild(directive))
                .forEach(directive -> session.getDirectives().add(removeRows(directive, countedKeys)));
        session.setHasStockRecords(false);
        session.beginEpoch(epoch);
        expireSession(session);
        session.missDirectiveIfPartitioned();
    }

    private static Directive.Builder removeRows(Directive directive, LongSet keys) {
        Directive.Builder remaining = directive.toBuilder();
        if (directive.hasStockRows()) {
            StockRows rows = directive.getStockRows();
            StockRows.Builder keptRows = remaining
                    .getStockRowsBuilder()
                    .clearKeys()
                    .clearQuantities()
                    .clearBooks();
            IntStream.range(0, rows.getKeysCount())
                    .filter(i -> !keys.contains(rows.getKeys(i)))
                    .forEach(i -> keptRows.addKeys(rows.getKeys(i))
                            .addQuantities(rows.getQuantities(i))
                            .addBooks(rows.getBooks(i)));
        }
        return remaining;
    }

    /**
     * Cancels the promotions of units that the store no longer holds, which leave a negative standby part. Other promotions remain,
     * because a lost store may have applied them.
     */
    private void cancelExcessPromotions(Session session) {
        for (int index = 0; index < table.getItemCount(); index++) {
            cancelExcessPromotion(session, table.getItem(index));
        }
        for (int index = 0; index < table.getBalanceCount(); index++) {
            cancelExcessPromotion(session, table.getBalance(index));
        }
    }

    private void cancelExcessPromotion(Session session, Escrow escrow) {
        long standby = escrow.getStandby(session);
        if (standby < 0) {
            session.changeSlice(escrow, 0, -standby);
            watchedKeys.touchIfNeeded(escrow);
        }
    }

    public void expireLiveSessions() {
        sessions.getAll().stream().filter(Session::isLive).forEach(this::expireSession);
    }

    public void expireSession(Session session) {
        session.expire(clock.getElapsedMs());
        sessions.notifyStore(session.getStore());
        watchedKeys.touchHeldBy(session);
    }

    /** Undoes a directive that added each quantity, times these factors, to the slice and to its standby part. */
    private void cancelGrant(Session session, KeyQuantities grant, int sliceFactor, int standbyFactor) {
        for (int i = 0; i < grant.getKeysCount(); i++) {
            Escrow escrow = table.get(grant.getKeys(i));
            session.changeSlice(escrow, -sliceFactor * grant.getQuantities(i), -standbyFactor * grant.getQuantities(i));
            watchedKeys.touchIfNeeded(escrow);
        }
    }

    /** Returns the keys of the accounts of which {@code session} held a slice. */
    LongList dropSlices(Session session, boolean includesGiftCards) {
        LongList accountKeys = new LongArrayList();
        for (int index = 0; index < table.getItemCount(); index++) {
            table.getItem(index).cancelInitialShare(session);
            dropSlice(session, table.getItem(index));
        }
        for (int index = 0; index < table.getBalanceCount(); index++) {
            Escrow balance = table.getBalance(index);
            if (balance.isAccount() && balance.getHeld(session) > 0) {
                accountKeys.add(balance.getKey());
            }
            if (includesGiftCards || balance.isAccount()) {
                dropSlice(session, balance);
            }
        }
        return accountKeys;
    }

    private static void dropSlice(Session session, Escrow escrow) {
        session.changeSlice(escrow, -escrow.getHeld(session), -escrow.getStandby(session));
    }

    private static void sendRetirement(Session session) {
        session.getDirectives().add(Directive.newBuilder().setRetirement(Retirement.getDefaultInstance()));
    }
}
