package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.state.StoreState;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sums the event log while a cut lasts, into one report for each shard, which the heal sends as it is. Soft state of a
 * node, confined to the event loop.
 */
public final class BacklogSummarizer {
    private static final Logger LOGGER = LoggerFactory.getLogger(BacklogSummarizer.class);

    private final NodeContext context;
    private final ReportSettings settings;

    /** Empty, or by shard and all of one range. They are partial once one is full, and then stop growing. */
    private List<Report> summaries = List.of();

    private boolean isBuilding;

    public BacklogSummarizer(NodeContext context, ReportSettings settings) {
        this.context = context;
        this.settings = settings;
    }

    /** Returns the position at which the summaries start, or -1 if there are none. */
    long getStartPosition() {
        return summaries.isEmpty() ? -1 : summaries.getFirst().getStartPosition();
    }

    Report getSummary(int shard) {
        return summaries.get(shard - 1);
    }

    /** Begins the summaries of a partitioned store once its backlog is long, and then keeps them near the log's end. */
    public void extendSummaries(StoreState state) {
        List<Report> reports = summaries.isEmpty() ? createEmptyReports(state.getPartitionPosition()) : summaries;
        long lastPosition = state.getLog().getPosition();
        int minEventCount =
                summaries.isEmpty() ? settings.maxRegularEventCount() : settings.maxUnstagedEventCount() / 2;
        Report first = reports.getFirst();
        if (isBuilding || first.getIsPartial() || lastPosition - first.getEndPosition() < minEventCount) {
            return;
        }
        ReportBuilder builder = new ReportBuilder(context.id().group(), state, settings.maxKeyCount());
        reports.forEach(report -> builder.addReport(report.toBuilder()));
        isBuilding = true;
        context.loop()
                .runInBackground(() -> builder.buildReports(lastPosition).stream()
                        .map(Report.Builder::build)
                        .toList())
                .whenComplete((extended, failure) -> {
                    isBuilding = false;
                    summaries = failure == null ? extended : List.of();
                    if (failure != null) {
                        LOGGER.error("cannot read the event log for a summary", failure);
                    }
                });
    }

    public void discardSummaries() {
        summaries = List.of();
    }

    private List<Report> createEmptyReports(long position) {
        return IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(shard -> Report.newBuilder()
                        .setShard(shard)
                        .setStartPosition(position)
                        .setEndPosition(position)
                        .build())
                .toList();
    }
}
