package com.valmere.escrow.admin.launch;

import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Divides a host's memory among its hub nodes, so that their heaps together cannot exceed it. */
final class HubHeapLimit {
    /** The rest is for the nodes' native memory and the page cache. */
    private static final int HOST_MEMORY_PERCENTAGE = 75;

    private HubHeapLimit() {}

    /**
     * The option only lowers the JVM's default limit, so a container's own limit and {@code -Xmx} still apply.
     *
     * @param nodeCount the number of nodes in the process of {@code node}
     */
    static String createJavaOption(DeploymentDirectory directory, NodeId node, int nodeCount) {
        try {
            long budgetKib = readHostMemoryKib() * HOST_MEMORY_PERCENTAGE / 100;
            long hostNodeCount = Math.max(nodeCount, countHubNodes(directory, node));
            return "-XX:ErgoHeapSizeLimit=" + budgetKib * nodeCount / hostNodeCount + "k";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Without the deployment's file, assumes that a hub's shards share one host. */
    private static long countHubNodes(DeploymentDirectory directory, NodeId node) throws IOException {
        if (!directory.exists()) {
            return NodeConfig.read(directory.getConfigFile(node)).settings().shardCount();
        }
        return Math.max(1, directory.readDeployment().countNodesOnHost(node));
    }

    /** Reads MemTotal. The JVM's own figure would be a container's limit, which may be for one node alone. */
    static long readHostMemoryKib() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/meminfo")).getFirst().replaceAll("\\D", ""));
    }
}
