package com.valmere.escrow.node.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of a node's {@code node.json}. Relative paths start at that file's directory.
 *
 * @param region the node's hub, or the hub that its store prefers
 * @param peers the address of every node that this one dials
 * @param backup a hub node's repository, unless {@code escrow backup enable} or {@code disable} has changed that
 */
public record NodeConfig(
        NodeId id,
        int region,
        Address peerListenAddress,
        Address httpListenAddress,
        String dataDirectory,
        String credentialsFile,
        Map<NodeId, Address> peers,
        ChainSettings settings,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupLocation backup) {
    /** Creates a configuration without a repository. */
    public NodeConfig(
            NodeId id,
            int region,
            Address peerListenAddress,
            Address httpListenAddress,
            String dataDirectory,
            String credentialsFile,
            Map<NodeId, Address> peers,
            ChainSettings settings) {
        this(id, region, peerListenAddress, httpListenAddress, dataDirectory, credentialsFile, peers, settings, null);
    }

    /** Tills are strict unless the settings say otherwise, or only this machine can reach the node, as in a local cluster. */
    public boolean hasStrictTills() {
        return Objects.requireNonNullElseGet(settings.strictTills(), () -> !httpListenAddress.isLoopback());
    }

    public NodeConfig withBackup(@Nullable BackupLocation newBackup) {
        return new NodeConfig(
                id,
                region,
                peerListenAddress,
                httpListenAddress,
                dataDirectory,
                credentialsFile,
                peers,
                settings,
                newBackup);
    }

    public NodeConfig withSettings(ChainSettings newSettings) {
        return new NodeConfig(
                id,
                region,
                peerListenAddress,
                httpListenAddress,
                dataDirectory,
                credentialsFile,
                peers,
                newSettings,
                backup);
    }

    /** Reads {@code configFile}, and makes its paths absolute. */
    public static NodeConfig read(Path configFile) throws IOException {
        NodeConfig config = ConfigFiles.readJson(configFile, NodeConfig.class);
        Path absoluteFile = configFile.toAbsolutePath();
        return new NodeConfig(
                config.id,
                config.region,
                config.peerListenAddress,
                config.httpListenAddress,
                absoluteFile.resolveSibling(config.dataDirectory).normalize().toString(),
                absoluteFile.resolveSibling(config.credentialsFile).normalize().toString(),
                config.peers,
                config.settings,
                config.backup == null ? null : config.backup.resolvePaths(absoluteFile.resolveSibling(".")));
    }
}
