package com.valmere.escrow.admin.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Timeouts;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostLayoutTest {
    private static final ChainSettings SETTINGS = new ChainSettings(8, 50, Timeouts.DEFAULT, null, null);

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 7, 24, 200})
    void noGroupSharesAHostAndNoNodesShareAPort(int hostCount) {
        List<String> hosts = IntStream.range(0, hostCount)
                .mapToObj(index -> "10.0.0." + index)
                .toList();
        Deployment deployment = new HostLayout(7_100, List.of()).placeChain(SETTINGS, hosts, hosts);
        for (NodePlacement node : deployment.nodes()) {
            assertThat(node.id().getGroupMembers())
                    .map(member -> deployment.getNode(member).advertisedHost())
                    .doesNotHaveDuplicates();
        }
        List<NodePlacement> addedNodes = new HostLayout(7_100, deployment.nodes()).placeStore(51, 1, hosts, 0);
        assertThat(Stream.concat(deployment.nodes().stream(), addedNodes.stream())
                        .flatMap(node -> Stream.of(
                                node.getUrl().getAuthority(),
                                node.getPeerAddress().toString())))
                .doesNotHaveDuplicates();
    }

    @Test
    void onlyALoopbackHostServesPlainHttp() {
        Deployment deployment =
                new HostLayout(7_100, List.of()).placeChain(SETTINGS, List.of("10.0.0.1"), List.of("127.0.0.1"));
        assertThat(deployment.getNode(NodeId.ofHub(1, 1)).getUrl()).hasToString("https://10.0.0.1:7100");
        assertThat(deployment.getNode(NodeId.ofStore(1, 1)).getUrl()).hasToString("http://127.0.0.1:7100");
    }
}
