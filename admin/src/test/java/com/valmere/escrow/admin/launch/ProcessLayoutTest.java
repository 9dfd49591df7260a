package com.valmere.escrow.admin.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.runtime.NodeId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProcessLayoutTest {
    @Test
    void moreThanEightNodesOfAHubShareAProcessByDefault() {
        assertThat(ProcessLayout.groupNodes(placeShards(1, "a", 8), null)).hasSize(8);
        assertThat(ProcessLayout.groupNodes(placeShards(1, "a", 9), null)).containsExactly(placeShards(1, "a", 9));
        assertThat(ProcessLayout.groupNodes(placeShards(1, "a", 9), "separate")).hasSize(9);
    }

    @Test
    void aProcessHasOneHostAndOneHubAndNoStore() {
        List<List<NodePlacement>> expectedGroups = List.of(
                placeShards(1, "a", 2),
                placeShards(2, "a", 2),
                List.of(placeNode(NodeId.ofHub(2, 3), "b")),
                List.of(placeNode(NodeId.ofStore(1, 1), "a")),
                List.of(placeNode(NodeId.ofStore(2, 1), "a")));
        List<NodePlacement> repeatedNodes = Stream.concat(
                        expectedGroups.stream().flatMap(List::stream), placeShards(1, "a", 1).stream())
                .toList();

        assertThat(ProcessLayout.groupNodes(repeatedNodes, "shared")).isEqualTo(expectedGroups);
    }

    @Test
    void anUnknownSettingIsRefused() {
        assertThatThrownBy(() -> ProcessLayout.groupNodes(List.of(), "one"))
                .hasMessage("ESCROW_HUB_PROCESSES must be shared or separate, got: one");
    }

    private static List<NodePlacement> placeShards(int hub, String host, int shardCount) {
        return IntStream.rangeClosed(1, shardCount)
                .mapToObj(shard -> placeNode(NodeId.ofHub(hub, shard), host))
                .toList();
    }

    private static NodePlacement placeNode(NodeId node, String host) {
        return NodePlacement.ofHost(node, 1, host, 1, 2);
    }
}
