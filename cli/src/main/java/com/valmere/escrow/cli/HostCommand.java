package com.valmere.escrow.cli;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.Readiness;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.HostExport;
import com.valmere.escrow.admin.deployment.NodePlacement;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "host",
        description = "Installs, starts and stops all the nodes that 'escrow init' put on one host.",
        subcommands = {
            HostCommand.ListNodes.class,
            HostCommand.Export.class,
            HostCommand.Format.class,
            HostMigrateCommand.class,
            HostRecoveryCommands.Restore.class,
            HostRecoveryCommands.Trust.class,
            HostRecoveryCommands.Promote.class,
            HostCommand.Start.class,
            HostCommand.Wait.class,
            HostCommand.Stop.class
        },
        footer = {
            "  escrow host export --dir chain --to files",
            "  escrow host format --dir /var/lib/escrow --host node1",
            "  escrow host start --dir /var/lib/escrow --host node1"
        })
final class HostCommand {
    private HostCommand() {}

    static String describeInstallation(Path directory) {
        return """
                Next, as in docs/operations.md:
                  escrow host export --dir %s --to FILES   # then copy FILES/HOST to DIR on each new host
                  escrow host format --dir DIR --host HOST   # on the host, only for nodes that never ran
                  escrow host start --dir DIR --host HOST    # or run 'escrow node' under systemd\
                """.formatted(directory);
    }

    @Command(
            name = "list",
            description = "Prints the id of each node of the host, one a line.",
            footer = "  escrow host list --dir chain --host node1")
    static final class ListNodes extends HostSubcommand {
        @Override
        void handleNodes(List<NodePlacement> nodes) {
            nodes.forEach(node -> getOutput().println(node.id()));
        }
    }

    @Command(
            name = "export",
            description = {
                "Copies the files that a host needs: no token, and no key of another host.",
                "Without --host, it writes a subdirectory for every host."
            },
            footer = {
                "  escrow host export --dir chain --to files",
                "  escrow host export --dir chain --host node1 --to node1-files"
            })
    static final class Export extends BaseCommand {
        @Mixin
        private DirectoryOption directory;

        @Option(names = "--host", paramLabel = "HOST", description = "Only this host, as 'init' was given it.")
        private @Nullable String host;

        @Option(names = "--to", paramLabel = "DIR", required = true, description = "The directory to write.")
        private Path outputDirectory;

        @Override
        void execute() throws IOException {
            DeploymentClient.requireDeployment(directory.getDirectory());
            Deployment deployment = directory.getDirectory().readDeploymentWithUnreportedStores();
            HostExport export = new HostExport(directory.getDirectory(), deployment);
            if (host == null) {
                export.exportAllHosts(outputDirectory);
                getOutput().printf("Wrote the files of each host to %s.%n", outputDirectory.resolve("HOST"));
            } else {
                export.exportHost(
                        HostSubcommand.requireHost(deployment, export.groupProcessesByHost(), host), outputDirectory);
                getOutput().printf("Wrote the files of %s to %s.%n", host, outputDirectory);
            }
        }
    }

    @Command(
            name = "format",
            description = {
                "Creates the data directories of new nodes. Run it once, on the host.",
                "Never format the replacement of a node that has run: it must start empty, and catch up before it votes."
            },
            footer = "  escrow host format --dir /var/lib/escrow --host node1")
    static final class Format extends HostSubcommand {
        @Override
        void handleNodes(List<NodePlacement> nodes) throws IOException {
            openProcesses().formatUnverifiedNodes(nodes);
            printResult("Formatted", nodes);
        }
    }

    @Command(
            name = "start",
            description = "Starts the host's stopped nodes in the background. Their logs are in DIR/logs.",
            footer = "  escrow host start --dir /var/lib/escrow --host node1")
    static final class Start extends HostSubcommand {
        @Override
        void handleNodes(List<NodePlacement> nodes) throws IOException {
            openProcesses().startNodes(nodes);
            printResult("Running", nodes);
        }
    }

    @Command(
            name = "wait",
            description =
                    "Returns when each node of the host has caught up with its group, and exits 1 after the timeout.",
            footer = "  escrow host wait --dir /var/lib/escrow --host node1")
    static final class Wait extends HostSubcommand {
        @Option(names = "--timeout-s", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
        private long timeoutSeconds = 600;

        @Override
        void handleNodes(List<NodePlacement> nodes) throws IOException {
            Readiness.waitUntilReady(
                    nodes, directory.getDirectory().getAuthorityCertificatesFile(), Duration.ofSeconds(timeoutSeconds));
            printResult("Ready", nodes);
        }
    }

    @Command(
            name = "stop",
            description = "Stops the host's nodes.",
            footer = "  escrow host stop --dir /var/lib/escrow --host node1")
    static final class Stop extends HostSubcommand {
        @Override
        void handleNodes(List<NodePlacement> nodes) throws IOException {
            openProcesses().stopNodes(nodes);
            printResult("Stopped", nodes);
        }
    }
}
