package com.valmere.escrow.cli;

import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.launch.Installation;
import com.valmere.escrow.admin.process.ProcessImage;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = {
            "Runs one node in the foreground, and logs to standard error. SIGTERM stops it gracefully.",
            "A node of a new chain or a new store needs 'escrow host format' first."
        },
        footer = "  escrow node --dir /var/lib/escrow store-17-2")
final class NodeCommand extends BaseCommand {
    @Mixin
    private DirectoryOption directory;

    @Parameters(paramLabel = "NODE_ID", description = "store-STORE-REPLICA or hub-HUB-SHARD.")
    private NodeId node;

    @Override
    void execute() throws IOException {
        Path configFile = directory.getDirectory().getConfigFile(node);
        if (!Files.exists(configFile)) {
            throw new InvalidArgumentException(directory.path + " has no node " + node + ": " + configFile
                    + " does not exist. Check the id, or copy the output of 'escrow host export' there.");
        }
        // The node needs the JVM options of its role, and must keep the pid that its supervisor signals.
        ProcessImage.replaceWith(
                Installation.buildNodeCommand(new DeploymentDirectory(directory.path.toRealPath()), node));
    }
}
