package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.store.link.BorrowTimer;
import com.valmere.escrow.store.link.Borrows;
import com.valmere.escrow.store.link.Committer;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.wire.Attempt;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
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
    private final AttemptSubmitter submitter;
    private final Borrows borrows;
    private final Map<Identity, WaitingSale> saleByIdentity = new LinkedHashMap<>();

    WaitingSales(EventLoop loop, AttemptSubmitter submitter, Borrows borrows) {
        this.loop = loop;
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

    void failAll() {
        List.copyOf(saleByIdentity.values())
                .forEach(sale -> sale.handleResult(null, Committer.createStoppedException()));
    }

    private final class WaitingSale implements Borrows.Waiter {
        private final Identity identity;
        private final Attempt.Builder attempt;
        private final CompletableFuture<Result> result = new CompletableFuture<>();
        private final Long2LongMap denials = new Long2LongLinkedOpenHashMap(1);
        private final Long2LongMap denialBalances = new Long2LongLinkedOpenHashMap(1);
        private final Map<Long, ShortageCause> denialCauses = new LinkedHashMap<>();
        private final EventLoop.Timer deadline;
        private Long2LongMap debits = Long2LongMaps.EMPTY_MAP;
        private boolean isRetrying;

        WaitingSale(Identity identity, Attempt.Builder attempt, long deadlineMs) {
            this.identity = identity;
            this.attempt = attempt;
            this.deadline = BorrowTimer.startTimer(
                    loop, Math.max(0, deadlineMs - loop.getMonotonicTimeMs()), this::expireBorrow);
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
                // The deadline or a denial may have come while the attempt was being committed.
                if (attempt.getIsFinal() || newDebits.keySet().longStream().anyMatch(this::isDenied)) {
                    retryAttempt();
                }
                return;
            }
            replaceDebits(Long2LongMaps.EMPTY_MAP);
            deadline.cancel();
            saleByIdentity.remove(identity);
            if (failure == null) {
                result.complete(attemptResult);
            } else {
                result.completeExceptionally(failure);
            }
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
