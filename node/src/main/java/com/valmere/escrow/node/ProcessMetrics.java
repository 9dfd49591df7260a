package com.valmere.escrow.node;

import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.Metrics;
import java.io.File;
import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;

/** The metrics of the process itself. They avoid JMX, which would cost each store process memory and start time. */
final class ProcessMetrics {
    private ProcessMetrics() {}

    static void register(Metrics metrics, NodeConfig config, BooleanSupplier isReady, CredentialsFile credentials) {
        long startTimeSeconds = Instant.now().getEpochSecond();
        File dataDirectory = new File(config.dataDirectory());
        Runtime runtime = Runtime.getRuntime();
        metrics.registerGauge(
                "escrow_node_ready",
                "1 if the node has caught up and has a quorum.",
                () -> isReady.getAsBoolean() ? 1 : 0);
        metrics.registerGauge(
                "process_start_time_seconds", "Unix time at which the node started.", () -> startTimeSeconds);
        metrics.registerGauge(
                "escrow_certificate_expiry_time_seconds",
                "Unix time at which the node's certificate expires.",
                () -> credentials.getAuthenticator().getExpiryTime().getEpochSecond());
        metrics.registerGauge(
                "escrow_authority_expiry_time_seconds",
                "Unix time at which the newest certificate authority expires.",
                () -> credentials.getAuthenticator().getAuthorityExpiryTime().getEpochSecond());
        metrics.registerGauge(
                "escrow_clock_time_seconds",
                "Unix time on the node's clock.",
                () -> Instant.now().getEpochSecond());
        metrics.registerGauge(
                "escrow_credentials_current",
                "0 if the credentials file changed and cannot be loaded.",
                () -> credentials.isCurrent() ? 1 : 0);
        metrics.registerGauge(
                "escrow_disk_free_bytes", "Usable space on the data directory's disk.", dataDirectory::getUsableSpace);
        metrics.registerGauge(
                "escrow_disk_size_bytes", "Size of the data directory's disk.", dataDirectory::getTotalSpace);
        metrics.registerGauge(
                "escrow_heap_used_bytes", "Java heap in use.", () -> runtime.totalMemory() - runtime.freeMemory());
        metrics.registerCounter(
                "process_cpu_seconds_total",
                "CPU time of the node's process since its start.",
                ProcessMetrics::readCpuSeconds);
        metrics.registerGauge(
                "escrow_process_cpu_seconds",
                "Deprecated: use process_cpu_seconds_total.",
                ProcessMetrics::readCpuSeconds);
        metrics.registerGauge(
                "escrow_process_nodes",
                "The nodes that share this process, and so its CPU time and its heap.",
                NodeMain::getNodeCount);
        metrics.registerGauge("escrow_heap_max_bytes", "The limit of the Java heap.", runtime::maxMemory);
    }

    private static double readCpuSeconds() {
        Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        return cpuTime.toMillis() / 1_000.0;
    }
}
