package com.valmere.escrow.store.state;

import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.log.EventLog;

/** Applies the effects of the last record of {@code log} to the slices and, below version 4, to the stock records. */
record EffectApplier(Slices slices, StockRecords stockRecords, EventLog log) {
    void applySliceEffect(Effects.Sum sum, long key, long quantity) {
        switch (sum) {
            case SPENT, SPENT_STOCK, RELEASED -> slices.addExclusive(key, -quantity);
            case RETAINED -> slices.addExclusive(key, quantity);
            case STANDBY_CHANGE -> {
                slices.addStandby(key, quantity);
                slices.addExclusive(key, -quantity);
            }
            case CREDITED, OVERDRAFT, UNSOLD, WRITTEN_OFF, STOCK_CHANGE, FOUND_UNITS, FOUND, DELIVERED, COUNTED -> {}
        }
    }

    void applySliceAndStockEffect(Effects.Sum sum, long key, long quantity) {
        applySliceEffect(sum, key, quantity);
        switch (sum) {
            case STOCK_CHANGE -> stockRecords.addStock(key, quantity);
            case SPENT_STOCK -> stockRecords.addStock(key, -quantity);
            case FOUND -> stockRecords.addFound(key, quantity);
            case COUNTED -> stockRecords.setCountedStock(key, quantity, log.getPosition());
            default -> {}
        }
    }
}
