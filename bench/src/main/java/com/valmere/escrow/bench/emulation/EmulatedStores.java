package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.cluster.config.ConfigFiles;
import com.valmere.escrow.cluster.config.DeploymentDirectory;
import com.valmere.escrow.cluster.config.NodeConfig;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Traffic;
import com.valmere.escrow.transport.NettyEventLoop;
import com.valmere.escrow.transport.PrometheusMetrics;
import com.valmere.escrow.transport.peer.PeerNetwork;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every store of a deployment as an {@link EmulatedStore}, on a few event loops. Use it from another thread. */
public final class EmulatedStores implements AutoCloseable {
    private final List<NettyEventLoop> loops;
    private final List<EmulatedStore> stores = new ArrayList<>();
    private final Observations observations = new Observations();

    public EmulatedStores(DeploymentDirectory directory, Traffic traffic, int threadCount) throws IOException {
        loops = Stream.generate(() -> new NettyEventLoop(1, (reason, cause) -> {
                    throw new IllegalStateException(reason, cause);
                }))
                .limit(threadCount)
                .toList();
        SharedCatalog catalog = new SharedCatalog(
                traffic.getProducts(), directory.readDeployment().settings().shardCount());
        for (int store = 1; store <= traffic.stores().getStoreCount(); store++) {
            NodeConfig config = NodeConfig.read(directory.getConfigFile(NodeId.ofStore(store, 1)));
            Authenticator authenticator = loadAuthenticator(config);
            NettyEventLoop loop = loops.get(store % threadCount);
            Supplier<EmulatedStore> factory = () -> new EmulatedStore(
                    config,
                    loop,
                    new PeerNetwork(config.id(), loop, config.peers(), () -> authenticator, new PrometheusMetrics()),
                    traffic,
                    catalog,
                    observations);
            stores.add(CompletableFuture.supplyAsync(factory, loop).join());
        }
    }

    public List<EmulatedStore> getAll() {
        return stores;
    }

    public Observations getObservations() {
        return observations;
    }

    /** Returns the units that all stores sold of each of the best sellers, by product index. */
    public long[] countSoldUnits() {
        return IntStream.range(0, EmulatedSlices.COUNTED_PRODUCT_COUNT)
                .mapToLong(index ->
                        readEach(stores, store -> store.getSold(index)).stream().reduce(0L, Long::sum))
                .toArray();
    }

    /** Runs {@code action} on each store's event loop, and waits for all. */
    public static void runOnEach(List<EmulatedStore> stores, Consumer<EmulatedStore> action) {
        readEach(stores, store -> {
            action.accept(store);
            return true;
        });
    }

    public static boolean areConnected(List<EmulatedStore> stores) {
        return !readEach(stores, EmulatedStore::isConnected).contains(false);
    }

    @Override
    public void close() {
        loops.forEach(NettyEventLoop::close);
    }

    private static <T> List<T> readEach(List<EmulatedStore> stores, Function<EmulatedStore, T> read) {
        List<CompletableFuture<T>> results = new ArrayList<>();
        for (EmulatedStore store : stores) {
            EventLoop loop = store.getLoop();
            results.add(CompletableFuture.supplyAsync(() -> read.apply(store), loop));
        }
        return results.stream().map(CompletableFuture::join).toList();
    }

    private static Authenticator loadAuthenticator(NodeConfig config) throws IOException {
        try {
            return new Authenticator(
                    config.id(), ConfigFiles.readJson(Path.of(config.credentialsFile()), NodeCredentials.class));
        } catch (GeneralSecurityException e) {
            throw new CommandException(config.credentialsFile() + ": " + e.getMessage(), e);
        }
    }
}
