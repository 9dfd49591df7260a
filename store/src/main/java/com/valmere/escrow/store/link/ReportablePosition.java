package com.valmere.escrow.store.link;

import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import java.util.List;

/** The end of the part of the log that the shards may merge. Soft state, for one term of leadership. */
final class ReportablePosition {
    private final StoreState state;
    private final List<ReportStream> streams;
    private final long termStartPosition;

    ReportablePosition(StoreState state, List<ReportStream> streams) {
        this.state = state;
        this.streams = streams;
        this.termStartPosition = state.getLog().getPosition();
    }

    /**
     * Returns where a complete report ends: at the end of the log, unless the store is retired. Such a store logs only
     * refusals, and may be stopped permanently at any time. An audit waits for the history of every merged position, so
     * it reports nothing beyond its retirement.
     */
    long getPosition() {
        long logPosition = state.getLog().getPosition();
        long position = 0;
        for (ReportStream stream : streams) {
            Session session = state.getSession(stream.shard);
            if (!session.isRetired()) {
                return logPosition;
            }
            long retirementPosition = session.getRetirementPosition().orElse(termStartPosition);
            position = Math.max(position, Math.max(retirementPosition, stream.window.getNextStartPosition()));
        }
        return Math.min(position, logPosition);
    }
}
