package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.FileTrees;
import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.ExtendedCertificate;
import com.valmere.escrow.node.config.GroupSecret;
import com.valmere.escrow.node.config.HubSecret;
import com.valmere.escrow.node.config.MoveTable;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.node.config.Predecessor;
import com.valmere.escrow.node.config.TokenFile;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Copies the part of a {@link DeploymentDirectory} that a host needs, which holds no secret of another host. */
public record HostExport(DeploymentDirectory source, Deployment deployment) {
    private static final int PARALLEL_TASK_COUNT = 32;

    /** Writes each host's files to the subdirectory of {@code outputDirectory} that has the host's name. */
    public void exportAllHosts(Path outputDirectory) throws IOException {
        ParallelTasks.runAll(groupProcessesByHost().entrySet(), PARALLEL_TASK_COUNT, host -> {
            try {
                exportHost(host.getValue(), outputDirectory.resolve(host.getKey()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Returns the deployment's nodes, and the standbys of those that move. */
    public Map<String, List<NodePlacement>> groupProcessesByHost() throws IOException {
        return new MoveFiles(source)
                .listProcesses(deployment).stream().collect(Collectors.groupingBy(NodePlacement::advertisedHost));
    }

    /** Replaces each file atomically, so {@code outputDirectory} may be the directory of running nodes. */
    public void exportHost(List<NodePlacement> hostNodes, Path outputDirectory) throws IOException {
        DeploymentDirectory target = new DeploymentDirectory(outputDirectory);
        if (Files.exists(target.getSecretsFile())) {
            throw new CommandException(outputDirectory + " holds a whole deployment. Export to another directory.");
        }
        MoveFiles moves = new MoveFiles(source);
        List<NodePlacement> standbys = moves.listStandbys();
        Deployment hostView = selectPeers(hostNodes);
        for (NodePlacement node : hostNodes) {
            boolean isStandby = standbys.contains(node);
            exportConfig(
                    node.id(),
                    isStandby ? moves.getStandbyConfigFile(node.id()) : source.getConfigFile(node.id()),
                    target);
            Path sourceFile = source.getCredentialsFile(node.id());
            Path targetFile = target.getCredentialsFile(node.id());
            // The node needs the group secret as soon as it loads a revocation.
            copyFileIfExists(GroupSecret.getFile(sourceFile), GroupSecret.getFile(targetFile));
            copyFileIfExists(HubSecret.getFile(sourceFile), HubSecret.getFile(targetFile));
            if (isStandby) {
                hostView = hostView.withNode(node);
                Path standbyFile = moves.getStandbyCredentialsFile(node.id());
                copyFile(Predecessor.getFile(standbyFile), Predecessor.getFile(targetFile));
                copyFile(standbyFile, targetFile);
            } else {
                copyFile(sourceFile, targetFile);
            }
            copyFileIfExists(moves.getTableFile(), MoveTable.getFile(targetFile));
            copyFileIfExists(TokenFile.getFile(sourceFile), TokenFile.getFile(targetFile));
            copyFileIfExists(ExtendedCertificate.getFile(sourceFile), ExtendedCertificate.getFile(targetFile));
        }
        deleteMovedNodes(hostNodes, moves.readTable(), target);
        copyFile(source.getAuthorityCertificatesFile(), target.getAuthorityCertificatesFile());
        ConfigFiles.writeJson(target.getDeploymentFile(), hostView);
    }

    /** Deletes an earlier export's nodes that have left the host. A retired process that has its data there keeps its files. */
    private void deleteMovedNodes(List<NodePlacement> hostNodes, MoveTable table, DeploymentDirectory target)
            throws IOException {
        Set<NodeId> movedNodes = table.computeMinGenerations().keySet();
        for (NodePlacement node : deployment.nodes()) {
            if (node.id().role() == NodeId.Role.HUB
                    && hostNodes.stream().noneMatch(hostNode -> hostNode.id().equals(node.id()))
                    && (movedNodes.contains(node.id())
                            || Files.exists(Predecessor.getFile(target.getCredentialsFile(node.id()))))
                    && Files.exists(target.getConfigFile(node.id()))
                    && !Files.exists(target.getDataDirectory(node))) {
                FileTrees.deleteRecursively(target.getConfigFile(node.id()).resolveSibling(""));
            }
        }
    }

    /** An operator edits the receivers and {@code strict_tills} in {@code deployment.json}, after the nodes' files were written. */
    private void exportConfig(NodeId node, Path configFile, DeploymentDirectory target) throws IOException {
        NodeConfig config = ConfigFiles.readJson(configFile, NodeConfig.class);
        ChainSettings settings = node.role() == NodeId.Role.HUB
                ? config.settings().withReceiversOf(deployment.settings())
                : config.settings().withStrictTills(deployment.settings().strictTills());
        // A host's deployment.json has no receivers.
        if (Files.exists(source.getSecretsFile()) && !settings.equals(config.settings())) {
            ConfigFiles.writeJson(target.getConfigFile(node), config.withSettings(settings));
        } else {
            copyFile(configFile, target.getConfigFile(node));
        }
    }

    /** Returns the hubs and the stores of {@code hostNodes}, so that a host's files do not grow with the chain. */
    private Deployment selectPeers(List<NodePlacement> hostNodes) {
        Set<NodeId> groupMembers = hostNodes.stream()
                .flatMap(node -> node.id().getGroupMembers().stream())
                .collect(Collectors.toSet());
        return new Deployment(
                deployment.settings().withoutReceivers(),
                deployment.nodes().stream()
                        .filter(node -> node.id().role() == NodeId.Role.HUB || groupMembers.contains(node.id()))
                        .toList());
    }

    private static void copyFileIfExists(Path source, Path target) throws IOException {
        if (Files.exists(source)) {
            copyFile(source, target);
        }
    }

    private static void copyFile(Path source, Path target) throws IOException {
        ConfigFiles.writeText(target, Files.readString(source));
    }
}
