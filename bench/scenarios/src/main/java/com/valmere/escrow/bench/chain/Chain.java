package com.valmere.escrow.bench.chain;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A running chain, real or simulated, as a benchmark scenario sees it. A scenario runs on one thread, and lets time
 * pass only through {@link #await}.
 */
public interface Chain extends AutoCloseable {
    /** Stores are numbered from 1 to this count. */
    int getStoreCount();

    int getShardCount();

    /** Returns the home hub of {@code store}. */
    int getRegion(int store);

    /** Returns at least one client. Load is spread over all of them. */
    List<ChainClient> getClients();

    /** Returns the result of {@code future}; a simulation advances its clock meanwhile. */
    <T> T await(CompletableFuture<T> future);

    /** Cuts or heals the wide-area links of {@code stores}. Tills still reach them. */
    void setCut(List<Integer> stores, boolean isCut);

    /** Recomputes every balance from the archive. With {@code comparesSlices}, real store nodes are compared too. */
    AuditResult runAudit(boolean comparesSlices);

    @Override
    void close();

    default long getTimeNs() {
        return getClients().getFirst().getTimeNs();
    }

    default void sleepUntil(long timeNs) {
        CompletableFuture<Boolean> timer = new CompletableFuture<>();
        getClients().getFirst().schedule(timeNs - getTimeNs(), () -> timer.complete(true));
        await(timer);
    }

    default void sleep(Duration duration) {
        sleepUntil(getTimeNs() + duration.toNanos());
    }
}
