package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.cache.CachedRange;
import com.valmere.escrow.store.cache.FileCache;
import com.valmere.escrow.store.log.LogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of a {@link BacklogSummarizer}. Every method except {@link #deleteRange} blocks, and runs in the background. */
final class SummaryFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(SummaryFiles.class);

    /** @param header the report without its sums */
    record Summary(Report header, KeyRangeSums sums) {}

    /**
     * A range that has a file for each shard.
     *
     * @param isSealed false for a checkpoint of a range that still grows
     */
    record SavedRange(CachedRange range, boolean isSealed) {
        private String getFileName(int shard) {
            return range.getFileName(shard + (isSealed ? ".report" : ".checkpoint"));
        }
    }

    /**
     * @param ranges consecutive, and all but the last sealed
     * @param lastSummaries those of the last range
     */
    record ValidRanges(List<SavedRange> ranges, List<Summary> lastSummaries) {}

    private final FileCache cache;
    private final int shardCount;

    SummaryFiles(NodeContext context) {
        this.cache = new FileCache(context, "summary-cache");
        this.shardCount = context.shardCount();
    }

    SavedRange writeRange(List<Summary> summaries, boolean isSealed) throws IOException {
        Report first = summaries.getFirst().header();
        List<Long> incarnations = summaries.stream()
                .map(summary -> summary.header().getIncarnation())
                .toList();
        SavedRange saved = new SavedRange(
                CachedRange.of(first.getStartPosition(), first.getEndPosition(), first.getEndHash(), incarnations),
                isSealed);
        for (Summary summary : summaries) {
            StoreMessage fragments = StoreMessage.newBuilder()
                    .addAllReports(summary.sums().createReports(summary.header()))
                    .build();
            cache.writeFile(saved.getFileName(summary.header().getShard()), fragments.toByteString());
        }
        return saved;
    }

    List<Report> readFragments(SavedRange saved, int shard) throws IOException {
        return StoreMessage.parseFrom(cache.readFile(saved.getFileName(shard))).getReportsList();
    }

    /** Deletes in the background. Call it on the event loop. */
    void deleteRange(@Nullable SavedRange saved) {
        if (saved != null) {
            cache.deleteFiles(listFileNames(saved));
        }
    }

    /** Keeps the intact ranges from {@code startPosition} on that match {@code log} and {@code incarnations}, and deletes all other files. */
    ValidRanges validateFiles(long startPosition, LogReader log, List<Long> incarnations) throws IOException {
        List<String> fileNames = cache.listFiles();
        List<SavedRange> candidates = CachedRange.parseFileNames(fileNames).stream()
                .sorted(Comparator.comparingLong(CachedRange::startPosition)
                        .thenComparingLong(range -> -range.endPosition()))
                .map(range -> new SavedRange(
                        range, fileNames.containsAll(listFileNames(new SavedRange(range, /* isSealed= */ true)))))
                .toList();
        List<SavedRange> ranges = new ArrayList<>();
        List<Summary> lastSummaries = List.of();
        long position = startPosition;
        for (SavedRange saved : candidates) {
            CachedRange range = saved.range();
            if (range.startPosition() != position
                    || !range.hasInputs(log.readChainHash(range.endPosition()), incarnations)) {
                continue;
            }
            try {
                lastSummaries = readSummaries(saved);
            } catch (IOException e) {
                LOGGER.warn("Summing the backlog after position {} again: {}", position, e.toString());
                continue;
            }
            ranges.add(saved);
            position = range.endPosition();
            if (!saved.isSealed()) {
                break;
            }
        }
        cache.retainFiles(
                ranges.stream().flatMap(saved -> listFileNames(saved).stream()).toList());
        return new ValidRanges(ranges, lastSummaries);
    }

    private List<Summary> readSummaries(SavedRange saved) throws IOException {
        List<Summary> summaries = new ArrayList<>();
        for (int shard = 1; shard <= shardCount; shard++) {
            List<Report> fragments = readFragments(saved, shard);
            summaries.add(new Summary(
                    fragments.getLast().toBuilder().clearSums().clearFragment().build(),
                    new KeyRangeSums(fragments.stream().map(Report::getSums).toList())));
        }
        return summaries;
    }

    private List<String> listFileNames(SavedRange saved) {
        return IntStream.rangeClosed(1, shardCount).mapToObj(saved::getFileName).toList();
    }
}
