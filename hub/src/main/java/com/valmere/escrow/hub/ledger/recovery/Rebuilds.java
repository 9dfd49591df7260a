package com.valmere.escrow.hub.ledger.recovery;

import com.valmere.escrow.hub.ledger.accounts.Intents;
import com.valmere.escrow.hub.ledger.catalog.BlockedSales;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.ledger.session.ReportCursor;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.settlement.FinalReports;
import com.valmere.escrow.hub.ledger.settlement.ReportMerger;
import com.valmere.escrow.hub.ledger.settlement.ReportValidator;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.wire.BookGaps;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.StageSalvage;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.RestartPoint;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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

    private final EscrowTable table;
    private final Sessions sessions;
    private final Restores restores;
    private final Divergences divergences;
    private final FinalReports finalReports;
    private final BlockedSales blockedSales;
    private final Intents intents;
    private final Records records;
    private final LedgerClock clock;
    private final CommandFragments fragments = new CommandFragments();
    private final Int2IntOpenHashMap lastIndexByStore = new Int2IntOpenHashMap();

    /** Only a salvage interprets them. */
    private final Map<Integer, MergedHistory> historyByStore = new TreeMap<>();

    private RebuildsImage image = RebuildsImage.getDefaultInstance();

    public Rebuilds(ReportMerger merger, Divergences divergences, BlockedSales blockedSales) {
        this.table = merger.table();
        this.sessions = merger.sessions();
        this.restores = merger.restores();
        this.divergences = divergences;
        this.finalReports = new FinalReports(merger);
        this.blockedSales = blockedSales;
        this.intents = merger.intents();
        this.records = merger.records();
        this.clock = merger.clock();
    }

    /** The image includes the divergences, the merged histories and the fragments. */
    public RebuildsImage getImage() {
        return image.toBuilder()
                .addAllDivergences(divergences.getRecords())
                .addAllMergedHistories(historyByStore.values())
                .addAllFragments(fragments.listFragments())
                .build();
    }

    /** Returns the image without its large parts. */
    public RebuildsImage createSummary() {
        RebuildsImage.Builder summary =
                getImage().toBuilder().clearBookedSums().clearMergedHistories().clearFragments();
        summary.getRebuildsBuilderList().forEach(Rebuilds::clearRestartPointLists);
        historyByStore.values().stream()
                .flatMap(history -> history.getUnconfirmedOperationsList().stream())
                .forEach(operation ->
                        summary.addUnconfirmedOperations(operation.toBuilder().clearBlock()));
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
        restoredImage.getMergedHistoriesList().forEach(history -> historyByStore.put(history.getStore(), history));
        divergences.restore(restoredImage.getDivergencesList());
        for (int index = 0; index < image.getRebuildsCount(); index++) {
            lastIndexByStore.put(image.getRebuilds(index).getStore(), index);
        }
    }

    public CommandResult.Builder rebuildStore(RebuildStore command) {
        if (command.hasFragment()) {
            return fragments.addFragment(command.getFragment(), RebuildStore.parser(), this::rebuildStore);
        }
        return blockedSales.observeRebuild(command.getFinalReport(), () -> mergeRebuild(command));
    }

    private CommandResult.Builder mergeRebuild(RebuildStore command) {
        Report report = command.getFinalReport();
        RestartPoint restartPoint = command.getRestartPoint();
        Session session = sessions.find(report.getStore());
        if (session == null) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        boolean keepsSlices = restartPoint.getTarget() == RestartPoint.Target.TARGET_NONE;
        if (session.isLive()
                || (isAwaitingRetirement(session) && !keepsSlices)
                || report.getStartPosition() != session.getCursor()
                || report.getEndPosition() != restartPoint.getPosition()
                || restartPoint.getEpoch() <= session.getEpoch()
                || (command.hasMergedHistory()
                        && command.getMergedHistory().getRevision()
                                != getHistory(report.getStore()).getRevision())) {
            return Results.ofConflict("the session of store " + report.getStore() + " changed during the rebuild");
        }
        int unusedIndex = findUnusedRebuild(session);
        Optional<String> defect = finalReports.mergeFinalReport(
                session,
                report,
                restartPoint.getEpoch(),
                keepsSlices,
                getHistory(report.getStore()).getRejectedIssuesList());
        if (defect.isPresent()) {
            return Results.ofConflict(defect.get());
        }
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
                    .setRecordedAtMs(clock.getWallTimeMs());
        }
        if (command.hasMergedHistory()) {
            replaceHistory(report.getStore(), command.getMergedHistory().toBuilder());
            updateGaps(builder, command);
        }

        clearUsedRestartPoints(builder);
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

    private MergedHistory getHistory(int store) {
        return historyByStore.getOrDefault(
                store, MergedHistory.newBuilder().setStore(store).build());
    }

    private void replaceHistory(int store, MergedHistory.Builder history) {
        historyByStore.put(
                store,
                history.setStore(store)
                        .setRevision(getHistory(store).getRevision() + 1)
                        .build());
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
        Optional<String> defect = ReportValidator.findDefect(report, session, table, true);
        if (defect.isPresent()) {
            return Results.ofConflict(defect.get());
        }
        session.getReportCursor().stageReport(report);
        if (command.hasAdditions()) {
            replaceHistory(
                    report.getStore(), getHistory(report.getStore()).toBuilder().mergeFrom(command.getAdditions()));
        }
        if (command.hasDivergence()) {
            divergences.markSalvaged(report.getStore(), command.getDivergence());
        }
        command.getVersion3SignupKeysList().forEach(intents::markOriginAsOtherIfUnknown);
        command.getDuplicateIssuesList().forEach(issue -> records.addDuplicateIssue(report.getStore(), issue));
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
            ReportCursor cursor = session.getReportCursor();
            MergedBranches.Builder branches = MergedBranches.newBuilder()
                    .setSession(session.toView())
                    .setStoreFormatVersion(session.getFormatVersion())
                    .setCursorEvent(cursor.getEvent())
                    .setCursorHash(cursor.getHash())
                    .setConfirmedPosition(
                            cursor.getUndoLog().findStartPosition().orElse(session.getCursor()))
                    .addAllReportedTills(cursor.getSequences().listTills())
                    .addAllIssueTills(cursor.listIssueTills())
                    .addAllAcceptedIssues(cursor.getAcceptedIssues())
                    .addAllUnacknowledgedIssues(intents.listUnacknowledgedIssues(session))
                    .setMergedHistory(getHistory(store));
            if (restores.getLossyRestoreTimeMs() != 0) {
                branches.setIncompleteCatalogSize(table.getItemCount());
            }
            image.getRebuildsList().stream()
                    .filter(rebuild -> rebuild.getStore() == store)
                    .forEach(branches::addRebuilds);
            branches.getRebuildsBuilderList().forEach(Rebuilds::clearRestartPointLists);
            return findRestartPoint(session) == null
                    ? branches
                    : branches.setUnusedRebuild(branches.getRebuildsList().getLast());
        });
    }

    public CommandResult.Builder recordGapAdjustments(BookGaps command) {
        if (command.hasFragment()) {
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

    /** Only the restarted store can subtract its open orders from an import row. */
    public boolean awaitsRestartWithOrders(@Nullable Session session) {
        RestartPoint restartPoint = session == null || session.isRetired() ? null : findRestartPoint(session);
        return restartPoint != null && restartPoint.getOpenOrdersCount() > 0;
    }

    /** Returns whether the store was retired by force, and has neither acknowledged that nor been declared lost. */
    public boolean awaitsFinalReport(Session session) {
        return session.awaitsFinalReport() && !isDeclaredLost(session);
    }

    /** The last step of a salvage has another target, and leaves a store that may have restarted and sold. */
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
