package com.valmere.escrow.hub.archive;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.LedgerClient;
import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.wire.AuditCut;
import com.valmere.escrow.hub.wire.AuditRequest;
import com.valmere.escrow.hub.wire.AuditResponse;
import com.valmere.escrow.hub.wire.BookGaps;
import com.valmere.escrow.hub.wire.CompareOptions;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.MergedPositions;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.SumPage;
import com.valmere.escrow.hub.wire.SumPageRequest;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs this node's steps of an audit, which {@code AuditRequest} describes. Confined to the event loop. */
final class AuditWorker {
    static final long POLL_DURATION_MS = 1_500;

    /** Each holds a frozen ledger and the sums of the whole archive. */
    private static final int MAX_SESSION_COUNT = 2;
    /** A session whose coordinator has been silent for one to two of these intervals is closed. */
    private static final long EXPIRY_INTERVAL_MS = 20_000;

    private static final long CATCH_UP_POLL_INTERVAL_MS = 50;
    private static final int MAX_CATCH_UP_POLL_COUNT = 100;

    private final NodeContext context;
    private final EventLoop loop;
    private final LedgerClient ledgerClient;
    private final Supplier<LedgerView> ledgerCapture;
    private final ArchiveStorage storage;
    private final HistoryClient client;
    private final Long2ObjectLinkedOpenHashMap<Session> sessions = new Long2ObjectLinkedOpenHashMap<>();

    AuditWorker(
            NodeContext context,
            LedgerClient ledgerClient,
            Supplier<LedgerView> ledgerCapture,
            ArchiveStorage storage,
            HistoryClient client) {
        this.context = context;
        this.loop = context.loop();
        this.ledgerClient = ledgerClient;
        this.ledgerCapture = ledgerCapture;
        this.storage = storage;
        this.client = client;
        loop.scheduleRepeatedly(
                EXPIRY_INTERVAL_MS, () -> List.copyOf(sessions.values()).forEach(Session::closeIfIdle));
    }

    CompletableFuture<AuditResponse> handleRequest(AuditRequest request) {
        if (request.hasCapture() && sessions.size() < MAX_SESSION_COUNT) {
            sessions.computeIfAbsent(request.getId(), Session::new);
        }
        Session session = sessions.get(request.getId());
        if (session == null || !session.canRunStep(request)) {
            String reason = request.hasCapture() ? " is busy with other audits" : " restarted during the audit";
            return CompletableFuture.completedFuture(
                    AuditResponse.newBuilder().setError(context.id() + reason).build());
        }
        AuditResponse running = AuditResponse.newBuilder().setIsRunning(true).build();
        return Futures.awaitOrElse(loop, session.runStep(request), POLL_DURATION_MS, running)
                .exceptionally(failure -> AuditResponse.newBuilder()
                        .setError(context.id() + ": " + Futures.describeFailure(failure))
                        .build());
    }

    private static MergedPositions getMergedPositions(LedgerView view) {
        MergedPositions.Builder positions = MergedPositions.newBuilder();
        Arrays.stream(view.getMergedPositions()).forEach(positions::addPositions);
        return positions.build();
    }

    private final class Session {
        private final long id;
        private final Map<AuditRequest.StepCase, CompletableFuture<AuditResponse>> steps =
                new EnumMap<>(AuditRequest.StepCase.class);
        private @Nullable LedgerView ledger;
        private List<List<ByteString>> pagesByShard = List.of();
        private boolean isIdle;

        Session(long id) {
            this.id = id;
        }

        /** A late duplicate of a capture can reopen a session, which then lacks the steps that the others build on. */
        boolean canRunStep(AuditRequest request) {
            return switch (request.getStepCase()) {
                case SUM ->
                    ledger != null
                            && request.getSum()
                                    .getShards(context.id().group() - 1)
                                    .equals(getMergedPositions(ledger));
                case COMPARE, READ_SUMS -> !pagesByShard.isEmpty();
                case CAPTURE, CLOSE, STEP_NOT_SET -> true;
            };
        }

        CompletableFuture<AuditResponse> runStep(AuditRequest request) {
            isIdle = false;
            return switch (request.getStepCase()) {
                case CAPTURE -> steps.computeIfAbsent(request.getStepCase(), _ -> captureCurrentLedger());
                case SUM -> steps.computeIfAbsent(request.getStepCase(), _ -> sumHistory(request.getSum()));
                case COMPARE -> steps.computeIfAbsent(request.getStepCase(), _ -> compareLedger(request.getCompare()));
                case READ_SUMS -> CompletableFuture.completedFuture(readSums(request.getReadSums()));
                case CLOSE, STEP_NOT_SET -> {
                    close();
                    yield CompletableFuture.completedFuture(AuditResponse.getDefaultInstance());
                }
            };
        }

        void closeIfIdle() {
            if (isIdle) {
                close();
            }
            isIdle = true;
        }

        private void close() {
            sessions.remove(id);
            // A running step may still capture or read the ledger.
            Futures.awaitAll(steps.values().stream()).whenComplete((_, _) -> {
                if (ledger != null) {
                    ledger.close();
                }
            });
        }

        private CompletableFuture<AuditResponse> captureCurrentLedger() {
            LedgerQuery anyQuery = LedgerQuery.newBuilder()
                    .setListSessions(Page.getDefaultInstance())
                    .build();
            return ledgerClient
                    .query(context.id().group(), anyQuery, false)
                    .thenCompose(result -> captureLedgerAt(result.getLedgerIndex(), MAX_CATCH_UP_POLL_COUNT));
        }

        private CompletableFuture<AuditResponse> captureLedgerAt(long ledgerIndex, int remainingPollCount) {
            LedgerView view = ledgerCapture.get();
            if (view.getLedgerIndex() >= ledgerIndex) {
                ledger = view;

                return CompletableFuture.completedFuture(AuditResponse.newBuilder()
                        .setMergedPositions(getMergedPositions(view))
                        .build());
            }
            view.close();
            if (remainingPollCount == 0) {
                throw new UnavailableException("its ledger replica is still catching up");
            }
            return Futures.delay(loop, CATCH_UP_POLL_INTERVAL_MS)
                    .thenCompose(_ -> captureLedgerAt(ledgerIndex, remainingPollCount - 1));
        }

        private CompletableFuture<AuditResponse> sumHistory(AuditCut cut) {
            return new ArchiveSummer(context, storage, cut).sumHistory().thenApply(result -> {
                pagesByShard = result.pagesByShard();
                return AuditResponse.newBuilder()
                        .setOperationCount(result.operationCount())
                        .build();
            });
        }

        private AuditResponse readSums(SumPageRequest request) {
            List<ByteString> pages = pagesByShard.get(request.getShard() - 1);
            return AuditResponse.newBuilder()
                    .setSumPage(
                            request.getPageIndex() < pages.size()
                                    ? pages.get(request.getPageIndex())
                                    : ByteString.EMPTY)
                    .build();
        }

        private CompletableFuture<AuditResponse> compareLedger(CompareOptions options) {
            LedgerView view = Objects.requireNonNull(ledger, "compare follows capture");
            HistorySums sums = new HistorySums();
            return collectSums(sums, 1, 0)
                    .thenCompose(_ -> loop.runInBackground(() -> new LedgerComparison(view, sums)))
                    .thenCompose(comparison -> options.getBooksGaps()
                            ? bookGaps(comparison)
                            : CompletableFuture.completedFuture(comparison))
                    .thenApply(comparison -> AuditResponse.newBuilder()
                            .setShardAudit(comparison.getResult())
                            .build());
        }

        private CompletableFuture<LedgerComparison> bookGaps(LedgerComparison comparison) {
            BookGaps booking = comparison.createBooking();
            return booking.getFirstIndex() == booking.getEndIndex()
                    ? CompletableFuture.completedFuture(comparison)
                    : ledgerClient
                            .submit(
                                    context.id().group(),
                                    LedgerCommand.newBuilder()
                                            .setBookGaps(booking)
                                            .build())
                            .thenApply(_ -> comparison);
        }

        /** Adds this shard's pages from the node of {@code sourceShard}, and then from the nodes after it. */
        private CompletableFuture<Void> collectSums(HistorySums sums, int sourceShard, int pageIndex) {
            if (sourceShard > context.shardCount()) {
                return CompletableFuture.completedFuture(null);
            }
            AuditRequest request = AuditRequest.newBuilder()
                    .setId(id)
                    .setReadSums(SumPageRequest.newBuilder()
                            .setShard(context.id().group())
                            .setPageIndex(pageIndex))
                    .build();
            return client.runAuditStep(NodeId.ofHub(context.id().replica(), sourceShard), request)
                    .thenCompose(response -> response.getSumPage().isEmpty()
                            ? collectSums(sums, sourceShard + 1, 0)
                            : loop.runInBackground(() -> sums.addPage(SumPage.parseFrom(response.getSumPage())))
                                    .thenCompose(_ -> collectSums(sums, sourceShard, pageIndex + 1)));
        }
    }
}
