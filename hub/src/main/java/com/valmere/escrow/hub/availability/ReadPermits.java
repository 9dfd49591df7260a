package com.valmere.escrow.hub.availability;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.ledger.LedgerStockReader;
import com.valmere.escrow.hub.routing.LedgerServer;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this node's replica is current enough to be read. Only that needs the ledger's loop, at a rate that does not
 * depend on the number of reads. Confined to the availability loop.
 */
final class ReadPermits {
    /** Each barrier costs the leader a round of heartbeats. journal/availability.md has the figures. */
    private static final long BARRIER_INTERVAL_MS = 10;

    /** How often stale reads start a barrier, and how long one of them waits for it. */
    private static final long STALE_INTERVAL_MS = 200;

    /** A stale read waits for a barrier only if the last one is older than this. */
    private static final long MAX_PERMIT_AGE_MS = 1_000;

    /** @param confirmedAtMs the state includes everything that was committed before this monotonic time; null if unknown */
    record Permit(LedgerStockReader reader, @Nullable Long confirmedAtMs) {}

    private final EventLoop loop;
    private final EventLoop ledgerLoop;
    private final Ledger ledger;
    private final Replica<?> replica;
    private final LinkSampler links;
    private final Batcher<CompletableFuture<Permit>> barrierWaiters;
    private @Nullable Permit lastConfirmed;
    private long lastConfirmedAtMs;
    private CompletableFuture<?> staleBarrier = CompletableFuture.completedFuture(null);
    private long nextStaleBarrierTimeMs;

    ReadPermits(EventLoop loop, EventLoop ledgerLoop, Ledger ledger, Replica<?> replica, LinkSampler links) {
        this.loop = loop;
        this.ledgerLoop = ledgerLoop;
        this.ledger = ledger;
        this.replica = replica;
        this.links = links;
        this.barrierWaiters = new Batcher<>(loop, BARRIER_INTERVAL_MS, this::runBarrier);
        this.nextStaleBarrierTimeMs = loop.getMonotonicTimeMs();
    }

    /** Completes once the replica has everything that was committed before the call. */
    CompletableFuture<Permit> acquireCurrent() {
        CompletableFuture<Permit> permit = new CompletableFuture<>();
        barrierWaiters.add(permit);
        return permit;
    }

    /** Fails only while the replica is catching up. */
    CompletableFuture<Permit> acquireStale() {
        long nowMs = loop.getMonotonicTimeMs();
        if (nowMs >= nextStaleBarrierTimeMs) {
            nextStaleBarrierTimeMs = nowMs + STALE_INTERVAL_MS;
            staleBarrier = Futures.awaitOrElse(loop, acquireCurrent().handle((_, _) -> true), STALE_INTERVAL_MS, false);
        }
        if (lastConfirmed != null
                && lastConfirmed.reader().isValid()
                && nowMs - lastConfirmedAtMs <= MAX_PERMIT_AGE_MS) {
            return CompletableFuture.completedFuture(lastConfirmed);
        }
        return (replica.hasQuorum() ? staleBarrier : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> Futures.callOnLoop(ledgerLoop, loop, this::getUsableReader))
                .thenApply(reader ->
                        lastConfirmed != null && lastConfirmed.reader().equals(reader)
                                ? lastConfirmed
                                : new Permit(reader, null));
    }

    /** Runs on the ledger's loop. */
    private CompletableFuture<LedgerStockReader> getUsableReader() {
        return LedgerServer.canServeStaleQuery(replica)
                ? CompletableFuture.completedFuture(ledger.getStockReader())
                : CompletableFuture.failedFuture(new UnavailableException("the replica is catching up"));
    }

    private void runBarrier(List<CompletableFuture<Permit>> waiters) {
        long startTimeMs = loop.getMonotonicTimeMs();
        Futures.callOnLoop(ledgerLoop, loop, () -> replica.awaitReadBarrier().thenApply(_ -> ledger.getStockReader()))
                .thenCombine(links.awaitRecentSample(), (reader, _) -> recordPermit(reader, startTimeMs))
                .whenComplete((permit, failure) -> waiters.forEach(waiter -> {
                    if (failure == null) {
                        waiter.complete(permit);
                    } else {
                        waiter.completeExceptionally(failure);
                    }
                }));
    }

    private Permit recordPermit(LedgerStockReader reader, long confirmedAtMs) {
        Permit permit = new Permit(reader, confirmedAtMs);
        if (lastConfirmed == null || confirmedAtMs >= lastConfirmedAtMs) {
            lastConfirmed = permit;
            lastConfirmedAtMs = confirmedAtMs;
        }
        return permit;
    }
}
