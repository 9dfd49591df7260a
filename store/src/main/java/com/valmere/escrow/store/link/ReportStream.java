package com.valmere.escrow.store.link;

/** A {@link Reporter}'s state for one shard. */
final class ReportStream {
    final int shard;
    final ReportWindow window;
    final long incarnation;
    final AwaitedDirectives awaitedDirectives = new AwaitedDirectives();
    final LocalBlockSender localBlocks = new LocalBlockSender();
    boolean isDue;
    boolean isBuilding;
    long buildStartTimeMs;
    boolean hasUnreportedRelease;
    long bulkMarker;
    long nextBorrowProbeTimeMs = Long.MIN_VALUE;

    /** Until this time the shard is not silent, because it has answered through the current gateway. */
    long silenceDeadlineMs = Long.MIN_VALUE;

    ReportStream(int shard, long incarnation, long mergedPosition) {
        this.incarnation = incarnation;
        this.shard = shard;
        this.window = new ReportWindow(mergedPosition);
    }
}
