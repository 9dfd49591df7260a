package com.valmere.escrow.hub.audit;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.routing.CommandSplitter;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.AuditCut;
import com.valmere.escrow.hub.wire.AuditRequest;
import com.valmere.escrow.hub.wire.AuditResponse;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BookGaps;
import com.valmere.escrow.hub.wire.Checkpoint;
import com.valmere.escrow.hub.wire.CheckpointPart;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.CompareOptions;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.PositionsByStore;
import com.valmere.escrow.hub.wire.SumPage;
import com.valmere.escrow.hub.wire.SumPageRequest;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This node's steps of one audit, which {@code AuditRequest} describes. Confined to the event loop. */
public final class AuditSession {
    private static final AuditResponse DONE = AuditResponse.getDefaultInstance();

    /** The parts of the node that a session uses.  */
    public record Resources(
            NodeContext context,
            LedgerClient ledger,
            LedgerCapture ledgerCapture,
            ArchiveStorage storage,
            HistoryClient client) {}

    private final Resources resources;
    private final NodeContext context;
    private final EventLoop loop;
    private final long id;
    private final Map<AuditRequest.StepCase, CompletableFuture<AuditResponse>> steps =
            new EnumMap<>(AuditRequest.StepCase.class);
    private @Nullable LedgerView view;
    private List<List<ByteString>> pagesByShard = List.of();

    AuditSession(Resources resources, long id) {
        this.resources = resources;
        this.context = resources.context();
        this.loop = context.loop();
        this.id = id;
    }

    /** A repeated capture can reopen a session after a restart. It then lacks the steps that the others build on. */
    boolean canRunStep(AuditRequest request) {
        return switch (request.getStepCase()) {
            case SUM ->
                view != null
                        && view.getLedgerIndex()
                                == request.getSum()
                                        .getLedgerIndexes(context.id().group() - 1);
            case COMPARE, READ_SUMS, SAVE_CHECKPOINT -> !pagesByShard.isEmpty();
            case CAPTURE, FIND_POSITIONS_BEFORE_MS, CLOSE, STEP_NOT_SET -> true;
        };
    }

    /** Starts a step, or returns the future of the one that was started before. */
    CompletableFuture<AuditResponse> runStep(AuditRequest request) {
        if (request.hasReadSums()) {
            return CompletableFuture.completedFuture(readSums(request.getReadSums()));
        }
        return steps.computeIfAbsent(request.getStepCase(), step -> switch (step) {
            case CAPTURE -> captureCurrentLedger();
            case SUM -> sumHistory(request.getSum());
            case COMPARE -> compareLedger(request.getCompare());
            case FIND_POSITIONS_BEFORE_MS ->
                Pruner.findPositionsBefore(
                                context, resources.ledger(), resources.storage(), request.getFindPositionsBeforeMs())
                        .thenApply(positions -> AuditResponse.newBuilder()
                                .setPositions(positions)
                                .build());
            case SAVE_CHECKPOINT ->
                selectDeletionDelayDays(request)
                        .thenCompose(delayDays -> saveCheckpoint(request.getSaveCheckpoint(), delayDays));
            case READ_SUMS, CLOSE, STEP_NOT_SET -> CompletableFuture.completedFuture(DONE);
        });
    }

    /** Releases the frozen ledger, once no running step can capture or read it. */
    void close() {
        Futures.awaitAll(steps.values().stream()).whenComplete((_, _) -> {
            if (view != null) {
                resources.ledgerCapture().closeView(view);
            }
        });
    }

    private CompletableFuture<AuditResponse> captureCurrentLedger() {
        return new CurrentViews(context, resources.ledger(), resources.ledgerCapture())
                .captureView()
                .thenApply(captured -> {
                    view = captured;
                    return AuditResponse.newBuilder()
                            .setPositions(Positions.of(captured.getMergedPositions()))
                            .setCompensationCount(captured.getCompensationCount())
                            .setLedgerIndex(captured.getLedgerIndex())
                            .setWallTimeMs(loop.getWallTimeMs())
                            .setCheckpointPositions(captured.getCheckpoint().getPositions())
                            .build();
                });
    }

    private CompletableFuture<AuditResponse> sumHistory(AuditCut cut) {
        return Futures.awaitAll(IntStream.range(0, cut.getCompensationCountsCount())
                        .mapToObj(index -> readCompensations(
                                index + 1,
                                cut.getCompensationCounts(index),
                                compensation -> Keys.getHomeShard(compensation.getStore(), context.shardCount())
                                        == context.id().group())))
                .thenCompose(lists -> {
                    CompensatedSales sales =
                            new CompensatedSales(lists, getView().getRebuilds(), cut.getStartsList());
                    return new ArchiveSummer(context, resources.storage(), cut, sales).sumHistory();
                })
                .thenApply(result -> {
                    pagesByShard = result.pagesByShard();
                    return AuditResponse.newBuilder()
                            .setOperationCount(result.operationCount())
                            .setPositions(result.archivedPositions())
                            .setShardAudit(result.compensationAudit())
                            .build();
                });
    }

    private CompletableFuture<List<Compensation>> readCompensations(
            int shard, long count, Predicate<Compensation> filter) {
        return new CompensationReader(resources.ledger(), shard, filter).readCompensations(count);
    }

    private AuditResponse readSums(SumPageRequest request) {
        List<ByteString> pages = pagesByShard.get(request.getShard() - 1);
        int index = request.getPageIndex();
        return index < pages.size()
                ? AuditResponse.newBuilder().setSumPage(pages.get(index)).build()
                : DONE;
    }

    private CompletableFuture<AuditResponse> compareLedger(CompareOptions options) {
        LedgerView ledger = getView();
        return readCompensations(context.id().group(), ledger.getCompensationCount(), _ -> true)
                .thenCompose(compensations -> collectSums()
                        .thenCompose(sums -> loop.runInBackground(() -> new LedgerComparison(
                                ledger, sums, compensations, UnarchivedKeys.findKeys(ledger, options)))))
                .thenCompose(comparison -> recordGapAdjustments(
                                options.getBooksGaps() ? comparison.createBooking() : BookGaps.getDefaultInstance())
                        .thenApply(_ -> AuditResponse.newBuilder()
                                .setShardAudit(comparison.getResult())
                                .build()));
    }

    private CompletableFuture<AuditResponse> recordGapAdjustments(BookGaps booking) {
        return booking.getFirstIndex() == booking.getEndIndex()
                ? CompletableFuture.completedFuture(DONE)
                : CommandSplitter.submitCommand(
                        context.id().toString(),
                        booking,
                        () -> submitCommand(LedgerCommand.newBuilder().setBookGaps(booking)),
                        fragment -> submitCommand(LedgerCommand.newBuilder()
                                .setBookGaps(BookGaps.newBuilder().setFragment(fragment))));
    }

    /** Without a repository, the shards may be restored from copies of different ages. */
    private CompletableFuture<Integer> selectDeletionDelayDays(AuditRequest request) {
        if (request.hasDeletionDelayDays() || context.shardCount() == 1) {
            return CompletableFuture.completedFuture(request.getDeletionDelayDays());
        }
        LedgerQuery query =
                LedgerQuery.newBuilder().setGetBackup(Tick.getDefaultInstance()).build();
        return resources
                .ledger()
                .query(context.id().group(), query, false)
                .thenApply(result ->
                        result.getBackup().getConfiguration().getMode() == BackupConfiguration.Mode.MODE_ENABLED
                                ? 0
                                : AuditEndpoint.MAX_DELETION_DELAY_DAYS);
    }

    private CompletableFuture<AuditResponse> saveCheckpoint(PositionsByStore positions, int deletionDelayDays) {
        Checkpoint commit = Pruner.createNextCheckpoint(getView(), positions, loop.getWallTimeMs(), deletionDelayDays);
        return collectSums()
                .thenCompose(sums -> loop.runInBackground(() -> sums.createPages().stream()
                        .filter(page -> page.getKind() != SumPage.Kind.KIND_LATER_ISSUE)
                        .map(SumPage::toByteString)
                        .toList()))
                .thenCompose(pages -> submitParts(pages, 0, commit));
    }

    private CompletableFuture<AuditResponse> submitParts(List<ByteString> pages, int index, Checkpoint commit) {
        CheckpointPart.Builder part =
                CheckpointPart.newBuilder().setAttemptId(id).setIndex(index);
        if (index == pages.size()) {
            return submitCommand(LedgerCommand.newBuilder().setAddCheckpointPart(part.setCommit(commit)));
        }
        return submitCommand(LedgerCommand.newBuilder().setAddCheckpointPart(part.setSumPage(pages.get(index))))
                .thenCompose(_ -> submitParts(pages, index + 1, commit));
    }

    private CompletableFuture<AuditResponse> submitCommand(LedgerCommand.Builder command) {
        return resources.ledger().submit(context.id().group(), command.build()).thenApply(result -> {
            if (result.getStatus() != CommandResult.Status.STATUS_OK) {
                throw new UnavailableException(result.getDetail());
            }
            return DONE;
        });
    }

    /** Returns the sums of this shard's keys: the checkpoint's, plus those from every node of the hub. */
    private CompletableFuture<HistorySums> collectSums() {
        return addPages(new HistorySums(), getView().getCheckpoint().getSumPagesList())
                .thenCompose(sums -> fetchSums(sums, 1, 0));
    }

    private CompletableFuture<HistorySums> fetchSums(HistorySums sums, int sourceShard, int pageIndex) {
        if (sourceShard > context.shardCount()) {
            return CompletableFuture.completedFuture(sums);
        }
        AuditRequest request = AuditRequest.newBuilder()
                .setId(id)
                .setReadSums(SumPageRequest.newBuilder()
                        .setShard(context.id().group())
                        .setPageIndex(pageIndex))
                .build();
        return resources
                .client()
                .runAuditStep(NodeId.ofHub(context.id().replica(), sourceShard), request)
                .thenCompose(response -> response.getSumPage().isEmpty()
                        ? fetchSums(sums, sourceShard + 1, 0)
                        : addPages(sums, List.of(response.getSumPage()))
                                .thenCompose(_ -> fetchSums(sums, sourceShard, pageIndex + 1)));
    }

    private CompletableFuture<HistorySums> addPages(HistorySums sums, List<ByteString> pages) {
        return loop.runInBackground(() -> {
            for (ByteString page : pages) {
                sums.addPage(SumPage.parseFrom(page));
            }
            return sums;
        });
    }

    private LedgerView getView() {
        return Objects.requireNonNull(view, "the capture step comes first");
    }
}
