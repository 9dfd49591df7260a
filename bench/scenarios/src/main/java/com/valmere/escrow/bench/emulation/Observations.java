package com.valmere.escrow.bench.emulation;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * What all emulated stores saw. Thread-safe.
 *
 * @param borrowTimesMs from a borrow to its grant or denial, in connected sessions
 * @param recoveryBorrowTimesMs the same in recovering sessions
 * @param prefetchTimesMs from a prefetch to its grant or denial
 * @param leaseAgesMs the age of each connected session's lease, sampled before each sale
 * @param driverLagsMs how late the stores' timers ran, which is not caused by the hubs
 * @param lostLeaseCount the connected sessions whose lease lapsed, or that their shard expired, without a cut
 * @param lostRecoveryCount the same of recovering sessions
 * @param timedOutSaleCount the sales that were refused because a borrow was late
 */
public record Observations(
        Recorder borrowTimesMs,
        Recorder recoveryBorrowTimesMs,
        Recorder prefetchTimesMs,
        Recorder leaseAgesMs,
        Recorder driverLagsMs,
        LongAdder lostLeaseCount,
        LongAdder lostRecoveryCount,
        LongAdder acceptedSaleCount,
        LongAdder refusedSaleCount,
        LongAdder timedOutSaleCount,
        LongAdder allowanceSizeBytes) {
    private static final int SIGNIFICANT_DIGITS = 3;

    Observations() {
        this(
                new Recorder(SIGNIFICANT_DIGITS),
                new Recorder(SIGNIFICANT_DIGITS),
                new Recorder(SIGNIFICANT_DIGITS),
                new Recorder(SIGNIFICANT_DIGITS),
                new Recorder(SIGNIFICANT_DIGITS),
                new LongAdder(),
                new LongAdder(),
                new LongAdder(),
                new LongAdder(),
                new LongAdder(),
                new LongAdder());
    }

    /** Passes each figure since the previous call to {@code consumer}. */
    public void drainFigures(ObjLongConsumer<String> consumer) {
        if (acceptedSaleCount.sum() + refusedSaleCount.sum() > 0) {
            consumer.accept("sales", acceptedSaleCount.sumThenReset());
            consumer.accept("refused_sales", refusedSaleCount.sumThenReset());
            consumer.accept("borrow_timeouts", timedOutSaleCount.sumThenReset());
            drainBorrowTimes("borrow", borrowTimesMs, consumer);
            drainBorrowTimes("recovery_borrow", recoveryBorrowTimesMs, consumer);
            drainBorrowTimes("prefetch_borrow", prefetchTimesMs, consumer);
        }
        consumer.accept("oldest_lease_ms", leaseAgesMs.getIntervalHistogram().getMaxValue());
        consumer.accept("driver_lag_ms", driverLagsMs.getIntervalHistogram().getMaxValue());
        consumer.accept("expired_sessions", lostLeaseCount.sumThenReset());
        consumer.accept("expired_recoveries", lostRecoveryCount.sumThenReset());
        consumer.accept("allowance_bytes", allowanceSizeBytes.sumThenReset());
    }

    private static void drainBorrowTimes(String name, Recorder recorder, ObjLongConsumer<String> consumer) {
        Histogram timesMs = recorder.getIntervalHistogram();
        consumer.accept(name + "s", timesMs.getTotalCount());
        consumer.accept(name + "_p50_ms", timesMs.getValueAtPercentile(50));
        consumer.accept(name + "_p99_ms", timesMs.getValueAtPercentile(99));
    }
}
