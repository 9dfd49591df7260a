package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Store 1 repeatedly loses its leader on a slow link, on which a restarted node needs a handshake with each hub node. */
class ElectionLeaseTest extends ChainFixture {
    private static final int ELECTION_COUNT = 10;

    /** TCP, TLS and the transport's greeting. */
    private static final int HANDSHAKE_ROUND_TRIP_COUNT = 3;

    private final Map<NodeId, Map<NodeId, Long>> dialTimesMsByRestartedNode = new HashMap<>();
    private NodeId leader;

    @ParameterizedTest
    @ValueSource(ints = {600, 800, 1_000})
    void anElectionRefusesNoSignup(int roundTripMs) {
        setHubRoundTrip(node -> isStore(node, 1), roundTripMs);
        simulator.getNetwork().addFilter((sender, recipient, channel, _) -> {
            if (isStore(sender, 1) && channel == Channel.SESSION) {
                leader = sender;
            }
            return sender.role() == recipient.role() || isConnected(sender, recipient, roundTripMs);
        });
        simulator.runFor(5_000);
        List<ApiClient.Answer> answers = new ArrayList<>();

        for (int election = 0; election < ELECTION_COUNT; election++) {
            NodeId lostLeader = leader;
            simulator.getHost(lostLeader).crash();
            for (int signup = 0; signup < 30; signup++) {
                String account = Integer.toString(100_000 + lastSequence);
                client.send(createWrite(1, "/v1/accounts", Map.of("account", account)), answers::add);
                simulator.runFor(100);
            }
            dialTimesMsByRestartedNode.put(lostLeader, new HashMap<>());
            cluster.startNode(lostLeader);
            simulator.runFor(5_000 + 50L * election);
        }

        assertThat(answers).hasSizeGreaterThanOrEqualTo(30 * ELECTION_COUNT);
        assertThat(answers).filteredOn(answer -> answer.status() != 201).isEmpty();
    }

    private boolean isConnected(NodeId sender, NodeId recipient, int roundTripMs) {
        Map<NodeId, Long> dialTimesMs = dialTimesMsByRestartedNode.get(sender);
        return dialTimesMs == null
                || simulator.getTimeMs() - dialTimesMs.computeIfAbsent(recipient, _ -> simulator.getTimeMs())
                        >= (long) HANDSHAKE_ROUND_TRIP_COUNT * roundTripMs;
    }
}
