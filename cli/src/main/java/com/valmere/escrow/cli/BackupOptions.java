package com.valmere.escrow.cli;

import com.valmere.escrow.admin.deployment.BackupSetting;
import com.valmere.escrow.hub.backup.BackupLocation;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code cluster up} and {@code init} that choose the backup repository. */
final class BackupOptions {
    @Option(
            names = "--backup-url",
            paramLabel = "URL",
            description = "The repository to which all hubs back up continuously: " + RepositoryOptions.URL_FORMS
                    + ". Default if the hubs share one machine: DIR/backup.")
    private @Nullable String url;

    @Option(names = "--backup-credential-file", paramLabel = "FILE", description = RepositoryOptions.CREDENTIAL_HELP)
    private @Nullable Path credentialFile;

    @Option(
            names = "--no-backup",
            description = "Run without a repository, so that losing all three hubs loses writes.")
    private boolean isDisabled;

    /** Returns null if no option was given. */
    @Nullable
    BackupSetting findSetting() {
        if (isDisabled && url != null) {
            throw new InvalidArgumentException("Give either --backup-url or --no-backup.");
        }
        BackupLocation location = RepositoryOptions.parseLocation(url, credentialFile);
        if (location != null) {
            return BackupSetting.ofLocation(location);
        }
        return isDisabled ? BackupSetting.NONE : null;
    }
}
