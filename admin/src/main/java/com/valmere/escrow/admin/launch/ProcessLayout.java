package com.valmere.escrow.admin.launch;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.runtime.NodeId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which of the nodes that start together share a process. journal/shared-hub-process.md has the measurements. */
final class ProcessLayout {
    static final String VARIABLE = "ESCROW_HUB_PROCESSES";

    /**
     * Up to this many, a hub's nodes get a process each, so that a halt, a pause or a restart affects one shard. Sharing
     * saves memory and compilation at any count, so choose it where a host is short of either.
     */
    private static final int MAX_SEPARATE_NODE_COUNT = 8;

    /** A process never holds two replicas of one group, or a store's node. */
    private record SharingKey(
            String host, int hub, @Nullable NodeId storeNode) {
        static SharingKey of(NodePlacement node) {
            NodeId id = node.id();
            return new SharingKey(node.advertisedHost(), id.replica(), id.role() == NodeId.Role.STORE ? id : null);
        }
    }

    private ProcessLayout() {}

    /**
     * Returns the nodes of each process.
     *
     * @param setting the value of {@link #VARIABLE}
     */
    static List<List<NodePlacement>> groupNodes(List<NodePlacement> nodes, @Nullable String setting) {
        int maxSeparateNodeCount = switch (setting == null ? "" : setting) {
            case "" -> MAX_SEPARATE_NODE_COUNT;
            case "shared" -> 1;
            case "separate" -> Integer.MAX_VALUE;
            default -> throw new CommandException(VARIABLE + " must be shared or separate, got: " + setting);
        };
        return nodes.stream()
                .distinct()
                .collect(Collectors.groupingBy(SharingKey::of, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(group -> group.size() > maxSeparateNodeCount
                        ? Stream.of(group)
                        : group.stream().map(List::of))
                .toList();
    }
}
