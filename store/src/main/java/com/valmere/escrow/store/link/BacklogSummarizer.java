package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.wire.Fragment;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.link.SummaryFiles.SavedRange;
import com.valmere.escrow.store.link.SummaryFiles.Summary;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.state.StoreState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sums the event log while a cut lasts, into reports that the heal sends as they are. A range of the log has one summary
 * for each shard, which is split into fragments by key. Once they are full, they are written to files and the next range begins,
 * so memory does not grow with the cut. The open range has a checkpoint, so a restart repeats little of the work. Confined to the event loop.
 */
public final class BacklogSummarizer {
    static final long NO_SUMMARY = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(BacklogSummarizer.class);
    /** The summaries of one range are full at this many reports' worth of keys: about 3 MB, or a day at the peak rate. */
    private static final int MAX_REPORTS_PER_RANGE = 16;

    /** @param saved the sealed summaries, or their last checkpoint */
    private record Range(List<Summary> summaries, @Nullable SavedRange saved) {
        long getStartPosition() {
            return summaries.getFirst().header().getStartPosition();
        }

        long getEndPosition() {
            return summaries.getFirst().header().getEndPosition();
        }
    }

    private final NodeContext context;
    private final ReportSettings settings;
    private final SummaryFiles files;
    private final NavigableMap<Long, SavedRange> sealedByStartPosition = new TreeMap<>();
    /** Null until the backlog is long. */
    private @Nullable Range openRange;

    /** Starts where {@link #openRange} ends, or where it ended before its last extension. */
    private @Nullable BacklogTail tail;

    /** A shard would discard its fragments of the open range if that range grew. */
    private boolean hasSentOpenFragment;

    /** The incarnation of each shard, for which the summaries were built. */
    private List<Long> incarnations = List.of();

    private boolean isBuilding;
    private boolean isValidationDue;

    public BacklogSummarizer(NodeContext context, ReportSettings settings) {
        this.context = context;
        this.settings = settings;
        this.files = new SummaryFiles(context);
    }

    /** Returns the first position from {@code position} on at which a summary starts, or {@link #NO_SUMMARY}. */
    long findStartPosition(long position) {
        Long sealedPosition = sealedByStartPosition.ceilingKey(position);
        if (sealedPosition != null) {
            return sealedPosition;
        }
        Range range = openRange;
        return range != null
                        && range.getStartPosition() >= position
                        && range.getEndPosition() > range.getStartPosition()
                ? range.getStartPosition()
                : NO_SUMMARY;
    }

    /**
     * Returns the fragment that follows {@code staged} in the summary at a result of {@link #findStartPosition}. If the read
     * fails, that range no longer has summaries.
     */
    CompletableFuture<Report> readSummary(long startPosition, int shard, Fragment staged) {
        SavedRange sealed = sealedByStartPosition.get(startPosition);
        if (sealed == null) {
            Summary summary = Objects.requireNonNull(openRange).summaries().get(shard - 1);
            hasSentOpenFragment |= summary.sums().ranges().size() > 1;
            return CompletableFuture.completedFuture(
                    selectFragment(summary.sums().createReports(summary.header()), staged));
        }
        return context.loop()
                .runInBackground(() -> selectFragment(files.readFragments(sealed, shard), staged))
                .whenComplete((_, failure) -> {
                    if (failure != null && sealedByStartPosition.remove(startPosition, sealed)) {
                        files.deleteRange(sealed);
                    }
                });
    }

    /**
     * Begins the summaries of a partitioned store once its backlog is long, and then keeps them near the log's end. Completes with
     * whether they were extended.
     */
    public CompletableFuture<Boolean> extendSummaries(StoreState state) {
        discardOutdatedSummaries(state);
        Range range = openRange == null ? createEmptyRange(state.getPartitionPosition()) : openRange;
        long logPosition = state.getLog().getPosition();
        int minEventCount = openRange == null ? settings.maxRegularEventCount() : settings.maxUnstagedEventCount() / 2;
        if (isBuilding || isValidationDue || logPosition - range.getEndPosition() < minEventCount) {
            return CompletableFuture.completedFuture(false);
        }
        ReportBuilder builder = new ReportBuilder(context.id().group(), state, settings.maxKeyCount());
        range.summaries().forEach(summary -> builder.addReport(summary.header().toBuilder()));
        long lastPosition = hasSentOpenFragment ? range.getEndPosition() : logPosition;
        boolean mayFragment = state.isUpgraded();
        openRange = range;
        isBuilding = true;
        return context.loop()
                .runInBackground(() -> extendRange(range, builder.buildReports(lastPosition), mayFragment))
                .handle((extended, failure) -> {
                    isBuilding = false;
                    if (failure != null) {
                        LOGGER.warn("Cannot sum the backlog before the heal: {}", failure.toString());
                        return false;
                    }
                    // The summaries may have been discarded meanwhile.
                    boolean isCurrent = range.equals(openRange);
                    if (isCurrent) {
                        acceptRange(extended);
                    }
                    if (!Objects.equals(extended.saved(), range.saved()) && !isValidationDue) {
                        files.deleteRange(isCurrent ? range.saved() : extended.saved());
                    }
                    return isCurrent;
                });
    }

    /** Keeps the sums of the events after the summaries near the log's end. */
    public void extendTail(StoreState state) {
        if (openRange == null || isBuilding) {
            return;
        }
        if (tail == null || tail.getStartPosition() != openRange.getEndPosition()) {
            tail = new BacklogTail(
                    context,
                    settings,
                    createEmptyRange(openRange.getEndPosition()).summaries().stream()
                            .map(Summary::header)
                            .toList());
        }
        tail.extendIfDue(state);
    }

    /** Extends an empty {@code report} by the events through at most {@code lastPosition} that are summed already. */
    public void addSummedTail(Report.Builder report, long lastPosition) {
        if (tail != null) {
            tail.findPrefix(report, lastPosition).ifPresent(report::mergeFrom);
        }
    }

    /** Uses no file until it is validated, because the log was loaded or replaced. */
    public void invalidateSummaries() {
        clearRanges();
        isValidationDue = true;
    }

    /** After {@link #invalidateSummaries}, adopts the files of the present cut that match the log, and deletes the others. */
    public void validateSummariesIfDue(StoreState state) {
        if (!isValidationDue || isBuilding) {
            return;
        }
        discardOutdatedSummaries(state);
        List<Long> expectedIncarnations = incarnations;
        long startPosition = state.getPartitionPosition();
        LogReader log = state.getLog().createReader();
        isValidationDue = false;
        isBuilding = true;
        context.loop()
                .runInBackground(() -> files.validateFiles(startPosition, log, expectedIncarnations))
                .whenComplete((valid, failure) -> {
                    isBuilding = false;
                    isValidationDue |= !expectedIncarnations.equals(incarnations);
                    if (failure != null) {
                        LOGGER.warn("Cannot validate the summaries of the backlog: {}", failure.toString());
                    } else if (!isValidationDue) {
                        valid.ranges().forEach(saved -> acceptRange(new Range(valid.lastSummaries(), saved)));
                    }
                });
    }

    /** A restored shard needs {@link RestoredBacklogSums}, which the summaries for its earlier incarnation lack. */
    void discardOutdatedSummaries(StoreState state) {
        List<Long> currentIncarnations = IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(shard -> state.getSession(shard).getIncarnation())
                .toList();
        if (!currentIncarnations.equals(incarnations)) {
            incarnations = currentIncarnations;
            discardSummaries();
        }
    }

    public void discardSummaries() {
        files.deleteRange(openRange == null ? null : openRange.saved());
        sealedByStartPosition.values().forEach(files::deleteRange);
        clearRanges();
    }

    private void clearRanges() {
        openRange = null;
        tail = null;
        hasSentOpenFragment = false;
        sealedByStartPosition.clear();
    }

    /** Runs in the background. Seals the range if it is full, or {@code additions} are empty. */
    private Range extendRange(Range range, List<Report.Builder> additions, boolean mayFragment) throws IOException {
        List<Summary> summaries = new ArrayList<>();
        int keyCount = 0;
        boolean mustSeal = additions.getFirst().getEndPosition() == range.getEndPosition();
        for (Report.Builder addition : additions) {
            KeyRangeSums sums = range.summaries()
                    .get(summaries.size())
                    .sums()
                    .add(addition.getSums(), mayFragment ? settings.maxKeyCount() : Integer.MAX_VALUE);
            Report header = addition.clearSums().setIsPartial(true).build();
            summaries.add(new Summary(header, sums));
            keyCount += sums.getKeyCount();
            mustSeal |= ReportBuilder.hasMaxActionCount(header)
                    || sums.getObservationCount() >= ReportBuilder.MAX_OBSERVATION_COUNT
                    || (!mayFragment && sums.getKeyCount() >= settings.maxKeyCount());
        }
        mustSeal |= keyCount >= MAX_REPORTS_PER_RANGE * settings.maxKeyCount();
        long savedPosition = range.saved() == null
                ? range.getStartPosition()
                : range.saved().range().endPosition();
        boolean isCheckpointDue =
                additions.getFirst().getEndPosition() - savedPosition >= settings.maxRegularEventCount() / 4;
        return new Range(
                summaries, mustSeal || isCheckpointDue ? files.writeRange(summaries, mustSeal) : range.saved());
    }

    private void acceptRange(Range range) {
        openRange = range;
        SavedRange saved = range.saved();
        if (saved != null && saved.isSealed()) {
            sealedByStartPosition.put(saved.range().startPosition(), saved);
            openRange = createEmptyRange(saved.range().endPosition());
            hasSentOpenFragment = false;
        }
    }

    private Range createEmptyRange(long position) {
        Report.Builder header = Report.newBuilder().setStartPosition(position).setEndPosition(position);
        return new Range(
                IntStream.rangeClosed(1, context.shardCount())
                        .mapToObj(shard -> new Summary(
                                header.setShard(shard)
                                        .setIncarnation(incarnations.get(shard - 1))
                                        .build(),
                                KeyRangeSums.EMPTY))
                        .toList(),
                null);
    }

    private static Report selectFragment(List<Report> fragments, Fragment staged) {
        return fragments.get(
                KeyRangeSums.getNextFragmentIndex(fragments.getFirst().getFragment(), staged));
    }
}
