package com.valmere.escrow.simulation;

import com.valmere.escrow.hub.HubNode;
import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.statements.MemoryKeyValueStore;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Node;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.StoreNode;
import com.valmere.escrow.store.StoreSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The production store nodes and hub nodes of one chain, as processes of a {@link Simulator}. */
public final class SimulatedCluster {
    public static final int HUB_COUNT = NodeId.REPLICA_COUNT;

    private static final LinkConditions STORE_LINK = LinkConditions.LOCAL.withRoundTripMs(20);
    private static final LinkConditions HUB_LINK = LinkConditions.LOCAL.withRoundTripMs(25);

    private final Simulator simulator;
    private final HubSettings hubSettings;
    private final StoreSettings storeSettings;
    private final Function<NodeContext, Replica.Factory> replicaFactories;
    private final List<NodeId> nodeIds = new ArrayList<>();
    private final Map<NodeId, Node> nodes = new HashMap<>();
    private boolean hasGatewayLoops;

    /** Lists the nodes, with {@code storeReplicaCount} for each store, but starts none. */
    public SimulatedCluster(
            Simulator simulator,
            HubSettings hubSettings,
            StoreSettings storeSettings,
            int storeCount,
            int storeReplicaCount,
            Function<NodeContext, Replica.Factory> replicaFactories) {
        this.simulator = simulator;
        this.hubSettings = hubSettings;
        this.storeSettings = storeSettings;
        this.replicaFactories = replicaFactories;
        for (int shard = 1; shard <= simulator.getShardCount(); shard++) {
            nodeIds.addAll(NodeId.ofHub(1, shard).getGroupMembers());
        }
        for (int store = 1; store <= storeCount; store++) {
            nodeIds.addAll(NodeId.ofStore(store, 1).getGroupMembers().subList(0, storeReplicaCount));
        }
        simulator.getNetwork().setConditions(SimulatedCluster::getDefaultConditions);
    }

    /** Returns the hub of the store's region. */
    public static int getHomeHub(int store) {
        return 1 + (store - 1) % HUB_COUNT;
    }

    /** Returns faultless conditions: a local network inside a store or a hub, and wide-area delay between them. */
    public static LinkConditions getDefaultConditions(NodeId sender, NodeId recipient) {
        if (sender.role() != recipient.role()) {
            return STORE_LINK;
        }
        return sender.role() == NodeId.Role.HUB && sender.replica() != recipient.replica()
                ? HUB_LINK
                : LinkConditions.LOCAL;
    }

    public HubSettings getHubSettings() {
        return hubSettings;
    }

    public List<NodeId> getNodeIds() {
        return nodeIds;
    }

    /** Gives each hub node that starts from now on a second event loop for its gateway, as a real process has. */
    public void enableGatewayLoops() {
        hasGatewayLoops = true;
    }

    /** Starts a process on the node's disk. A failure to start halts it, like any other failure. */
    public void startNode(NodeId id) {
        SimulatedHost host = simulator.getHost(id);
        NodeContext context = host.start();
        nodes.remove(id);
        try {
            Replica.Factory factory = replicaFactories.apply(context);
            Node node = id.role() == NodeId.Role.HUB
                    ? HubNode.start(
                            context,
                            hasGatewayLoops ? host.startSecondaryLoop() : context,
                            context,
                            context,
                            factory,
                            hubSettings,
                            new MemoryKeyValueStore())
                    : StoreNode.start(
                            context, factory, getHomeHub(id.group()), GiftCardHasher.createInsecure(), storeSettings);
            node.registerRoutes(host.getRoutes());
            nodes.put(id, node);
        } catch (RuntimeException e) {
            context.loop().halt("the node cannot start", e);
        }
    }

    /** Formats the empty disks of {@code ids} as founding members of their Raft groups, and starts the nodes. */
    public void startNewNodes(List<NodeId> ids) throws IOException {
        for (NodeId id : ids) {
            RaftReplicaFactory.formatDisk(simulator.getHost(id).getDisk(), id);
            startNode(id);
        }
    }

    /** Stops a node permanently. */
    public void removeNode(NodeId id) {
        simulator.getHost(id).crash();
        nodeIds.remove(id);
    }

    public void startNodeIfStopped(NodeId id) {
        if (!simulator.getHost(id).isRunning() && nodeIds.contains(id)) {
            startNode(id);
        }
    }

    /** Hands leadership over and then exits, as on SIGTERM. The result completes once the node has exited. */
    public CompletableFuture<Void> stopNodeGracefully(NodeId id) {
        SimulatedHost host = simulator.getHost(id);
        Node node = nodes.get(id);
        return node != null && host.isRunning()
                ? node.prepareShutdown().thenRun(host::crash)
                : CompletableFuture.completedFuture(null);
    }

    public boolean isReady(NodeId id) {
        Node node = nodes.get(id);
        return node != null && simulator.getHost(id).isRunning() && node.isReady();
    }
}
