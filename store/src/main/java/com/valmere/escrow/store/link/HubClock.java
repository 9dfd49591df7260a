package com.valmere.escrow.store.link;

import com.valmere.escrow.runtime.EventLoop;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The hubs' time, as {@link ClockMonitor} has last measured it. No jump of this node's wall clock moves it. Confined to the event loop. */
public final class HubClock {
    /** Exceeds the error of a measurement, which is at most half of its timeout. */
    private static final long MIN_CORRECTION_MS = 5_000;

    private final EventLoop loop;

    /** The hubs' Unix time at which this node's monotonic clock was 0. Null before the first measurement. */
    private @Nullable Long originTimeMs;

    public HubClock(EventLoop loop) {
        this.loop = loop;
    }

    void recordTime(long hubTimeMs, long monotonicTimeMs) {
        originTimeMs = hubTimeMs - monotonicTimeMs;
    }

    OptionalLong findTimeMs() {
        return originTimeMs == null ? OptionalLong.empty() : OptionalLong.of(originTimeMs + loop.getMonotonicTimeMs());
    }

    /** Returns what must be added to this node's wall time to get the hubs', or 0 unless it is known to be wrong. */
    long getCorrectionMs() {
        long wallTimeMs = loop.getWallTimeMs();
        long correctionMs = findTimeMs().orElse(wallTimeMs) - wallTimeMs;
        return Math.abs(correctionMs) < MIN_CORRECTION_MS ? 0 : correctionMs;
    }
}
