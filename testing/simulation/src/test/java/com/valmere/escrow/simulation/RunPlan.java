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
        boolean retiresFirstStore,
        Interlude interlude,
        StoreSettings storeSettings,
        int snapshotIntervalEntries,
        int meanRequestGapMs,
        int meanFaultGapMs,
        int foundLimit,
        Workload workload) {
    static final long FAULT_PHASE_MS = 60_000;

    /** An item of which every store always holds enough, as a GTIN. Only the availability probe sells it. */
    static final String STAPLE_SKU = "4006381333931";

    /** What is sent besides the tills' operations. It draws no random number otherwise, so that a seed keeps its run. */
    enum Workload {
        TILLS,
        ORDERS,
        MEMBERS
    }

    /** What happens between a first round of faults and a second one. */
    enum Interlude {
        NO_SECOND_ROUND,
        /** Every wall clock advances past the retention of outcomes. */
        OUTCOMES_EXPIRE,
        /** The last store loses all three disks, and is rebuilt from the hubs. */
        STORE_IS_REBUILT
    }

    private static final List<Interlude> INTERLUDES = List.of(
            Interlude.NO_SECOND_ROUND,
            Interlude.NO_SECOND_ROUND,
            Interlude.NO_SECOND_ROUND,
            Interlude.OUTCOMES_EXPIRE,
            Interlude.STORE_IS_REBUILT);

    /** No quantity may depend on a timer, so runs also use short ones, and a lease that outlasts the session. */
    private static final List<Timeouts> TIMEOUTS = List.of(
            Timeouts.DEFAULT, new Timeouts(200, 900, 1_500, 1_000, 1_000), new Timeouts(300, 4_000, 1_500, 100, 1_000));

    /** Returns the first of the stores that are open at the end of the run. */
    int getFirstLastingStore() {
        return retiresFirstStore ? 2 : 1;
    }

    static RunPlan drawPlan(long seed, Workload workload) {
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
                random.nextInt(6) == 0,
                INTERLUDES.get(random.nextInt(INTERLUDES.size())),
                random.nextInt(4) == 0 ? StoreSettings.DEFAULT : StoreSettings.SMALL,
                random.nextInt(15, 300),
                random.nextInt(20, 200),
                random.nextInt(300, 3_000),
                random.nextInt(1, 30),
                workload);
    }

    boolean hasOrders() {
        return workload == Workload.ORDERS;
    }

    int getInitialStoreCount() {
        return storeCount - (opensLastStoreLate ? 1 : 0);
    }
}
