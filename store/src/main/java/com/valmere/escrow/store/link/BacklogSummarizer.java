package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sums the event log while a cut lasts, so that its report is ready when the link returns. Soft state of a node,
 * confined to the event loop.
 */
public final class BacklogSummarizer {
    private static final Logger LOGGER = LoggerFactory.getLogger(BacklogSummarizer.class);

    private final NodeContext context;
    private final ReportSettings settings;
    private @Nullable BacklogSummary summary;
    private boolean isBuilding;

    public BacklogSummarizer(NodeContext context, ReportSettings settings) {
        this.context = context;
        this.settings = settings;
    }

    /** Returns a builder that uses the summary where it can. */
    ReportBuilder createBuilder(StoreState state) {
        return new ReportBuilder(
                state.getLog().createReader(),
                state.getEffects(),
                summary,
                context.shardCount(),
                Keys.getHomeShard(context.id().group(), context.shardCount()),
                settings.maxKeyCount());
    }

    /** Extends the summary of a partitioned store, if it lacks many events. */
    public void extendSummary(StoreState state) {
        long startPosition = summary == null ? chooseStartPosition(state) : summary.startPosition();
        long endPosition = summary == null ? startPosition : summary.endPosition();
        boolean isFull = summary != null && summary.isFull();
        if (isBuilding || isFull || state.getLog().getPosition() - endPosition < settings.maxRegularEventCount()) {
            return;
        }
        ReportBuilder builder = createBuilder(state);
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

    public void discardSummary() {
        summary = null;
    }

    /** A summary is useless if it starts before a shard's cursor, which the state has only as of some seconds ago. */
    private long chooseStartPosition(StoreState state) {
        return settings.maxUnstagedEventCount()
                + IntStream.rangeClosed(1, context.shardCount())
                        .mapToObj(state::getSession)
                        .filter(session -> !session.isLive())
                        .mapToLong(Session::getMergedPosition)
                        .reduce(0, Math::max);
    }
}
