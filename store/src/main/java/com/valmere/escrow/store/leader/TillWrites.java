package com.valmere.escrow.store.leader;

import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.BusinessDates;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.json.Prefetch;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.store.link.Borrows;
import com.valmere.escrow.store.link.HubLink;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.ShortagePreview;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.DiscardScope;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.GiftCardSeed;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.StoreCommand;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves a till's writes on the leader. One that its slices cover takes a single Raft commit. */
public final class TillWrites {
    private static final long CATALOG_POLL_INTERVAL_MS = 25;

    private static final HttpResponse PREFETCH_RESPONSE =
            new HttpResponse(202, HttpResponse.JSON, "{}".getBytes(StandardCharsets.UTF_8), Map.of());

    private final NodeContext context;
    private final StoreState state;
    private final HubLink link;
    private final AttemptSubmitter submitter;
    private final WaitingSales waitingSales;
    private final WaitingIntents waitingIntents;
    private final Responses responses;
    private final StoreMetrics metrics;
    private final AttemptParser parser;
    private final BalanceChecks balanceChecks;

    TillWrites(
            NodeContext context,
            StoreState state,
            HubLink link,
            AttemptSubmitter submitter,
            WaitingSales waitingSales,
            WaitingIntents waitingIntents,
            Responses responses,
            StoreMetrics metrics,
            AttemptParser parser,
            BalanceChecks balanceChecks) {
        this.context = context;
        this.state = state;
        this.link = link;
        this.submitter = submitter;
        this.waitingSales = waitingSales;
        this.waitingIntents = waitingIntents;
        this.responses = responses;
        this.metrics = metrics;
        this.parser = parser;
        this.balanceChecks = balanceChecks;
    }

    /** @param attempt the parsed body, or null if it has yet to be parsed */
    public CompletableFuture<HttpResponse> serveWrite(OperationType type, byte[] body, @Nullable Attempt attempt) {
        long deadlineMs = computeDeadlineMs();
        return attempt == null ? parseAndSubmit(type, body, deadlineMs) : submitWrite(attempt, deadlineMs);
    }

    public CompletableFuture<HttpResponse> servePrefetch(byte[] body) {
        Prefetch prefetch = parser.createParser(state.getCatalog()).parsePrefetch(body);
        Long2LongLinkedOpenHashMap quantities = new Long2LongLinkedOpenHashMap();
        for (Line line : prefetch.lines()) {
            quantities.addTo(line.itemKey(), line.quantity());
        }
        if (prefetch.accountKey() != Operation.NO_ACCOUNT) {
            quantities.put(prefetch.accountKey(), Borrows.PREFETCHED_POINTS);
        }
        quantities.long2LongEntrySet().fastForEach(entry -> link.prefetchKey(entry.getLongKey(), entry.getLongValue()));
        return CompletableFuture.completedFuture(PREFETCH_RESPONSE);
    }

    /** @param encodedScope a {@link DiscardScope}, which is ignored below format version 3 */
    public CompletableFuture<Result> discardPendingLines(String sku, byte[] encodedScope) {
        requireUpgrade();
        StoreCommand.Builder command = StoreCommand.newBuilder().setDiscardPendingSku(sku);
        if (state.isAtLeast(FormatVersion.V3)) {
            try {
                command.setDiscardScope(DiscardScope.parseFrom(encodedScope));
            } catch (InvalidProtocolBufferException e) {
                return CompletableFuture.failedFuture(e);
            }
        }
        return submitter.committer().submitCommand(command);
    }

    /** A borrow that follows a read at a shard has a whole timeout of its own. No sale needs such a read. */
    private long computeDeadlineMs() {
        return context.loop().getMonotonicTimeMs() + context.timeouts().borrowTimeoutMs();
    }

    private CompletableFuture<HttpResponse> parseAndSubmit(OperationType type, byte[] body, long deadlineMs) {
        String code = type == OperationType.GIFT_CARD_ISSUE ? createGiftCardCode(body) : null;
        Attempt attempt = parser.parseAttempt(state.getCatalog(), type, body, code);
        if (attempt.getUnknownSkusCount() > 0
                && mayLearnSkus(attempt)
                && context.loop().getMonotonicTimeMs() < deadlineMs) {
            return Futures.createTimer(context.loop(), CATALOG_POLL_INTERVAL_MS)
                    .thenCompose(_ -> parseAndSubmit(type, body, deadlineMs));
        }
        return submitWrite(attempt, deadlineMs);
    }

    /** A retry after a rollback must get the code of the lost branch, or one payment would fund two cards. */
    private String createGiftCardCode(byte[] body) {
        GiftCardSeed seed = submitter.committer().findGiftCardSeed();
        return seed == null ? parser.hasher().generateCode(context.random()) : parser.deriveGiftCardCode(body, seed);
    }

    private CompletableFuture<HttpResponse> submitWrite(Attempt parsed, long deadlineMs) {
        if (!state.hasConnected() || state.isRestarting()) {
            throw new UnavailableException("this store has not yet connected to a hub for the first time");
        }
        if (state.isSuperseded()) {
            return CompletableFuture.completedFuture(Responses.describeRejection(Result.Rejected.SUPERSEDED));
        }
        FormatFeature feature =
                RequestCodec.findRequiredFeature(parsed.getRequest()).orElse(null);
        if (feature != null && !state.supports(feature)) {
            throw createUpgradeProblem(feature.getMinVersion());
        }
        checkBusinessDate(parsed);
        checkOtherStore(parsed.getRequest());
        checkHubMemory(parsed.getRequest());
        if (parsed.getRequest().hasBalanceOperation()) {
            return balanceChecks
                    .addKeyStatus(parsed, deadlineMs)
                    .thenCompose(attempt -> evaluateWrite(attempt, computeDeadlineMs()));
        }
        return evaluateWrite(state.isUpgraded() ? parsed : convertToVersion1(parsed), deadlineMs);
    }

    private CompletableFuture<HttpResponse> evaluateWrite(Attempt attempt, long deadlineMs) {
        metrics.getBasketSample().sampleAttempt(attempt, state.getSlices());
        Result.NeedsBorrow shortage =
                ShortagePreview.findShortage(state, context.id().group(), submitter.addMergedPositions(attempt));
        if (shortage != null && link.getMode() != Mode.PARTITIONED) {
            return awaitBorrow(attempt, shortage, deadlineMs);
        }
        return submitter.submitAttempt(attempt).thenCompose(result -> handleResult(attempt, result, deadlineMs));
    }

    private Attempt convertToVersion1(Attempt attempt) {
        if (RequestCodec.needsVersion2(attempt.getRequest())) {
            requireUpgrade();
        }
        return attempt.toBuilder()
                .setRequest(attempt.getRequest().toBuilder().clearPendingLines())
                .build();
    }

    private void requireUpgrade() {
        if (!state.isUpgraded()) {
            throw createUpgradeProblem(FormatVersion.V2);
        }
    }

    private static Problem createUpgradeProblem(int formatVersion) {
        return new Problem(
                422,
                "upgrade_incomplete",
                "this request needs format version " + formatVersion
                        + "; upgrade every hub node and all three nodes of this store");
    }

    /** Earlier releases accepted any text, so the retry of a request that has an outcome is exempt. */
    private void checkBusinessDate(Attempt attempt) {
        EncodedRequest request = attempt.getRequest();
        if (!request.hasBusinessDate()
                || attempt.getIsSpeculative()
                || BusinessDates.isValid(request.getBusinessDate())) {
            return;
        }
        if (isNewRequest(request)) {
            throw Problem.ofInvalidField("business_date", "must be a calendar date, such as 2027-01-31");
        }
    }

    /** At its limit, a shard would refuse the store's sales too. */
    private void checkHubMemory(EncodedRequest request) {
        boolean createsBalance = request.getType() == EncodedRequest.Type.TYPE_ACCOUNT_SIGNUP
                || request.getType() == EncodedRequest.Type.TYPE_GIFT_CARD_ISSUE;
        if (createsBalance && link.isHubMemoryLow() && isNewRequest(request)) {
            throw Problem.ofOverload(
                    "this store is close to store_memory_limit_bytes or shard_memory_limit_bytes, which an operator must raise");
        }
    }

    private boolean isNewRequest(EncodedRequest request) {
        Identity identity = RequestCodec.getIdentity(request);
        return state.getLog().findOutcome(identity) == null
                && state.getIntents().findIntent(identity) == null
                && !state.getLog().isExpired(identity);
    }

    private void checkOtherStore(EncodedRequest request) {
        if (request.getOtherStore() == context.id().group()) {
            throw Problem.ofInvalidField(
                    request.getType() == EncodedRequest.Type.TYPE_DELIVERY ? "from_store" : "to_store",
                    "must differ from this store's number, " + request.getOtherStore());
        }
    }

    /** A refusal is final, so it waits for the items that were created during a cut. */
    private boolean mayLearnSkus(Attempt attempt) {
        return attempt.getUnknownSkusList().stream()
                .allMatch(sku -> link.isCatchingUp(Skus.getShard(sku, context.shardCount())));
    }

    private CompletableFuture<HttpResponse> handleResult(Attempt attempt, Result result, long deadlineMs) {
        return switch (result) {
            case Result.Recorded recorded
            when RequestCodec.isAcceptedBlock(recorded.record().getOutcome()) -> {
                HttpResponse response = answerRecorded(recorded);
                yield balanceChecks.awaitBlock(recorded.record()).thenApply(_ -> response);
            }
            case Result.Recorded recorded -> CompletableFuture.completedFuture(answerRecorded(recorded));
            case Result.Rejected rejected -> CompletableFuture.completedFuture(Responses.describeRejection(rejected));
            case Result.NeedsBorrow shortage -> awaitBorrow(attempt, shortage, deadlineMs);
            case Result.NeedsPartition partition ->
                waitingSales
                        .submitAfterSuspension(attempt, partition.shards(), deadlineMs)
                        .thenCompose(nextResult -> handleResult(attempt, nextResult, deadlineMs));
            case Result.NeedsUnlocatedStock(List<Line> lines) ->
                UnlocatedReader.readStocks(context, state, link, lines, deadlineMs)
                        .thenApply(stocks -> attempt.toBuilder()
                                .addAllUnlocatedStocks(stocks)
                                .build())
                        .thenCompose(extended -> submitter
                                .submitAttempt(extended)
                                .thenCompose(nextResult -> handleResult(extended, nextResult, computeDeadlineMs())));
            case Result.Undecided undecided -> {
                link.requestReport(undecided.shard());
                yield waitingIntents
                        .awaitDecision(RequestCodec.getIdentity(attempt.getRequest()))
                        .thenApply(record -> answerRecorded(new Result.Recorded(record, undecided.isReplayed())));
            }
            case Result.Applied _ -> throw new IllegalStateException("an attempt returned " + result);
        };
    }

    private CompletableFuture<HttpResponse> awaitBorrow(Attempt attempt, Result.NeedsBorrow shortage, long deadlineMs) {
        long startTimeMs = context.loop().getMonotonicTimeMs();
        return waitingSales
                .awaitBorrow(attempt.toBuilder(), shortage, deadlineMs)
                .thenCompose(result -> handleResult(attempt, result, deadlineMs))
                .thenApply(response -> {
                    long waitMs = context.loop().getMonotonicTimeMs() - startTimeMs;
                    metrics.recordBorrowWait(waitMs);
                    return response.withHeader("Borrow-Wait-Ms", Long.toString(waitMs));
                });
    }

    private HttpResponse answerRecorded(Result.Recorded recorded) {
        metrics.countOutcome(recorded);
        if (!recorded.isReplayed() && !recorded.record().getOutcome().hasRefusal()) {
            reportUrgentEffects(recorded.record());
        }
        HttpResponse response = responses.describeOutcome(recorded.record());
        return recorded.isReplayed() ? response.withHeader("Idempotent-Replayed", "true") : response;
    }

    /** Other stores may be waiting for credited stock, and a supplier for its charge. */
    private void reportUrgentEffects(LogRecord record) {
        switch (RequestCodec.getType(record.getOutcome().getRequest())) {
            case VOID, RETURN, DELIVERY, POINT_ADJUSTMENT, GIFT_CARD_LOAD, GIFT_CARD_TRANSFER ->
                state.getEffects().forEachSum(record, (_, key, _) -> link.requestReport(state.getShard(key)));
            case COUNT ->
                RequestCodec.decodeLines(record.getOutcome().getRequest())
                        .forEach(line -> link.requestReport(state.getShard(line.itemKey())));
            case SUPPLIER_CHARGE ->
                link.requestReport(Keys.getHomeShard(context.id().group(), context.shardCount()));
            case SALE, WRITE_OFF, ACCOUNT_SIGNUP, GIFT_CARD_ISSUE, ACCOUNT_BLOCK, GIFT_CARD_BLOCK, ITEM_BLOCK -> {}
        }
    }
}
