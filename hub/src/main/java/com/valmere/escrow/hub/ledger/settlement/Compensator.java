package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.stock.Stock;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.RestoredBacklog;
import com.valmere.escrow.hub.wire.SalePositions;
import com.valmere.escrow.protocol.wire.CompensationCopy;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.SessionMode;
import it.unimi.dsi.fastutil.ints.Int2LongMap;

/** Writes compensations, and adds them to their keys' debt. */
record Compensator(
        EscrowTable table,
        Sessions sessions,
        Catalog catalog,
        Records records,
        Stock stock,
        RestoredBacklogs restoredBacklogs) {
    /** Compensates the backlogs whose overrun an undo has revealed, as far as the item still has one. Credits have ended the oldest. */
    void compensateRevealedOverruns(Item item) {
        for (Int2LongMap.Entry overrun :
                stock.getRecentMerges().sumRevealedOverruns(item).int2LongEntrySet()) {
            Session seller = sessions.get(overrun.getIntKey());
            long quantity = Math.min(overrun.getLongValue(), item.getOverrun());
            SalePositions positions = stock.getRecentMerges().findRevealedPositions(item, seller.getStore());
            stock.getRecentMerges().settleRevealedOverruns(item, seller.getStore(), quantity);
            addCompensation(item, seller, seller.getEpoch(), quantity, positions);
        }
    }

    /** Adds {@code quantity} to the debt, and compensates the part that no returned compensation has. */
    void addCompensation(Escrow escrow, Session session, long epoch, long quantity, SalePositions positions) {
        if (quantity == 0) {
            return;
        }
        long newQuantity = restoredBacklogs.deductReturned(escrow, quantity);
        addDebt(escrow, session, quantity);
        if (newQuantity > 0) {
            boolean isRefund = escrow instanceof Item && escrow.hasFlag(Escrow.Flag.BLOCKED);
            sendCopy(
                    escrow,
                    session,
                    records.addCompensation(describeCompensation(escrow, session, epoch, newQuantity, isRefund)
                            .setSalePositions(positions)));
            if (escrow instanceof Item item) {
                item.addCompensated(newQuantity);
            }
        }
    }

    /** Writes the compensation of a lost ledger again. It joins the debt when the stores' backlogs repeat its overrun. */
    void restoreCompensation(Escrow escrow, Session session, CompensationCopy copy) {
        Compensation lost = describeCompensation(
                        escrow, session, copy.getEpoch(), copy.getQuantity(), copy.getIsRefund())
                .setId(copy.getId())
                .setRecordedAtMs(copy.getRecordedAtMs())
                .build();
        if (records.restoreCompensation(lost)) {
            restoredBacklogs.addReturned(copy);
            if (escrow instanceof Item item) {
                item.addCompensated(copy.getQuantity());
            }
        }
    }

    /** Marks the returned units that credits have covered as compensated, for a correction that withdraws those credits. */
    void settleRepaidUnits(RestoredBacklog totals) {
        if (totals.getReturned() > 0 && table.get(totals.getKey()) instanceof Item item) {
            long laterCount = RestoredBacklogs.countDebitsSinceCopy(item, totals);
            stock.getMissingUnits().addRepaidDebt(item, totals.getReturned(), laterCount);
        }
    }

    /** Tells the store that its merged events have no open claim. The directive follows the copies of their compensations. */
    void sendSettledPosition(Session session) {
        if (session.keepsCompensations()) {
            session.getDirectives()
                    .addEntry(Directive.Builder::hasCompensations)
                    .getCompensationsBuilder()
                    .setSettledPosition(session.getMergedPosition());
        }
    }

    private void addDebt(Escrow escrow, Session session, long quantity) {
        if (escrow instanceof Item item) {
            stock.getMissingUnits().addDebt(item, quantity);
            if (item.hasFlag(Escrow.Flag.BLOCKED)) {
                stock.addRefund(item, session, quantity);
            }
        } else {
            escrow.setDebt(escrow.getDebt() + quantity);
        }
    }

    /** The store is connected only once it has the copy, so it then knows every compensation of its cuts. */
    private void sendCopy(Escrow escrow, Session session, Compensation compensation) {
        if (!session.keepsCompensations()) {
            return;
        }
        session.getDirectives()
                .addEntry(Directive.Builder::hasCompensations)
                .getCompensationsBuilder()
                .addCopiesBuilder()
                .setId(compensation.getId())
                .setKey(compensation.getKey())
                .setEpoch(compensation.getEpoch())
                .setQuantity(compensation.getQuantity())
                .setIsRefund(compensation.getAction() == Compensation.Action.ACTION_REFUND)
                .setRecordedAtMs(compensation.getRecordedAtMs())
                .setMergedPosition(session.getMergedPosition())
                .setDebitedTotal(escrow.getDebited())
                .setDebt(Quantities.add(escrow.getDebt(), restoredBacklogs.countReturnedUnits(escrow)));
        if (session.getMode() == SessionMode.SESSION_MODE_RECOVERY) {
            session.markFenceDirectives();
        }
        sessions.requestAcknowledgement(session);
    }

    private Compensation.Builder describeCompensation(
            Escrow escrow, Session session, long epoch, long quantity, boolean isRefund) {
        Compensation.Builder compensation = Compensation.newBuilder()
                .setKey(escrow.getKey())
                .setStore(session.getStore())
                .setEpoch(epoch)
                .setQuantity(quantity)
                .setAction(Compensation.Action.ACTION_POINTS_DEBT);
        if (escrow instanceof Item item) {
            compensation
                    .setSku(catalog.getLabel(item).getSku())
                    .setAction(isRefund ? Compensation.Action.ACTION_REFUND : Compensation.Action.ACTION_BACKORDER);
        } else if (!escrow.isAccount()) {
            compensation
                    .setGiftCardId(table.getBalanceId(escrow.getKey()))
                    .setAction(Compensation.Action.ACTION_GIFT_CARD_DEBT);
        }
        return compensation;
    }
}
