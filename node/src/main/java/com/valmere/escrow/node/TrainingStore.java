package com.valmere.escrow.node;

import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.replication.RaftSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The process that a {@code TrainingRun} records: the nodes of the given configuration files, until standard input
 * ends. It runs nothing else, because every node loads, and pays memory for, every class in the cache.
 */
public final class TrainingStore {
    /** Puts the snapshot's classes in the cache. Otherwise a node loads them on its event loop, while sales wait. */
    private static final RaftSettings RAFT_SETTINGS = RaftSettings.STORE.withSnapshotInterval(100);

    private TrainingStore() {}

    public static void main(String[] configFiles) throws IOException {
        NodeMain.haltOnUncaughtException();
        List<NodeProcess> processes = new ArrayList<>();
        for (String configFile : configFiles) {
            processes.add(NodeMain.startProcess(NodeConfig.read(Path.of(configFile)), RAFT_SETTINGS, () -> {}));
        }
        System.in.readAllBytes();
        processes.forEach(NodeProcess::prepareShutdown);
        for (NodeProcess process : processes) {
            process.close();
        }
        System.exit(0);
    }
}
