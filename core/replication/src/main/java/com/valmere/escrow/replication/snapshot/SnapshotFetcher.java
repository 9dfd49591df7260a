package com.valmere.escrow.replication.snapshot;

import com.valmere.escrow.replication.StateFileVerifier;
import com.valmere.escrow.replication.io.Failures;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.replication.wire.SnapshotRequest;
import com.valmere.escrow.replication.wire.SnapshotResponse;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link SnapshotDownload} at a time, and adapts each to the failures of the last. Confined to the event loop. */
public final class SnapshotFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFetcher.class);

    /** How long a peer whose snapshot was damaged is not asked again. */
    private static final long EXCLUSION_TIME_MS = 30_000;

    private final NodeContext context;
    private final Rpc<SnapshotRequest, SnapshotResponse> rpc;
    private final SnapshotStore store;
    private final StateFileVerifier verifier;
    private final Map<NodeId, SnapshotSource> sources = new HashMap<>();
    private final Map<NodeId, Long> exclusionEndTimesMs = new HashMap<>();
    private final Map<NodeId, Set<String>> damageByPeer = new HashMap<>();

    public SnapshotFetcher(
            NodeContext context,
            Rpc<SnapshotRequest, SnapshotResponse> rpc,
            SnapshotStore store,
            StateFileVerifier verifier) {
        this.context = context;
        this.rpc = rpc;
        this.store = store;
        this.verifier = verifier;
    }

    /** Returns {@code preferredPeer}, or the other peer if the former has recently sent a damaged snapshot. */
    public NodeId selectPeer(NodeId preferredPeer) {
        return isExcluded(preferredPeer) ? getOtherPeer(preferredPeer) : preferredPeer;
    }

    /**
     * Completes when every file is synced and verified. Fails with {@link UnavailableException} if {@code peer} does, or
     * if its snapshot is damaged.
     *
     * @param isOnlySource whether the other peer has no copy, so that a damaged one is the best that exists
     * @param beforeOverwrite runs first, unless the snapshot extends that of the earlier attempt
     */
    public CompletableFuture<SnapshotManifest> fetchSnapshot(
            NodeId peer, boolean isOnlySource, long minIndex, IoTask beforeOverwrite) {
        if (isExcluded(peer)) {
            return CompletableFuture.failedFuture(new UnavailableException(peer + " has a damaged snapshot"));
        }
        EventLoop loop = context.loop();
        SnapshotSource source = sources.computeIfAbsent(peer, _ -> new SnapshotSource(loop, rpc, peer));
        return source.fetchManifest(minIndex)
                .thenCompose(manifest -> {
                    try {
                        if (!store.extendsDownload(manifest)) {
                            beforeOverwrite.run();
                        }
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    Set<String> otherPeerDamage = Set.copyOf(damageByPeer.getOrDefault(getOtherPeer(peer), Set.of()));
                    CompletableFuture<SnapshotManifest> download = new SnapshotDownload(
                                    loop,
                                    source,
                                    store,
                                    verifier,
                                    manifest,
                                    damage -> isOnlySource || otherPeerDamage.contains(damage))
                            .start();
                    source.keepTransferOpen(download);
                    return download;
                })
                .whenComplete((_, failure) -> {
                    Exception damage = Failures.findCause(failure, SnapshotDownload.DamagedSnapshotException.class);
                    if (failure == null) {
                        sources.clear();
                        damageByPeer.clear();
                    } else if (damage != null) {
                        excludePeer(peer, damage);
                    }
                });
    }

    private void excludePeer(NodeId peer, Exception damage) {
        LOGGER.error(
                "{} rejects the snapshot of {}, whose data directory must be replaced only if the other peer's snapshot is intact: {}",
                context.id(),
                peer,
                damage.getMessage());
        damageByPeer.computeIfAbsent(peer, _ -> new HashSet<>()).add(String.valueOf(damage.getMessage()));
        exclusionEndTimesMs.put(peer, context.loop().getMonotonicTimeMs() + EXCLUSION_TIME_MS);
        IoTask.runOrHalt(context.loop(), store::rejectDownload);
    }

    private NodeId getOtherPeer(NodeId peer) {
        return context.id().getGroupMembers().stream()
                .filter(member -> !member.equals(context.id()) && !member.equals(peer))
                .findFirst()
                .orElseThrow();
    }

    private boolean isExcluded(NodeId peer) {
        return context.loop().getMonotonicTimeMs() < exclusionEndTimesMs.getOrDefault(peer, Long.MIN_VALUE);
    }
}
