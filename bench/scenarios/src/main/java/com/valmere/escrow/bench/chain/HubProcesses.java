package com.valmere.escrow.bench.chain;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Reads the CPU time of the hub nodes, on any machine, from their metrics. */
public final class HubProcesses {
    private static final String CPU_METRIC_PREFIX = "process_cpu_seconds_total ";
    private static final String NODE_COUNT_METRIC_PREFIX = "escrow_process_nodes ";

    private final DeploymentDirectory directory;
    private final Map<NodeId, Double> cpuSecondsByNode = new HashMap<>();
    private long readTimeNs = System.nanoTime();

    public HubProcesses(DeploymentDirectory directory) {
        this.directory = directory;
    }

    /** Returns the cores that each hub used since the previous call. A node that was down at either call is left out. */
    public DoubleSummaryStatistics measureCores() throws IOException {
        double[] cpuSecondsByHub = new double[NodeId.REPLICA_COUNT];
        try (DeploymentClient client = new DeploymentClient(directory)) {
            for (NodePlacement node : client.getDeployment().getNodes(NodeId.Role.HUB)) {
                Double previous = cpuSecondsByNode.remove(node.id());
                readCpuSeconds(client, node).ifPresent(current -> {
                    cpuSecondsByNode.put(node.id(), current);
                    cpuSecondsByHub[node.id().replica() - 1] += previous == null ? 0 : Math.max(0, current - previous);
                });
            }
        }
        double elapsedSeconds = (System.nanoTime() - readTimeNs) / 1e9;
        readTimeNs = System.nanoTime();
        return Arrays.stream(cpuSecondsByHub)
                .map(seconds -> seconds / elapsedSeconds)
                .summaryStatistics();
    }

    /** Returns the node's equal share of its process's CPU time. */
    private static Optional<Double> readCpuSeconds(DeploymentClient client, NodePlacement node) {
        return client.probeNode(node, "/metrics")
                .map(response -> response.getText())
                .flatMap(metrics -> findValue(metrics, CPU_METRIC_PREFIX)
                        .map(seconds -> seconds
                                / findValue(metrics, NODE_COUNT_METRIC_PREFIX).orElse(1.0)));
    }

    private static Optional<Double> findValue(String metrics, String prefix) {
        return metrics.lines()
                .filter(line -> line.startsWith(prefix))
                .map(line -> Double.valueOf(line.substring(prefix.length())))
                .findFirst();
    }
}
