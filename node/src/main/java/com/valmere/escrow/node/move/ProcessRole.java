package com.valmere.escrow.node.move;

import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.MoveTable;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.node.config.Predecessor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What a node's process does, as its files determine. Only a hub node that moves has a process that is not active. */
public enum ProcessRole {
    /** Copies the data directory of the process that it will replace, and talks to no other. */
    STANDBY,
    ACTIVE,
    /** Has left its shard. It serves its files to the standby, and the new address to nodes that still dial it. */
    RETIRED;

    /** @param generation that of the process's certificate */
    public static ProcessRole read(NodeConfig config, int generation) throws IOException {
        Path credentialsFile = Path.of(config.credentialsFile());
        int currentGeneration = MoveTable.readNewest(credentialsFile).findGeneration(config.id());
        MoveMarker marker = MoveMarker.read(Path.of(config.dataDirectory()));
        if (currentGeneration > generation
                || (marker.state() == MoveMarker.State.RETIRED && marker.generation() > generation)) {
            return RETIRED;
        }
        boolean awaitsActivation = currentGeneration < generation
                && Files.exists(Predecessor.getFile(credentialsFile))
                && readPredecessor(config).generation() == generation;
        return awaitsActivation ? STANDBY : ACTIVE;
    }

    public static Predecessor readPredecessor(NodeConfig config) throws IOException {
        return ConfigFiles.readJson(Predecessor.getFile(Path.of(config.credentialsFile())), Predecessor.class);
    }
}
