package com.valmere.escrow.bench.load;

import com.valmere.escrow.bench.check.Acknowledgements;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.StockEvents;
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
