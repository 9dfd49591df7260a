package com.valmere.escrow.cli;

import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.launch.Installation;
import com.valmere.escrow.admin.process.ProcessImage;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = {
            "Runs one node in the foreground, and logs to standard error. SIGTERM stops it gracefully.",
            "Several nodes of one hub may share the process.",
            "A node of a new chain or a new store needs 'escrow host format' first."
        },
        footer = {"  escrow node --dir /var/lib/escrow store-17-2", "  escrow node --dir /var/lib/escrow hub-1"})
final class NodeCommand extends BaseCommand {
    private static final Pattern HUB_NAME = Pattern.compile("hub-([1-3])");

    @Mixin
    private DirectoryOption directory;

    @Parameters(
            paramLabel = "NODE_ID",
            arity = "1..*",
            description = "store-STORE-REPLICA, hub-HUB-SHARD, or hub-HUB for each node of that hub in DIR/nodes.")
    private List<String> names;

    @Override
    void execute() throws IOException {
        List<NodeId> nodes = names.stream()
                .flatMap(name -> resolveName(name).stream())
                .distinct()
                .toList();
        for (NodeId node : nodes) {
            if (nodes.size() > 1
                    && (node.role() != NodeId.Role.HUB
                            || node.replica() != nodes.getFirst().replica())) {
                throw new InvalidArgumentException("only the nodes of one hub can share a process, but got: " + nodes);
            }
            Path configFile = directory.getDirectory().getConfigFile(node);
            if (!Files.exists(configFile)) {
                throw new InvalidArgumentException(directory.path + " has no node " + node + ": " + configFile
                        + " does not exist. Check the id, or copy the output of 'escrow host export' there.");
            }
        }
        // The node needs the JVM options of its role, and must keep the pid that its supervisor signals.
        ProcessImage.replaceWith(
                Installation.buildNodeCommand(new DeploymentDirectory(directory.path.toRealPath()), nodes));
    }

    private List<NodeId> resolveName(String name) {
        Matcher matcher = HUB_NAME.matcher(name);
        if (!matcher.matches()) {
            try {
                return List.of(NodeId.parse(name));
            } catch (IllegalArgumentException e) {
                throw createUsageError(String.valueOf(e.getMessage()));
            }
        }
        int hub = Integer.parseInt(matcher.group(1));
        List<NodeId> nodes = IntStream.rangeClosed(1, ChainSettings.MAX_SHARD_COUNT)
                .mapToObj(shard -> NodeId.ofHub(hub, shard))
                .filter(node -> Files.exists(directory.getDirectory().getConfigFile(node)))
                .toList();
        if (nodes.isEmpty()) {
            throw new InvalidArgumentException(directory.path + " has no node of hub " + hub
                    + ". Check the name, or copy the output of 'escrow host export' there.");
        }
        return nodes;
    }
}
