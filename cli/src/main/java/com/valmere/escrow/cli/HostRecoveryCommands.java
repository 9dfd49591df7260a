package com.valmere.escrow.cli;

import com.valmere.escrow.admin.deployment.NodePlacement;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The subcommands of {@code escrow host} that prepare stopped nodes after a loss or a move. */
final class HostRecoveryCommands {
    private HostRecoveryCommands() {}

    @Command(
            name = "restore",
            description = {
                "Fills the empty data directories of a host's hub nodes from the backup repository.",
                "Run 'escrow backup restore' first, and this command on every hub host before any of them starts."
            },
            footer = "  escrow host restore --dir /var/lib/escrow --host hub1")
    static final class Restore extends HostSubcommand {
        @Mixin
        private OldLibraryOption oldLibrary;

        @Override
        void handleNodes(List<NodePlacement> nodes) throws IOException {
            List<NodePlacement> hubNodes = requireHubNodes(nodes);
            openProcesses().restoreNodes(hubNodes, oldLibrary.path);
            printResult("Restored", hubNodes);
        }
    }

    @Command(
            name = "trust",
            description = {
                "Lets stopped nodes vote with data directories that are copies.",
                "Use it only after all three nodes of a group were moved or copied back. If a store's copy is old, run"
                        + " 'escrow store salvage' afterwards. One restored node needs no command: it catches up by itself."
            },
            footer = "  escrow host trust --dir /var/lib/escrow --host node1 --node hub-1-1,hub-1-2 --moved")
    static final class Trust extends HostSubcommand {
        @Option(
                names = "--moved",
                description = "The directories were moved while stopped, and lack nothing. Without this, hubs that have"
                        + " no repository assume an old copy, and wait for 'escrow backup finish-restore'.")
        private boolean isMoved;

        @Override
        void handleNodes(List<NodePlacement> nodes) throws IOException {
            openProcesses().trustNodes(nodes, isMoved);
            printResult("May vote", nodes);
        }
    }

    @Command(
            name = "promote",
            description = {
                "Makes a stopped node the source of its store or shard, after the other two nodes have lost their disks.",
                "Then start all three, the other two with empty data directories. For a store, run 'escrow store salvage'."
            },
            footer = "  escrow host promote --dir /var/lib/escrow --host s4a --node store-4-1")
    static final class Promote extends HostSubcommand {
        @Mixin
        private OldLibraryOption oldLibrary;

        @Option(
                names = "--accept-incomplete-archive",
                description = "Also promote a hub node that had not finished copying the archive from its peers.")
        private boolean acceptsIncompleteArchive;

        @Override
        void handleNodes(List<NodePlacement> nodes) throws IOException {
            if (nodes.stream()
                            .map(node -> node.id().getGroupMembers())
                            .distinct()
                            .count()
                    < nodes.size()) {
                throw createUsageError(
                        "A store or a shard can have only one source. Name the surviving node with --node.");
            }
            openProcesses().promoteNodes(nodes, acceptsIncompleteArchive, oldLibrary.path);
            printResult("Promoted", nodes);
        }
    }
}
