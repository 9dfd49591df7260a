package com.valmere.escrow.admin.audit;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.hub.audit.HubAudit;
import com.valmere.escrow.protocol.SliceDigest;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Compares the slices and stock records at every store node with each hub's record of them. The two are comparable only at the same
 * position and directive, so a node may take several attempts, and one that keeps selling is skipped.
 */
final class SliceComparison {
    private static final int MAX_CONCURRENT_REQUESTS = 64;
    private static final String STOPPED = "did not answer";
    private static final String UNSETTLED = "selling, cut off or catching up";

    private record NodeDigests(NodePlacement node, Optional<List<SliceDigest>> digests) {}

    private final DeploymentClient deployment;
    /** The nodes that have not been compared yet. */
    private final Map<NodePlacement, String> skipReasonByNode = new LinkedHashMap<>();

    SliceComparison(DeploymentClient deployment) {
        this.deployment = deployment;
        listStoreNodes().forEach(node -> skipReasonByNode.put(node, UNSETTLED));
    }

    /** Compares the nodes that earlier attempts could not, and returns the differences. */
    List<String> compareStores(List<HubAudit> hubAudits) {
        Map<Integer, Map<Integer, List<SliceDigest>>> digestsByHubAndStore = new LinkedHashMap<>();
        hubAudits.forEach(audit -> digestsByHubAndStore.put(
                audit.hub(), audit.slices().stream().collect(Collectors.groupingBy(SliceDigest::store))));
        List<String> differences = new ArrayList<>();
        for (NodeDigests fetched : fetchDigests()) {
            NodeId id = fetched.node().id();
            boolean isCompared = fetched.digests().isPresent();
            for (SliceDigest actual : fetched.digests().orElse(List.of())) {
                boolean isShardCompared = false;
                for (Map.Entry<Integer, Map<Integer, List<SliceDigest>>> hub : digestsByHubAndStore.entrySet()) {
                    for (SliceDigest expected : hub.getValue().getOrDefault(id.group(), List.of())) {
                        isShardCompared |= expected.isComparableWith(actual);
                        if (expected.isComparableWith(actual) && expected.digest() != actual.digest()) {
                            differences.add(
                                    "%s: at position %d its slices or stock records differ from the record of %s"
                                            .formatted(
                                                    id, actual.position(), NodeId.ofHub(hub.getKey(), actual.shard())));
                        }
                    }
                }
                isCompared &= isShardCompared;
            }
            if (isCompared) {
                skipReasonByNode.remove(fetched.node());
            } else {
                skipReasonByNode.put(fetched.node(), fetched.digests().isPresent() ? UNSETTLED : STOPPED);
            }
        }
        return differences;
    }

    boolean hasUnsettledNodes() {
        return skipReasonByNode.containsValue(UNSETTLED);
    }

    int getComparedStoreCount() {
        return (int) listStoreNodes().stream()
                .filter(node -> !skipReasonByNode.containsKey(node))
                .map(node -> node.id().group())
                .distinct()
                .count();
    }

    List<String> describeSkippedNodes() {
        return skipReasonByNode.entrySet().stream()
                .map(entry -> entry.getKey().id() + ": " + entry.getValue())
                .toList();
    }

    private List<NodePlacement> listStoreNodes() {
        return deployment.getDeployment().getNodes(NodeId.Role.STORE);
    }

    private List<NodeDigests> fetchDigests() {
        return skipReasonByNode.keySet().stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_REQUESTS, node -> new NodeDigests(node, fetchDigests(node))))
                .toList();
    }

    private Optional<List<SliceDigest>> fetchDigests(NodePlacement node) {
        return deployment
                .probeNode(node, "/v1/slice-digests")
                .map(response -> List.of(
                        Json.MAPPER.treeToValue(response.parseJson().required("slice_digests"), SliceDigest[].class)));
    }
}
