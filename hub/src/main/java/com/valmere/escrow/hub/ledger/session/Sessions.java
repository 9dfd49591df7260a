package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.SessionImage;
import com.valmere.escrow.protocol.block.CatalogSegments;
import com.valmere.escrow.protocol.wire.Directive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Every store's session, in store order. */
public final class Sessions {
    private final class DirectiveListener implements DirectiveQueue.Listener {
        private final int store;

        DirectiveListener(int store) {
            this.store = store;
        }

        @Override
        public void handleEntry(boolean lowersSlice) {
            if (priority == DeliveryPriority.ROUTINE) {
                touchedStores.set(store);
            } else if (lowersSlice) {
                requestAcknowledgement(get(store));
            } else {
                notifyStore(store);
            }
        }

        @Override
        public void handleRecallChange(long key, boolean isRecalled) {
            holderIndex.setRecalled(key, store, isRecalled && get(store).isLive());
        }

        @Override
        public void handleStandaloneDirective() {
            requestAcknowledgement(get(store));
        }

        @Override
        public void handleSizeChange(long changeBytes) {
            directiveSizeBytes += changeBytes;
        }
    }

    private final EscrowTable table;
    private final LedgerClock clock;
    private final HolderIndex holderIndex;
    private final List<Session> sessions = new ArrayList<>();
    private @Nullable Session[] sessionByStore = new Session[0];
    private int openStoreCount;
    private long retainedSizeBytes;
    private long directiveSizeBytes;
    private long undoLogSizeBytes;
    private boolean mustKeepDirectiveOrder;

    /** Stores whose session the current command changed. */
    private final BitSet touchedStores = new BitSet();

    /** Stores that should get a reply. Only the leader drains the set; no command reads it. */
    private final BitSet updatedStores = new BitSet();

    /** Stores that got a directive for which a sale waits. No command reads the set. */
    private final BitSet urgentStores = new BitSet();

    /** Stores that the last command left partitioned or with a pending block. No command reads the set. */
    private final BitSet unrenewableStores = new BitSet();

    private DeliveryPriority priority = DeliveryPriority.PROMPT;

    public Sessions(EscrowTable table, LedgerClock clock) {
        this.table = table;
        this.clock = clock;
        this.holderIndex = new HolderIndex(this, table);
    }

    public HolderIndex getHolderIndex() {
        return holderIndex;
    }

    public Session add(int store) {
        Session session = new Session(
                store,
                holderIndex,
                new DirectiveQueue(clock, () -> mustKeepDirectiveOrder, new DirectiveListener(store)),
                new UndoLog(sizeBytes -> undoLogSizeBytes += sizeBytes),
                sizeBytes -> retainedSizeBytes += sizeBytes);
        if (store >= sessionByStore.length) {
            sessionByStore = Arrays.copyOf(sessionByStore, 2 * store);
        }
        sessionByStore[store] = session;
        sessions.add(
                -1 - Collections.binarySearch(sessions, session, Comparator.comparingInt(Session::getStore)), session);
        openStoreCount++;
        holderIndex.setSessionIncluded(session, true);
        return session;
    }

    public @Nullable Session find(int store) {
        return store > 0 && store < sessionByStore.length ? sessionByStore[store] : null;
    }

    public Session get(int store) {
        Session session = find(store);
        if (session == null) {
            throw new IllegalStateException("store " + store + " has no session");
        }
        return session;
    }

    public long getRetainedSizeBytes() {
        return retainedSizeBytes;
    }

    /** Returns an estimate of the memory of all unacknowledged directives. */
    public long getDirectiveSizeBytes() {
        return directiveSizeBytes;
    }

    public long getUndoLogSizeBytes() {
        return undoLogSizeBytes;
    }

    public List<Session> getAll() {
        return sessions;
    }

    /** Returns the number of stores that are not retiring, and at least 1, since it is a divisor. */
    public int getOpenStoreCount() {
        return Math.max(1, openStoreCount);
    }

    public void beginRetirement(Session session) {
        session.beginRetirement();
        openStoreCount--;
    }

    public List<Session> getGrantees() {
        return sessions.stream().filter(Session::acceptsGrants).toList();
    }

    /** Returns the sessions with a nonzero slice of {@code escrow}, or a promotion in flight. */
    public List<Session> getHolders(Escrow escrow) {
        if (escrow.getTotalHeld() == 0 && escrow.getTotalStandby() == 0) {
            return new ArrayList<>();
        }
        List<Session> holders = listPastHolders(escrow);
        holders.removeIf(session -> !session.holdsSlice(escrow));
        return holders;
    }

    public List<Session> getLiveHolders(Escrow escrow) {
        List<Session> holders = getHolders(escrow);
        holders.removeIf(holder -> !holder.isLive());
        return holders;
    }

    /**
     * Passes the sessions of {@link #getHolders} to {@code visitor} until it returns false. The stores that have never used their
     * initial share come first. {@code seed}, which must not be negative, selects the first of those and the first cell.
     */
    public void visitHolders(Item item, int seed, Predicate<Session> visitor) {
        if (item.hasImplicitSlices()) {
            BitSet stores = getInitialShareStores(item.createCatalogEntry(""));
            int store = seed % sessions.getLast().getStore();
            for (int count = stores.cardinality(); count > 0; count--) {
                int nextStore = stores.nextSetBit(store + 1);
                store = nextStore < 0 ? stores.nextSetBit(0) : nextStore;
                Session session = find(store);
                if (session != null && !item.hasCell(session) && session.holdsSlice(item) && !visitor.test(session)) {
                    return;
                }
            }
        }
        int slotCount = item.getCellSlotCount();
        for (int step = 0; step < slotCount; step++) {
            int slot = seed % slotCount + step;
            if (item.hasSliceInSlot(slot) && !visitor.test(get(item.getStoreInSlot(slot)))) {
                return;
            }
        }
    }

    /**
     * Returns the sessions of {@link #getPossibleHolders} in the same order, but may omit those that have never held {@code
     * escrow}. So the borrow of an item with few units does not visit every store.
     */
    public List<Session> listPastHolders(Escrow escrow) {
        if (!(escrow instanceof Item item) || !item.hasImplicitSlices()) {
            return getPossibleHolders(escrow);
        }
        BitSet stores = getInitialShareStores(item.createCatalogEntry(""));
        if (stores.cardinality() + item.getCellCount() >= sessions.size()) {
            return getPossibleHolders(item);
        }
        listCellOwners(item, 0, item.getCellSlotCount()).forEach(owner -> stores.set(owner.getStore()));
        List<Session> holders = new ArrayList<>();
        for (int store = stores.nextSetBit(0); store >= 0; store = stores.nextSetBit(store + 1)) {
            Session session = find(store);
            if (session != null) {
                holders.add(session);
            }
        }
        return holders;
    }

    /** Returns the stores whose initial share of the item is positive. The range of the extra units may wrap around. */
    private BitSet getInitialShareStores(CatalogSegments.Entry item) {
        BitSet stores = new BitSet();
        int endStore = sessions.getLast().getStore() + 1;
        if (item.share() > 0) {
            stores.set(0, endStore);
        } else if (item.firstExtraStore() <= item.lastExtraStore()) {
            stores.set(item.firstExtraStore(), item.lastExtraStore() + 1);
        } else {
            stores.set(0, item.lastExtraStore() + 1);
            stores.set(item.firstExtraStore(), endStore);
        }
        return stores;
    }

    /** Returns every session that holds or carries {@code escrow}, and maybe others. */
    public List<Session> getPossibleHolders(Escrow escrow) {
        if (escrow.hasImplicitSlices()) {
            return new ArrayList<>(sessions);
        }
        return listCellOwners(escrow, 0, escrow.getCellSlotCount());
    }

    /**
     * Returns whether the exclusive parts of partitioned stores cover what the pool lacks, so that those of live stores are
     * within the balance.
     */
    public boolean isShortagePartitioned(Escrow escrow) {
        return escrow.getPool() >= 0 || holderIndex.getPartitionedSlices(escrow).exclusive() >= -escrow.getPool();
    }

    /** Returns the sessions whose cells are in {@code slotCount} slots from {@code firstSlot} on, in that order. */
    public List<Session> listCellOwners(Escrow escrow, int firstSlot, int slotCount) {
        List<Session> owners = new ArrayList<>(Math.min(slotCount, escrow.getCellCount()));
        for (int slot = firstSlot; slot < firstSlot + slotCount; slot++) {
            int store = escrow.getStoreInSlot(slot);
            if (store != 0) {
                owners.add(get(store));
            }
        }
        return owners;
    }

    /** Counts the live stores that have not acknowledged a matching directive from {@code ledgerIndex} or before. */
    public int countLaggingStores(long ledgerIndex, Predicate<Directive> filter) {
        int count = 0;
        for (Session session : sessions) {
            count += session.isLive() && session.getDirectives().hasPendingThrough(ledgerIndex, filter) ? 1 : 0;
        }
        return count;
    }

    /** While false, a command's entries of one kind share a directive even if other kinds lie between them. */
    public void setMustKeepDirectiveOrder(boolean value) {
        mustKeepDirectiveOrder = value;
    }

    /** Makes {@link #finishCommand} process the session. */
    public void markForReview(Session session) {
        touchedStores.set(session.getStore());
    }

    /** Returns the stores whose sessions the current command has changed so far. The caller must not change the set. */
    public BitSet getTouchedStores() {
        return touchedStores;
    }

    public void notifyStore(int store) {
        touchedStores.set(store);
        updatedStores.set(store);
        if (priority == DeliveryPriority.URGENT) {
            urgentStores.set(store);
        }
    }

    /** Sets the priority of the entries that are added to directives from now on. */
    public void setDeliveryPriority(DeliveryPriority value) {
        priority = value;
    }

    /** Makes the store acknowledge its pending directives at once, the routine ones too. */
    public void requestAcknowledgement(Session session) {
        session.getDirectives().awaitAll();
        notifyStore(session.getStore());
    }

    public void drainUrgentStores(IntConsumer consumer) {
        drainStores(urgentStores, consumer);
    }

    public void drainUnrenewableStores(IntConsumer consumer) {
        drainStores(unrenewableStores, consumer);
    }

    private static void drainStores(BitSet stores, IntConsumer consumer) {
        if (!stores.isEmpty()) {
            stores.stream().forEach(consumer);
            stores.clear();
        }
    }

    /** Numbers the directives that the command left open, and ends each recovery that it settled. */
    public void finishCommand() {
        for (int store = touchedStores.nextSetBit(0); store >= 0; store = touchedStores.nextSetBit(store + 1)) {
            Session session = get(store);
            session.getDirectives().closeDirectives();
            if (session.finishRecoveryIfSettled()) {
                updatedStores.set(store);
            }
            if (!session.isLive() || session.getDirectives().hasPendingBlock()) {
                unrenewableStores.set(store);
            }
        }
        touchedStores.clear();
    }

    public int[] drainUpdatedStores() {
        int[] stores = updatedStores.stream().toArray();
        updatedStores.clear();
        return stores;
    }

    public void saveTo(LedgerImage.Builder image) {
        sessions.forEach(session -> image.addSessions(session.toImage()));
    }

    /** Call it after the table has been restored. */
    public void restoreFrom(LedgerImage image) {
        for (SessionImage sessionImage : image.getSessionsList()) {
            Session session = add(sessionImage.getView().getStore());
            session.restore(sessionImage);
            openStoreCount -= session.isRetiring() ? 1 : 0;
        }
        for (int index = 0; index < table.getItemCount(); index++) {
            Item item = table.getItem(index);
            item.forEachCellStore(store -> get(store).handleNewItemCell(item.getIndex()));
        }
    }
}
