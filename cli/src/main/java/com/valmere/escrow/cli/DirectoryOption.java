package com.valmere.escrow.cli;

import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.cluster.api.DeploymentClient;
import com.valmere.escrow.cluster.config.Deployment;
import com.valmere.escrow.cluster.config.DeploymentDirectory;
import com.valmere.escrow.cluster.config.NodePlacement;
import com.valmere.escrow.cluster.local.LocalCluster;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --dir} option. */
final class DirectoryOption {
    @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The directory of the cluster.")
    Path path;

    DeploymentDirectory getDirectory() {
        return new DeploymentDirectory(path);
    }

    LocalCluster openCluster() throws IOException {
        return LocalCluster.open(path);
    }

    DeploymentClient openClient() throws IOException {
        return new DeploymentClient(getDirectory());
    }

    Deployment readDeployment() throws IOException {
        DeploymentClient.requireDeployment(getDirectory());
        return getDirectory().readDeployment();
    }

    /** Returns the placements of {@code ids}, and fails on an id that the cluster does not have. */
    List<NodePlacement> requireNodes(List<NodeId> ids) throws IOException {
        Deployment deployment = readDeployment();
        try {
            return ids.stream().map(deployment::getNode).toList();
        } catch (IllegalArgumentException e) {
            throw new CommandException(
                    e.getMessage() + ". 'escrow cluster status --dir " + path + "' lists the nodes.", e);
        }
    }
}
