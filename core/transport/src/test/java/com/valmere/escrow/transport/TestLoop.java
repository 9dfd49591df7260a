package com.valmere.escrow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A real event loop with metrics. Closing it fails the test if the loop halted. */
public final class TestLoop implements AutoCloseable {
    private static final int MAX_BIND_ATTEMPT_COUNT = 20;
    private static final long WAIT_TIMEOUT_NS = 60_000_000_000L;

    public final List<Throwable> haltCauses = new CopyOnWriteArrayList<>();
    public final NettyEventLoop loop = new NettyEventLoop(2, 2, (_, cause) -> haltCauses.add(cause));
    public final PrometheusMetrics metrics = new PrometheusMetrics();

    public static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - startNs).as("time waited in ns").isLessThan(WAIT_TIMEOUT_NS);
            Thread.sleep(10);
        }
    }

    /** Listens on a free port below the ephemeral range. */
    public Address listen(Consumer<SocketChannel> initializer) throws IOException {
        for (int attempt = 1; ; attempt++) {
            Address address = Address.ofLoopback(ThreadLocalRandom.current().nextInt(14_000, 16_000));
            try {
                loop.getSockets().bind(address, initializer).config().setAutoRead(true);
                return address;
            } catch (IOException e) {
                if (attempt == MAX_BIND_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    public <T> T call(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop).join();
    }

    public void run(Runnable task) {
        CompletableFuture.runAsync(task, loop).join();
    }

    /** Returns the value of a series, written as in the Prometheus text format. */
    public double getMetric(String series) {
        return new String(call(metrics::scrape), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void close() {
        loop.close();
        assertThat(haltCauses).isEmpty();
    }
}
