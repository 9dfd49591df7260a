package com.valmere.escrow.simulation;

import com.valmere.escrow.admin.salvage.NodeAccess;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Lets the operator's real recovery procedure drive a simulated chain. Each call runs the world until it returns. */
class SimulatedAccess implements NodeAccess {
    private final Simulator simulator;

    SimulatedAccess(Simulator simulator) {
        this.simulator = simulator;
    }

    @Override
    public int getShardCount() {
        return simulator.getShardCount();
    }

    @Override
    public Response sendRequest(NodeId node, String method, String target, Object body, Duration timeout)
            throws IOException {
        byte[] bytes = body == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(body);
        CompletableFuture<HttpResponse> response = simulator.getHost(node).sendRequest(method, target, Map.of(), bytes);
        if (!simulator.tryRunUntil(response::isDone, timeout.toMillis()) || response.isCompletedExceptionally()) {
            throw new IOException("no response to " + method + " " + target);
        }
        return new Response(
                response.join().status(), Json.MAPPER.readTree(response.join().body()));
    }

    @Override
    public long getMonotonicTimeMs() {
        return simulator.getTimeMs();
    }

    @Override
    public void sleep(Duration duration) {
        simulator.runFor(duration.toMillis());
    }

    @Override
    public <T, R> List<R> mapAll(Collection<T> inputs, Function<T, R> task) {
        return inputs.stream().map(task).toList();
    }
}
