package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.session.Divergences;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.wire.BookGaps;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.Correction;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.StageSalvage;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreSeed;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the session of a store whose log the shard cannot continue, and remembers the gap that this leaves in its history.
 *
 * <p>The session jumps to a position and an epoch that the lost store never reached, and holds nothing. So no old
 * report or directive applies to the new store, and no slice is granted twice. A retired store gets no new nodes: its
 * rebuild only ends its history, so that an audit no longer waits for the part that is lost.
 */
public final class Rebuilds {

    private final Sessions sessions;
    private final Divergences divergences;
    private final ReportMerger reportMerger;
    private final LedgerClock clock;
    private final Int2IntOpenHashMap lastIndexByStore = new Int2IntOpenHashMap();
    private RebuildsImage image = RebuildsImage.getDefaultInstance();

    public Rebuilds(Sessions sessions, Divergences divergences, ReportMerger reportMerger, LedgerClock clock) {

        this.sessions = sessions;
        this.divergences = divergences;
        this.reportMerger = reportMerger;
        this.clock = clock;
    }

    /** The image includes the divergences, which a rebuild resolves. */
    public RebuildsImage getImage() {
        return image.toBuilder().addAllDivergences(divergences.getRecords()).build();
    }

    /** Returns the image without its large parts. */
    public RebuildsImage createSummary() {
        RebuildsImage.Builder summary = getImage().toBuilder().clearBookedSums();
        summary.getRebuildsBuilderList().forEach(rebuild -> clearSeedLists(rebuild.clearSalvagedFingerprints()));
        return summary.build();
    }

    public void restore(RebuildsImage restoredImage) {
        image = restoredImage.toBuilder().clearDivergences().build();
        divergences.restore(restoredImage.getDivergencesList());
        for (int index = 0; index < image.getRebuildsCount(); index++) {
            lastIndexByStore.put(image.getRebuilds(index).getStore(), index);
        }
    }

    public CommandResult.Builder rebuildStore(RebuildStore command, boolean isVersion1) {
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
        EventStamp reportedEvent = session.getCursorEvent();
        Optional<String> defect = reportMerger.mergeFinalReport(session, report, seed.getEpoch());
        if (defect.isPresent()) {
            return Results.ofConflict(defect.get());
        }
        RebuildsImage.Builder builder = image.toBuilder();
        if (unusedIndex >= 0
                && seed.getArchivedPosition() < report.getStartPosition()
                && (isVersion1 || !hasLostHistory(unusedIndex, seed))) {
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
        if (command.hasLastOperation()) {
            StoreRebuild.Builder rebuild = builder.getRebuildsBuilder(lastIndexByStore.get(report.getStore()))
                    .setLastOperation(command.getLastOperation());
            if (reportedEvent.getPosition() == rebuild.getReportedPosition()) {
                rebuild.setReportedEvent(reportedEvent).setHasOtherBranch(command.getHasOtherBranch());
            }
        }
        builder.getRebuildsBuilder(lastIndexByStore.get(report.getStore()))
                .addAllSalvagedFingerprints(command.getSalvagedFingerprintsList());
        SalvagedFingerprints.evictOldest(builder);
        reopenCorrectedGaps(builder, report.getStore(), command.getHasRegainedOperations());
        image = builder.build();
        return Results.ofOk();
    }

    /**
     * If true, the record of the rebuild at {@code index} must be kept: nothing else says how far it merged the
     * history.
     */
    private boolean hasLostHistory(int index, StoreSeed seed) {
        return seed.getArchivedPosition() < image.getRebuilds(index).getSeed().getArchivedPosition();
    }

    /** A booked gap's sums include what a correction has just removed from the balances, or what the history has regained, so it must be booked again. */
    private static void reopenCorrectedGaps(RebuildsImage.Builder builder, int store, boolean hasRegainedOperations) {
        for (int index = 0; index < builder.getRebuildsCount(); index++) {
            if (builder.getRebuilds(index).getStore() == store
                    && (hasRegainedOperations || builder.getRebuilds(index).getHasStagedCorrection())) {
                builder.getRebuildsBuilder(index).clearHasStagedCorrection();
                builder.setBookedCount(Math.min(builder.getBookedCount(), index));
            }
        }
    }

    /** Only stages the report, so that no grant sees a correction without the operations that follow it. */
    public CommandResult.Builder stageSalvage(StageSalvage command) {
        Report report = command.getReport();
        Session session = sessions.find(report.getStore());
        if (session == null
                || !isSalvaging(session)
                || report.getStartPosition() != session.getCursor()
                || report.getEndPosition() != session.getCursor()) {
            return Results.ofConflict("the session of store " + report.getStore() + " changed during the salvage");
        }
        Optional<String> defect = ReportValidator.findDefect(report, session, reportMerger.table());
        if (defect.isPresent()) {
            return Results.ofConflict(defect.get());
        }
        if ((command.hasCorrection() || command.hasLostHistory()) && !recordCorrections(command)) {
            return Results.ofConflict("the range after position "
                    + getAnyCorrection(command).getAfterPosition() + " is already corrected");
        }
        report.getIntentsList().forEach(intent -> reportMerger.accounts().replayIntent(intent, session));
        session.stageReport(report);
        if (command.hasDivergence()) {
            divergences.markSalvaged(report.getStore(), command.getDivergence());
        }
        return Results.ofOk();
    }

    private boolean recordCorrections(StageSalvage command) {
        for (int index = 0; index < image.getRebuildsCount(); index++) {
            StoreRebuild rebuild = image.getRebuilds(index);
            if (acceptsCorrections(rebuild, command)) {
                image = image.toBuilder()
                        .setRebuilds(
                                index,
                                rebuild.toBuilder()
                                        .setCorrectedPosition(Math.max(
                                                rebuild.getCorrectedPosition(),
                                                command.getCorrection().getLastPosition()))
                                        .setRegainedPosition(Math.max(
                                                rebuild.getRegainedPosition(),
                                                command.getLostHistory().getLastPosition()))
                                        .setHasStagedCorrection(true))
                        .build();
                return true;
            }
        }
        return false;
    }

    private static boolean acceptsCorrections(StoreRebuild rebuild, StageSalvage command) {
        return rebuild.getStore() == command.getReport().getStore()
                && Generations.isSameGeneration(
                        rebuild.getReportedPosition(), getAnyCorrection(command).getLastPosition())
                && (!command.hasCorrection()
                        || rebuild.getCorrectedPosition()
                                <= command.getCorrection().getAfterPosition())
                && (!command.hasLostHistory()
                        || rebuild.getRegainedPosition()
                                <= command.getLostHistory().getAfterPosition());
    }

    /** Both ranges of a command are in one generation. */
    private static Correction getAnyCorrection(StageSalvage command) {
        return command.hasCorrection() ? command.getCorrection() : command.getLostHistory();
    }

    /** History of an ended generation would never be merged, and during a salvage a hub is the only writer. */
    public Map<Integer, Long> getMinHistoryGenerations() {
        Map<Integer, Long> generationByStore = new HashMap<>();
        for (Session session : sessions.getAll()) {
            long generation = isSalvaging(session) ? Long.MAX_VALUE : Generations.getGeneration(session.getCursor());
            if (generation > 0) {
                generationByStore.put(session.getStore(), generation);
            }
        }
        return generationByStore;
    }

    private boolean isSalvaging(Session session) {
        StoreSeed seed = findSeed(session);
        return seed != null && seed.getTarget() == StoreSeed.Target.TARGET_NONE;
    }

    public Optional<MergedBranches.Builder> findBranches(int store) {
        return Optional.ofNullable(sessions.find(store)).map(session -> {
            MergedBranches.Builder branches =
                    MergedBranches.newBuilder().setSession(session.toView()).setCursorEvent(session.getCursorEvent());
            image.getRebuildsList().stream()
                    .filter(rebuild -> rebuild.getStore() == store)
                    .forEach(branches::addRebuilds);
            branches.getRebuildsBuilderList().forEach(Rebuilds::clearSeedLists);
            return findSeed(session) == null
                    ? branches
                    : branches.setUnusedRebuild(branches.getRebuildsList().getLast());
        });
    }

    public CommandResult.Builder bookGaps(BookGaps command) {
        if (command.getFirstIndex() == image.getBookedCount() && command.getEndIndex() <= image.getRebuildsCount()) {
            image = image.toBuilder()
                    .setBookedCount(command.getEndIndex())
                    .addAllBookedSums(command.getSumsList())
                    .build();
        }
        return Results.ofOk();
    }

    /** Returns the seed that waits for the session's store, if any. */
    public @Nullable StoreSeed findSeed(Session session) {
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

    private static void clearSeedLists(StoreRebuild.Builder rebuild) {
        rebuild.getSeedBuilder().clearTills().clearPendingDeliveryLines().clearVoidedIdentities();
    }
}
