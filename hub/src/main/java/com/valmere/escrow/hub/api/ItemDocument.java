package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.http.ApiValues;
import com.valmere.escrow.hub.wire.ItemView;

/** An item's ledger entry, as the API writes it and its clients read it. */
public record ItemDocument(
        String sku,
        String name,
        String unit,
        long onHand,
        long debt,
        long shortfall,
        long sold,
        long held,
        long pool,
        long exclusive,
        long exclusivePool,
        long unlocated,
        long compensated,
        long oversellLimit,
        boolean blocked,
        long imported,
        long adjusted,
        long reservedForBackorders,
        long countedHandovers) {
    static ItemDocument of(ItemView view) {
        return new ItemDocument(
                view.getSku(),
                view.getName(),
                ApiValues.formatEnum(view.getUnit(), "UNIT_"),
                Math.max(0, view.getBalance()),
                view.getDebt(),
                view.getShortfall(),
                view.getSold(),
                view.getHeld(),
                view.getBalance() - view.getHeld(),
                view.getExclusive(),
                view.getBalance() - view.getExclusive(),
                view.getUnlocated(),
                view.getCompensated(),
                view.getOversellLimit(),
                view.getBlocked(),
                view.getImported(),
                view.getAdjusted(),
                Math.max(0, view.getReserved()),
                Math.max(0, -view.getReserved()));
    }
}
