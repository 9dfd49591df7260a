package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.LaterFind;
import com.valmere.escrow.hub.wire.RecentCount;
import com.valmere.escrow.hub.wire.RepeatedFind;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.wire.CountDecision;
import java.util.List;

/** Relates the finds that a lost ledger had decided to other stores' corrections. Marks the item as uncertain where that is inexact. */
record LostFinds(
        Sessions sessions,
        StockRecords stockRecords,
        Adjustments adjustments,
        RecentCounts recentCounts,
        ProvisionalFinds provisionalFinds,
        CountDecisionLog decisionLog) {

    /** Marks {@code item} if this ledger has decided {@code decision} differently, or can no longer repeat it. */
    void checkRevision(Item item, Session session, CountDecision decision, boolean isReplaying) {
        CountDecision applied = adjustments.findAppliedDecision(session, decision.getId());
        CountDecision other =
                applied == null ? decisionLog.findLostDecision(session.getStore(), decision.getId()) : applied;
        boolean isDifferent = other != null
                && (other.getCancelledQuantity() != decision.getCancelledQuantity()
                        || other.getPendingCancellation() != decision.getPendingCancellation());
        boolean isSkipped = applied == null
                && !isReplaying
                && adjustments.findAppliedDecision(session, decision.getFindId()) != null;
        if (isDifferent || isSkipped) {
            markUncertain(item, session);
        }
    }

    /** Call after merging find {@code findId}. Marks {@code item} if a correcting store has a revision that has not applied. */
    void checkCopiedRevisions(Item item, Session session, long findId) {
        decisionLog.listCopiedRevisions(session, findId).forEach(copy -> checkRevision(item, session, copy, false));
    }

    /** Remembers {@code find}, which this ledger has applied by {@code decision}, for corrections that the lost ledger never merged. */
    void addRepeatedFind(Item item, Session session, LaterFind find, CountDecision decision) {
        RepeatedFind entry = decisionLog.addRepeatedFind(
                item,
                find.toBuilder()
                        .setPriorBalance(decision.getPriorBalance())
                        .setUnusedUnlocated(decision.getPriorUnlocated())
                        .setDecidedAtMs(decision.getDecidedAtMs()),
                decision.getId());
        if (recentCounts.listCounts(item).stream()
                .anyMatch(count -> count.getHasProvisionalCorrection()
                        && count.getStore() != session.getStore()
                        && followsCount(entry, count))) {
            markUncertain(item, session);
        }
    }

    /** Call before {@code correction} revises {@code corrected}. Adds the repeated finds that followed that count to its later finds. */
    void prepareCorrection(Item item, RecentCount.Builder correction, RecentCount.Builder corrected) {
        if (correction.getRecordChange() == 0) {
            return;
        }
        if (correction.getDecidedAtMs() != 0) {
            decisionLog.addRepeatedFind(item, LaterFind.newBuilder().setDecidedAtMs(correction.getDecidedAtMs()), 0);
            return;
        }
        if (correction.getIsProvisional()) {
            corrected.setHasProvisionalCorrection(true);
        }
        List<RepeatedFind> entries = decisionLog.listRepeatedFinds(item);
        List<RepeatedFind> finds = entries.stream()
                .filter(entry -> entry.getFind().getQuantity() > 0
                        && entry.getFind().getStore() != corrected.getStore()
                        && followsCount(entry, corrected)
                        && !hasLaterFind(corrected, entry.getFind()))
                .toList();
        if (finds.isEmpty()) {
            return;
        }
        if (isPriorStateKnown(item, corrected, finds, entries)) {
            recentCounts.prependLaterFinds(
                    corrected, finds.stream().map(RepeatedFind::getFind).toList());
        } else {
            finds.stream()
                    .map(entry -> entry.getFind().getStore())
                    .distinct()
                    .forEach(store -> markUncertain(item, sessions.get(store)));
        }
    }

    /** Returns whether {@code finds} are those of one store, and no other count, correction or find has followed {@code corrected}. */
    private boolean isPriorStateKnown(
            Item item, RecentCount.Builder corrected, List<RepeatedFind> finds, List<RepeatedFind> entries) {
        LaterFind first = finds.getFirst().getFind();
        long foundQuantity =
                finds.stream().mapToLong(entry -> entry.getFind().getQuantity()).reduce(0, Quantities::add);
        // A count resets it, and may not be remembered.
        long bookedQuantity =
                stockRecords.getFoundStock(item, sessions.get(first.getStore())).getBooked();
        return recentCounts.listCountsSince(corrected).size() == 1
                // A repeated import row may have followed the finds.
                && (!corrected.getIsRow() || corrected.getDecidedAtMs() != 0)
                && corrected.getDecidedAtMs() != first.getDecidedAtMs()
                && corrected.getUnappliedDecrease() == 0
                && corrected.getLaterFindsList().stream().allMatch(find -> find.getQuantity() == 0)
                && bookedQuantity >= foundQuantity
                && finds.stream().allMatch(entry -> entry.getFind().getStore() == first.getStore())
                && entries.stream()
                        .map(RepeatedFind::getFind)
                        .noneMatch(find -> find.getQuantity() == 0 && find.getDecidedAtMs() >= first.getDecidedAtMs());
    }

    private static boolean followsCount(RepeatedFind entry, RecentCount.Builder count) {
        return count.getDecidedAtMs() == 0
                ? !count.getIsProvisional() && count.getLedgerIndex() < entry.getLedgerIndex()
                : count.getDecidedAtMs() <= entry.getFind().getDecidedAtMs();
    }

    private static boolean hasLaterFind(RecentCount.Builder count, LaterFind find) {
        return count.getLaterFindsList().stream()
                .anyMatch(other ->
                        other.getStore() == find.getStore() && other.getDecidedAtMs() == find.getDecidedAtMs());
    }

    /** The mark lasts until {@code session} counts {@code item}. The store keeps it as a decision, so that it survives another restore. */
    void markUncertain(Item item, Session session) {
        provisionalFinds.addFind(
                item, LaterFind.newBuilder().setStore(session.getStore()).build(), 0, true);
        CountDecisionLog.sendToStore(
                item,
                session,
                CountDecision.newBuilder().setId(computeMarkId(item)).setIsUncertain(true));
    }

    static long computeMarkId(Item item) {
        return new Fingerprint().addText("uncertain").addLong(item.getKey()).getValue();
    }
}
