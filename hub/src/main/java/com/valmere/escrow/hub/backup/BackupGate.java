package com.valmere.escrow.hub.backup;

import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Holds a shard's outputs until a restore would repeat them. Confined to the ledger's event loop, where its futures complete. */
public interface BackupGate {
    long WAIT_TIMEOUT_MS = 3_000;

    /** The gate of a shard without a repository. */
    BackupGate DISABLED = new DisabledGate();

    /** Blocking work on the repository. */
    interface RepositoryTask<T> {
        T run(BackupRepository repository) throws IOException;
    }

    boolean isEnabled();

    /** Returns a lower bound of the last index in the repository. Meaningless unless {@link #isEnabled}. */
    long getBackedUpIndex();

    /**
     * Completes once the committed entry {@code index} is in the repository, or at once without one. Fails with {@link
     * BackupUnavailableException} after {@link #WAIT_TIMEOUT_MS}, or later if the repository is slow. A follower asks its leader.
     */
    CompletableFuture<Void> awaitBackedUp(long index);

    /**
     * Completes once a read at this leader need not wait for the fence: the node has passed it since its start, the shard is
     * superseded, or the repository is down or slow. Never fails. A caller that has waited must check its conditions again.
     */
    CompletableFuture<Void> awaitFence();

    /** Returns how long the oldest committed entry has waited for its upload. Only the leader knows; a follower returns 0. */
    long getLagMs();

    /** Returns whether the lag is so long that a new output should be refused instead of held. */
    boolean isStalled();

    /** Returns why this leader's last upload failed, or null if it succeeded. */
    @Nullable
    String getError();

    /** Completes with whether {@code member} of this shard can write to the repository now, or needs none. Never fails. */
    CompletableFuture<Boolean> canUpload(NodeId member);

    /** Runs {@code task} in the background. Fails unless this node leads, and has verified that it continues the repository's log. */
    <T> CompletableFuture<T> callRepository(RepositoryTask<T> task);
}
