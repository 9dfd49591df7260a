package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.Secrets;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.Metrics;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.Traffic;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.LocalDisk;
import com.valmere.escrow.transport.NettyEventLoop;
import com.valmere.escrow.transport.PrometheusMetrics;
import com.valmere.escrow.transport.peer.PeerNetwork;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.CertificateSubject;
import com.valmere.escrow.transport.security.CertifiedKey;
import com.valmere.escrow.transport.security.NodeCredentials;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Some {@link EmulatedStore}s, on a few event loops. It issues their certificates, so the deployment needs only one store
 * for each shard, whose addresses of the gateways it uses. Use it from another thread.
 */
public final class EmulatedStores implements AutoCloseable {
    private final List<NettyEventLoop> loops;
    private final List<EmulatedStore> stores;
    private final SharedCatalog catalog;
    private final Observations observations = new Observations();

    public EmulatedStores(
            DeploymentDirectory directory,
            List<Integer> storeNumbers,
            Traffic traffic,
            List<Product> newProducts,
            int threadCount)
            throws IOException {
        ChainSettings settings = directory.readDeployment().settings();
        List<NodeConfig> configByShardIndex = new ArrayList<>();
        for (int store = 1; store <= settings.shardCount(); store++) {
            configByShardIndex.add(NodeConfig.read(directory.getConfigFile(NodeId.ofStore(store, 1))));
        }
        Secrets secrets = directory.readSecrets();
        Disk unusedDisk = LocalDisk.open(directory.root());
        catalog = new SharedCatalog(traffic.getProducts(), newProducts, settings.shardCount());
        loops = Stream.generate(() -> new NettyEventLoop(1, (reason, cause) -> {
                    throw new IllegalStateException(reason, cause);
                }))
                .limit(threadCount)
                .toList();
        stores = storeNumbers.parallelStream()
                .map(store -> {
                    NodeId id = NodeId.ofStore(store, 1);
                    NettyEventLoop loop = loops.get(Math.floorMod(HashCommon.mix(store), threadCount));
                    NodeConfig config = configByShardIndex.get(Keys.getHomeShard(store, settings.shardCount()) - 1);
                    Authenticator authenticator = createAuthenticator(secrets, id);
                    Metrics metrics = new PrometheusMetrics();
                    Network network = new PeerNetwork(id, loop, config.peers(), () -> authenticator, metrics);
                    NodeContext context = new NodeContext(
                            id,
                            settings.shardCount(),
                            settings.timeouts(),
                            loop,
                            network,
                            unusedDisk,
                            traffic.createRandom(store, 1),
                            metrics);
                    return CompletableFuture.supplyAsync(
                            () -> new EmulatedStore(context, traffic, catalog, observations), loop);
                })
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    public List<EmulatedStore> getAll() {
        return stores;
    }

    public Observations getObservations() {
        return observations;
    }

    /** Starts the sales. The products must have been imported. */
    public void startSelling(HubApi hub) {
        catalog.loadKeys(hub);
        runOnEach(stores, store -> store.setSelling(true));
    }

    /** Reads the keys of the products that have been imported. */
    public void loadItemKeys(HubApi hub) {
        catalog.loadKeys(hub);
    }

    /** Books deliveries at all stores at once. The lines have indexes into the new products. */
    public void deliverNewProducts(IntFunction<List<Line>> linesOfStore) {
        for (EmulatedStore store : stores) {
            catalog.resolveNewKeys(linesOfStore.apply(store.getStore()))
                    .gather(Gatherers.windowFixed(Limits.MAX_LINE_COUNT))
                    .forEach(lines -> store.getLoop().execute(() -> store.bookDelivery(new Operation.Delivery(lines))));
        }
    }

    /** Runs {@code action} on each store's event loop, and waits for all. */
    public static void runOnEach(List<EmulatedStore> stores, Consumer<EmulatedStore> action) {
        readEach(stores, store -> {
            action.accept(store);
            return true;
        });
    }

    public static <T> List<T> readEach(List<EmulatedStore> stores, Function<EmulatedStore, T> read) {
        List<CompletableFuture<T>> results = new ArrayList<>();
        for (EmulatedStore store : stores) {
            results.add(CompletableFuture.supplyAsync(() -> read.apply(store), store.getLoop()));
        }
        return results.stream().map(CompletableFuture::join).toList();
    }

    @Override
    public void close() {
        loops.forEach(NettyEventLoop::close);
    }

    private static Authenticator createAuthenticator(Secrets secrets, NodeId id) {
        CertifiedKey key = secrets.createIssuer().issueNodeKey(new CertificateSubject(id, 0), Address.LOOPBACK_HOST);
        List<byte[]> authorities =
                secrets.authorities().stream().map(CertifiedKey::certificate).toList();
        try {
            return new Authenticator(id, new NodeCredentials(key, authorities, Map.of(), List.of(), new byte[0]));
        } catch (GeneralSecurityException | IOException e) {
            throw new CommandException("cannot create the credentials of " + id + ": " + e.getMessage(), e);
        }
    }
}
