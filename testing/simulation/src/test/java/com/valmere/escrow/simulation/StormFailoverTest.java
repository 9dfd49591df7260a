package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.store.link.ReportSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Store 1 reconnects with a backlog that it has to stage, while leaders die. Virtual time charges no CPU, so what remains
 * is the fixed cost of a storm, which {@code -Dstorm.printsTimes} prints.
 */
class StormFailoverTest extends ChainFixture {
    private static final int BACKLOG_SALE_COUNT = ReportSettings.DEFAULT.maxUnstagedEventCount() + 100;

    private NodeId storeLeader;
    private NodeId shardLeader;

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void connectedStoresKeepTheirLeases(boolean killsShardLeader, boolean killsStoreLeader) {
        recordLeaders();
        List<JsonNode> expectedEpochs = readEpochsOfOtherStores();
        SimulatedNetwork.Cut cut = simulator
                .getNetwork()
                .cutOneWay((sender, recipient) ->
                        sender.role() != recipient.role() && (isStore(sender, 1) || isStore(recipient, 1)));
        simulator.runFor(SETTLE_TIME_MS);
        for (int i = 0; i < BACKLOG_SALE_COUNT; i++) {
            postOperation(1, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "earn_points", 1));
        }

        long healTimeMs = simulator.getTimeMs();
        cut.heal();
        waitForStagedReport();
        long killTimeMs = simulator.getTimeMs();
        if (killsShardLeader) {
            simulator.getHost(shardLeader).crash();
        }
        if (killsStoreLeader) {
            simulator.getHost(storeLeader).crash();
        }
        while (!readStore(1).required("mode").asString().equals("connected")) {
            assertThat(simulator.getTimeMs() - healTimeMs).isLessThan(5_000);
        }
        if (Boolean.getBoolean("storm.printsTimes")) {
            System.out.printf(
                    "killsShardLeader=%b killsStoreLeader=%b: first part after %d ms, connected %d ms later%n",
                    killsShardLeader, killsStoreLeader, killTimeMs - healTimeMs, simulator.getTimeMs() - killTimeMs);
        }

        simulator.runFor(SETTLE_TIME_MS);
        assertThat(readEpochsOfOtherStores()).isEqualTo(expectedEpochs);
        assertThat(callHub("GET", "/v1/accounts/" + ACCOUNT, null)
                        .required("balance")
                        .asInt())
                .isEqualTo(1_000 + BACKLOG_SALE_COUNT);
    }

    private void recordLeaders() {
        simulator.getNetwork().addFilter((sender, _, channel, _) -> {
            if (channel == Channel.SESSION && isStore(sender, 1)) {
                storeLeader = sender;
            } else if (channel == Channel.SHARD_LEADER
                    && sender.group() == Keys.getShard(Keys.ofAccount(ACCOUNT), SHARD_COUNT)) {
                shardLeader = sender;
            }
            return true;
        });
        simulator.runFor(1_000);
    }

    private void waitForStagedReport() {
        CompletableFuture<Boolean> staged = new CompletableFuture<>();
        simulator.getNetwork().addFilter((sender, _, channel, payload) -> {
            if (channel == Channel.SESSION && isStore(sender, 1) && hasSums(payload)) {
                staged.complete(true);
            }
            return true;
        });
        simulator.await(staged);
    }

    private static boolean hasSums(ByteString storeMessage) {
        try {
            return StoreMessage.parseFrom(storeMessage).getReportsList().stream()
                    .anyMatch(report -> report.getSums().getKeyCount() > 0);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    private List<JsonNode> readEpochsOfOtherStores() {
        return List.of(readStore(2).required("epoch"), readStore(3).required("epoch"));
    }

    private JsonNode readStore(int store) {
        // A node of the other shard, which is never killed.
        NodeId node = NodeId.ofHub(1, shardLeader.group() % SHARD_COUNT + 1);
        return client.await(Request.ofGet(List.of(node), "/v1/stores/" + store));
    }
}
