package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionExpiryTest extends ChainFixture {
    /** Store 1 begins a new epoch, whose probes arrive and whose complete reports are lost. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void expiresASessionWhoseStoreOnlyProbesInALaterEpoch(boolean isRecallSentInOldEpoch) {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        simulator.runFor(2_500);
        if (isRecallSentInOldEpoch) {
            requestWholeStock();
        }
        simulator.runFor(1_000);
        simulator
                .getNetwork()
                .addFilter((sender, _, channel, payload) ->
                        !isStore(sender, 1) || channel != Channel.SESSION || isPartial(payload));
        cut.heal();
        simulator.runFor(2_000);
        if (!isRecallSentInOldEpoch) {
            requestWholeStock();
        }
        simulator.runFor(10_000);

        assertThat(callHub("GET", "/v1/stores/1", null).get("mode").asString()).isEqualTo("partitioned");
    }

    private void requestWholeStock() {
        client.await(ApiClient.Request.ofWrite(
                NodeId.ofStore(2, 1).getGroupMembers(),
                "POST",
                "/v1/prefetch",
                Map.of("lines", List.of(Map.of("sku", "apple", "quantity", 9_000)))));
    }

    private static boolean isPartial(ByteString payload) {
        try {
            return StoreMessage.parseFrom(payload).getReportsList().stream().allMatch(Report::getIsPartial);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
    }
}
