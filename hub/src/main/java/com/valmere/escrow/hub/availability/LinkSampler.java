package com.valmere.escrow.hub.availability;

import com.valmere.escrow.hub.ledger.LedgerStockReader.StoreState;
import com.valmere.escrow.hub.wire.LinkList;
import com.valmere.escrow.hub.wire.LinkView;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A recent copy of what the shard's leader has heard from each store. It is renewed only on demand. Confined to its loop. */
final class LinkSampler {
    static final long UNKNOWN = -1;

    /** A sample costs the leader's ledger thread one visit of each session. */
    private static final long SAMPLE_INTERVAL_MS = 1_000;

    private static final long MAX_AGE_MS = 2_000;

    private final EventLoop loop;
    private final Supplier<CompletableFuture<LinkList>> leaderLinks;
    private final Int2ObjectMap<LinkView> linkByStore = new Int2ObjectOpenHashMap<>();
    private CompletableFuture<Void> renewal = CompletableFuture.completedFuture(null);
    private long sampledAtMs;

    LinkSampler(EventLoop loop, Supplier<CompletableFuture<LinkList>> leaderLinks) {
        this.loop = loop;
        this.leaderLinks = leaderLinks;
        this.sampledAtMs = loop.getMonotonicTimeMs() - MAX_AGE_MS;
    }

    /** Completes at once if the sample is recent, and else with its renewal. */
    CompletableFuture<Void> awaitRecentSample() {
        long nowMs = loop.getMonotonicTimeMs();
        long ageMs = nowMs - sampledAtMs;
        if (ageMs >= SAMPLE_INTERVAL_MS && renewal.isDone()) {
            renewal = leaderLinks.get().thenAccept(links -> {
                sampledAtMs = nowMs;
                linkByStore.clear();
                links.getLinksList().forEach(link -> linkByStore.put(link.getStore(), link));
            });
        }
        return ageMs < MAX_AGE_MS ? CompletableFuture.completedFuture(null) : renewal;
    }

    /** Returns an upper bound for a live store, a lower bound for a partitioned one, or {@link #UNKNOWN}. */
    long getSilenceMs(StoreState store, long monotonicTimeMs, long wallTimeMs) {
        LinkView link = linkByStore.get(store.store());
        long sampleAgeMs = monotonicTimeMs - sampledAtMs;
        if (store.mode() != SessionMode.SESSION_MODE_PARTITIONED) {
            // A probe, a partial report or an unmerged one ends the link's silence, but updates no record.
            boolean isCurrent = link != null
                    && link.hasMergedReportAgeMs()
                    && link.getMode() != SessionMode.SESSION_MODE_PARTITIONED;
            return isCurrent ? link.getMergedReportAgeMs() + sampleAgeMs : UNKNOWN;
        }
        long silenceMs = link == null ? 0 : link.getSilenceMs() + sampleAgeMs;
        // A store that sends its backlog is not silent at the leader, but its records are as old as its expiry.
        return store.expiredAtMs() == 0 || store.awaitsReset()
                ? UNKNOWN
                : Math.max(silenceMs, wallTimeMs - store.expiredAtMs());
    }
}
