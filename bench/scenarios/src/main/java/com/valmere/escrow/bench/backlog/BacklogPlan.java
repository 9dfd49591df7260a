package com.valmere.escrow.bench.backlog;

import com.valmere.escrow.node.DataDirectoryLock;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.traffic.Traffic;
import com.valmere.escrow.transport.LocalDisk;
import com.valmere.escrow.transport.NettyEventLoop;
import com.valmere.escrow.transport.PrometheusMetrics;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * The backlog that each cut-off store gets.
 *
 * @param traffic sales and returns only; writing changes its inventory, so each replica needs its own
 * @param operationCount the accepted operations
 * @param plantedSkus items outside the traffic, of each of which the first sale takes {@code plantedQuantity}
 */
public record BacklogPlan(Traffic traffic, long operationCount, List<String> plantedSkus, long plantedQuantity) {
    /** The store's time over which the operations are spread. */
    public static final Duration CUT_DURATION = Duration.ofHours(6);

    /** Writes the backlog into the data directory of the stopped node of {@code configFile}.  */
    public Backlog writeTo(Path configFile) throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        Path dataDirectory = Path.of(config.dataDirectory());
        CompletableFuture<Backlog> result = new CompletableFuture<>();
        try (var _ = new DataDirectoryLock(dataDirectory);
                NettyEventLoop loop = new NettyEventLoop(1, (_, cause) -> result.completeExceptionally(cause))) {
            NodeContext context = new NodeContext(
                    config.id(),
                    config.settings().shardCount(),
                    config.settings().timeouts(),
                    loop,
                    new OfflineReplica.NoNetwork(),
                    LocalDisk.open(dataDirectory),
                    new SplittableRandom(),
                    new PrometheusMetrics());
            loop.execute(() -> IoTask.runOrHalt(loop, () -> writeOnLoop(context, result)));
            return result.join();
        }
    }

    private void writeOnLoop(NodeContext context, CompletableFuture<Backlog> result) throws IOException {
        OfflineReplica replica = new OfflineReplica(context);
        new BacklogWriter(replica, this, context.id().group()).writeBacklog().whenComplete((backlog, failure) -> {
            IoTask.runOrHalt(context.loop(), replica::close);
            if (failure == null) {
                result.complete(backlog);
            } else {
                result.completeExceptionally(failure);
            }
        });
    }
}
