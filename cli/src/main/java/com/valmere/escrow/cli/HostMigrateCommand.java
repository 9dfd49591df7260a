package com.valmere.escrow.cli;

import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.migration.HubMigration;
import com.valmere.escrow.admin.migration.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "migrate",
        description = {
            "Converts the stopped hub nodes of a host from an earlier release. It is safe to repeat.",
            "If the hubs have several hosts, first run it with --save-positions on each, and then with all those files."
        },
        footer = {
            "  escrow host migrate --dir /var/lib/escrow --host hub1 --save-positions hub1.json",
            "  escrow host migrate --dir /var/lib/escrow --host hub1 --positions hub1.json hub2.json hub3.json"
        })
final class HostMigrateCommand extends HostSubcommand {
    @Mixin
    private OldLibraryOption oldLibrary;

    @Option(
            names = "--save-positions",
            paramLabel = "FILE",
            description = "Only check the nodes, and write where their logs end.")
    private @Nullable Path outputFile;

    @Option(
            names = "--positions",
            paramLabel = "FILE",
            arity = "1..*",
            description = "The files that --save-positions wrote on the hubs' hosts.")
    private List<Path> positionFiles = List.of();

    @Override
    void handleNodes(List<NodePlacement> nodes) throws IOException {
        if (outputFile != null && !positionFiles.isEmpty()) {
            throw createUsageError("Give either --save-positions or --positions.");
        }
        List<LogPosition> savedPositions = new ArrayList<>();
        for (Path file : positionFiles) {
            savedPositions.addAll(LogPosition.readFile(file));
        }
        List<NodePlacement> hubNodes = requireHubNodes(nodes);
        try (HubMigration migration = new HubMigration(directory.getDirectory(), hubNodes, oldLibrary.path)) {
            if (outputFile != null) {
                LogPosition.writeFile(outputFile, migration.checkNodes());
                printResult("Wrote " + outputFile + " with the positions of", hubNodes);
            } else {
                boolean hasMigrated = !migration.migrateNodes(savedPositions).isEmpty();
                printResult(hasMigrated ? "Migrated" : "No migration is needed", hubNodes);
                if (hasMigrated) {
                    getOutput()
                            .println(
                                    "Next, start the hubs. If they had no backup, run 'escrow backup enable' on the operator's machine."
                                            + " Until then, losing all three hubs loses acknowledged writes.");
                }
            }
        }
    }
}
