package com.valmere.escrow.hub.ledger.allocation;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.SoldOutImage;
import com.valmere.escrow.protocol.wire.ShortageCause;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.BitSet;
import java.util.OptionalLong;

/**
 * Refuses borrows, with their cause. A store that could obtain nothing of an item also gets a sold-out marker, and then
 * refuses the item without a borrow, so that further attempts cost the hub nothing.
 */
public final class Denials {
    private record Markers(ShortageCause cause, BitSet stores) {}

    private final Sessions sessions;
    private final Grants grants;

    private final Long2ObjectSortedMap<Markers> markersByKey = new Long2ObjectAVLTreeMap<>();

    public Denials(Sessions sessions, Grants grants) {
        this.sessions = sessions;
        this.grants = grants;
    }

    public boolean hasMarkers(long key) {
        return markersByKey.containsKey(key);
    }

    /** Refuses a borrow of more than the store could obtain. Accounts and gift cards are too many to mark. */
    public void denyBorrow(Escrow escrow, Session session, long quantity, long obtainable) {
        // A marker has the cause of one unit.
        boolean hasOtherCause = getCause(escrow, quantity) != getCause(escrow, 1);
        boolean getsMarker = obtainable <= 0 && escrow instanceof Item && !hasOtherCause;
        // A store cannot tell which borrow a marker answers, so several units that are held elsewhere get a denial too.
        if (!getsMarker || (quantity > 1 && escrow.getBalance() > 0)) {
            long available = Math.max(obtainable, escrow.getExclusive(session));
            session.getDirectives()
                    .addDenial(
                            escrow.getKey(),
                            available,
                            escrow.getBalance(),
                            getCause(escrow, quantity),
                            OptionalLong.of(session.getMergedPosition()));
        }
        if (!getsMarker) {
            return;
        }
        Markers markers =
                markersByKey.computeIfAbsent(escrow.getKey(), _ -> new Markers(getCause(escrow, 1), new BitSet()));
        markers.stores().set(session.getStore());
        session.getDirectives()
                .addSoldOut(escrow.getKey(), markers.cause(), OptionalLong.of(session.getMergedPosition()));
    }

    /** States all that the store could obtain, because the store applies the denial to a sale that has begun to wait since. */
    public void denyPrefetch(Escrow escrow, Session session, long quantity) {
        denyBorrow(escrow, session, quantity, grants.getObtainable(escrow));
    }

    public void denyUnknownKey(long key, Session session) {
        session.getDirectives()
                .addDenial(
                        key,
                        0,
                        0,
                        ShortageCause.SHORTAGE_CAUSE_EXHAUSTED,
                        OptionalLong.of(session.getMergedPosition()));
    }

    void denyLateBorrow(Escrow escrow, Session session, long quantity) {
        long available = Math.min(escrow.getExclusive(session), quantity - 1);
        session.getDirectives()
                .addDenial(
                        escrow.getKey(),
                        available,
                        escrow.getBalance(),
                        ShortageCause.SHORTAGE_CAUSE_BORROW_TIMEOUT,
                        OptionalLong.of(session.getMergedPosition()));
    }

    /** Lifts the key's markers if a store could obtain it again, or their cause has changed. */
    public void liftStaleMarkers(Escrow escrow) {
        Markers markers = markersByKey.get(escrow.getKey());
        if (markers == null) {
            return;
        }
        if (markers.cause() != getCause(escrow, 1) || (escrow.getBalance() > 0 && grants.getObtainable(escrow) > 0)) {
            markersByKey.remove(escrow.getKey());
            // A partitioned store drops its markers when it begins its next epoch.
            markers.stores().stream()
                    .mapToObj(sessions::get)
                    .filter(Session::isLive)
                    .forEach(session -> session.getDirectives().addLiftSoldOut(escrow.getKey()));
        }
    }

    private ShortageCause getCause(Escrow escrow, long quantity) {
        return quantity > escrow.getBalance()
                ? ShortageCause.SHORTAGE_CAUSE_EXHAUSTED
                : ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE;
    }

    public void saveTo(LedgerImage.Builder image) {
        markersByKey.forEach((key, markers) -> image.addSoldOutItems(SoldOutImage.newBuilder()
                .setKey(key)
                .setCause(markers.cause())
                .setMarkedStores(ByteString.copyFrom(markers.stores().toByteArray()))));
    }

    public void restoreFrom(LedgerImage image) {
        for (SoldOutImage item : image.getSoldOutItemsList()) {
            markersByKey.put(
                    item.getKey(),
                    new Markers(
                            item.getCause(),
                            BitSet.valueOf(item.getMarkedStores().asReadOnlyByteBuffer())));
        }
    }
}
