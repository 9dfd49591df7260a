package com.valmere.escrow.bench.distributed;

import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.StockEvents;
import com.valmere.escrow.bench.check.TotalsChecksum;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one generator measured and received at some stores. Its size does not depend on the catalog's.
 *
 * @param mergeMs from the end of the load until all hubs showed it; null until the histories have been checked
 */
public record GeneratorResult(
        TrafficSettings settings,
        Window window,
        List<Integer> stores,
        @Nullable Long mergeMs,
        Measurements measurements,
        StockEvents stockEvents,
        long operationCount,
        TotalsChecksum totals,
        Errors errors) {
    static GeneratorResult of(
            TrafficSettings settings, Window window, List<Integer> stores, @Nullable Long mergeMs, LoadResult load) {
        return new GeneratorResult(
                settings,
                window,
                stores,
                mergeMs,
                load.measurements(),
                load.stockEvents(),
                load.acknowledgements().countOperations(),
                TotalsChecksum.of(load.acknowledgements().totals()),
                load.errors());
    }
}
