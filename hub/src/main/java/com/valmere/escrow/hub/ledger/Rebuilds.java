package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.wire.BookGaps;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.protocol.wire.Divergence;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreSeed;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the session of a store that lost all its disks, and remembers the gap that this leaves in its history, and
 * the operations that an old copy of a store could not merge.
 *
 * <p>The session jumps to a position and an epoch that the lost store never reached, and holds nothing. So no old
 * report or directive applies to the new store, and no slice is granted twice. A retired store gets no new nodes: its
 * rebuild only ends its history, so that an audit no longer waits for the part that is lost.
 */
final class Rebuilds {
    private final Sessions sessions;
    private final ReportMerger reportMerger;
    private final LedgerClock clock;
    private final Int2IntOpenHashMap lastIndexByStore = new Int2IntOpenHashMap();
    private RebuildsImage image = RebuildsImage.getDefaultInstance();

    Rebuilds(Sessions sessions, ReportMerger reportMerger, LedgerClock clock) {
        this.sessions = sessions;
        this.reportMerger = reportMerger;
        this.clock = clock;
    }

    RebuildsImage getImage() {
        return image;
    }

    /** Returns the image without its large parts. */
    RebuildsImage createSummary() {
        RebuildsImage.Builder summary = image.toBuilder().clearBookedSums();
        summary.getRebuildsBuilderList()
                .forEach(rebuild -> rebuild.getSeedBuilder().clearTills());
        return summary.build();
    }

    void restore(RebuildsImage restoredImage) {
        image = restoredImage;
        for (int index = 0; index < image.getRebuildsCount(); index++) {
            lastIndexByStore.put(image.getRebuilds(index).getStore(), index);
        }
    }

    CommandResult.Builder rebuildStore(RebuildStore command) {
        Report report = command.getFinalReport();
        StoreSeed seed = command.getSeed();
        Session session = sessions.find(report.getStore());
        if (session == null) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        if (session.isLive()
                || isAwaitingRetirement(session)
                || report.getStartPosition() != session.getCursor()
                || report.getEndPosition() != seed.getPosition()
                || seed.getEpoch() <= session.getEpoch()) {
            return Results.ofConflict("the session of store " + report.getStore() + " changed during the rebuild");
        }
        int unusedIndex = findUnusedRebuild(session);
        String defect = reportMerger.mergeFinalReport(session, report, seed.getEpoch());
        if (!defect.isEmpty()) {
            return Results.ofConflict(defect);
        }
        RebuildsImage.Builder builder = image.toBuilder();
        if (unusedIndex >= 0 && seed.getArchivedPosition() < report.getStartPosition()) {
            // A repeated command: the gap is still the same one.
            builder.getRebuildsBuilder(unusedIndex).setSeed(seed);
        } else {
            lastIndexByStore.put(report.getStore(), builder.getRebuildsCount());
            builder.addRebuildsBuilder()
                    .setStore(report.getStore())
                    .setSeed(seed)
                    .setReportedPosition(report.getStartPosition())
                    .setRecordedAtMs(clock.getWallTimeMs());
        }
        image = builder.build();
        return Results.ofOk();
    }

    CommandResult.Builder bookGaps(BookGaps command) {
        if (command.getFirstIndex() == image.getBookedCount() && command.getEndIndex() <= image.getRebuildsCount()) {
            image = image.toBuilder()
                    .setBookedCount(command.getEndIndex())
                    .addAllBookedSums(command.getSumsList())
                    .build();
        }
        return Results.ofOk();
    }

    /** Returns whether {@code report} has a valid divergence that reaches further than the recorded one. */
    boolean hasNewDivergence(Report report) {
        if (!report.hasDivergence()) {
            return false;
        }
        Divergence range = report.getDivergence();
        Session session = sessions.find(report.getStore());
        int index = findDivergence(report);
        return session != null
                && range.getAfterPosition() >= 0
                && range.getAfterPosition() <= session.getCursor()
                && range.getLastPosition()
                        > (index < 0
                                ? range.getAfterPosition()
                                : image.getDivergences(index).getRange().getLastPosition());
    }

    void recordDivergence(Report report) {
        if (!hasNewDivergence(report)) {
            return;
        }
        int index = findDivergence(report);
        RebuildsImage.Builder builder = image.toBuilder();
        (index < 0 ? builder.addDivergencesBuilder() : builder.getDivergencesBuilder(index))
                .setStore(report.getStore())
                .setRange(report.getDivergence())
                .setRecordedAtMs(clock.getWallTimeMs());
        image = builder.build();
    }

    /** Returns the index of the record that the divergence of {@code report} would replace, or -1. */
    private int findDivergence(Report report) {
        long generation = Generations.getGeneration(report.getDivergence().getAfterPosition());
        return IntStream.range(0, image.getDivergencesCount())
                .filter(index -> image.getDivergences(index).getStore() == report.getStore()
                        && Generations.getGeneration(
                                        image.getDivergences(index).getRange().getAfterPosition())
                                == generation)
                .findAny()
                .orElse(-1);
    }

    /** Returns the seed that waits for the session's store, if any. */
    @Nullable
    StoreSeed findSeed(Session session) {
        int index = findUnusedRebuild(session);
        return index < 0 ? null : image.getRebuilds(index).getSeed();
    }

    private int findUnusedRebuild(Session session) {
        int index = lastIndexByStore.getOrDefault(session.getStore(), -1);
        return index >= 0 && image.getRebuilds(index).getSeed().getEpoch() == session.getEpoch() ? index : -1;
    }

    private static boolean isAwaitingRetirement(Session session) {
        return session.isRetiring() && !session.isRetired();
    }
}
