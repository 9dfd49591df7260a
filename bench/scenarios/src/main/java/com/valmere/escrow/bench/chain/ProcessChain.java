package com.valmere.escrow.bench.chain;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.NodeStatus;
import com.valmere.escrow.admin.audit.Audit;
import com.valmere.escrow.admin.audit.AuditReport;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.deployment.Secrets;
import com.valmere.escrow.admin.deployment.TokenName;
import com.valmere.escrow.admin.launch.NodeProcesses;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.localcluster.LocalNetwork;
import com.valmere.escrow.localcluster.TemporaryCluster;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A chain of real processes: an existing deployment on any machines, or a temporary local cluster. */
public final class ProcessChain implements Chain {
    private static final double STORE_TO_HUB_RTT_MS = 20;
    private static final double HUB_TO_HUB_RTT_MS = 25;
    private static final int CONNECT_TIMEOUT_MS = 3_000;

    private final DeploymentDirectory directory;
    private final Deployment deployment;
    private final StaffTokens staffTokens;
    private final EventLoopGroup loops;
    private final List<ChainClient> clients = new ArrayList<>();
    private @Nullable TemporaryCluster temporaryCluster;
    private @Nullable LinkCommands linkCommands;

    /** Connects to the running deployment in {@code root}, with {@code threadCount} event loops. */
    public ProcessChain(Path root, int threadCount) throws IOException {
        directory = new DeploymentDirectory(root);
        DeploymentClient.requireDeployment(directory);
        deployment = directory.readDeployment();
        staffTokens = new StaffTokens(directory);
        Secrets secrets = directory.readSecrets();
        Map<NodeId, NodePlacement> nodes =
                deployment.nodes().stream().collect(Collectors.toMap(NodePlacement::id, Function.identity()));
        SslContext tls = SslContextBuilder.forClient()
                .trustManager(directory.getAuthorityCertificatesFile().toFile())
                .build();
        // NIO timers are up to 1 ms late, which open-loop latency would include.
        loops = new MultiThreadIoEventLoopGroup(
                threadCount, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        long unixTimeOffsetNs = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime();
        for (int i = 0; i < threadCount; i++) {
            EventLoop loop = loops.next();
            Bootstrap bootstrap = new Bootstrap()
                    .group(loop)
                    .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
            clients.add(new NettyClient(loop, unixTimeOffsetNs, node -> {
                String token = node.role() == NodeId.Role.HUB
                        ? secrets.getToken(TokenName.ADMIN)
                        : staffTokens
                                .findToken(node.group())
                                .orElseGet(() -> secrets.getToken(TokenName.ofTill(node.group())));
                NodePlacement placement = Objects.requireNonNull(nodes.get(node), node::toString);
                return new ConnectionPool(bootstrap, placement.getUrl(), token, tls);
            }));
        }
    }

    /** Replaces the till tokens with ones that have every scope, until the chain closes. Call it before the first request to a store. */
    public void addStaffTokens() throws IOException {
        staffTokens.addTokens();
    }

    /** Starts a local cluster with wide-area delays under {@code parentDirectory}. Closing the chain removes it. */
    public static ProcessChain startTemporary(Path parentDirectory, int storeCount, int shardCount, int threadCount)
            throws IOException {
        return startTemporary(parentDirectory, storeCount, shardCount, threadCount, true);
    }

    private static ProcessChain startTemporary(
            Path parentDirectory, int storeCount, int shardCount, int threadCount, boolean startsStores)
            throws IOException {
        TemporaryCluster cluster = new TemporaryCluster(
                parentDirectory,
                new ChainSettings(shardCount, storeCount, Timeouts.DEFAULT, null, null),
                basePort -> new LocalNetwork(basePort, STORE_TO_HUB_RTT_MS, HUB_TO_HUB_RTT_MS, false));
        try {
            if (startsStores) {
                cluster.getCluster().startAll();
            } else {
                List<NodePlacement> hubNodes =
                        cluster.getCluster().getDirectory().readDeployment().getNodes(NodeId.Role.HUB);
                cluster.getCluster()
                        .startNodes(hubNodes.stream().map(NodePlacement::id).toList());
            }
            ProcessChain chain =
                    new ProcessChain(cluster.getCluster().getDirectory().root(), threadCount);
            chain.temporaryCluster = cluster;
            return chain;
        } catch (IOException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Starts only the hubs of such a cluster, which has one store for each shard. */
    public static ProcessChain startTemporaryHubs(Path parentDirectory, int shardCount, int threadCount)
            throws IOException {
        return startTemporary(parentDirectory, shardCount, shardCount, threadCount, false);
    }

    /** Makes {@link #setCut} run {@code commands}. */
    public void setLinkCommands(LinkCommands commands) {
        linkCommands = commands;
    }

    public DeploymentDirectory getDirectory() {
        return directory;
    }

    public Deployment getDeployment() {
        return deployment;
    }

    public boolean hasLinkCommands() {
        return linkCommands != null;
    }

    /** Returns control over the chain's processes and links, which only a local cluster offers. */
    public LocalCluster getLocalCluster() throws IOException {
        if (!LocalCluster.isLocalCluster(directory.root())) {
            throw new CommandException("this scenario controls processes or links, so it needs a local cluster; "
                    + directory.root() + " was made by 'escrow init'");
        }
        return LocalCluster.open(directory.root());
    }

    public NodeId findStoreLeader(int store) throws IOException {
        return findLeader(NodeId.ofStore(store, 1));
    }

    @Override
    public int getRegion(int store) {
        return deployment.getNode(NodeId.ofStore(store, 1)).region();
    }

    /** Returns the leader of the Raft group of {@code member}. */
    public NodeId findLeader(NodeId member) throws IOException {
        return listLeaders(member.getGroupMembers()).stream()
                .findFirst()
                .orElseThrow(() -> new CommandException("the group of " + member + " has no leader"));
    }

    /** Returns those of {@code nodes} that lead their groups. */
    public List<NodeId> listLeaders(List<NodeId> nodes) throws IOException {
        return readStatuses(nodes)
                .filter(NodeStatus::isLeader)
                .map(status -> NodeId.parse(status.id()))
                .toList();
    }

    /** Returns the processes of those {@code nodes} that run on this machine. */
    public List<ProcessHandle> findProcesses(List<NodeId> nodes) throws IOException {
        return readStatuses(nodes)
                .flatMap(status -> Optional.ofNullable(status.pid()).flatMap(ProcessHandle::of).stream())
                .toList();
    }

    @Override
    public int getStoreCount() {
        return deployment.getStores().size();
    }

    @Override
    public int getShardCount() {
        return deployment.settings().shardCount();
    }

    @Override
    public List<ChainClient> getClients() {
        return clients;
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        return future.join();
    }

    @Override
    public void setCut(List<Integer> stores, boolean isCut) {
        if (stores.isEmpty()) {
            return;
        }
        try {
            if (linkCommands != null) {
                linkCommands.setCut(stores, isCut);
            } else if (isCut) {
                getLocalCluster().getLinks().cutStores(stores);
            } else {
                getLocalCluster().getLinks().healStores(stores);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public AuditResult runAudit(boolean comparesSlices) {
        try (DeploymentClient client = new DeploymentClient(directory)) {
            AuditReport report = comparesSlices
                    ? Audit.auditChain(client, Audit.DEFAULT_TIMEOUT)
                    : Audit.auditHubs(client.createHubClient(), Audit.DEFAULT_TIMEOUT);
            return AuditResult.of(
                    Stream.concat(report.differences().stream(), report.unverified().stream()), report.hubs());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        staffTokens.revokeTokens();
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        if (temporaryCluster != null) {
            temporaryCluster.close();
        }
    }

    private Stream<NodeStatus> readStatuses(List<NodeId> nodes) throws IOException {
        try (DeploymentClient client = new DeploymentClient(directory)) {
            return new NodeProcesses(directory)
                    .getStatuses(nodes.stream().map(deployment::getNode).toList(), client).stream();
        }
    }
}
