package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.wire.BookGaps;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreSeed;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the session of a store that lost all its disks, and remembers the gap that this leaves in its history.
 *
 * <p>The session jumps to a position and an epoch that the lost store never reached, and holds nothing. So no old
 * report or directive applies to the new store, and no slice is granted twice. A retired store gets no new nodes: its
 * rebuild only ends its history, so that an audit no longer waits for the part that is lost.
 */
final class Rebuilds {
    private final Sessions sessions;
    private final Divergences divergences;
    private final ReportMerger reportMerger;
    private final LedgerClock clock;
    private final Int2IntOpenHashMap lastIndexByStore = new Int2IntOpenHashMap();
    private RebuildsImage image = RebuildsImage.getDefaultInstance();

    Rebuilds(Sessions sessions, Divergences divergences, ReportMerger reportMerger, LedgerClock clock) {
        this.sessions = sessions;
        this.divergences = divergences;
        this.reportMerger = reportMerger;
        this.clock = clock;
    }

    /** The image includes the divergences, which a rebuild resolves. */
    RebuildsImage getImage() {
        return image.toBuilder().addAllDivergences(divergences.getRecords()).build();
    }

    /** Returns the image without its large parts. */
    RebuildsImage createSummary() {
        RebuildsImage.Builder summary = getImage().toBuilder().clearBookedSums();
        summary.getRebuildsBuilderList()
                .forEach(rebuild -> rebuild.getSeedBuilder().clearTills());
        return summary.build();
    }

    void restore(RebuildsImage restoredImage) {
        image = restoredImage.toBuilder().clearDivergences().build();
        divergences.restore(restoredImage.getDivergencesList());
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
