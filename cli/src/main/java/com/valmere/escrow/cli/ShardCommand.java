package com.valmere.escrow.cli;

import com.valmere.escrow.admin.move.MoveHosts;
import com.valmere.escrow.admin.move.NodeMover;
import com.valmere.escrow.admin.move.OperatorHosts;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.localcluster.LocalMoveHosts;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "shard",
        description = "Moves the replicas of the hubs' shards.",
        subcommands = ShardCommand.Move.class,
        footer = "  escrow shard move --dir chain --shard 2 --hub 1 --to hub4")
final class ShardCommand {
    private ShardCommand() {}

    @Command(
            name = "move",
            description = {
                "Moves one hub's replica of a shard to another host, while the chain sells.",
                "The new process copies all data before the old one leaves. No other node restarts.",
                "To complete an interrupted move, repeat the command."
            },
            footer = {
                "  escrow shard move --dir chain --shard 2 --hub 1 --to hub4 --prepare",
                "  escrow shard move --dir chain --shard 2 --hub 1 --to hub4",
                "  escrow shard move --dir chain --shard 2 --hub 1 --cancel",
                "  escrow shard move --dir /tmp/chain --shard 1 --hub 3 --to 127.0.0.2"
            })
    static final class Move extends BaseCommand {
        @Mixin
        private DirectoryOption directory;

        @Option(
                names = "--shard",
                paramLabel = "N",
                required = true,
                converter = Converters.ShardCount.class,
                description = "The shard.")
        private int shard;

        @Option(
                names = "--hub",
                paramLabel = "H",
                required = true,
                converter = Converters.HubNumber.class,
                description = "The hub whose replica moves, 1 to 3.")
        private int hub;

        @Option(
                names = "--to",
                paramLabel = "HOST",
                converter = Converters.HostName.class,
                description = "The new host. In a local cluster, a loopback address such as 127.0.0.2.")
        private @Nullable String host;

        @Option(names = "--prepare", description = "Only write the new process's files, for 'escrow host export'.")
        private boolean isPreparation;

        @Option(
                names = "--lost",
                description =
                        "The old host is gone: revoke its certificate, and refill the new one from the other two hubs.")
        private boolean isLost;

        @Option(names = "--cancel", description = "End an unfinished move, and keep the replica on its old host.")
        private boolean isCancellation;

        @Option(
                names = "--timeout-s",
                paramLabel = "SECONDS",
                converter = Converters.NonNegativeNumber.class,
                description = "How long to wait for a node. A running copy has no limit. Default: 600.")
        private double timeoutSeconds = 600;

        @Override
        void execute() throws IOException {
            if (isCancellation ? host != null || isPreparation || isLost : host == null) {
                throw createUsageError(
                        isCancellation
                                ? "--cancel takes no --to, --prepare or --lost."
                                : "Give --to HOST, or --cancel.");
            }
            NodeId node = NodeId.ofHub(hub, shard);
            directory.requireNodes(List.of(node));
            directory.getDirectory().readSecrets();
            Consumer<String> output = message -> {
                getOutput().println(message);
                getOutput().flush();
            };
            MoveHosts hosts = LocalCluster.isLocalCluster(directory.path)
                    ? new LocalMoveHosts(directory.openCluster())
                    : new OperatorHosts(directory.getDirectory(), output);
            NodeMover mover = new NodeMover(
                    directory.getDirectory(),
                    node,
                    hosts,
                    Duration.ofMillis(Math.round(timeoutSeconds * 1000)),
                    output);
            try {
                if (host == null) {
                    mover.cancelMove();
                } else if (isPreparation) {
                    mover.prepareMove(host, isLost);
                } else {
                    mover.moveNode(host, isLost);
                }
            } catch (IllegalArgumentException e) {
                throw new InvalidArgumentException(String.valueOf(e.getMessage()));
            }
        }
    }
}
