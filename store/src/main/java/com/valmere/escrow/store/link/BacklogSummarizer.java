package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.cache.FileCache;
import com.valmere.escrow.store.state.StoreState;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sums the event log while a cut lasts, into reports that the heal sends as they are. A range of the log has one summary
 * for each shard. Once one of them is full, they are sealed in files and the next range begins, so memory does not grow
 * with the cut. Soft state of a node, confined to the event loop.
 */
public final class BacklogSummarizer {
    static final long NO_SUMMARY = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(BacklogSummarizer.class);

    private final NodeContext context;
    private final ReportSettings settings;
    private final FileCache cache;
    private final NavigableSet<Long> sealedStartPositions = new TreeSet<>();

    /** The last range's summaries, by shard. Empty until the backlog is long. */
    private List<Report> openSummaries = List.of();

    private boolean isBuilding;

    public BacklogSummarizer(NodeContext context, ReportSettings settings) {
        this.context = context;
        this.settings = settings;
        this.cache = new FileCache(context, "summary-cache");
    }

    /** Returns the first position from {@code position} on at which a summary starts, or {@link #NO_SUMMARY}. */
    long findStartPosition(long position) {
        Long sealedPosition = sealedStartPositions.ceiling(position);
        if (sealedPosition != null) {
            return sealedPosition;
        }
        if (openSummaries.isEmpty()) {
            return NO_SUMMARY;
        }
        Report open = openSummaries.getFirst();
        boolean isUsable = open.getStartPosition() >= position && open.getEndPosition() > open.getStartPosition();
        return isUsable ? open.getStartPosition() : NO_SUMMARY;
    }

    /** Takes a result of {@link #findStartPosition}. If the read fails, that range no longer has summaries. */
    CompletableFuture<Report> readSummary(long startPosition, int shard) {
        if (!sealedStartPositions.contains(startPosition)) {
            return CompletableFuture.completedFuture(openSummaries.get(shard - 1));
        }
        return context.loop()
                .runInBackground(() -> Report.parseFrom(cache.readFile(getFileName(startPosition, shard))))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        discardRange(startPosition);
                    }
                });
    }

    /** Begins the summaries of a partitioned store once its backlog is long, and then keeps them near the log's end. */
    public void extendSummaries(StoreState state) {
        List<Report> reports =
                openSummaries.isEmpty() ? createEmptyReports(state.getPartitionPosition()) : openSummaries;
        long lastPosition = state.getLog().getPosition();
        int minEventCount =
                openSummaries.isEmpty() ? settings.maxRegularEventCount() : settings.maxUnstagedEventCount() / 2;
        if (isBuilding || lastPosition - reports.getFirst().getEndPosition() < minEventCount) {
            return;
        }
        ReportBuilder builder = new ReportBuilder(context.id().group(), state, settings.maxKeyCount());
        reports.forEach(report -> builder.addReport(report.toBuilder()));
        openSummaries = reports;
        isBuilding = true;
        context.loop()
                .runInBackground(() -> buildSummaries(builder, lastPosition))
                .whenComplete((extended, failure) -> {
                    isBuilding = false;
                    if (failure != null) {
                        LOGGER.warn("Cannot sum the backlog before the heal: {}", failure.toString());
                    }
                    // The summaries may have been discarded meanwhile.
                    if (failure == null && openSummaries.equals(reports)) {
                        acceptSummaries(extended);
                    } else {
                        discardRange(reports.getFirst().getStartPosition());
                    }
                });
    }

    public void discardSummaries() {
        openSummaries = List.of();
        List.copyOf(sealedStartPositions).forEach(this::discardRange);
    }

    /** Runs in the background. Summaries are partial if one is full. */
    private List<Report> buildSummaries(ReportBuilder builder, long lastPosition) throws IOException {
        List<Report> summaries = builder.buildReports(lastPosition).stream()
                .map(Report.Builder::build)
                .toList();
        for (Report summary : summaries) {
            if (summary.getIsPartial()) {
                cache.writeFile(getFileName(summary.getStartPosition(), summary.getShard()), summary.toByteString());
            }
        }
        return summaries;
    }

    private void acceptSummaries(List<Report> summaries) {
        Report first = summaries.getFirst();
        if (first.getIsPartial()) {
            sealedStartPositions.add(first.getStartPosition());
            openSummaries = createEmptyReports(first.getEndPosition());
        } else {
            openSummaries = summaries;
        }
    }

    private void discardRange(long startPosition) {
        sealedStartPositions.remove(startPosition);
        cache.deleteFiles(IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(shard -> getFileName(startPosition, shard))
                .toList());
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

    private static String getFileName(long startPosition, int shard) {
        return startPosition + "-" + shard + ".report";
    }
}
