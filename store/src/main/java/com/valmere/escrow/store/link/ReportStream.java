package com.valmere.escrow.store.link;

import com.valmere.escrow.store.state.Session;

/** A {@link Reporter}'s state for one shard. */
final class ReportStream {
    final int shard;
    final ReportWindow window;
    final AwaitedDirectives awaitedDirectives = new AwaitedDirectives();
    boolean isDue;
    boolean isBuilding;
    boolean hasUnreportedRelease;
    long bulkMarker;

    /** See {@code LedgerWatermark.ledger_index}. */
    long liveLedgerIndex;

    /** The highest {@code Reply.hub_change_count}. */
    long hubChangeCount;

    /** Until this time the shard is not silent, because it has answered through the current gateway. */
    long silenceDeadlineMs = Long.MIN_VALUE;

    ReportStream(int shard, Session session) {
        this.shard = shard;
        this.window = new ReportWindow(session.getMergedPosition());
    }
}
