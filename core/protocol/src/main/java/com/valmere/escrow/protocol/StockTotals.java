package com.valmere.escrow.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Adds up the effects that differ only in their quantities. */
public final class StockTotals implements Consumer<StockEffect> {
    /** Each key has the quantity 0. */
    private final Map<StockEffect, Long> quantities = new LinkedHashMap<>();

    @Override
    public void accept(StockEffect effect) {
        quantities.merge(effect.withQuantity(0), effect.quantity(), Math::addExact);
    }

    public void subtractEffect(StockEffect effect) {
        accept(effect.withQuantity(Math.negateExact(effect.quantity())));
    }

    /** Returns the totals that are not 0, in order of first occurrence. */
    public List<StockEffect> listEffects() {
        return quantities.entrySet().stream()
                .filter(entry -> entry.getValue() != 0)
                .map(entry -> entry.getKey().withQuantity(entry.getValue()))
                .toList();
    }
}
