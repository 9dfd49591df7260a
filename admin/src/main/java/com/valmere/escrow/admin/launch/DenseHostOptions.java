package com.valmere.escrow.admin.launch;

import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.node.JvmOptions;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The JVM options of a store node on a host whose store nodes far outnumber its cores. They disable the optimizing
 * compiler: all nodes compile at the same moments, after a start and after a cut, and no priority keeps so many threads
 * from delaying sales. They also spread the stores' leaders over their hosts. See journal/dense-hosts.md.
 */
final class DenseHostOptions {
    private static final int MAX_OPTIMIZED_NODES_PER_CORE = 2;

    private DenseHostOptions() {}

    /** Without the deployment's file, assumes that {@code node} is alone on its host. */
    static List<String> createJavaOptions(DeploymentDirectory directory, NodeId node, int coreCount) {
        if (!directory.exists()) {
            return List.of();
        }
        try {
            Deployment deployment = directory.readDeployment();
            if (deployment.countNodesOnHost(node) <= (long) MAX_OPTIMIZED_NODES_PER_CORE * coreCount) {
                return List.of();
            }
            List<String> options = new ArrayList<>(JvmOptions.DENSE_HOST_OPTIONS);
            options.add("-D" + JvmOptions.PREFERRED_LEADER_PROPERTY + "=" + selectLeader(deployment, node));
            return options;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a replica number. The stores that have the same three hosts take turns, and all those hosts know them. */
    private static int selectLeader(Deployment deployment, NodeId node) {
        Map<Integer, List<String>> hostsByStore = deployment.getNodes(NodeId.Role.STORE).stream()
                .sorted(Comparator.comparingInt(placement -> placement.id().replica()))
                .collect(Collectors.groupingBy(
                        placement -> placement.id().group(),
                        Collectors.mapping(NodePlacement::advertisedHost, Collectors.toList())));
        long earlierStoreCount = hostsByStore.entrySet().stream()
                .filter(store ->
                        store.getKey() < node.group() && store.getValue().equals(hostsByStore.get(node.group())))
                .count();
        return 1 + (int) (earlierStoreCount % NodeId.REPLICA_COUNT);
    }
}
