package com.valmere.escrow.cli;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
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

    /** Throws an {@link InvalidArgumentException} for an id that the cluster does not have. */
    void requireNodes(List<NodeId> ids) throws IOException {
        requireKnown(
                "node",
                ids,
                readDeployment().nodes().stream().map(NodePlacement::id).toList());
    }

    /** Throws an {@link InvalidArgumentException} for a store that the cluster does not have. */
    void requireStores(Collection<Integer> stores) throws IOException {
        requireKnown("store", stores, readDeployment().getStores());
    }

    private <T> void requireKnown(String kind, Collection<T> names, Collection<T> knownNames) {
        for (T name : names) {
            if (!knownNames.contains(name)) {
                throw new InvalidArgumentException("the cluster in " + path + " has no " + kind + " " + name
                        + ". 'escrow cluster status --dir " + path + "' lists its nodes.");
            }
        }
    }
}
