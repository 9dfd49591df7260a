package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A hub node's part of the backup's configuration. The rest is replicated.
 *
 * @param chainId null if {@code node.json} does not have it
 * @param defaultLocation the repository of {@code node.json}
 */
public record BackupSettings(
        @Nullable String chainId, @Nullable BackupLocation defaultLocation, RepositoryConnector connector) {
    /** The settings of a node that has no repository, and can open none. */
    public static final BackupSettings NONE = new BackupSettings(null, null, new RepositoryConnector() {
        @Override
        public BackupRepository openRepository(BackupLocation location) throws IOException {
            throw new IOException("this node cannot open the repository " + location.url());
        }

        @Override
        public <T> CompletableFuture<T> runTask(EventLoop loop, Callable<T> task) {
            return loop.runInBackground(task);
        }
    });

    public @Nullable BackupLocation findLocation(BackupConfiguration configuration) {
        String credentialFile = configuration.getCredentialFile();
        return configuration.getUrl().isEmpty()
                ? defaultLocation
                : new BackupLocation(
                        configuration.getUrl(),
                        credentialFile.isEmpty() ? null : credentialFile,
                        configuration.getChainId());
    }

    /** Opens and verifies the repository. Creates it if {@code configuration} has no repository id yet. Blocking. */
    VerifiedRepository openRepository(BackupConfiguration configuration, int shardCount, long newRepositoryId)
            throws IOException {
        BackupLocation location = findLocation(configuration);
        if (location == null) {
            throw new IOException("the backup is enabled, but this node's node.json names no repository");
        }
        BackupRepository repository = connector.openRepository(location);
        if (configuration.getRepositoryId() == 0) {
            return VerifiedRepository.openOrCreate(repository, location.chainId(), shardCount, newRepositoryId);
        }
        VerifiedRepository verified = VerifiedRepository.open(repository, location.chainId(), shardCount);
        if (verified.repositoryId() != configuration.getRepositoryId()) {
            throw new IOException(location.url() + " holds another repository of this chain than the other hubs see."
                    + " A file: URL must name storage that all hubs share");
        }
        return verified;
    }
}
