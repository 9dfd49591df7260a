package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.session.Divergences;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.ledger.session.RestoreEvidence;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.stock.Version2Counts;
import com.valmere.escrow.hub.wire.AppendMergeRecords;
import com.valmere.escrow.hub.wire.BookGaps;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.StageSalvage;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.hub.wire.UncertainIdentities;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.RestartPoint;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the session of a store whose log the shard cannot continue, and remembers the gap that this leaves in its history.
 *
 * <p>The session jumps to a position and an epoch that the lost store never reached, and its last step drops the slices. So no old
 * report or directive applies to the new store, and no slice is granted twice. A retired store gets no new nodes: its
 * rebuild only ends its history, so that an audit no longer waits for the part that is lost.
 */
public final class Rebuilds {
    private static final int MAX_PAGE_SIZE_BYTES = 512 << 10;

    private final Sessions sessions;
    private final Divergences divergences;
    private final MergedHistories mergedHistories;
    private final ReportMerger reportMerger;
    private final RestoreEvidence restoreEvidence;
    private final LedgerClock clock;
    private final Settings settings;
    private final CommandFragments fragments = new CommandFragments();
    private final Int2IntOpenHashMap lastIndexByStore = new Int2IntOpenHashMap();
    private RebuildsImage image = RebuildsImage.getDefaultInstance();

    public Rebuilds(
            Sessions sessions,
            Divergences divergences,
            MergedHistories mergedHistories,
            ReportMerger reportMerger,
            RestoreEvidence restoreEvidence,
            LedgerClock clock,
            Settings settings) {
        this.sessions = sessions;
        this.mergedHistories = mergedHistories;
        this.divergences = divergences;
        this.reportMerger = reportMerger;
        this.restoreEvidence = restoreEvidence;
        this.clock = clock;
        this.settings = settings;
    }

    /** The image includes the divergences, the merged histories and the fragments. */
    public RebuildsImage getImage() {
        return image.toBuilder()
                .addAllDivergences(divergences.getRecords())
                .addAllMergedHistories(mergedHistories.getHistories())
                .addAllFragments(fragments.listFragments())
                .build();
    }

    /** Returns the image without its large parts. */
    public RebuildsImage createSummary() {
        RebuildsImage.Builder summary =
                getImage().toBuilder().clearBookedSums().clearMergedHistories().clearFragments();
        summary.getRebuildsBuilderList().forEach(Rebuilds::clearRestartPointLists);
        return summary.build();
    }

    /** Fills {@code result} with a page of {@link #createSummary}. */
    public void listRebuilds(int firstIndex, QueryResult.Builder result) {
        RebuildsImage summary = createSummary();
        RebuildsImage.Builder page = firstIndex == 0 ? summary.toBuilder().clearRebuilds() : RebuildsImage.newBuilder();
        int index = Math.max(0, firstIndex);
        for (int sizeBytes = 0; index < summary.getRebuildsCount() && sizeBytes < MAX_PAGE_SIZE_BYTES; index++) {
            page.addRebuilds(summary.getRebuilds(index));
            sizeBytes += summary.getRebuilds(index).getSerializedSize();
        }
        result.setRebuilds(page);
        if (index < summary.getRebuildsCount()) {
            result.setNext(index);
        }
    }

    public void restore(RebuildsImage restoredImage) {
        image = restoredImage.toBuilder()
                .clearDivergences()
                .clearMergedHistories()
                .clearFragments()
                .build();
        fragments.restoreFragments(restoredImage.getFragmentsList());
        restoredImage.getMergedHistoriesList().forEach(mergedHistories::putHistory);
        divergences.restore(restoredImage.getDivergencesList());
        for (int index = 0; index < image.getRebuildsCount(); index++) {
            lastIndexByStore.put(image.getRebuilds(index).getStore(), index);
        }
    }

    public CommandResult.Builder rebuildStore(RebuildStore command) {
        if (command.hasFragment() && settings.isAtLeast(FormatVersion.V3)) {
            return fragments.addFragment(command.getFragment(), RebuildStore.parser(), this::rebuildStore);
        }
        Report report = command.getFinalReport();
        RestartPoint restartPoint = command.getRestartPoint();
        Session session = sessions.find(report.getStore());
        if (session == null) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        boolean keepsSlices =
                settings.isAtLeast(FormatVersion.V3) && restartPoint.getTarget() == RestartPoint.Target.TARGET_NONE;
        if (session.isLive()
                || (isAwaitingRetirement(session) && !keepsSlices)
                || report.getStartPosition() != session.getCursor()
                || report.getEndPosition() != restartPoint.getPosition()
                || restartPoint.getEpoch() <= session.getEpoch()
                || !hasRecordCount(report.getStore(), command.getMergedHistory().getRecordCount())) {
            return Results.ofConflict("the session of store " + report.getStore() + " changed during the rebuild");
        }
        int unusedIndex = findUnusedRebuild(session);
        Optional<String> defect = reportMerger.mergeFinalReport(session, report, restartPoint.getEpoch(), keepsSlices);
        if (defect.isPresent()) {
            return Results.ofConflict(defect.get());
        }
        restoreEvidence.recordRebuild(report.getStore(), restartPoint.getTarget());
        RebuildsImage.Builder builder = image.toBuilder();
        if (unusedIndex >= 0 && restartPoint.getArchivedPosition() < report.getStartPosition()) {
            // A repeated command: the gap is still the same one.
            builder.getRebuildsBuilder(unusedIndex).setRestartPoint(restartPoint);
        } else {
            lastIndexByStore.put(report.getStore(), builder.getRebuildsCount());
            builder.addRebuildsBuilder()
                    .setStore(report.getStore())
                    .setRestartPoint(restartPoint)
                    .setReportedPosition(report.getStartPosition())
                    .setHasOtherBranch(command.getHasOtherBranch())
                    .setRecordedAtMs(clock.getWallTimeMs());
        }
        if (command.hasMergedHistory()) {
            mergedHistories.putHistory(command.getMergedHistory());
            mergedHistories.appendRecords(report.getStore(), command.getRecordsList());
            updateGaps(builder, command);
        }
        if (command.hasUncertainIdentities()) {
            replaceUncertainIdentities(builder, report.getStore(), command.getUncertainIdentities());
        }
        if (settings.isAtLeast(FormatVersion.V3)) {
            clearUsedRestartPoints(builder);
        }
        image = builder.build();
        return Results.ofOk();
    }

    /** Only a restart point that waits for a store needs its lists, which would otherwise fill every later snapshot. */
    private void clearUsedRestartPoints(RebuildsImage.Builder builder) {
        for (int index = 0; index < builder.getRebuildsCount(); index++) {
            StoreRebuild rebuild = builder.getRebuilds(index);
            Session session = sessions.get(rebuild.getStore());
            boolean isUsed = session.isRetired() || rebuild.getRestartPoint().getEpoch() != session.getEpoch();
            if (isUsed && RestartPoints.countElements(rebuild.getRestartPoint()) > 0) {
                clearRestartPointLists(builder.getRebuildsBuilder(index));
            }
        }
    }

    private void replaceUncertainIdentities(RebuildsImage.Builder builder, int store, UncertainIdentities identities) {
        for (int index = 0; index < builder.getRebuildsCount(); index++) {
            if (builder.getRebuilds(index).getStore() == store) {
                builder.getRebuildsBuilder(index).clearUncertainIdentities();
            }
        }
        builder.getRebuildsBuilder(lastIndexByStore.get(store)).setUncertainIdentities(identities);
    }

    private void updateGaps(RebuildsImage.Builder builder, RebuildStore command) {
        int store = command.getFinalReport().getStore();
        for (int index = 0; index < builder.getRebuildsCount(); index++) {
            StoreRebuild rebuild = builder.getRebuilds(index);
            if (rebuild.getStore() == store
                    && command.getFilledGapPositionsList().contains(rebuild.getReportedPosition())) {
                builder.getRebuildsBuilder(index).setIsGapFilled(true);
            }
        }
        if (command.getChangesGaps()) {
            builder.getRebuildsBuilder(lastIndexByStore.get(store)).setChangesGaps(true);
            builder.setBookedCount(Math.min(builder.getBookedCount(), lastIndexByStore.get(store)));
        }
    }

    public CommandResult.Builder appendMergeRecords(AppendMergeRecords command) {
        if (sessions.find(command.getStore()) == null || !hasRecordCount(command.getStore(), command.getFirstIndex())) {
            return Results.ofConflict(
                    "the merge records of store " + command.getStore() + " changed during the salvage");
        }
        mergedHistories.appendRecords(command.getStore(), command.getRecordsList());
        return Results.ofOk();
    }

    private boolean hasRecordCount(int store, int expectedCount) {
        return mergedHistories.getHistory(store).getRecordCount() == expectedCount;
    }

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
        session.getReportCursor().stageReport(report);
        restoreEvidence.recordSalvage(report.getStore(), command.getMinRecordTimeMs());
        if (command.hasMinRecordTimeMs()) {
            new Version2Counts(
                            reportMerger.records(),
                            reportMerger.parts().counts().catalog())
                    .convertCounts(report.getStore(), command.getMinRecordTimeMs());
        }
        if (command.hasDivergence()) {
            divergences.markSalvaged(report.getStore(), command.getDivergence());
        }
        command.getVersion3SignupKeysList().forEach(reportMerger.accounts()::markOriginAsOtherIfUnknown);
        if (settings.isAtLeast(FormatVersion.V3)) {
            reportMerger.parts().counts().repeatedImports().markSalvagedItems(session, command);
            command.getDuplicateIssuesList()
                    .forEach(issue -> reportMerger.records().addDuplicateIssue(report.getStore(), issue));
        }
        return Results.ofOk();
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
        RestartPoint restartPoint = findRestartPoint(session);
        return restartPoint != null && restartPoint.getTarget() == RestartPoint.Target.TARGET_NONE;
    }

    public Optional<MergedBranches.Builder> findBranches(int store) {
        return Optional.ofNullable(sessions.find(store)).map(session -> {
            MergedBranches.Builder branches = MergedBranches.newBuilder()
                    .setSession(session.toView())
                    .setCursorEvent(session.getReportCursor().getEvent())
                    .addAllTerms(session.getReportCursor().getTerms())
                    .addAllReportedTills(
                            session.getReportCursor().getSequences().listTills())
                    .addAllIssueTills(
                            session.getReportCursor().getIssueSequences().listTills())
                    .setMergedHistory(mergedHistories.getHistory(store));
            image.getRebuildsList().stream()
                    .filter(rebuild -> rebuild.getStore() == store)
                    .forEach(branches::addRebuilds);
            branches.getRebuildsBuilderList().forEach(Rebuilds::clearRestartPointLists);
            if (settings.isAtLeast(FormatVersion.V3)) {
                branches.setFormatVersion(settings.getFormatVersion());
            }
            return findRestartPoint(session) == null
                    ? branches
                    : branches.setUnusedRebuild(branches.getRebuildsList().getLast());
        });
    }

    public CommandResult.Builder recordGapAdjustments(BookGaps command) {
        if (command.hasFragment() && settings.isAtLeast(FormatVersion.V3)) {
            return fragments.addFragment(command.getFragment(), BookGaps.parser(), this::recordGapAdjustments);
        }
        if (command.getFirstIndex() == image.getBookedCount() && command.getEndIndex() <= image.getRebuildsCount()) {
            image = image.toBuilder()
                    .setBookedCount(command.getEndIndex())
                    .addAllBookedSums(command.getSumsList())
                    .build();
        }
        return Results.ofOk();
    }

    /** Returns the restart point that waits for the session's store, if any. */
    public @Nullable RestartPoint findRestartPoint(Session session) {
        int index = findUnusedRebuild(session);
        return index < 0 ? null : image.getRebuilds(index).getRestartPoint();
    }

    /** Returns whether the store was retired by force, and has neither acknowledged that nor been declared lost. */
    public boolean awaitsFinalReport(Session session) {
        return session.awaitsFinalReport() && !isDeclaredLost(session);
    }

    /** The last step of a resync has another target, and leaves a store that may have restarted and sold. */
    private boolean isDeclaredLost(Session session) {
        RestartPoint restartPoint = findRestartPoint(session);
        return restartPoint != null && restartPoint.getTarget() == RestartPoint.Target.TARGET_NEW_NODES;
    }

    private int findUnusedRebuild(Session session) {
        int index = lastIndexByStore.getOrDefault(session.getStore(), -1);
        return index >= 0 && image.getRebuilds(index).getRestartPoint().getEpoch() == session.getEpoch() ? index : -1;
    }

    private static boolean isAwaitingRetirement(Session session) {
        return session.isRetiring() && !session.isRetired();
    }

    private static void clearRestartPointLists(StoreRebuild.Builder rebuild) {
        rebuild.setRestartPoint(RestartPoints.getHeader(rebuild.getRestartPoint()));
    }
}
