package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Which node of store 1 leads when some or all of its nodes cannot reach the hubs. */
class UplinkTest extends ChainFixture {
    /** Only a leader sends reports. */
    private final SequencedSet<NodeId> leaders = new LinkedHashSet<>();

    private NodeId firstLeader;

    @BeforeEach
    void recordLeaders() {
        simulator.getNetwork().addFilter((sender, _, channel, _) -> {
            if (isStore(sender, 1) && channel == Channel.SESSION) {
                leaders.add(sender);
            }
            return true;
        });
        simulator.runFor(1_000);
        firstLeader = leaders.getFirst();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theOnlyFollowerWithAnUplinkLeadsBeforeTheLeaseLapses(int followerIndex) {
        NodeId follower = NodeId.ofStore(1, (firstLeader.replica() + followerIndex) % NodeId.REPLICA_COUNT + 1);
        JsonNode expectedEpoch = readProgress().required("epoch");

        cutUplinks(node -> !node.equals(follower));
        simulator.runFor(30_000);

        assertThat(leaders).containsExactly(firstLeader, follower);
        assertThat(readProgress().required("epoch")).isEqualTo(expectedEpoch);
        assertConnected();
    }

    @Test
    void aPartitionedStoreUsesTheFirstUplinkThatReturns() {
        SimulatedNetwork.Cut storeCut = cutUplinks(_ -> true);
        simulator.runFor(20_000);
        cutUplinks(firstLeader::equals);

        storeCut.heal();
        simulator.runFor(30_000);

        assertThat(leaders).hasSize(2);
        assertConnected();
    }

    @Test
    void aFollowerTriesOneGatewayAtATimeInALongCut() {
        Set<NodeId> gateways = new HashSet<>();
        simulator.getNetwork().addFilter((sender, recipient, _, _) -> {
            if (sender.equals(firstLeader.getPeers().getFirst()) && isHub(recipient)) {
                gateways.add(recipient);
            }
            return true;
        });
        cutUplinks(_ -> true);
        simulator.runFor(30_000);
        Set<NodeId> allGateways = new HashSet<>();

        for (int second = 0; second < 30; second++) {
            gateways.clear();
            simulator.runFor(1_000);
            assertThat(gateways).hasSizeLessThanOrEqualTo(1);
            allGateways.addAll(gateways);
        }

        assertThat(allGateways).hasSize(3);
    }

    @Test
    void aLeaderThatReachesOnlyAnIsolatedHubHandsOver() {
        Predicate<NodeId> isIsolated = node -> node.equals(firstLeader) || (isHub(node) && node.replica() == 3);
        simulator
                .getNetwork()
                .cutOneWay((sender, recipient) ->
                        isIsolated.test(sender) != isIsolated.test(recipient) && (isHub(sender) || isHub(recipient)));

        simulator.runFor(30_000);

        assertThat(leaders).hasSize(2);
        assertConnected();
    }

    @Test
    void cutsOfTheWholeStoreCauseNoHandover() {
        for (int cutMs = 300; cutMs < 12_000; cutMs += 370) {
            for (int healMs : List.of(100, 700, 4_000)) {
                SimulatedNetwork.Cut cut = cutUplinks(_ -> true);
                simulator.runFor(cutMs);
                cut.heal();
                simulator.runFor(healMs);
            }
        }

        assertThat(leaders).containsExactly(firstLeader);
    }

    @Test
    void followersConnectToTheGatewayBeforeTheyLead() {
        Set<NodeId> senders = new HashSet<>();
        simulator.getNetwork().addFilter((sender, recipient, _, _) -> {
            if (isStore(sender, 1) && isHub(recipient)) {
                senders.add(sender);
            }
            return true;
        });

        simulator.runFor(60_000);

        assertThat(senders).containsExactlyInAnyOrderElementsOf(firstLeader.getGroupMembers());
        assertThat(leaders).containsExactly(firstLeader);
    }

    private SimulatedNetwork.Cut cutUplinks(Predicate<NodeId> isSelected) {
        Predicate<NodeId> isCut = isSelected.and(node -> isStore(node, 1));
        return simulator
                .getNetwork()
                .cutOneWay((sender, recipient) ->
                        (isCut.test(sender) && isHub(recipient)) || (isHub(sender) && isCut.test(recipient)));
    }

    private static boolean isHub(NodeId node) {
        return node.role() == NodeId.Role.HUB;
    }

    private void assertConnected() {
        assertThat(readProgress().required("mode").asString()).isEqualTo("connected");
    }

    private JsonNode readProgress() {
        return callHub("GET", "/v1/stores/1", null);
    }
}
