package com.valmere.escrow.cli;

import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Runs a whole chain on this machine, with links that can be cut.",
        subcommands = {
            ClusterUpCommand.class,
            ClusterStatusCommand.class,
            ClusterCommand.Start.class,
            ClusterCommand.Stop.class,
            LinkCommands.CutLinks.class,
            LinkCommands.HealLinks.class,
            LinkCommands.ShapeLinks.class,
            ClusterCommand.Restore.class,
            ClusterCommand.Down.class
        },
        footer = {
            "  escrow cluster up --dir /tmp/chain --stores 3",
            "  escrow cluster cut --dir /tmp/chain --stores 1",
            "  escrow cluster down --dir /tmp/chain"
        })
final class ClusterCommand {
    static final class NodeArguments {
        @Mixin
        private DirectoryOption directory;

        @Parameters(paramLabel = "NODE_ID", arity = "1..*", description = "store-STORE-REPLICA or hub-HUB-SHARD.")
        private List<NodeId> nodes;

        List<NodeId> requireNodes() throws IOException {
            directory.requireNodes(nodes);
            return nodes;
        }
    }

    @Command(
            name = "start",
            description = {
                "Starts a node, and returns once it runs, with or without a quorum.",
                "A node with a deleted or restored data directory catches up by itself."
            },
            footer = "  escrow cluster start --dir /tmp/chain store-1-2")
    static final class Start extends BaseCommand {
        @Mixin
        private NodeArguments arguments;

        @Override
        void execute() throws IOException {
            arguments.directory.openCluster().startNodes(arguments.requireNodes());
            arguments.nodes.forEach(node -> getOutput().println(node + " is running."));
        }
    }

    @Command(
            name = "stop",
            description = "Stops a node. A leader hands its leadership over first.",
            footer = "  escrow cluster stop --dir /tmp/chain hub-2-1")
    static final class Stop extends BaseCommand {
        @Mixin
        private NodeArguments arguments;

        @Override
        void execute() throws IOException {
            arguments.directory.openCluster().stopNodes(arguments.requireNodes());
            arguments.nodes.forEach(node -> getOutput().println(node + " is stopped."));
        }
    }

    @Command(
            name = "restore",
            description = {
                "Restores the stopped or lost hubs from the backup repository, and starts them. The stores sell meanwhile.",
                "What is left of the hubs' data directories moves to DIR/replaced."
            },
            footer = "  escrow cluster restore --dir /tmp/chain")
    static final class Restore extends BaseCommand {
        @Mixin
        private DirectoryOption directory;

        @Mixin
        private RestoreOptions options;

        @Mixin
        private OldLibraryOption oldLibrary;

        @Override
        void execute() throws IOException {
            LocalCluster cluster = directory.openCluster();
            List<Integer> shards = options.sealRepository(cluster.getDirectory(), getErrorOutput());
            cluster.restoreShards(shards, oldLibrary.path);
            getOutput().println("Restored shards " + shards + ". The stores reconnect by themselves.");
        }
    }

    @Command(
            name = "down",
            description = "Stops every process of the chain, and keeps its data.",
            footer = "  escrow cluster down --dir /tmp/chain")
    static final class Down extends BaseCommand {
        @Mixin
        private DirectoryOption directory;

        @Override
        void execute() throws IOException {
            directory.openCluster().stopAll();
            getOutput().println("The cluster is down. Its data stays in " + directory.path + ".");
        }
    }
}
