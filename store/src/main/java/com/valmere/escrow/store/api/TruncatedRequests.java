package com.valmere.escrow.store.api;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.log.TruncatedEntries;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retries the tills' requests in this node's {@link TruncatedEntries}, without knowing whether they were acknowledged. A
 * retry is safe either way: an identity keeps its first outcome, and a void refuses a sale that arrives after it. Confined
 * to the event loop.
 */
final class TruncatedRequests {
    private static final Logger LOGGER = LoggerFactory.getLogger(TruncatedRequests.class);
    private static final long POLL_INTERVAL_MS = 1_000;

    private final NodeContext context;
    private final Replica<?> replica;
    private final StoreStateMachine stateMachine;
    private final Function<Attempt, CompletableFuture<HttpResponse>> sender;
    private final TruncatedEntries entries;
    private boolean isRetrying;

    TruncatedRequests(
            NodeContext context,
            Replica<?> replica,
            StoreStateMachine stateMachine,
            Function<Attempt, CompletableFuture<HttpResponse>> sender) {
        this.context = context;
        this.replica = replica;
        this.stateMachine = stateMachine;
        this.sender = sender;
        this.entries = new TruncatedEntries(context);
    }

    void start() {
        context.loop().scheduleRepeatedly(POLL_INTERVAL_MS, this::retryIfPending);
    }

    private void retryIfPending() {
        StoreState state = stateMachine.findState();
        if (isRetrying || state == null || !state.isUpgraded() || !replica.isReady()) {
            return;
        }
        try {
            entries.findPendingName().ifPresent(this::startRetry);
        } catch (IOException e) {
            LOGGER.warn("cannot list {}/", TruncatedEntries.DIRECTORY, e);
        }
    }

    private void startRetry(String name) {
        isRetrying = true;
        replica.awaitReadBarrier()
                .thenCompose(_ -> context.loop().runInBackground(() -> readAttempts(name)))
                .thenCompose(this::retryAttempts)
                .thenCompose(areAccepted -> context.loop().runInBackground(() -> {
                    if (areAccepted) {
                        entries.deleteFile(name);
                    } else {
                        entries.markUnapplied(name);
                    }
                    return name;
                }))
                .whenComplete((_, failure) -> {
                    isRetrying = false;
                    if (failure != null && !(Futures.unwrapFailure(failure) instanceof UnavailableException)) {
                        LOGGER.warn("cannot retry the requests in {}/{}", TruncatedEntries.DIRECTORY, name, failure);
                    }
                });
    }

    private List<StoreCommand> readAttempts(String name) throws IOException {
        List<StoreCommand> commands = new ArrayList<>();
        for (ByteString bytes : entries.readCommands(name)) {
            commands.add(StoreCommand.parseFrom(bytes));
        }
        return commands.stream().filter(StoreCommand::hasAttempt).toList();
    }

    /** Returns whether all are accepted. One at a time, because a request may depend on an earlier one. */
    private CompletableFuture<Boolean> retryAttempts(List<StoreCommand> commands) {
        CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
        for (StoreCommand command : commands) {
            result = result.thenCompose(areAccepted -> retryAttempt(command).thenApply(isAccepted -> {
                if (!isAccepted) {
                    LOGGER.warn(
                            "the truncated request {} is not applied, which matters only if its till got an acceptance",
                            RequestCodec.getIdentity(command.getAttempt().getRequest()));
                }
                return areAccepted && isAccepted;
            }));
        }
        return result;
    }

    private CompletableFuture<Boolean> retryAttempt(StoreCommand command) {
        StoreState state = stateMachine.findState();
        if (state == null) {
            throw new UnavailableException("this node is restoring its state");
        }
        if (!isRepeatable(command, state)) {
            return CompletableFuture.completedFuture(false);
        }
        // The other fields hold what the earlier leader knew of borrows and allowances.
        Attempt attempt = Attempt.newBuilder()
                .setRequest(command.getAttempt().getRequest())
                .setFingerprint(command.getAttempt().getFingerprint())
                .setGiftCardCode(command.getAttempt().getGiftCardCode())
                .build();
        return sender.apply(attempt).thenApply(response -> {
            if (HttpResponse.isRetryable(response.status())) {
                throw new UnavailableException("the leader answered with status " + response.status());
            }
            return response.status() / 100 == 2;
        });
    }

    /** A late count would replace a newer stock record, and item keys are valid only within one generation. */
    private static boolean isRepeatable(StoreCommand command, StoreState state) {
        EncodedRequest request = command.getAttempt().getRequest();
        return request.getType() != EncodedRequest.Type.TYPE_COUNT
                && command.getRestartPosition() == state.getRestartPoint().getPosition()
                && command.getAttempt().getUnknownSkusCount() == 0
                && RequestCodec.decodeLines(request).stream()
                        .allMatch(line -> Keys.getItemIndex(line.itemKey(), state.getShardCount())
                                < state.getCatalog().getItemCount(state.getShard(line.itemKey())));
    }
}
