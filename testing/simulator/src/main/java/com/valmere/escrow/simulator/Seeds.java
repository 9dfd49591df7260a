package com.valmere.escrow.simulator;

import java.util.stream.LongStream;

/** Chooses the seeds of a randomized test that is too slow to run all of them in every build. */
public final class Seeds {
    private Seeds() {}

    /** Returns {@code count} seeds from {@code firstSeed} with {@code -Dextended}, and otherwise their first quarter. */
    public static LongStream selectSeeds(long firstSeed, int count) {
        return LongStream.range(
                firstSeed, firstSeed + (Boolean.getBoolean("extended") ? count : Math.ceilDiv(count, 4)));
    }
}
