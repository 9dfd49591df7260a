package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.BackupRequest;
import com.valmere.escrow.hub.wire.BackupResponse;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Both ends of the probe that tells which nodes of a shard can write to its repository. Confined to the event loop. */
final class RepositoryProber {
    private static final long PEER_TIMEOUT_MS = 20_000;
    private static final long MIN_OWN_TIMEOUT_MS = 3_000;

    /** A node fails its own probe only if it is this many times slower than a peer, so a slow repository moves no leader. */
    private static final int OWN_TIMEOUT_FACTOR = 3;

    private final NodeContext context;
    private final BackupSettings settings;
    private final Ledger ledger;
    private final Rpc<BackupRequest, BackupResponse> rpc;

    /** A probe fails while the last one of the same configuration runs, so a hung mount holds one thread. */
    private CompletableFuture<?> lastProbe = CompletableFuture.completedFuture(null);

    private BackupConfiguration probedConfiguration = BackupConfiguration.getDefaultInstance();
    private long lastPeerDurationMs;

    RepositoryProber(
            NodeContext context, BackupSettings settings, Ledger ledger, Rpc<BackupRequest, BackupResponse> rpc) {
        this.context = context;
        this.settings = settings;
        this.ledger = ledger;
        this.rpc = rpc;
    }

    /** See {@link BackupGate#canUpload}. */
    CompletableFuture<Boolean> probeNode(NodeId member) {
        long repositoryId = ledger.getBackupConfiguration().getRepositoryId();
        if (member.equals(context.id())) {
            return Futures.awaitOrElse(
                    context.loop(),
                    probeOwnNode(repositoryId).handle((_, failure) -> failure == null),
                    Math.max(MIN_OWN_TIMEOUT_MS, OWN_TIMEOUT_FACTOR * lastPeerDurationMs),
                    false);
        }
        long startTimeMs = context.loop().getMonotonicTimeMs();
        return rpc.call(
                        member,
                        BackupRequest.newBuilder()
                                .setProbeRepositoryId(repositoryId)
                                .build(),
                        PEER_TIMEOUT_MS)
                .thenRun(() -> lastPeerDurationMs = context.loop().getMonotonicTimeMs() - startTimeMs)
                .handle((_, failure) -> failure == null);
    }

    /** Fails if this node cannot write to the repository. */
    CompletableFuture<?> probeOwnNode(long repositoryId) {
        BackupConfiguration configuration = ledger.getBackupConfiguration();
        if (configuration.getRepositoryId() != repositoryId) {
            return CompletableFuture.failedFuture(
                    new BackupUnavailableException(context.id() + " has another repository"));
        }
        if (!lastProbe.isDone() && configuration.equals(probedConfiguration)) {
            return CompletableFuture.failedFuture(
                    new BackupUnavailableException(context.id() + " has an unanswered probe"));
        }
        long randomId = context.random().nextLong() | 1;
        probedConfiguration = configuration;
        lastProbe = settings.connector().runTask(context.loop(), () -> writeProbe(configuration, randomId));
        return lastProbe;
    }

    /** Blocking. Like a leader, it creates the repository if {@code configuration} has no id. */
    private String writeProbe(BackupConfiguration configuration, long randomId) throws IOException {
        VerifiedRepository repository = settings.openRepository(configuration, context.shardCount(), randomId);
        String key = "probes/" + Long.toHexString(randomId);
        repository.createObject(key, new byte[1]);
        repository.repository().delete(key);
        return key;
    }
}
