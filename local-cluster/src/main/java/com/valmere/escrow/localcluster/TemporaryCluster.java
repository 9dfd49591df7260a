package com.valmere.escrow.localcluster;

import com.valmere.escrow.admin.FileTrees;
import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.node.config.ChainSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;

/** A local cluster on free ports, whose processes and files are removed when it is closed or the JVM exits. */
public final class TemporaryCluster implements AutoCloseable {
    /** Ports are reserved for this many stores that are added later. */
    private static final int SPARE_STORE_COUNT = 2;

    private final PortReservation ports;
    private final LocalCluster cluster;
    private final Thread shutdownHook = new Thread(this::removeCluster);

    /**
     * Creates the cluster in a new subdirectory of {@code parentDirectory}, and does not start it.
     *
     * @param networkFactory takes the base port, as {@link LocalNetwork#ofBasePort} does
     */
    public TemporaryCluster(Path parentDirectory, ChainSettings settings, IntFunction<LocalNetwork> networkFactory)
            throws IOException {
        ports = PortReservation.reservePorts(
                LocalNetwork.countPorts(settings.initialStoreCount() + SPARE_STORE_COUNT, settings.shardCount()));
        Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "escrow-");
        cluster = LocalCluster.configure(directory, settings, networkFactory.apply(ports.getBasePort()));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    @Override
    public void close() {
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The JVM is exiting, and the hook runs.
            return;
        }
        removeCluster();
    }

    private void removeCluster() {
        try (ports) {
            cluster.killAll();
            FileTrees.deleteRecursively(cluster.getDirectory().root());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
