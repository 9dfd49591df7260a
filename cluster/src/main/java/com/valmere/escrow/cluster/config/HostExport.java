package com.valmere.escrow.cluster.config;

import com.valmere.escrow.cluster.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Copies the part of a {@link DeploymentDirectory} that some nodes need, which holds no secret of the others. */
public final class HostExport {
    private HostExport() {}

    /** Replaces each file atomically, so {@code outputDirectory} may be the directory of running nodes. */
    public static void exportNodes(DeploymentDirectory source, List<NodePlacement> nodes, Path outputDirectory)
            throws IOException {
        DeploymentDirectory target = new DeploymentDirectory(outputDirectory);
        if (Files.exists(target.getSecretsFile())) {
            throw new CommandException(outputDirectory + " holds a whole deployment. Export to another directory.");
        }
        for (NodePlacement node : nodes) {
            copyFile(source.getConfigFile(node.id()), target.getConfigFile(node.id()));
            copyFile(source.getCredentialsFile(node.id()), target.getCredentialsFile(node.id()));
        }
        copyFile(source.getAuthorityCertificatesFile(), target.getAuthorityCertificatesFile());
        Deployment deployment = source.readDeployment();
        ConfigFiles.writeJson(
                target.getDeploymentFile(),
                new Deployment(deployment.settings().withoutReceivers(), deployment.nodes()));
    }

    private static void copyFile(Path source, Path target) throws IOException {
        ConfigFiles.writeText(target, Files.readString(source));
    }
}
