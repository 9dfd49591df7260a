package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reaches the nodes of a real deployment. */
public record DeploymentAccess(DeploymentClient client) implements NodeAccess {
    /** A merge holds a store's unmerged sums in the memory of a hub node. */
    public static final int PARALLEL_STORE_COUNT = 16;

    @Override
    public int getShardCount() {
        return client.getDeployment().settings().shardCount();
    }

    @Override
    public Response sendRequest(NodeId node, String method, String target, @Nullable Object body, Duration timeout)
            throws IOException {
        // Restored hubs also know the stores that were retired after their backup.
        if (node.role() == NodeId.Role.STORE
                && !client.getDeployment().getStores().contains(node.group())) {
            throw new IOException("the deployment has no node " + node);
        }
        ApiResponse response = client.createNodeClient(node).sendOnce(method, target, body, timeout);
        return new Response(response.status(), response.parseJson());
    }

    @Override
    public long getMonotonicTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public void sleep(Duration duration) {
        Polling.sleep(duration);
    }

    @Override
    public <T, R> List<R> mapAll(Collection<T> inputs, Function<T, R> task) {
        return ParallelTasks.mapAll(inputs, PARALLEL_STORE_COUNT, task);
    }
}
