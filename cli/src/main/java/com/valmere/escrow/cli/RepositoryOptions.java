package com.valmere.escrow.cli;

import com.valmere.escrow.hub.backup.BackupLocation;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code escrow backup} that name a repository. */
final class RepositoryOptions {
    static final String URL_FORMS = "file:PATH or s3://BUCKET/PREFIX?endpoint=URL";
    static final String CREDENTIAL_HELP =
            "The file with the access key of an S3 repository, at the same path on each hub host.";

    @Option(
            names = {"--url", "--backup-url"},
            paramLabel = "URL",
            description = "The repository: " + URL_FORMS + ". Default: the deployment's.")
    private @Nullable String url;

    @Option(names = "--backup-credential-file", paramLabel = "FILE", description = CREDENTIAL_HELP)
    private @Nullable Path credentialFile;

    static @Nullable BackupLocation parseLocation(@Nullable String url, @Nullable Path credentialFile) {
        if (url == null) {
            if (credentialFile != null) {
                throw new InvalidArgumentException("--backup-credential-file needs --backup-url.");
            }
            return null;
        }
        try {
            return BackupLocation.parse(url, Objects.toString(credentialFile, null), Path.of(""));
        } catch (IllegalArgumentException e) {
            throw new InvalidArgumentException(e.getMessage() + ".");
        }
    }

    @Nullable
    BackupLocation findLocation() {
        return parseLocation(url, credentialFile);
    }
}
