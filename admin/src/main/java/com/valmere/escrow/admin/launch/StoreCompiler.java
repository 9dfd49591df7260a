package com.valmere.escrow.admin.launch;

import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.node.JvmOptions;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Disables the optimizing compiler on a host whose store nodes far outnumber its cores. All of them compile at the same
 * moments, after a start and after a cut, and no priority keeps so many threads from delaying sales. See
 * journal/dense-hosts.md.
 */
final class StoreCompiler {
    private static final int MAX_OPTIMIZED_NODES_PER_CORE = 2;

    private StoreCompiler() {}

    /** Without the deployment's file, assumes that {@code node} is alone on its host. */
    static List<String> createJavaOptions(DeploymentDirectory directory, NodeId node, int coreCount) {
        try {
            long nodeCount = directory.exists() ? directory.readDeployment().countNodesOnHost(node) : 1;
            return nodeCount > (long) MAX_OPTIMIZED_NODES_PER_CORE * coreCount
                    ? JvmOptions.DENSE_HOST_OPTIONS
                    : List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
