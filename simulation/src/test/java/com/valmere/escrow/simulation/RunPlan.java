package com.valmere.escrow.simulation;

import com.valmere.escrow.runtime.Timeouts;
import com.valmere.escrow.store.StoreSettings;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The shape of one run, drawn from its seed.
 *
 * @param skus some are imported only during the run
 * @param accounts some are never imported, so that tills sign them up or park points on them
 */
record RunPlan(
        int storeCount,
        int shardCount,
        Timeouts timeouts,
        List<String> skus,
        List<String> accounts,
        boolean earnsPoints,
        boolean supplierDeduplicates,
        boolean opensLastStoreLate,
        StoreSettings storeSettings,
        int snapshotIntervalEntries,
        int meanRequestGapMs,
        int meanFaultGapMs) {
    static final long FAULT_PHASE_MS = 60_000;

    /** No quantity may depend on a timer, so runs also use short ones, and a lease that outlasts the session. */
    private static final List<Timeouts> TIMEOUTS = List.of(
            Timeouts.DEFAULT, new Timeouts(200, 900, 1_500, 1_000, 1_000), new Timeouts(300, 4_000, 1_500, 100, 1_000));

    static RunPlan draw(long seed) {
        RandomGenerator random = new SplittableRandom(seed).split();
        return new RunPlan(
                random.nextInt(2, 5),
                random.nextInt(1, 4),
                TIMEOUTS.get(random.nextInt(TIMEOUTS.size())),
                IntStream.range(0, random.nextInt(3, 10))
                        .mapToObj(index -> "item-" + index)
                        .toList(),
                IntStream.range(0, random.nextInt(3, 9))
                        .mapToObj(index -> "900" + index)
                        .toList(),
                random.nextInt(3) > 0,
                random.nextInt(4) > 0,
                random.nextInt(4) == 0,
                random.nextInt(4) == 0 ? StoreSettings.DEFAULT : StoreSettings.SMALL,
                random.nextInt(15, 300),
                random.nextInt(20, 200),
                random.nextInt(300, 3_000));
    }
}
