package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.stock.Stock;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.Compensation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Writes compensations, and adds them to their keys' debt. */
record Compensator(
        EscrowTable table,
        Sessions sessions,
        Catalog catalog,
        Records records,
        Stock stock,
        RestoredBacklogs restoredBacklogs) {
    /** Divides the overrun that a correction has revealed among the stores with backlog sales, lowest stock record first. */
    void compensateBacklogs(Item item, long withdrawn) {
        List<Session> sellers = new ArrayList<>();
        item.forEachCellStore(store -> sellers.add(sessions.get(store)));
        sellers.sort(Comparator.<Session>comparingLong(item::getStock).thenComparingInt(Session::getStore));
        long remaining = withdrawn;
        for (Session seller : sellers) {
            long quantity = Math.min(
                    Math.min(remaining, item.getOverrun()), item.getSums().getBacklogSales(seller));
            addCompensation(item, seller, seller.getEpoch(), quantity);
            remaining -= quantity;
        }
    }

    void addCompensation(Escrow escrow, Session session, long epoch, long quantity) {
        if (quantity == 0) {
            return;
        }
        if (escrow instanceof Item item) {
            stock.getMissingUnits().addDebt(item, quantity);
            item.getSums().addBacklogSales(session, -quantity);
            restoredBacklogs.addTotals(item, session, -quantity, 0);
        } else {
            escrow.setDebt(escrow.getDebt() + quantity);
        }
        Compensation.Builder compensation = Compensation.newBuilder()
                .setKey(escrow.getKey())
                .setStore(session.getStore())
                .setEpoch(epoch)
                .setQuantity(quantity)
                .setAction(Compensation.Action.ACTION_POINTS_DEBT);
        if (escrow instanceof Item item) {
            item.addCompensated(quantity);
            compensation
                    .setSku(catalog.getLabel(item).getSku())
                    .setAction(
                            item.hasFlag(Escrow.Flag.BLOCKED)
                                    ? Compensation.Action.ACTION_REFUND
                                    : Compensation.Action.ACTION_BACKORDER);
        } else if (!escrow.isAccount()) {
            compensation
                    .setGiftCardId(table.getBalanceId(escrow.getKey()))
                    .setAction(Compensation.Action.ACTION_GIFT_CARD_DEBT);
        }
        records.addCompensation(compensation);
    }
}
