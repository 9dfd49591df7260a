package com.valmere.escrow.store.leader;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.store.link.HubLink;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Chooses when a sale may {@linkplain HubLink#suspendSession suspend} sessions. The next epoch cancels the grants in flight, so a
 * suspension waits while some borrow has too little of its timeout left to be repeated. Confined to the event loop.
 */
final class SuspensionScheduler {
    private record Request(List<Integer> shards, CompletableFuture<Void> permit) {}

    private final EventLoop loop;
    private final HubLink link;
    private final Supplier<BitSet> lateBorrowShards;
    private final Set<Request> requests = new LinkedHashSet<>();

    /** @param lateBorrowShards supplies the shards with a borrow that a suspension would cause to time out */
    SuspensionScheduler(EventLoop loop, HubLink link, Supplier<BitSet> lateBorrowShards) {
        this.loop = loop;
        this.link = link;
        this.lateBorrowShards = lateBorrowShards;
    }

    /** Completes when {@code shards} may be suspended, and at {@code deadlineMs} at the latest. */
    CompletableFuture<Void> awaitPermit(List<Integer> shards, long deadlineMs) {
        long remainingMs = deadlineMs - loop.getMonotonicTimeMs();
        if (remainingMs <= 0 || isPermitted(shards, lateBorrowShards.get())) {
            return CompletableFuture.completedFuture(null);
        }
        Request request = new Request(shards, new CompletableFuture<>());
        requests.add(request);
        loop.schedule(remainingMs, () -> grantPermit(request));
        return request.permit();
    }

    void suspendSessions(List<Integer> shards) {
        shards.forEach(link::suspendSession);
        grantDuePermits();
    }

    /** Call it when a sale has stopped waiting for its borrow. */
    void grantDuePermits() {
        if (!requests.isEmpty()) {
            BitSet lateShards = lateBorrowShards.get();
            List<Request> dueRequests = requests.stream()
                    .filter(request -> isPermitted(request.shards(), lateShards))
                    .toList();
            // A permit's action calls this method again.
            dueRequests.forEach(requests::remove);
            dueRequests.forEach(this::grantPermit);
        }
    }

    private void grantPermit(Request request) {
        requests.remove(request);
        request.permit().complete(null);
    }

    private boolean isPermitted(List<Integer> shards, BitSet lateShards) {
        return shards.stream().allMatch(shard -> !lateShards.get(shard) || link.mayBePartitioned(shard));
    }
}
