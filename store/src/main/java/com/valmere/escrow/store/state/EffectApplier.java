package com.valmere.escrow.store.state;

import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.log.EventLog;

/** Applies the effects of the last record of {@code log}. */
record EffectApplier(Slices slices, StockRecords stockRecords, EventLog log) implements Effects.Sink {
    @Override
    public void addEffect(Effects.Sum sum, long key, long quantity) {
        switch (sum) {
            case SPENT, RELEASED -> slices.addExclusive(key, -quantity);
            case RETAINED -> slices.addExclusive(key, quantity);
            case STANDBY_CHANGE -> {
                slices.addStandby(key, quantity);
                slices.addExclusive(key, -quantity);
            }
            case STOCK_CHANGE -> stockRecords.addStock(key, quantity);
            case SPENT_STOCK -> {
                slices.addExclusive(key, -quantity);
                stockRecords.addStock(key, -quantity);
            }
            case FOUND -> stockRecords.addFound(key, quantity);
            case COUNTED -> stockRecords.applyCount(key, quantity, log.getPosition());
            case CREDITED, OVERDRAFT, UNSOLD, EARLIER_VOIDED, DELIVERED -> {}
        }
    }
}
