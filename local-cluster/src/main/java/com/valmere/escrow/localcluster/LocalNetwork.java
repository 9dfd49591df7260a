package com.valmere.escrow.localcluster;

import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.localcluster.proxy.LinkEnd;
import com.valmere.escrow.localcluster.proxy.ProxyConfig;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.NodeId.Role;
import com.valmere.escrow.transport.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The ports and the simulated wide-area network of a local cluster.
 *
 * <p>From {@code basePort} up come the proxy's control port, a block of ports for each hub node, and a block for each
 * store node. A block holds the node's HTTP port, its peer port, and three ports of the proxy. The proxy has one port
 * for each pair of a dialing end and a target node, which is how it knows the link of a TLS connection.
 *
 * @param wanRttMs the round trip between a store and a hub
 * @param hubRttMs the round trip between two hubs
 * @param hasStoreProxies whether the links between a store's own nodes pass through the proxy too
 */
public record LocalNetwork(int basePort, double wanRttMs, double hubRttMs, boolean hasStoreProxies) {
    private static final int HTTP_OFFSET = 0;
    private static final int PEER_OFFSET = 1;

    private static final int FIRST_ROUTE_OFFSET = 2;

    private static final int BLOCK_SIZE = FIRST_ROUTE_OFFSET + NodeId.REPLICA_COUNT;

    /** Returns a network without delay. */
    public static LocalNetwork ofBasePort(int basePort) {
        return new LocalNetwork(basePort, 0, 0, false);
    }

    /** Returns the number of ports, from the base port, that the stores 1 to {@code storeCount} and the hubs use. */
    public static int countPorts(int storeCount, int shardCount) {
        return 1 + (shardCount + storeCount) * NodeId.REPLICA_COUNT * BLOCK_SIZE;
    }

    int getControlPort() {
        return basePort;
    }

    NodePlacement placeNode(NodeId node, int region, int shardCount) {
        Map<NodeId, Address> proxyAddresses = new HashMap<>();
        for (NodeId target : Deployment.listDialTargets(node, shardCount)) {
            if (isWideArea(node, target) || (hasStoreProxies && node.role() == Role.STORE)) {
                proxyAddresses.put(target, Address.ofLoopback(getRoutePort(node, target, shardCount)));
            }
        }
        int firstPort = getFirstPort(node, shardCount);
        return NodePlacement.ofHost(
                        node, region, Address.LOOPBACK_HOST, firstPort + PEER_OFFSET, firstPort + HTTP_OFFSET)
                .withDialOverrides(proxyAddresses);
    }

    /** Returns {@code node} on the loopback address {@code host}, with the same ports. */
    static NodePlacement relocateNode(NodePlacement node, String host) {
        return new NodePlacement(
                node.id(),
                node.region(),
                host,
                new Address(host, node.peerListenAddress().port()),
                new Address(host, node.httpListenAddress().port()),
                "data/" + node.id() + (host.equals(Address.LOOPBACK_HOST) ? "" : "@" + host),
                node.dialOverrides());
    }

    List<ProxyConfig.Route> listRoutes(Deployment deployment) {
        Map<NodeId, String> movedHosts = deployment.getNodes(Role.HUB).stream()
                .filter(node -> !node.advertisedHost().equals(Address.LOOPBACK_HOST))
                .collect(Collectors.toMap(NodePlacement::id, NodePlacement::advertisedHost));
        int shardCount = deployment.settings().shardCount();
        return deployment.nodes().stream()
                .flatMap(node -> node.dialOverrides().keySet().stream()
                        .map(target -> createRoute(node.id(), target, movedHosts.get(target), shardCount)))
                .distinct()
                .toList();
    }

    private ProxyConfig.Route createRoute(NodeId dialer, NodeId target, @Nullable String targetHost, int shardCount) {
        int listenPort = getRoutePort(dialer, target, shardCount);
        int targetPort = getFirstPort(target, shardCount) + PEER_OFFSET;
        if (!isWideArea(dialer, target)) {
            return new ProxyConfig.Route(listenPort, LinkEnd.ofNode(dialer), LinkEnd.ofNode(target), targetPort, 0);
        }
        double rttMs = dialer.role() == Role.HUB ? hubRttMs : wanRttMs;
        return new ProxyConfig.Route(
                listenPort, LinkEnd.ofSite(dialer), LinkEnd.ofSite(target), targetPort, rttMs, targetHost);
    }

    private int getRoutePort(NodeId dialer, NodeId target, int shardCount) {
        if (dialer.role() == target.role()) {
            return getFirstPort(target, shardCount) + FIRST_ROUTE_OFFSET + dialer.replica() - 1;
        }
        // No node dials itself, so store node H has a spare port, for its store's route to hub H.
        NodeId portOwner = NodeId.ofStore(dialer.group(), target.replica());
        return getRoutePort(portOwner, portOwner, shardCount);
    }

    private int getFirstPort(NodeId node, int shardCount) {
        int groupIndex = node.group() - 1 + (node.role() == Role.STORE ? shardCount : 0);
        return basePort + 1 + (groupIndex * NodeId.REPLICA_COUNT + node.replica() - 1) * BLOCK_SIZE;
    }

    private static boolean isWideArea(NodeId first, NodeId second) {
        return !LinkEnd.ofSite(first).equals(LinkEnd.ofSite(second));
    }
}
