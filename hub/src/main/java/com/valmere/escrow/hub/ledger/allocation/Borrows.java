package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.session.DeliveryPriority;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.Borrower;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.wire.Borrow;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves each key's borrowers first in, first out: from the pool, then by recalls from live stores, and only then by
 * reclaiming. A borrower's own slice may be recalled for an earlier one, so two stores cannot livelock.
 */
public final class Borrows {
    private static final long VERSION_1_TIMEOUT_MS = 1_000;

    /** Bounds how long a faulty store's borrow can stay at the head of a queue. */
    private static final long MAX_TIMEOUT_MS = 30_000;

    /** A borrow outlasts the sale that waits for it by this much. */
    private static final int TIMEOUT_MARGIN_TICKS = 2;

    private static final int MAX_DOUBLING_COUNT = 12;

    private final Sessions sessions;
    private final Grants grants;
    private final Recalls recalls;
    private final AllocationPolicy policy;
    private final Denials denials;
    private final Refills refills;
    private final LedgerClock clock;
    private final Long2ObjectSortedMap<Int2ObjectLinkedOpenHashMap<Borrower>> queues = new Long2ObjectAVLTreeMap<>();

    /** Compared only with the current command's index, so it is no part of a snapshot. */
    private long lastBorrowIndex;

    public Borrows(
            Sessions sessions,
            Grants grants,
            Recalls recalls,
            AllocationPolicy policy,
            Denials denials,
            Refills refills,
            LedgerClock clock) {
        this.sessions = sessions;
        this.grants = grants;
        this.recalls = recalls;
        this.policy = policy;
        this.denials = denials;
        this.refills = refills;
        this.clock = clock;
    }

    public LongSet getKeys() {
        return queues.keySet();
    }

    /** Queues a borrow. One that the store already has for the key is replaced, and keeps its queue position. */
    public void queueBorrow(Session session, Borrow borrow) {
        lastBorrowIndex = clock.getLedgerIndex();
        addBorrower(Borrower.newBuilder()
                .setKey(borrow.getKey())
                .setStore(session.getStore())
                .setQuantity(borrow.getQuantity())
                .setIsPrefetch(borrow.getIsPrefetch())
                .setTimeoutMs(borrow.getTimeoutMs())
                .setTick(clock.getTickCount())
                .build());
    }

    /** Answers the borrowers of a key that it can, and recalls units for the rest. */
    public void serveBorrowers(Escrow escrow, boolean mayGrant) {
        Int2ObjectLinkedOpenHashMap<Borrower> queue = queues.get(escrow.getKey());
        if (queue == null || !recalls.isReviewDue(queue.size())) {
            return;
        }
        boolean isSaleWaiting = !queue.values().stream().allMatch(Borrower::getIsPrefetch);
        sessions.setDeliveryPriority(isSaleWaiting ? DeliveryPriority.URGENT : DeliveryPriority.PROMPT);
        queue.values().removeIf(borrower -> isObsolete(escrow, borrower));
        boolean mayVisitRecalls = recalls.isReviewDue(sessions.getHolderIndex().countRecalledStores(escrow.getKey()))
                || (queue.size() == 1 && lastBorrowIndex == clock.getLedgerIndex());
        if (mayGrant && !queue.isEmpty()) {
            List<Borrower> ready = new ArrayList<>(queue.values());
            // A recall in flight may empty a slice that looks sufficient, so its store waits for the release.
            ready.removeIf(borrower -> isBeingRecalled(escrow, getSession(borrower))
                    || grants.awaitsConfirmation(escrow, getSession(borrower)));
            List<Borrower> waiting =
                    getTotalShortage(escrow, ready) <= escrow.getPool() ? grantInOrder(escrow, ready, 0) : ready;
            if (!waiting.isEmpty() && mayVisitRecalls) {
                serveScarceKey(escrow, waiting);
            }
        }
        if (queue.isEmpty()) {
            queues.remove(escrow.getKey());
        } else if (mayVisitRecalls) {
            expediteRecalls(escrow);
        }
        sessions.setDeliveryPriority(DeliveryPriority.PROMPT);
    }

    /** The waiting borrowers may depend on a routine recall. */
    private void expediteRecalls(Escrow escrow) {
        for (Session holder : sessions.getHolderIndex().listRecalledStores(escrow)) {
            if (holder.getDirectives().hasRoutineRecallOrDemotion(escrow.getKey())) {
                sessions.requestAcknowledgement(holder);
            }
        }
    }

    /** Returns whether the borrow needs no grant. It denies one that has timed out, or whose key is withheld. */
    private boolean isObsolete(Escrow escrow, Borrower borrower) {
        Session session = getSession(borrower);
        if (!session.isLive()) {
            return true;
        }
        if (getShortage(escrow, borrower) == 0 && !isBeingRecalled(escrow, session)) {
            return true;
        }
        if (grants.isWithheld().test(escrow) && !isBeingRecalled(escrow, session)) {
            denials.denyBorrow(escrow, session, borrower.getQuantity(), 0);
            return true;
        }
        if (session.isRetiring() || getAgeTicks(borrower) >= getTimeoutTicks(borrower)) {
            denials.denyLateBorrow(escrow, session, borrower.getQuantity());
            return true;
        }
        return false;
    }

    private void serveScarceKey(Escrow escrow, List<Borrower> ready) {
        Supply supply = grants.getSupply(escrow);
        long obtainable = supply.obtainable();
        List<Borrower> servable = new ArrayList<>();
        long totalQuantity = 0;
        for (Borrower borrower : ready) {
            if (borrower.getQuantity() > obtainable) {
                denials.denyBorrow(escrow, getSession(borrower), borrower.getQuantity(), obtainable);
                removeBorrower(borrower);
            } else if (borrower.getQuantity() <= obtainable - supply.unresponsiveExclusive()) {
                // A borrow that depends on an unresponsive store keeps waiting, but does not block later borrows.
                servable.add(borrower);
                totalQuantity = Quantities.add(totalQuantity, borrower.getQuantity());
            }
        }
        // Reclaim only what would still be missing if every responsive store released its whole slice.
        long backedQuantity = escrow.getBalance() - supply.partitionedExclusive() - supply.unresponsiveExclusive();
        long reclaimed = Math.clamp(totalQuantity - backedQuantity, 0, supply.reclaimable());
        List<Borrower> waiting = grantInOrder(escrow, servable, reclaimed);
        if (!waiting.isEmpty()) {
            recallFor(escrow, waiting, escrow.getPool() + reclaimed + supply.expectedPool(), supply.expectedRelease());
        }
    }

    /** Returns the borrowers from the first one that cannot be served yet. */
    private List<Borrower> grantInOrder(Escrow escrow, List<Borrower> borrowers, long reclaimable) {
        long laterShortage = getTotalShortage(escrow, borrowers);
        for (int i = 0; i < borrowers.size(); i++) {
            Borrower borrower = borrowers.get(i);
            long shortage = getShortage(escrow, borrower);
            Session session = getSession(borrower);
            if (shortage > grants.getGrantable(escrow, session, reclaimable)) {
                return borrowers.subList(i, borrowers.size());
            }
            laterShortage -= shortage;
            long surplus = Math.min(
                    policy.getTarget(escrow, session),
                    grants.getGrantable(escrow, session, 0) - shortage - laterShortage);
            grants.grantUnits(escrow, session, shortage + Math.max(0, surplus), reclaimable);
            refills.awaitSale(escrow, session);
            if (borrower.getIsPrefetch()) {
                refills.lendStandby(escrow, session);
            }
            removeBorrower(borrower);
        }
        return List.of();
    }

    private void recallFor(Escrow escrow, List<Borrower> waiting, long expectedSupply, long expectedRelease) {
        Borrower first = waiting.getFirst();
        Int2ObjectLinkedOpenHashMap<Borrower> queue = queues.get(escrow.getKey());
        long missing = Math.clamp(
                getTotalShortage(escrow, waiting) - expectedSupply, 0, Quantities.LIMIT >> MAX_DOUBLING_COUNT);
        // Stores have often sold part of their recorded slices, so the recall grows with the first borrower's wait.
        long requestedPool = missing << Math.min(1 + getAgeTicks(first), MAX_DOUBLING_COUNT);
        long missingHeadroom = escrow.mayHaveStandby()
                ? getTotalGrowth(escrow, waiting) - grants.getHeadroom(escrow) - expectedRelease
                : 0;
        List<Session> idleHolders = new ArrayList<>();
        List<Session> laterBorrowers = new ArrayList<>();
        for (Session holder : recalls.findDonors(
                escrow, requestedPool, missingHeadroom, donor -> !queue.containsKey(donor.getStore()))) {
            if (holder.getStore() != first.getStore()) {
                (queue.containsKey(holder.getStore()) ? laterBorrowers : idleHolders).add(holder);
            }
        }
        if (missing > 0) {
            long recalled = requestedPool - recalls.refillPool(escrow, idleHolders, requestedPool);
            recalls.refillPool(escrow, laterBorrowers, getShortage(escrow, first) - expectedSupply - recalled);
        }
        // Without standby parts, whatever refills the pool frees the same headroom.
        if (missingHeadroom > 0) {
            long expectedHeadroom =
                    grants.getHeadroom(escrow) + grants.getSupply(escrow).expectedRelease();
            long requested = Math.max(0, getTotalGrowth(escrow, waiting) - expectedHeadroom);
            long recalled = requested - recalls.recallSlices(escrow, idleHolders, requested);
            recalls.recallSlices(
                    escrow, laterBorrowers, getTotalGrowth(escrow, List.of(first)) - expectedHeadroom - recalled);
        }
    }

    /** Returns how much serving the borrowers would enlarge their slices. */
    private long getTotalGrowth(Escrow escrow, List<Borrower> borrowers) {
        long total = 0;
        for (Borrower borrower : borrowers) {
            total = Quantities.add(
                    total,
                    Math.max(0, getShortage(escrow, borrower) - Grants.getPromotable(escrow, getSession(borrower))));
        }
        return total;
    }

    private long getTotalShortage(Escrow escrow, List<Borrower> borrowers) {
        long total = 0;
        for (Borrower borrower : borrowers) {
            total = Quantities.add(total, getShortage(escrow, borrower));
        }
        return total;
    }

    private long getShortage(Escrow escrow, Borrower borrower) {
        return Math.max(0, borrower.getQuantity() - escrow.getExclusive(getSession(borrower)));
    }

    private static boolean isBeingRecalled(Escrow escrow, Session session) {
        return session.getDirectives().hasRecallOrDemotion(escrow.getKey());
    }

    private static long getTimeoutTicks(Borrower borrower) {
        long timeoutMs = borrower.getTimeoutMs() > 0 ? borrower.getTimeoutMs() : VERSION_1_TIMEOUT_MS;
        return Math.min(timeoutMs, MAX_TIMEOUT_MS) / LedgerClock.TICK_INTERVAL_MS + TIMEOUT_MARGIN_TICKS;
    }

    private long getAgeTicks(Borrower borrower) {
        return clock.getTickCount() - borrower.getTick();
    }

    private Session getSession(Borrower borrower) {
        return sessions.get(borrower.getStore());
    }

    private void addBorrower(Borrower borrower) {
        queues.computeIfAbsent(borrower.getKey(), _ -> new Int2ObjectLinkedOpenHashMap<>(1))
                .put(borrower.getStore(), borrower);
    }

    private void removeBorrower(Borrower borrower) {
        // The answer may have joined a directive that the merge opened, which was not urgent.
        sessions.notifyStore(borrower.getStore());
        queues.get(borrower.getKey()).remove(borrower.getStore());
    }

    public void saveTo(LedgerImage.Builder image) {
        queues.values().forEach(queue -> image.addAllBorrowers(queue.values()));
    }

    public void restoreFrom(LedgerImage image) {
        image.getBorrowersList().forEach(this::addBorrower);
    }
}
