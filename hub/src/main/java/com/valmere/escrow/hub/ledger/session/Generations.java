package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.protocol.wire.RestartPoint;

/** Divides a store's positions and epochs into ranges, so that each rebuild starts above all that came before. */
public final class Generations {
    /** A store would need 950 years at its peak rate to use this many positions, or 30 years of an epoch a second. */
    private static final long POSITIONS_PER_GENERATION = 1_000_000_000_000L;

    private static final long EPOCHS_PER_GENERATION = 1_000_000_000L;

    private Generations() {}

    /** Returns the start of the first generation after those of {@code position} and {@code epoch}. */
    public static RestartPoint.Builder createNextRestartPoint(long position, long epoch) {
        long generation = 1 + Math.max(getGeneration(position), epoch / EPOCHS_PER_GENERATION);
        return RestartPoint.newBuilder()
                .setPosition(generation * POSITIONS_PER_GENERATION)
                .setEpoch(generation * EPOCHS_PER_GENERATION);
    }

    /**
     * Returns whether {@code epoch} is one that a fence or a restart point has set, and in which no store has
     * connected.
     */
    public static boolean isFencedEpoch(long epoch) {
        return epoch > 0 && epoch % EPOCHS_PER_GENERATION == 0;
    }

    /** Returns whether {@code position} precedes a generation's first event. A rebuild leaves a session there. */
    public static boolean isGenerationStart(long position) {
        return position % POSITIONS_PER_GENERATION == 0;
    }

    /** Returns the position that the salvaged operations of the generation at {@code startPosition} follow. */
    public static long getSalvageStart(long startPosition) {
        return startPosition + POSITIONS_PER_GENERATION / 2;
    }

    /** Returns whether {@code position} is in the second half of its generation, which no store reaches. */
    public static boolean isSalvagePosition(long position) {
        return position > getSalvageStart(getGenerationStart(position));
    }

    public static long getGenerationStart(long position) {
        return getGeneration(position) * POSITIONS_PER_GENERATION;
    }

    /** Returns the start of the half of a generation that has {@code position}: the store's own, or that of salvaged operations. */
    public static long getHalfStart(long position) {
        long generationStart = getGenerationStart(position);
        return isSalvagePosition(position) ? getSalvageStart(generationStart) : generationStart;
    }

    public static boolean isSameGeneration(long position, long otherPosition) {
        return getGeneration(position) == getGeneration(otherPosition);
    }

    public static long getGeneration(long position) {
        return position / POSITIONS_PER_GENERATION;
    }
}
