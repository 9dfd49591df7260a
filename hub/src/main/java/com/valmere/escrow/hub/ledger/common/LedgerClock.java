package com.valmere.escrow.hub.ledger.common;

import com.valmere.escrow.hub.wire.ClockImage;

/** The shard's clocks, which advance only through commands. */
public final class LedgerClock {
    public static final long TICK_INTERVAL_MS = 100;

    /** A longer step between two commands is treated as a clock jump. */
    private static final long MAX_STEP_MS = 3_600_000;

    private long ledgerIndex;
    private long previousLedgerIndex;
    private long wallTimeMs;
    private long previousWallTimeMs;
    private long requestTimeMs;
    private long elapsedMs;
    private long tickCount;
    private boolean isTick;

    public void advance(long index, long commandTimeMs) {
        elapsedMs += Math.clamp(commandTimeMs - wallTimeMs, 0, MAX_STEP_MS);
        previousWallTimeMs = wallTimeMs;
        wallTimeMs = commandTimeMs;
        requestTimeMs = commandTimeMs;
        previousLedgerIndex = ledgerIndex;
        ledgerIndex = index;
        isTick = false;
    }

    public void countTick() {
        tickCount++;
        isTick = true;
    }

    /** Returns whether the command that is being applied is a tick. */
    public boolean isTick() {
        return isTick;
    }

    /** Returns the Raft index of the last command. */
    public long getLedgerIndex() {
        return ledgerIndex;
    }

    /** Returns the Raft index of the command before the one that is being applied. */
    public long getPreviousLedgerIndex() {
        return previousLedgerIndex;
    }

    public long getWallTimeMs() {
        return wallTimeMs;
    }

    /** Returns the time at which the running command entered the log. A restore that runs a staged one again does not change it. */
    public long getRequestTimeMs() {
        return requestTimeMs;
    }

    public void setRequestTimeMs(long timeMs) {
        requestTimeMs = timeMs;
    }

    /** Returns the time of the command before the one that is being applied. */
    public long getPreviousWallTimeMs() {
        return previousWallTimeMs;
    }

    /** Returns a monotonic time, for ageing demand and peak balances. */
    public long getElapsedMs() {
        return elapsedMs;
    }

    /** Returns the number of ticks, which pass only while a borrow or an adjustment waits. */
    public long getTickCount() {
        return tickCount;
    }

    public ClockImage toImage() {
        return ClockImage.newBuilder()
                .setLedgerIndex(ledgerIndex)
                .setWallTimeMs(wallTimeMs)
                .setElapsedMs(elapsedMs)
                .setTickCount(tickCount)
                .build();
    }

    public void restore(ClockImage image) {
        ledgerIndex = image.getLedgerIndex();
        wallTimeMs = image.getWallTimeMs();
        elapsedMs = image.getElapsedMs();
        tickCount = image.getTickCount();
    }
}
