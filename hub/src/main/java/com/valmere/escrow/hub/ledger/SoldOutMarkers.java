package com.valmere.escrow.hub.ledger;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.SoldOutImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.BitSet;

/** The stores that refuse a sold-out item without a borrow, so that further attempts cost the hub nothing. */
final class SoldOutMarkers {
    private final Sessions sessions;
    private final Grants grants;
    private final Long2ObjectSortedMap<BitSet> markedStoresByKey = new Long2ObjectAVLTreeMap<>();

    SoldOutMarkers(Sessions sessions, Grants grants) {
        this.sessions = sessions;
        this.grants = grants;
    }

    boolean contains(long key) {
        return markedStoresByKey.containsKey(key);
    }

    /** Returns false for an account or a gift card, of which there are too many to track. */
    boolean markIfItem(Escrow escrow, Session session) {
        if (!(escrow instanceof Item)) {
            return false;
        }
        markedStoresByKey.computeIfAbsent(escrow.getKey(), _ -> new BitSet()).set(session.getStore());
        session.getDirectives().addSoldOut(escrow.getKey());
        return true;
    }

    void liftIfObtainable(Escrow escrow) {
        long balance = escrow.getBalance();
        if (!contains(escrow.getKey())
                || balance <= 0
                || grants.getSupply(escrow).getObtainable(balance) <= 0) {
            return;
        }
        // A partitioned store drops its markers when it begins its next epoch.
        markedStoresByKey.remove(escrow.getKey()).stream()
                .mapToObj(sessions::get)
                .filter(Session::isLive)
                .forEach(session -> session.getDirectives().addLiftSoldOut(escrow.getKey()));
    }

    void saveTo(LedgerImage.Builder image) {
        markedStoresByKey.forEach((key, stores) -> image.addSoldOutItems(
                SoldOutImage.newBuilder().setKey(key).setMarkedStores(ByteString.copyFrom(stores.toByteArray()))));
    }

    void restoreFrom(LedgerImage image) {
        for (SoldOutImage item : image.getSoldOutItemsList()) {
            markedStoresByKey.put(
                    item.getKey(), BitSet.valueOf(item.getMarkedStores().asReadOnlyByteBuffer()));
        }
    }
}
