package com.valmere.escrow.hub.archive.backup;

import com.valmere.escrow.hub.backup.BackupGate;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the history's backup needs of its shard, which runs on another event loop. Its methods run on the archive's loop. */
public interface ShardBackup {
    /** Returns the shard's recently polled configuration, or null while this node's replica has not loaded it. */
    @Nullable
    BackupConfiguration getBackupConfiguration();

    boolean isLeader();

    /** Completes with an index that includes everything that the shard has committed so far, once that is backed up. */
    CompletableFuture<Long> awaitLogBackup();

    /** See {@link BackupGate#callRepository}. */
    <T> CompletableFuture<T> callRepository(BackupGate.RepositoryTask<T> task);
}
