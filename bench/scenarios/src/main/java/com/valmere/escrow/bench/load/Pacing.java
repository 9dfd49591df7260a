package com.valmere.escrow.bench.load;

import com.valmere.escrow.traffic.Traffic;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;

/** When tills send operations. The functions take a store. */
public sealed interface Pacing {
    /** Poisson arrivals that do not wait for answers. Latency counts from the intended send time. */
    record OpenLoop(IntToDoubleFunction operationsPerSecond) implements Pacing {}

    /** Each of a store's tills sends again as soon as it has an answer, until the store has sent its operations. */
    record ClosedLoop(int tillCount, IntToLongFunction operationCount) implements Pacing {}

    /** Returns the open loop at which each store makes the sales per second that {@code traffic} gives it. */
    static Pacing ofTraffic(Traffic traffic) {
        return new OpenLoop(store ->
                traffic.stores().getSalesPerSecond(store) / traffic.mix().getSaleShare());
    }

    static Pacing ofSaturation(int tillCount) {
        return new ClosedLoop(tillCount, _ -> Long.MAX_VALUE);
    }
}
