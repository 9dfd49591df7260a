package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.state.StoreState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sums the event log while a cut lasts, so that its report is ready when the link returns. Soft state of the leader,
 * confined to the event loop.
 */
final class BacklogSummarizer {
    private static final Logger LOGGER = LoggerFactory.getLogger(BacklogSummarizer.class);

    private final NodeContext context;
    private final StoreState state;
    private final Supplier<ReportBuilder> builderFactory;
    private final ReportSettings settings;
    private @Nullable BacklogSummary summary;
    private boolean isBuilding;

    BacklogSummarizer(
            NodeContext context, StoreState state, Supplier<ReportBuilder> builderFactory, ReportSettings settings) {
        this.context = context;
        this.state = state;
        this.builderFactory = builderFactory;
        this.settings = settings;
    }

    @Nullable
    BacklogSummary getSummary() {
        return summary;
    }

    /** Extends the summary if it lacks a whole step. {@code cursor} is the highest known of a partitioned session. */
    void extendSummary(long cursor) {
        if (summary != null && summary.startPosition() < cursor) {
            summary = null;
        }
        // A summary is useless if it starts before the real cursor, which a new leader knows only as of a while ago.
        long startPosition = summary == null ? cursor + settings.maxUnstagedEventCount() : summary.startPosition();
        long endPosition = summary == null ? startPosition : summary.endPosition();
        boolean isFull = summary != null && summary.isFull();
        if (isBuilding || isFull || state.getLog().getPosition() - endPosition < settings.maxRegularEventCount()) {
            return;
        }
        ReportBuilder builder = builderFactory.get();
        for (int shard = 1; shard <= context.shardCount(); shard++) {
            builder.addReport(Report.newBuilder().setShard(shard).setStartPosition(startPosition));
        }
        isBuilding = true;
        context.loop()
                .runInBackground(() -> BacklogSummary.of(builder.buildReports()))
                .whenComplete((extended, failure) -> {
                    isBuilding = false;
                    summary = extended;
                    if (failure != null) {
                        LOGGER.error("cannot read the event log for a summary", failure);
                    }
                });
    }

    void discardSummary() {
        summary = null;
    }
}
