package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.wire.BackupConfiguration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the backup's administrative endpoints need. Confined to the ledger's event loop. */
public interface BackupControl {
    /**
     * Checks that every hub node sees one repository at {@code location}, and can continue its log. Creates the repository if
     * the location is empty. Returns the value of the {@code configure_backup} commands that enable it, or fails with a 409
     * {@code backup_unusable} or {@code backup_check_running} problem.
     */
    CompletableFuture<BackupConfiguration> checkRepository(BackupLocation location);

    /** Returns the URL to which this node uploads when it leads, or null without a backup. */
    @Nullable
    String getUrl();
}
