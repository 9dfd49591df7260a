package com.valmere.escrow.bench.load;

import com.valmere.escrow.bench.check.Acknowledgements;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.StockEvents;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.traffic.Product;
import java.util.List;

/**
 * The measurements and the acknowledgements of some tills. One thread fills a result; those of threads, loads and
 * machines are merged.
 */
public record LoadResult(
        Measurements measurements, Acknowledgements acknowledgements, StockEvents stockEvents, Errors errors) {
    public LoadResult(int productCount) {
        this(new Measurements(), new Acknowledgements(productCount), new StockEvents(), new Errors());
    }

    /** Records the outcome of an operation whose refusal is an error. It adds nothing to the item totals. */
    public void recordRequiredOutcome(int store, TillRequest request, Outcome outcome, List<Product> products) {
        if (outcome.isAccepted()) {
            acknowledgements.addOperation(store, outcome.getPosition(), request, products);
        } else {
            errors.add("store " + store + " answered " + outcome.body());
        }
    }

    /** Returns the sum of {@code results}, of which there is at least one. */
    public static LoadResult merge(List<LoadResult> results) {
        LoadResult sum =
                new LoadResult(results.getFirst().acknowledgements.totals().balances().length);
        for (LoadResult result : results) {
            sum.measurements.addAll(result.measurements);
            sum.acknowledgements.addAll(result.acknowledgements);
            sum.stockEvents.addAll(result.stockEvents);
            sum.errors.addAll(result.errors);
        }
        return sum;
    }
}
