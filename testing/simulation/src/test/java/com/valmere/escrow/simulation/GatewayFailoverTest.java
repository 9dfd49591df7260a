package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.wire.RpcEnvelope;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Which gateway store 1 uses while its home gateway still answers, but is faulty. */
class GatewayFailoverTest extends ChainFixture {
    private static final NodeId HOME_GATEWAY = NodeId.ofHub(1, Keys.getHomeShard(1, SHARD_COUNT));

    /** The successive recipients of the store's archive messages. */
    private final List<NodeId> gateways = new ArrayList<>(List.of(HOME_GATEWAY));

    @BeforeEach
    void recordGateways() {
        simulator.getNetwork().addFilter((sender, recipient, channel, payload) -> {
            if (isStore(sender, 1)
                    && channel == Channel.ARCHIVE
                    && !recipient.equals(gateways.getLast())
                    && assertDoesNotThrow(() -> RpcEnvelope.parseFrom(payload)).hasRequest()) {
                gateways.add(recipient);
            }
            return true;
        });
    }

    @Test
    void salesReachTheOtherHubsWhileTheGatewaysArchiveHangs() {
        SimulatedHost host = simulator.getHost(HOME_GATEWAY);
        // The archive writes in background tasks, and the event loop continues.
        host.setMaxBackgroundDelayMs(Duration.ofDays(1).toMillis());

        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);

        for (NodeId hub : HOME_GATEWAY.getPeers()) {
            Request read = Request.ofGet(List.of(hub), "/v1/stores/1/operations/t/" + lastSequence);
            assertThat(client.awaitAnswer(read).status()).isEqualTo(200);
        }
    }

    @Test
    void leavesAnOftenPausedGatewayAndReturnsAfterItsRecovery() {
        JsonNode expectedEpoch = callHub("GET", "/v1/stores/1", null).required("epoch");
        EventLoop.Timer pauses = simulator.getHost(HOME_GATEWAY).pauseRepeatedly(800, 900);

        sellFor(10_000);
        assertThat(gateways).hasSize(2);

        pauses.cancel();
        sellFor(40_000);
        assertThat(gateways).hasSize(3).endsWith(HOME_GATEWAY);
        assertThat(callHub("GET", "/v1/stores/1", null).required("epoch")).isEqualTo(expectedEpoch);
    }

    @Test
    void keepsTheGatewayWhenTheStoresOwnLinkIsSlow() {
        LinkConditions slowLink = LinkConditions.LOCAL.withRoundTripMs(300);
        simulator
                .getNetwork()
                .setConditions((sender, recipient) -> sender.role() == recipient.role()
                        ? SimulatedCluster.getDefaultConditions(sender, recipient)
                        : slowLink);

        sellFor(30_000);

        assertThat(gateways).containsExactly(HOME_GATEWAY);
    }

    @Test
    void aBorrowIsHedgedAlthoughLostReportsHaveFilledTheWindow() {
        String code = issueCard(2, 100);
        simulator.getNetwork().cutOneWay((sender, recipient) -> isStore(sender, 1) && recipient.equals(HOME_GATEWAY));
        // Each delivery is reported at once.
        for (int i = 0; i < 6; i++) {
            postOperation(1, "/v1/deliveries", Map.of("lines", createLines(1)));
            simulator.runFor(10);
        }
        long startTimeMs = simulator.getTimeMs();

        assertThat(payByCard(1, code, 100)).isEqualTo(201);
        assertThat(simulator.getTimeMs() - startTimeMs).isLessThan(600);
    }

    private void sellFor(long durationMs) {
        for (long endTimeMs = simulator.getTimeMs() + durationMs; simulator.getTimeMs() < endTimeMs; ) {
            sellItems(1, 1);
            simulator.runFor(500);
        }
    }
}
