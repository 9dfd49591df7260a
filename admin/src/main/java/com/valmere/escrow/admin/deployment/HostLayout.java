package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Assigns nodes to hosts, and gives each the next two ports of its host: one for HTTP and one for its peers. */
public final class HostLayout {
    private static final int MAX_PORT = 65_535;

    private final Map<String, Integer> nextPortsByHost = new HashMap<>();
    private final int basePort;

    /** New nodes get ports from {@code basePort} up, and above those of the {@code existingNodes} on their host. */
    public HostLayout(int basePort, List<NodePlacement> existingNodes) {
        this.basePort = basePort;
        for (NodePlacement node : existingNodes) {
            int lastPort = Math.max(
                    node.httpListenAddress().port(), node.peerListenAddress().port());
            nextPortsByHost.merge(node.advertisedHost(), Math.max(basePort, lastPort + 1), Math::max);
        }
    }

    /** Returns a layout for further nodes beside {@code existingNodes}, from the lowest port that those use. */
    public static HostLayout ofExistingNodes(List<NodePlacement> existingNodes) {
        return new HostLayout(
                existingNodes.stream()
                        .mapToInt(node -> node.httpListenAddress().port())
                        .min()
                        .orElseThrow(),
                existingNodes);
    }

    /** Returns whether {@code host} is a name that reaches only the machine which uses it. */
    public static boolean isLoopbackHost(String host) {
        return host.matches("localhost|127(\\.\\d+){3}|::1");
    }

    /**
     * Gives each hub a third of {@code hubHosts}, in order, and each store the next three of {@code storeHosts},
     * cyclically. With three hosts or more in a list, no two nodes of a Raft group share one.
     */
    public Deployment placeChain(ChainSettings settings, List<String> hubHosts, List<String> storeHosts) {
        List<NodePlacement> nodes = new ArrayList<>();
        for (int hub = 1; hub <= NodeId.REPLICA_COUNT; hub++) {
            int firstIndex = (hub - 1) * hubHosts.size() / NodeId.REPLICA_COUNT;
            int hostCount = Math.max(1, hub * hubHosts.size() / NodeId.REPLICA_COUNT - firstIndex);
            for (int shard = 1; shard <= settings.shardCount(); shard++) {
                nodes.add(placeNode(NodeId.ofHub(hub, shard), hub, hubHosts.get(firstIndex + (shard - 1) % hostCount)));
            }
        }
        for (int store = 1; store <= settings.initialStoreCount(); store++) {
            int firstIndex = (store - 1) * NodeId.REPLICA_COUNT;
            nodes.addAll(placeStore(store, Regions.getDefaultRegion(store), storeHosts, firstIndex));
        }
        return new Deployment(settings, nodes);
    }

    /** Puts the store's nodes on the three {@code hosts} from {@code firstIndex}, cyclically. */
    public List<NodePlacement> placeStore(int store, int region, List<String> hosts, int firstIndex) {
        return NodeId.ofStore(store, 1).getGroupMembers().stream()
                .map(node -> placeNode(node, region, hosts.get((firstIndex + node.replica() - 1) % hosts.size())))
                .toList();
    }

    public NodePlacement placeNode(NodeId node, int region, String host) {
        int httpPort = nextPortsByHost.getOrDefault(host, basePort);
        int peerPort = httpPort + 1;
        if (peerPort > MAX_PORT) {
            throw new CommandException(node + " needs port " + peerPort + " of " + host + ", above " + MAX_PORT
                    + ". Use a lower --base-port, or more hosts.");
        }
        nextPortsByHost.put(host, peerPort + 1);
        String listenHost = getListenHost(host);
        return new NodePlacement(
                node,
                region,
                host,
                new Address(listenHost, peerPort),
                new Address(listenHost, httpPort),
                "data/" + node,
                Map.of());
    }

    /** A machine may resolve its own name to loopback, or be behind address translation, so it listens everywhere. */
    private static String getListenHost(String host) {
        if (isLoopbackHost(host)) {
            return host;
        }
        return host.contains(":") ? "::" : "0.0.0.0";
    }
}
