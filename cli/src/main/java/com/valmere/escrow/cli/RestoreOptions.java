package com.valmere.escrow.cli;

import com.valmere.escrow.admin.backup.DeploymentBackup;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code backup restore} and {@code cluster restore}. */
final class RestoreOptions {
    @Mixin
    private RepositoryOptions repository;

    @Option(names = "--shard", paramLabel = "N", split = ",", description = "Only these shards. Default: all.")
    private List<Integer> shards = List.of();

    @Option(
            names = "--lossy",
            description =
                    "The hubs ran on without this repository, or it is an old copy, so it lacks acknowledged writes.")
    private boolean isLossy;

    /** Verifies and seals the repository, and returns the shards to restore. */
    List<Integer> sealRepository(DeploymentDirectory directory, PrintWriter errorOutput) throws IOException {
        DeploymentBackup backup = new DeploymentBackup(directory, repository.findLocation());
        List<Integer> selectedShards = backup.selectShards(shards);
        backup.sealShards(selectedShards, isLossy);
        if (isLossy || backup.isDisabled()) {
            errorOutput.println("escrow: warning: the repository lacks the hubs' last writes. Follow \"Restore from an"
                    + " old copy\" in docs/operations.md once the hubs run.");
        }
        return selectedShards;
    }
}
