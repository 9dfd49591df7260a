package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.RowBatch;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.Keys;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The keys that must be reviewed after each change: those that are overcommitted, or have a claim, a borrower, a
 * sold-out marker or a waiting adjustment. A mode change scans only those that its store may hold, and a command
 * reviews only those that it touched.
 */
public final class WatchedKeys {
    private final EscrowTable table;
    private final RowBatch batch;
    private final LongSet itemKeys = new LongOpenHashSet();
    private final LongSet balanceKeys = new LongOpenHashSet();
    private final LongSortedSet touchedKeys = new LongAVLTreeSet();

    /**
     * The watched accounts and gift cards in which each store has a cell. A storm overdraws tens of thousands of
     * accounts, too many to scan at every mode change. Derived, so not part of a snapshot.
     */
    private final Int2ObjectMap<LongSet> balanceKeysByStore = new Int2ObjectOpenHashMap<>();

    private boolean mustRepeatReview;

    public WatchedKeys(EscrowTable table) {
        this.table = table;
        this.batch = new RowBatch(table);
    }

    /** Returns the keys in an order that differs between replicas. */
    public LongStream getAll() {
        return LongStream.concat(itemKeys.longStream(), balanceKeys.longStream());
    }

    /** Returns the keys that the current command will review. */
    public LongSortedSet getTouched() {
        return touchedKeys;
    }

    /** Watches the key, and has the current command review it. */
    public void markForReview(Escrow escrow) {
        watchKey(escrow);
        touchedKeys.add(escrow.getKey());
    }

    /** Like {@link #markForReview}, but also repeats a review that is running. */
    public void markForNewReview(Escrow escrow) {
        markForReview(escrow);
        mustRepeatReview = true;
    }

    /** Has later commands review the key. */
    void watchKey(Escrow escrow) {
        escrow.setFlag(Escrow.Flag.WATCHED, true);
        getSetOf(escrow.getKey()).add(escrow.getKey());
    }

    /** Call after changing a key's balance or slices. */
    public void touchIfNeeded(Escrow escrow) {
        if (escrow.hasFlag(Escrow.Flag.WATCHED)
                || escrow.getPool() < 0
                || escrow.getDebt() > 0
                || (escrow.hasFlag(Escrow.Flag.BLOCKED) && !(escrow instanceof Item))) {
            markForReview(escrow);
        }
    }

    /** Call after changing a session's mode, which affects only the keys that it holds. */
    public void touchHeldBy(Session session) {
        Consumer<Escrow> touchIfHeld = escrow -> {
            if (session.holdsSlice(escrow)) {
                touchedKeys.add(escrow.getKey());
            }
        };
        batch.forEachPossiblyHeldRow(itemKeys.iterator(), session, touchIfHeld);
        batch.forEachPossiblyHeldRow(getBalanceKeys(session.getStore()).iterator(), session, touchIfHeld);
    }

    /** Reviews each touched key. {@code review} returns whether the key must stay watched. */
    public void reviewTouched(Predicate<Escrow> review) {
        while (!touchedKeys.isEmpty()) {
            long key = touchedKeys.firstLong();
            Escrow escrow = table.get(key);
            mustRepeatReview = false;
            boolean mustStayWatched = review.test(escrow);
            if (mustRepeatReview) {
                continue;
            }
            if (!mustStayWatched) {
                escrow.setFlag(Escrow.Flag.WATCHED, false);
                getSetOf(key).remove(key);
            }
            touchedKeys.remove(key);
            updateStoreIndex(escrow);
        }
    }

    /** A watched key gets a new cell only in a command that reviews it. */
    private void updateStoreIndex(Escrow escrow) {
        if (escrow instanceof Item) {
            return;
        }
        escrow.forEachCellStore(store -> {
            if (escrow.hasFlag(Escrow.Flag.WATCHED)) {
                getBalanceKeys(store).add(escrow.getKey());
            } else {
                getBalanceKeys(store).remove(escrow.getKey());
            }
        });
    }

    private LongSet getSetOf(long key) {
        return Keys.isItem(key) ? itemKeys : balanceKeys;
    }

    private LongSet getBalanceKeys(int store) {
        return balanceKeysByStore.computeIfAbsent(store, _ -> new LongOpenHashSet());
    }

    public void saveTo(LedgerImage.Builder image) {
        getAll().sorted().forEach(image::addWatchedKeys);
    }

    public void restoreFrom(LedgerImage image) {
        for (long key : image.getWatchedKeysList()) {
            getSetOf(key).add(key);
            updateStoreIndex(table.get(key));
        }
    }
}
