package com.valmere.escrow.cli;

import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.cluster.config.HostExport;
import com.valmere.escrow.cluster.config.NodePlacement;
import com.valmere.escrow.cluster.process.NodeProcesses;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
            HostCommand.Trust.class,
            HostCommand.Start.class,
            HostCommand.Stop.class
        },
        footer = {
            "  escrow host export --dir chain --host node1 --to node1-files",
            "  escrow host format --dir /var/lib/escrow --host node1",
            "  escrow host start --dir /var/lib/escrow --host node1"
        })
final class HostCommand {
    private HostCommand() {}

    static String describeInstallation(Path directory) {
        return """
                For each host:
                  escrow host export --dir %s --host HOST --to FILES   # then copy FILES to DIR on the host
                  escrow host format --dir DIR --host HOST   # on the host, only for nodes that never ran
                  escrow host start --dir DIR --host HOST    # or run 'escrow node' under systemd\
                """.formatted(directory);
    }

    abstract static class HostSubcommand extends BaseCommand {
        @Mixin
        DirectoryOption directory;

        @Option(names = "--host", paramLabel = "HOST", required = true, description = "A host as 'init' was given it.")
        String host;

        @Option(names = "--node", paramLabel = "NODE_ID", split = ",", description = "Only these nodes of the host.")
        private List<NodeId> selectedNodes = List.of();

        abstract void handleNodes(List<NodePlacement> nodes) throws IOException;

        @Override
        final void execute() throws IOException {
            List<NodePlacement> nodes = directory.readDeployment().nodes().stream()
                    .filter(node -> node.advertisedHost().equals(host))
                    .filter(node -> selectedNodes.isEmpty() || selectedNodes.contains(node.id()))
                    .toList();
            if (nodes.size() < Math.max(1, selectedNodes.size())) {
                throw new CommandException("the host " + host + " has no such node. 'escrow cluster status --dir "
                        + directory.path + "' lists the nodes with their hosts.");
            }
            handleNodes(nodes);
        }

        final NodeProcesses openProcesses() throws IOException {
            return new NodeProcesses(directory.getDirectory());
        }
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
            description = "Copies the files that the host needs: no token, and no key of another host.",
            footer = "  escrow host export --dir chain --host node1 --to node1-files")
    static final class Export extends HostSubcommand {
        @Option(names = "--to", paramLabel = "DIR", required = true, description = "The directory to write.")
        private Path outputDirectory;

        @Override
        void handleNodes(List<NodePlacement> nodes) throws IOException {
            HostExport.exportNodes(directory.getDirectory(), nodes, outputDirectory);
            getOutput().printf("Wrote the files of %d nodes to %s.%n", nodes.size(), outputDirectory);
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
            openProcesses().formatNodes(nodes);
            getOutput().printf("Formatted %d nodes.%n", nodes.size());
        }
    }

    @Command(
            name = "trust",
            description = {
                "Lets stopped nodes vote with data directories that are copies.",
                "Use it only after all three nodes of a group were moved or restored. What the group acknowledged after"
                        + " the copy was made is lost. One restored node needs no command: it catches up by itself."
            },
            footer = "  escrow host trust --dir /var/lib/escrow --host node1 --node hub-1-1,hub-1-2")
    static final class Trust extends HostSubcommand {
        @Override
        void handleNodes(List<NodePlacement> nodes) throws IOException {
            openProcesses().trustNodes(nodes);
            getOutput().printf("%d nodes may vote with their data.%n", nodes.size());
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
            getOutput().printf("%d nodes are running.%n", nodes.size());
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
            getOutput().printf("%d nodes are stopped.%n", nodes.size());
        }
    }
}
