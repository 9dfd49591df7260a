package com.valmere.escrow.hub.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.ReplyBatch;
import com.valmere.escrow.hub.wire.ReportBatch;
import com.valmere.escrow.hub.wire.RoutedReply;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One gateway, between stores and one node that stands for the leaders of all shards. All times are simulated. */
class GatewayTest {
    private static final int SHARD_COUNT = 4;
    private static final NodeId GATEWAY = NodeId.ofHub(1, 1);
    private static final NodeId LEADER = NodeId.ofHub(1, 2);

    /** Enough for two hops of the local network, and less than any batching delay. */
    private static final long TRANSIT_TIME_MS = 3;

    private final Simulator simulator = new Simulator(1, SHARD_COUNT);
    private final NodeContext leader = simulator.getHost(LEADER).start();
    private final NodeContext store = simulator.getHost(NodeId.ofStore(1, 1)).start();
    private final List<List<Integer>> shardsOfReportBatches = new ArrayList<>();
    private final List<List<Integer>> shardsOfStoreMessages = new ArrayList<>();

    private NodeId announcedLeader = LEADER;

    GatewayTest() {
        simulator.getNetwork().setConditions((NodeId _, NodeId _) -> LinkConditions.LOCAL);
        Gateway.start(simulator.getHost(GATEWAY).start(), _ -> announcedLeader, (_, _) -> {});
        leader.network()
                .subscribe(
                        Channel.SHARD_REPORT,
                        (_, payload) ->
                                shardsOfReportBatches.add(ReportBatch.parseFrom(payload).getReportsList().stream()
                                        .map(routed -> routed.getReport().getShard())
                                        .toList()));
        store.network()
                .subscribe(
                        Channel.SESSION,
                        (_, payload) ->
                                shardsOfStoreMessages.add(HubMessage.parseFrom(payload).getRepliesList().stream()
                                        .map(Reply::getShard)
                                        .toList()));
    }

    @Test
    void routineReportsOfOneIntervalShareABatch() {
        IntStream.rangeClosed(1, SHARD_COUNT).forEach(shard -> sendReports(createReport(shard)));
        simulator.runFor(ReportBatcher.INTERVAL_MS);

        assertThat(shardsOfReportBatches).containsExactly(List.of(1), List.of(2, 3, 4));
    }

    @Test
    void borrowsAndReleasesLeaveAtOnceInOrder() {
        sendReports(createReport(1));
        sendReports(createReport(1));
        sendReports(createReport(2).addBorrows(Borrow.getDefaultInstance()));
        sendReports(createReport(3).setIsUrgent(true));

        assertThat(shardsOfReportBatches).containsExactly(List.of(1), List.of(1, 2), List.of(3));
    }

    @Test
    void largeReportIsBulkTrafficOnlyIfItIsPartial() {
        KeySumsBuilder sums = new KeySumsBuilder();
        IntStream.range(0, 2_000).forEach(key -> sums.addSpent(key, 1));
        sendReports(createReport(1).setSums(sums.build()).setIsPartial(true));
        sendReports(createReport(2).setSums(sums.build()));

        assertThat(shardsOfReportBatches).containsExactly(List.of(2));
    }

    @Test
    void recentHedgesGoToANewLeaderOnce() {
        announcedLeader = NodeId.ofHub(2, 2);
        sendReports(createReport(1).setIsHedge(true));
        simulator.runFor(1_000);
        sendReports(createReport(2).setIsHedge(true), createReport(3).setIsUrgent(true));
        simulator.runFor(200);

        announcedLeader = LEADER;
        simulator.runFor(1_000);

        assertThat(shardsOfReportBatches).containsExactly(List.of(2));
    }

    @Test
    void answersToOneMessageShareOne() {
        sendReports(createReport(1), createReport(2), createReport(3));
        List.of(2, 3, 1).forEach(shard -> sendReply(shard, true));

        assertThat(shardsOfStoreMessages).containsExactly(List.of(2, 3, 1));
    }

    @Test
    void silentShardDelaysNoGrantAndOtherAnswersOnlyBriefly() {
        sendReports(createReport(1), createReport(2), createReport(3));
        sendReply(1, true);
        sendReply(4, false);
        assertThat(shardsOfStoreMessages).containsExactly(List.of(1, 4));

        sendReply(2, true);
        simulator.runFor(ReplyBatcher.MAX_DELAY_MS);
        assertThat(shardsOfStoreMessages).containsExactly(List.of(1, 4), List.of(2));
    }

    private static Report.Builder createReport(int shard) {
        return Report.newBuilder().setStore(1).setShard(shard).setFormatVersion(FormatVersion.CURRENT);
    }

    private void sendReports(Report.Builder... reports) {
        StoreMessage.Builder message = StoreMessage.newBuilder();
        List.of(reports).forEach(message::addReports);
        store.network().send(GATEWAY, Channel.SESSION, message.build().toByteString());
        simulator.runFor(TRANSIT_TIME_MS);
    }

    private void sendReply(int shard, boolean isDeferrable) {
        RoutedReply.Builder routed = RoutedReply.newBuilder()
                .setStore(1)
                .setReplica(1)
                .setIsDeferrable(isDeferrable)
                .setHubMessage(HubMessage.newBuilder()
                        .addReplies(Reply.newBuilder().setShard(shard))
                        .build()
                        .toByteString());
        leader.network()
                .send(
                        GATEWAY,
                        Channel.SHARD_REPLY,
                        ReplyBatch.newBuilder().addReplies(routed).build().toByteString());
        simulator.runFor(TRANSIT_TIME_MS);
    }
}
