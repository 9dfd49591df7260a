package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.wire.LedgerImage;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.function.Predicate;

/**
 * The few keys that need more than arithmetic: those that are overcommitted, or have a claim, a borrower, a sold-out
 * marker or a waiting adjustment. A mode change scans only these, and a command reviews only those that it touched.
 */
final class WatchedKeys {
    private final EscrowTable table;
    private final LongSortedSet watchedKeys = new LongAVLTreeSet();
    private final LongSortedSet touchedKeys = new LongAVLTreeSet();

    WatchedKeys(EscrowTable table) {
        this.table = table;
    }

    LongSortedSet getAll() {
        return watchedKeys;
    }

    /** Returns the keys that the current command will review. */
    LongSortedSet getTouched() {
        return touchedKeys;
    }

    /** Watches the key, and has the current command review it. */
    void touch(Escrow escrow) {
        escrow.setFlag(Escrow.Flag.WATCHED, true);
        watchedKeys.add(escrow.getKey());
        touchedKeys.add(escrow.getKey());
    }

    /** Call after changing a key's balance or slices. */
    void touchIfNeeded(Escrow escrow) {
        if (escrow.hasFlag(Escrow.Flag.WATCHED) || escrow.getPool() < 0 || escrow.getDebt() > 0) {
            touch(escrow);
        }
    }

    /** Call after changing a session's mode, which affects only the keys that it holds. */
    void touchHeldBy(Session session) {
        watchedKeys.forEach(key -> {
            if (table.get(key).getHeld(session) > 0) {
                touchedKeys.add(key);
            }
        });
    }

    /** Reviews each touched key. {@code review} returns whether the key must stay watched. */
    void reviewTouched(Predicate<Escrow> review) {
        while (!touchedKeys.isEmpty()) {
            long key = touchedKeys.firstLong();
            Escrow escrow = table.get(key);
            if (!review.test(escrow)) {
                escrow.setFlag(Escrow.Flag.WATCHED, false);
                watchedKeys.remove(key);
            }
            touchedKeys.remove(key);
        }
    }

    void saveTo(LedgerImage.Builder image) {
        image.addAllWatchedKeys(watchedKeys);
    }

    void restoreFrom(LedgerImage image) {
        watchedKeys.addAll(image.getWatchedKeysList());
    }
}
