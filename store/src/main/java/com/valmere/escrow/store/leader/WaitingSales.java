package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.link.BorrowTimer;
import com.valmere.escrow.store.link.Borrows;
import com.valmere.escrow.store.link.Committer;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.Attempt;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The sales and write-offs that wait for a borrow. Each is attempted again when its keys change, and a last time at its
 * deadline. They wait outside the Raft log, so they hold up no other sale.
 */
final class WaitingSales {
    /** Half of the dispatcher's limit, so that sales which need no borrow are still admitted during a flash sale. */
    private static final int MAX_WAITING_COUNT = 4_096;

    private final EventLoop loop;
    private final StoreState state;

    /** The time to repeat a borrow in a new epoch: one round trip, of which a borrow with a recall needs two. */
    private final long repetitionTimeMs;

    private final SuspensionScheduler suspensionScheduler;
    private final AttemptSubmitter submitter;
    private final Borrows borrows;
    private final Map<Identity, WaitingSale> saleByIdentity = new LinkedHashMap<>();

    WaitingSales(NodeContext context, AttemptSubmitter submitter, Borrows borrows) {
        this.loop = context.loop();
        this.state = submitter.state();
        this.repetitionTimeMs = context.timeouts().borrowTimeoutMs() / 2;
        this.suspensionScheduler = new SuspensionScheduler(loop, submitter.link(), this::findLateBorrowShards);
        this.submitter = submitter;
        this.borrows = borrows;
    }

    /** Returns the first result of {@code attempt} that is not {@link Result.NeedsBorrow}. */
    CompletableFuture<Result> awaitBorrow(Attempt.Builder attempt, Result.NeedsBorrow shortage, long deadlineMs) {
        if (submitter.committer().isStopped()) {
            return CompletableFuture.failedFuture(Committer.createStoppedException());
        }
        Identity identity = RequestCodec.getIdentity(attempt.getRequest());
        WaitingSale first = saleByIdentity.get(identity);
        if (first != null) {
            // Once the first request has an outcome, the duplicate is a replay or a conflict.
            return first.result.thenCompose(
                    _ -> submitter.submitAttempt(attempt.setIsFinal(true).build()));
        }
        if (saleByIdentity.size() >= MAX_WAITING_COUNT) {
            return CompletableFuture.completedFuture(Result.Rejected.QUEUE_FULL);
        }
        WaitingSale sale = new WaitingSale(identity, attempt, deadlineMs);
        saleByIdentity.put(identity, sale);
        sale.handleResult(shortage, null);
        if (submitter.link().isCutOff()) {
            sale.debits.keySet().forEach(submitter.link()::endLeaseIfCutOff);
        }
        return sale.result;
    }

    /** Suspends the sessions with {@code shards} by {@code deadlineMs}, and then returns the last result of {@code attempt}. */
    CompletableFuture<Result> submitAfterSuspension(Attempt attempt, List<Integer> shards, long deadlineMs) {
        return suspensionScheduler.awaitPermit(shards, deadlineMs).thenCompose(_ -> {
            suspensionScheduler.suspendSessions(shards);
            return submitter.submitAttempt(attempt.toBuilder().setIsFinal(true).build());
        });
    }

    void failAll() {
        List.copyOf(saleByIdentity.values())
                .forEach(sale -> sale.handleResult(null, Committer.createStoppedException()));
    }

    private BitSet findLateBorrowShards() {
        return findBorrowShards(loop.getMonotonicTimeMs() + repetitionTimeMs);
    }

    /** Returns the shards whose grants are needed, even after a suspension, by a sale that is due before {@code timeMs}. */
    private BitSet findBorrowShards(long timeMs) {
        BitSet shards = new BitSet();
        for (WaitingSale sale : saleByIdentity.values()) {
            if (sale.deadlineMs < timeMs && !sale.fitsWholeSlices()) {
                sale.listShards().forEach(shards::set);
            }
        }
        return shards;
    }

    private final class WaitingSale implements Borrows.Waiter {
        private final Identity identity;
        private final Attempt.Builder attempt;
        private final CompletableFuture<Result> result = new CompletableFuture<>();
        private final Long2LongMap denials = new Long2LongLinkedOpenHashMap(1);
        private final Long2LongMap denialBalances = new Long2LongLinkedOpenHashMap(1);
        private final Map<Long, ShortageCause> denialCauses = new LinkedHashMap<>();
        private final long deadlineMs;
        private final EventLoop.Timer deadline;
        private final EventLoop.Timer suspensionTimer;
        private Long2LongMap debits = Long2LongMaps.EMPTY_MAP;
        private boolean isRetrying;

        WaitingSale(Identity identity, Attempt.Builder attempt, long deadlineMs) {
            this.identity = identity;
            this.attempt = attempt;
            this.deadline = BorrowTimer.startTimer(
                    loop, Math.max(0, deadlineMs - loop.getMonotonicTimeMs()), this::expireBorrow);
            this.deadlineMs = deadlineMs;
            this.suspensionTimer = loop.schedule(
                    Math.max(0, deadlineMs - repetitionTimeMs - loop.getMonotonicTimeMs()),
                    this::suspendBeforeDeadline);
        }

        /** At this sale's deadline, its suspension could not wait for the other sales' borrows, and might cause their refusal. */
        private void suspendBeforeDeadline() {
            if (maySuspend() && listShards().stream().anyMatch(findBorrowShards(Long.MAX_VALUE)::get)) {
                suspensionScheduler.awaitPermit(listShards(), deadlineMs).thenRun(() -> {
                    if (maySuspend()) {
                        suspensionScheduler.suspendSessions(listShards());
                    }
                });
            }
        }

        private boolean maySuspend() {
            return !isRetrying && state.maySpendWholeSlices() && fitsWholeSlices();
        }

        private boolean fitsWholeSlices() {
            return debits.long2LongEntrySet().stream()
                    .allMatch(debit -> debit.getLongValue() <= state.getSlices().getSlice(debit.getLongKey()));
        }

        private List<Integer> listShards() {
            return debits.keySet()
                    .longStream()
                    .mapToObj(state::getShard)
                    .distinct()
                    .toList();
        }

        private void expireBorrow() {
            debits.keySet().forEach(submitter.link()::endLeaseIfCutOff);
            attempt.setIsFinal(true);
            retryAttempt();
        }

        @Override
        public boolean isRetrying() {
            return isRetrying;
        }

        @Override
        public void recordDenial(long key, long obtainable, long balance, ShortageCause cause) {
            denials.put(key, obtainable);
            denialBalances.put(key, balance);
            // A later denial concerns only the obtainable part, which the balance may cover.
            denialCauses.merge(
                    key,
                    cause,
                    (earlier, later) -> earlier == ShortageCause.SHORTAGE_CAUSE_EXHAUSTED ? earlier : later);
        }

        @Override
        public void retryAttempt() {
            if (isRetrying || result.isDone()) {
                return;
            }
            isRetrying = true;
            attempt.setDenials(
                    KeyQuantities.newBuilder().addAllKeys(denials.keySet()).addAllQuantities(denials.values()));
            attempt.clearDenialCauses().addAllDenialCauses(denialCauses.values());
            attempt.clearDenialBalances().addAllDenialBalances(denialBalances.values());
            submitter.submitAttempt(attempt.build()).whenComplete(this::handleResult);
        }

        void handleResult(@Nullable Result attemptResult, @Nullable Throwable failure) {
            if (result.isDone()) {
                return;
            }
            isRetrying = false;
            if (attemptResult instanceof Result.NeedsBorrow(Long2LongMap newDebits)) {
                replaceDebits(newDebits);
                listShards().forEach(submitter.link()::resumeSession);
                // The deadline or a denial may have come while the attempt was being committed.
                if (attempt.getIsFinal() || newDebits.keySet().longStream().anyMatch(this::isDenied)) {
                    retryAttempt();
                }
                return;
            }
            replaceDebits(Long2LongMaps.EMPTY_MAP);
            deadline.cancel();
            suspensionTimer.cancel();
            saleByIdentity.remove(identity);
            if (failure == null) {
                result.complete(attemptResult);
            } else {
                result.completeExceptionally(failure);
            }
            suspensionScheduler.grantDuePermits();
        }

        private boolean isDenied(long key) {
            return denials.containsKey(key) && debits.get(key) > denials.get(key);
        }

        private void replaceDebits(Long2LongMap newDebits) {
            debits.keySet()
                    .longStream()
                    .filter(key -> !newDebits.containsKey(key))
                    .forEach(key -> borrows.removeNeed(key, this));
            Long2LongMaps.fastForEach(
                    newDebits, debit -> borrows.addNeed(debit.getLongKey(), this, debit.getLongValue()));
            debits = newDebits;
        }
    }
}
