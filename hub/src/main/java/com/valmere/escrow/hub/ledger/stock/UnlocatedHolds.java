package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.BalanceView;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.HoldUnlocated;
import com.valmere.escrow.hub.wire.StockImage;
import com.valmere.escrow.hub.wire.UnlocatedHold;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.SessionMode;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;

/**
 * Keeps two stores from writing off the same unlocated units. A store asks before a write-off beyond its record, and its hold counts as
 * drawn until the shard has merged that write-off. A hold changes no balance and no slice.
 */
public final class UnlocatedHolds {
    /** Exceeds a write-off's wait for its borrow, plus the time in which the shard merges it or detects a cut. */
    private static final long HOLD_TIME_MS = 10_000;

    private final EscrowTable table;
    private final Sessions sessions;
    private final StockRecords stockRecords;
    private final LedgerClock clock;
    /** In order of expiry. */
    private final Long2ObjectLinkedOpenHashMap<UnlocatedHold> holdByKey = new Long2ObjectLinkedOpenHashMap<>();

    private final LongSortedSet sortedKeys = new LongAVLTreeSet();

    UnlocatedHolds(EscrowTable table, Sessions sessions, StockRecords stockRecords, LedgerClock clock) {
        this.table = table;
        this.sessions = sessions;
        this.stockRecords = stockRecords;
        this.clock = clock;
    }

    /** A quantity that the store's record and the free unlocated stock do not cover gets no hold, because the store refuses it. */
    public CommandResult.Builder holdUnits(HoldUnlocated command) {
        long key = command.getKey();
        Session session = sessions.find(command.getStore());
        if (session == null || !Keys.isItem(key) || !table.isValidKey(key) || !(table.get(key) instanceof Item item)) {
            return Results.ofOk();
        }
        long unlocated = Math.max(0, stockRecords.getUndrawnUnlocated(item, session) - sumOtherHolds(item, session));
        long stock = item.getStock(session);
        if (command.getQuantity() > 0 && command.getQuantity() <= stock + unlocated) {
            UnlocatedHold earlier = holdByKey.getOrDefault(
                    getKey(item.getIndex(), session.getStore()), UnlocatedHold.getDefaultInstance());
            renewHold(UnlocatedHold.newBuilder()
                    .setStore(session.getStore())
                    .setItemIndex(item.getIndex())
                    .setQuantity(
                            Math.min(stock + unlocated, Quantities.add(earlier.getQuantity(), command.getQuantity()))));
        }
        return Results.ofOk()
                .setItemBalance(BalanceView.newBuilder()
                        .setKey(key)
                        .setBalance(item.getBalance())
                        .setStock(stock)
                        .setUnlocated(unlocated));
    }

    /** Call before each command. A store that is not connected may have an unmerged write-off, so it keeps its holds. */
    public void expireHolds() {
        while (!holdByKey.isEmpty() && holdByKey.get(holdByKey.firstLongKey()).getExpiryMs() < clock.getElapsedMs()) {
            UnlocatedHold hold = holdByKey.get(holdByKey.firstLongKey());
            Session session = sessions.get(hold.getStore());
            if (session.getMode() == SessionMode.SESSION_MODE_CONNECTED || session.isRetired()) {
                removeHold(holdByKey.firstLongKey());
            } else {
                renewHold(hold.toBuilder());
            }
        }
    }

    /** Records that the shard merges write-offs of {@code quantity} units. */
    void releaseUnits(Item item, Session session, long quantity) {
        long key = getKey(item.getIndex(), session.getStore());
        UnlocatedHold hold = quantity > 0 ? holdByKey.get(key) : null;
        if (hold != null && hold.getQuantity() > quantity) {
            holdByKey.put(
                    key,
                    hold.toBuilder().setQuantity(hold.getQuantity() - quantity).build());
        } else if (hold != null) {
            removeHold(key);
        }
    }

    /** Returns how far the other stores' write-offs will raise their drawn units. */
    private long sumOtherHolds(Item item, Session session) {
        long total = 0;
        for (long key : sortedKeys
                .subSet(getKey(item.getIndex(), 0), getKey(item.getIndex() + 1, 0))
                .toLongArray()) {
            UnlocatedHold hold = holdByKey.get(key);
            Session holder = sessions.get(hold.getStore());
            long depth = hold.getQuantity() - stockRecords.getBook(item, holder);
            if (hold.getStore() != session.getStore()) {
                total = Quantities.add(total, Math.max(0, depth - stockRecords.getDrawn(item, holder)));
            }
        }
        return total;
    }

    private void renewHold(UnlocatedHold.Builder hold) {
        appendHold(hold.setExpiryMs(clock.getElapsedMs() + HOLD_TIME_MS).build());
    }

    private void appendHold(UnlocatedHold hold) {
        long key = getKey(hold.getItemIndex(), hold.getStore());
        holdByKey.putAndMoveToLast(key, hold);
        sortedKeys.add(key);
    }

    private void removeHold(long key) {
        holdByKey.remove(key);
        sortedKeys.remove(key);
    }

    private static long getKey(int itemIndex, int store) {
        return (long) itemIndex << Integer.SIZE | store;
    }

    void saveTo(StockImage.Builder image) {
        image.addAllUnlocatedHolds(holdByKey.values());
    }

    void restoreFrom(StockImage image) {
        image.getUnlocatedHoldsList().forEach(this::appendHold);
    }
}
