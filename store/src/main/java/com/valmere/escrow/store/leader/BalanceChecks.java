package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.protocol.wire.BalanceResponse;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.store.link.BorrowTimer;
import com.valmere.escrow.store.link.HubLink;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.KeyStatus;
import com.valmere.escrow.store.wire.LogRecord;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The reads at a shard that precede a {@link BalanceOperation}, and those that delay the answer to a block. */
final class BalanceChecks {
    private static final long BLOCK_POLL_INTERVAL_MS = 20;
    private static final int MAX_CONFIRMED_BLOCK_COUNT = 100_000;

    private final NodeContext context;
    private final StoreState state;
    private final HubLink link;

    /** The positions of the latest blocks that this leader has acknowledged. A store may apply a later block first, so no position implies another. */
    private final LongLinkedOpenHashSet confirmedBlockPositions = new LongLinkedOpenHashSet();

    BalanceChecks(NodeContext context, StoreState state, HubLink link) {
        this.context = context;
        this.state = state;
        this.link = link;
    }

    /**
     * Returns {@code attempt} with its {@code key_status} and with ledger keys, unless it needs neither or a {@link ReadTimer} has expired.
     * The reads wait for no merge: a shard has decided every signup and issue of this store, and
     * the store knows its own blocks.
     */
    CompletableFuture<Attempt> addKeyStatus(Attempt attempt, long deadlineMs) {
        BalanceOperation change = RequestCodec.decodeBalanceOperation(attempt.getRequest());
        BalanceOperation.Party party = change.getVerifiedParty();
        if (!party.isPresent() || link.getMode() == Mode.PARTITIONED || hasOutcome(attempt)) {
            return CompletableFuture.completedFuture(attempt);
        }
        // A node retries only an attempt whose gift_card_key was resolved.
        boolean hasPublicKey = change.source().isNamedByPublicKey() && !attempt.getIsSpeculative();
        CompletableFuture<BalanceResponse> partyRead =
                link.getBalances().readKey(party.key(), hasPublicKey && party.equals(change.source()));
        CompletableFuture<Attempt> extended;
        if (hasPublicKey) {
            CompletableFuture<BalanceResponse> sourceRead = party.equals(change.source())
                    ? partyRead
                    : link.getBalances().readKey(change.source().key(), true);
            extended = sourceRead.thenCombine(
                    partyRead,
                    (source, status) -> source.getExists()
                            ? withKeyStatus(withSourceKey(attempt, source.getKey()), status)
                            : withKeyStatus(attempt, source));
        } else {
            extended = partyRead.thenApply(status -> withKeyStatus(attempt, status));
        }
        CompletableFuture<Attempt> result = extended.exceptionally(_ -> attempt);
        EventLoop.Timer timeout = new ReadTimer(
                context, state, link, deadlineMs, () -> List.of(party.key()), () -> result.complete(attempt));
        return result.whenComplete((_, _) -> timeout.cancel()).thenApply(this::checkParties);
    }

    private Attempt checkParties(Attempt attempt) {
        // The state machine would accept this retry unchecked, as in a cut.
        if (attempt.getIsSpeculative() && !attempt.hasKeyStatus() && link.getMode() != Mode.PARTITIONED) {
            throw Responses.createHubUnavailableProblem();
        }
        BalanceOperation change = RequestCodec.decodeBalanceOperation(attempt.getRequest());
        if (change.source().key() == change.target().key()) {
            throw Problem.ofInvalidField("to_code", "must name another card");
        }
        return attempt;
    }

    private boolean hasOutcome(Attempt attempt) {
        try {
            return state.getLog().findOutcome(RequestCodec.getIdentity(attempt.getRequest())) != null;
        } catch (CorruptStateException _) {
            // The committed attempt reads the same file, and the replica then repairs it.
            return false;
        }
    }

    private static Attempt withSourceKey(Attempt attempt, long ledgerKey) {
        Attempt.Builder resolved = attempt.toBuilder();
        resolved.getRequestBuilder().getBalanceOperationBuilder().setSourceKey(ledgerKey);
        return resolved.build();
    }

    private static Attempt withKeyStatus(Attempt attempt, BalanceResponse response) {
        return attempt.toBuilder()
                .setKeyStatus(
                        KeyStatus.newBuilder().setExists(response.getExists()).setIsBlocked(response.getIsBlocked()))
                .build();
    }

    /** Completes once the block that {@code record} holds is backed up and in force at every live store, unless it was recorded in a cut. */
    CompletableFuture<Void> awaitBlock(LogRecord record) {
        if (ModeCodec.decodeMode(record.getOutcome().getMode()) == Mode.PARTITIONED
                || (link.getMode() == Mode.PARTITIONED && confirmedBlockPositions.contains(record.getPosition()))) {
            return CompletableFuture.completedFuture(null);
        }
        long key = record.getOutcome().getRequest().getBalanceOperation().getSourceKey();
        long deadlineMs =
                context.loop().getMonotonicTimeMs() + 2 * context.timeouts().borrowTimeoutMs();
        return pollBlock(key, record.getPosition(), deadlineMs).thenRun(() -> {
            confirmedBlockPositions.add(record.getPosition());
            if (confirmedBlockPositions.size() > MAX_CONFIRMED_BLOCK_COUNT) {
                confirmedBlockPositions.removeFirstLong();
            }
        });
    }

    private CompletableFuture<Void> pollBlock(long key, long position, long deadlineMs) {
        return awaitResponse(link.getBalances().readBackedUpBlock(key, position), deadlineMs)
                .thenCompose(response -> {
                    if (response.filter(balance -> balance.getIsBlocked() && !balance.getIsBlockPending())
                            .isPresent()) {
                        return CompletableFuture.completedFuture(null);
                    }
                    if (context.loop().getMonotonicTimeMs() >= deadlineMs) {
                        throw new Problem(
                                503,
                                "outcome_unknown",
                                "the block has not reached the backup and every connected store yet; send it again");
                    }
                    return Futures.createTimer(context.loop(), BLOCK_POLL_INTERVAL_MS)
                            .thenCompose(_ -> pollBlock(key, position, deadlineMs));
                });
    }

    private CompletableFuture<Optional<BalanceResponse>> awaitResponse(
            CompletableFuture<BalanceResponse> read, long deadlineMs) {
        CompletableFuture<Optional<BalanceResponse>> result = new CompletableFuture<>();
        EventLoop.Timer timeout = BorrowTimer.startTimer(
                context.loop(),
                Math.max(0, deadlineMs - context.loop().getMonotonicTimeMs()),
                () -> result.complete(Optional.empty()));
        read.whenComplete((response, _) -> {
            timeout.cancel();
            result.complete(Optional.ofNullable(response));
        });
        return result;
    }
}
