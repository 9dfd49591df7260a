package com.valmere.escrow.cli;

import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.localcluster.proxy.LinkEnd;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select links. Exactly one of them is given. */
final class LinkTarget {
    @Option(names = "--stores", paramLabel = "LIST", description = "The wide-area links of stores, such as 1,4-9.")
    private Converters.@Nullable StoreList storeList;

    @Option(
            names = "--hub",
            paramLabel = "H",
            converter = Converters.HubNumber.class,
            description = "The links of a hub, to stores and to the other hubs.")
    private @Nullable Integer hub;

    @Option(
            names = "--region",
            paramLabel = "R",
            converter = Converters.HubNumber.class,
            description = "Hub R and its stores, which a cut leaves connected to each other.")
    private @Nullable Integer region;

    @Option(
            names = "--node",
            paramLabel = "NODE_ID",
            description = "The links of a store node inside its store. Needs 'cluster up --store-proxies'.")
    private @Nullable NodeId node;

    @Option(names = "--all", description = "Every store and hub.")
    boolean isAll;

    boolean isRegion() {
        return region != null;
    }

    /** Fails on a store or a node that the cluster does not have. */
    Set<LinkEnd> listEnds(DirectoryOption directory) throws IOException {
        if (hub != null) {
            return Set.of(LinkEnd.ofHub(hub));
        }
        if (node != null) {
            directory.requireNodes(List.of(node));
            if (node.role() != NodeId.Role.STORE
                    || !directory.openCluster().getNetwork().hasStoreProxies()) {
                throw new InvalidArgumentException(
                        "--node needs a store node, and a cluster started with --store-proxies.");
            }
            return Set.of(LinkEnd.ofNode(node));
        }
        if (storeList != null) {
            directory.requireStores(storeList.stores());
            return storeList.stores().stream().map(LinkEnd::ofStore).collect(Collectors.toSet());
        }
        return directory.readDeployment().nodes().stream()
                .filter(placement -> region == null || placement.region() == region)
                .map(NodePlacement::id)
                .map(LinkEnd::ofSite)
                .collect(Collectors.toSet());
    }
}
