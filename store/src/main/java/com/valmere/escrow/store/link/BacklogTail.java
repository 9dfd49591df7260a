package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.state.StoreState;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Each shard's sums of the events after a cut's summaries, which are too large to follow the log closely. A new epoch's first report
 * continues these sums. Without them, each shard would need its own scan in recovery, where redemptions wait for that report.
 * Confined to the event loop.
 */
final class BacklogTail {
    private static final Logger LOGGER = LoggerFactory.getLogger(BacklogTail.class);

    private final NodeContext context;
    private final ReportSettings settings;

    /** The shards that were live during an extension, whose sums may lack the {@link RestoredBacklogSums}. */
    private final BitSet liveShards = new BitSet();

    private List<Report> reports;
    private boolean isBuilding;

    /** Whether an extension has failed, or would have left no room for the events after it. */
    private boolean isFinal;

    /** @param emptyReports one for each shard, at the end of the summaries */
    BacklogTail(NodeContext context, ReportSettings settings, List<Report> emptyReports) {
        this.context = context;
        this.settings = settings;
        this.reports = emptyReports;
    }

    long getStartPosition() {
        return reports.getFirst().getStartPosition();
    }

    /** Returns the sums with which {@code report} can begin, if it is to end at or after them, at {@code lastPosition}. */
    Optional<Report> findPrefix(Report.Builder report, long lastPosition) {
        return Optional.of(reports.get(report.getShard() - 1))
                .filter(prefix -> !liveShards.get(prefix.getShard())
                        && prefix.getStartPosition() == report.getStartPosition()
                        && prefix.getIncarnation() == report.getIncarnation()
                        && prefix.getEndPosition() > prefix.getStartPosition()
                        && prefix.getEndPosition() <= lastPosition);
    }

    void extendIfDue(StoreState state) {
        long logPosition = state.getLog().getPosition();
        if (isBuilding
                || isFinal
                || logPosition - reports.getFirst().getEndPosition() < settings.maxInlineEventCount()) {
            return;
        }
        ReportBuilder builder = new ReportBuilder(context.id().group(), state, settings.maxKeyCount());
        for (Report report : reports) {
            builder.addReport(report.toBuilder());
            if (state.getSession(report.getShard()).isLive()) {
                liveShards.set(report.getShard());
            }
        }
        isBuilding = true;
        context.loop()
                .runInBackground(() -> builder.buildReports(logPosition).stream()
                        .map(Report.Builder::build)
                        .toList())
                .whenComplete((extended, failure) -> {
                    isBuilding = false;
                    isFinal = failure != null || builder.isFull();
                    if (failure != null) {
                        LOGGER.warn("Cannot sum the events through position {}: {}", logPosition, failure.toString());
                    } else if (!isFinal) {
                        reports = extended;
                    }
                });
    }
}
