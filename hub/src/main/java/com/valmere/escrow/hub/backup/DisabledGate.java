package com.valmere.escrow.hub.backup;

import com.valmere.escrow.runtime.NodeId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Holds no output. */
final class DisabledGate implements BackupGate {
    @Override
    public boolean isEnabled() {
        return false;
    }

    @Override
    public long getBackedUpIndex() {
        return 0;
    }

    @Override
    public CompletableFuture<Void> awaitBackedUp(long index) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> awaitFence() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public long getLagMs() {
        return 0;
    }

    @Override
    public boolean isStalled() {
        return false;
    }

    @Override
    public @Nullable String getError() {
        return null;
    }

    @Override
    public CompletableFuture<Boolean> canUpload(NodeId member) {
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public <T> CompletableFuture<T> callRepository(RepositoryTask<T> task) {
        return CompletableFuture.failedFuture(new BackupUnavailableException("the backup is disabled"));
    }
}
