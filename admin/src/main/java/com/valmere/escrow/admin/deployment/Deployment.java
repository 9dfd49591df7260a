package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.NodeId.Role;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The operator's description of a whole chain. {@link DeploymentDirectory} derives each node's files from it. */
public record Deployment(ChainSettings settings, List<NodePlacement> nodes) {
    public Deployment {
        nodes = List.copyOf(nodes);
        Set<NodeId> ids = new HashSet<>();
        for (NodePlacement node : nodes) {
            if (!ids.add(node.id())) {
                throw new IllegalArgumentException("nodes lists " + node.id() + " twice");
            }
            if (node.id().role() == Role.HUB && node.id().group() > settings.shardCount()) {
                throw new IllegalArgumentException(
                        "nodes lists " + node.id() + ", but shard_count is " + settings.shardCount());
            }
        }
        Stream.concat(
                        listHubNodes(settings.shardCount()).stream(),
                        nodes.stream().map(NodePlacement::id))
                .flatMap(id -> id.getGroupMembers().stream())
                .filter(id -> !ids.contains(id))
                .findFirst()
                .ifPresent(id -> {
                    throw new IllegalArgumentException("nodes lacks " + id);
                });
    }

    public NodePlacement getNode(NodeId id) {
        return nodes.stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the deployment has no node " + id));
    }

    /** Returns this deployment with {@code placement} for the node of the same id. */
    public Deployment withNode(NodePlacement placement) {
        return new Deployment(
                settings,
                nodes.stream()
                        .map(node -> node.id().equals(placement.id()) ? placement : node)
                        .toList());
    }

    public List<NodePlacement> getNodes(Role role) {
        return nodes.stream().filter(node -> node.id().role() == role).toList();
    }

    public Map<String, List<NodePlacement>> groupNodesByHost() {
        return nodes.stream().collect(Collectors.groupingBy(NodePlacement::advertisedHost));
    }

    /** Returns how many nodes of the role of {@code id} its host runs, or 0 if the deployment has no such node. */
    public long countNodesOnHost(NodeId id) {
        List<NodePlacement> roleNodes = getNodes(id.role());
        return roleNodes.stream()
                .filter(node -> node.id().equals(id))
                .flatMap(node -> roleNodes.stream()
                        .filter(other -> other.advertisedHost().equals(node.advertisedHost())))
                .count();
    }

    /** Returns the numbers of the stores, in ascending order. */
    public List<Integer> getStores() {
        return getNodes(Role.STORE).stream()
                .map(node -> node.id().group())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the nodes that {@code id} dials: all hub nodes for a hub node, else its store and its three gateways. */
    public static List<NodeId> listDialTargets(NodeId id, int shardCount) {
        List<NodeId> targets = new ArrayList<>();
        if (id.role() == Role.HUB) {
            targets.addAll(listHubNodes(shardCount));
        } else {
            targets.addAll(id.getGroupMembers());
            targets.addAll(
                    NodeId.ofHub(1, Keys.getHomeShard(id.group(), shardCount)).getGroupMembers());
        }
        targets.remove(id);
        return targets;
    }

    private static List<NodeId> listHubNodes(int shardCount) {
        return IntStream.rangeClosed(1, shardCount)
                .boxed()
                .flatMap(shard -> NodeId.ofHub(1, shard).getGroupMembers().stream())
                .toList();
    }
}
