package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.log.TruncatedEntries;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RecentConflicts;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.LaterWrites;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a damaged log or truncated entries once the group's log is known to lack nothing of them, so that an ordinary
 * fault needs no operator. What remains fails the audit until a salvage. Confined to the event loop.
 *
 * <p>It also retries each request in doubt once, as its till would. That is safe whether or not the request was
 * acknowledged: an identity keeps its first outcome, a void refuses a sale that arrives after it, and no retry follows one of the
 * {@link LaterWrites} of its items.
 */
public final class LogReconciler {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogReconciler.class);
    private static final long POLL_INTERVAL_MS = 1_000;

    private final NodeContext context;
    private final Replica<?> replica;
    private final StoreStateMachine stateMachine;
    private final PreservedLogs logs;
    private final Function<Attempt, CompletableFuture<HttpResponse>> sender;
    private final Map<String, Comparison> comparisonByName = new HashMap<>();
    private boolean isRunning;

    public LogReconciler(
            NodeContext context,
            Replica<?> replica,
            StoreStateMachine stateMachine,
            PreservedLogs logs,
            Function<Attempt, CompletableFuture<HttpResponse>> sender) {
        this.context = context;
        this.replica = replica;
        this.stateMachine = stateMachine;
        this.logs = logs;
        this.sender = sender;
    }

    public void start() {
        context.loop().scheduleRepeatedly(POLL_INTERVAL_MS, this::reconcileLogs);
    }

    private void reconcileLogs() {
        if (isRunning || !replica.isReady()) {
            return;
        }
        isRunning = true;
        CompletableFuture.completedFuture(logs)
                .thenCompose(_ -> Futures.awaitAll(logs.listLogs().stream()
                        .filter(log -> log.cause() != PreservedLogs.Cause.FORK)
                        .map(this::reconcileLog)))
                .whenComplete((_, failure) -> {
                    isRunning = false;
                    switch (failure == null ? null : Futures.unwrapFailure(failure)) {
                        case null -> {}
                        case UnavailableException _ -> {}
                        case CorruptStateException corruption -> replica.reportCorruption(corruption);
                        default -> LOGGER.warn("cannot compare a preserved log with the group's", failure);
                    }
                });
    }

    private CompletableFuture<PreservedLogs.Description> reconcileLog(PreservedLogs.Description log) {
        return openComparison(log).thenCompose(Comparison::settleRequests).thenCompose(isRedundant -> {
            if (isRedundant) {
                comparisonByName.remove(log.name());
                return logs.deleteLog(log);
            }
            if (logs.markCompared(log)) {
                LOGGER.warn(
                        "the log {} may hold operations that the group lacks; run 'escrow store salvage'", log.name());
            }
            return CompletableFuture.completedFuture(log);
        });
    }

    private CompletableFuture<Comparison> openComparison(PreservedLogs.Description log) {
        Comparison known = comparisonByName.get(log.name());
        return known != null
                ? CompletableFuture.completedFuture(known)
                : replica.awaitReadBarrier()
                        .thenCompose(_ -> logs.readRemainder(log))
                        .thenApply(remainder -> comparisonByName.computeIfAbsent(
                                log.name(), _ -> new Comparison(remainder, TruncatedEntries.isUnanswered(log.name()))));
    }

    private StoreState getState() {
        StoreState state = stateMachine.findState();
        if (state == null || !replica.isReady()) {
            throw new UnavailableException("this node is restoring its state");
        }
        return state;
    }

    private boolean hasEvent(LogRecord event) {
        try {
            return getState()
                    .getLog()
                    .createSalvageReader()
                    .readRecord(event.getPosition())
                    .filter(event::equals)
                    .isPresent();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isSettled(StoreCommand request) {
        RequestKey key = RequestKey.of(request);
        EventLog log = getState().getLog();
        RecentConflicts conflicts = log.getConflicts();
        LogRecord outcome = log.findOutcome(key.identity());
        // Version 1 would not record the conflict of the till's retry.
        return (outcome != null && request.getFormatVersion() <= FormatVersion.V1)
                || conflicts.hasRequest(key.identity(), key.fingerprint())
                || Stream.concat(Stream.ofNullable(outcome), Stream.ofNullable(log.findLastReversal(key.identity())))
                        .anyMatch(record -> key.isSettledBy(record.getOutcome()));
    }

    /** A late count would replace a newer stock record, and item keys are valid only within one generation. */
    private boolean isRepeatable(StoreCommand command) {
        StoreState state = getState();
        EncodedRequest request = command.getAttempt().getRequest();
        return state.isUpgraded()
                && !state.isSuperseded()
                && request.getType() != EncodedRequest.Type.TYPE_COUNT
                && !isUncheckedBlock(command.getAttempt())
                && command.getRestartPosition() == state.getRestartPoint().getPosition()
                && command.getAttempt().getUnknownSkusCount() == 0
                && RequestCodec.decodeLines(request).stream()
                        .allMatch(line -> Keys.getItemIndex(line.itemKey(), state.getShardCount())
                                < state.getCatalog().getItemCount(state.getShard(line.itemKey())));
    }

    /** Its account or card may not have existed, and any store may have created it since, which removes such a block. */
    private static boolean isUncheckedBlock(Attempt attempt) {
        return attempt.getRequest().hasBalanceOperation()
                && !attempt.hasKeyStatus()
                && RequestCodec.decodeBalanceOperation(attempt.getRequest()).blocksSource();
    }

    private final class Comparison {
        /** Whether the group's log has every event of the other log, and that log's requests are all readable. */
        private final boolean isPrefix;

        /** Whether this node created the requests' entries as the leader, and provably answered none. */
        private final boolean isUnanswered;

        private final List<StoreCommand> unsettledRequests;
        private final Set<StoreCommand> retriedRequests = new HashSet<>();

        /** Only one background task or one chain of retries uses it at a time. */
        private final LaterWrites laterWrites;

        Comparison(PreservedLogs.Remainder remainder, boolean isUnanswered) {
            this.isUnanswered = isUnanswered;
            isPrefix = remainder.doubts().damagedParts().isEmpty()
                    && remainder.lastEvent().map(LogReconciler.this::hasEvent).orElse(true);
            unsettledRequests = new ArrayList<>(
                    isPrefix ? RequestsInDoubt.removeRepetitions(remainder.doubts().requests().stream()) : List.of());
            unsettledRequests.removeIf(LogReconciler.this::isSettled);
            // The position of a later request may count events that only the other log had.
            long firstPosition = unsettledRequests.stream()
                    .mapToLong(request -> request.getAttempt().getCheckedPosition())
                    .reduce(getState().getLog().getPosition(), Math::min);
            laterWrites = new LaterWrites(
                    Math.max(firstPosition, getState().getRestartPoint().getPosition()));
        }

        /** Returns whether the other log is redundant. Retries one request at a time, because it may depend on an earlier one. */
        CompletableFuture<Boolean> settleRequests() {
            unsettledRequests.removeIf(LogReconciler.this::isSettled);
            List<StoreCommand> dueRequests = unsettledRequests.stream()
                    .filter(request ->
                            isRepeatable(request) && (isRefusalFinal() || !retriedRequests.contains(request)))
                    .toList();
            LogReader reader =
                    dueRequests.isEmpty() ? null : getState().getLog().createReader();
            // An expired event may have been a count.
            if (reader == null || laterWrites.getPosition() < reader.getStartPosition()) {
                return CompletableFuture.completedFuture(isPrefix && unsettledRequests.isEmpty());
            }
            CompletableFuture<?> retries = context.loop().runInBackground(() -> laterWrites.extendRange(reader));
            for (StoreCommand request : dueRequests) {
                retries = retries.thenCompose(_ -> retryOnce(request));
            }
            return retries.thenApply(_ -> isPrefix && unsettledRequests.isEmpty());
        }

        private CompletableFuture<Void> retryOnce(StoreCommand request) {
            boolean isRefusalFinal = isRefusalFinal();
            if (!isRepeatable(request)) {
                return CompletableFuture.completedFuture(null);
            }
            if (laterWrites.conflictsWith(
                    request.getAttempt().getRequest(),
                    RequestsInDoubt.getOriginalTimeMs(request),
                    getState().getLog())) {
                handleRefusal(request, isRefusalFinal, "has since counted, blocked or unblocked one of its items");
                return CompletableFuture.completedFuture(null);
            }
            // The other fields hold what the earlier leader knew of borrows, allowances and blocks.
            Attempt attempt = Attempt.newBuilder()
                    .setRequest(request.getAttempt().getRequest())
                    .setFingerprint(request.getAttempt().getFingerprint())
                    .setVoidsSalesOnly(request.getAttempt().getVoidsSalesOnly())
                    .setIsSpeculative(true)
                    .setOriginalTimeMs(RequestsInDoubt.getOriginalTimeMs(request))
                    .setCheckedPosition(laterWrites.getPosition())
                    .build();
            return sender.apply(attempt).thenAccept(response -> {
                if (HttpResponse.isRetryable(response.status())) {
                    throw new UnavailableException("the leader answered with status " + response.status());
                }
                if (response.status() / 100 == 2) {
                    unsettledRequests.remove(request);
                } else {
                    handleRefusal(request, isRefusalFinal, "now refuses it with status " + response.status());
                }
            });
        }

        /** @param wasRefusalFinal the value of {@link #isRefusalFinal} before the retry */
        private void handleRefusal(StoreCommand request, boolean wasRefusalFinal, String reason) {
            retriedRequests.add(request);
            if (wasRefusalFinal && isRefusalFinal()) {
                LOGGER.warn(
                        "dropped the request {}: this node crashed before it answered, and the store {}",
                        RequestKey.of(request).identity(),
                        reason);
                unsettledRequests.remove(request);
            }
        }

        /**
         * Only the two peers together can have acknowledged such a request, and both must then have been rolled back. The hubs
         * supersede a store whose reports show that, so the store must have reached them.
         */
        private boolean isRefusalFinal() {
            return isUnanswered
                    && getState().getMode() == Mode.CONNECTED
                    && !getState().isSuperseded();
        }
    }
}
