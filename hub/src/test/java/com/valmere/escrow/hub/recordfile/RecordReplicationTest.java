package com.valmere.escrow.hub.recordfile;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.hub.SimulatedHubs.Response;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedHost;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The record file travels with the shard's snapshots. */
class RecordReplicationTest {
    private static final String STALE_FEED = "/v1/feed?consistency=stale";
    private static final String BODY = "{'quantity':1,'reason':'count'}";
    private static final int ADJUSTMENT_COUNT = 3 * RecordList.PAGE_SIZE;

    private final SimulatedHubs hubs = SimulatedHubs.createWithSnapshotInterval(20);
    private final NodeId leader = hubs.awaitLeader(Skus.getShard("milk", SimulatedHubs.SHARD_COUNT));
    private final NodeId follower = NodeId.ofHub(leader.replica() % 3 + 1, leader.group());
    private final SimulatedHost host = hubs.simulator.getHost(follower);
    private JsonNode expectedEntries;

    @BeforeEach
    void addAdjustments() {
        hubs.importProduct("milk", 0);
        for (int i = 0; i < ADJUSTMENT_COUNT; i++) {
            hubs.adjustItem("milk", "key-" + i, BODY);
        }
        expectedEntries = hubs.get("/v1/feed").body().required("entries");
        assertThat(expectedEntries).hasSize(1 + ADJUSTMENT_COUNT);
    }

    @Test
    void wipedFollowerGetsEveryRecord() {
        host.crash();
        host.wipeDisk();
        hubs.startNode(follower);

        assertFollowerHasEveryRecord();
    }

    @Test
    void recordsSurviveAPowerLossOfTheWholeShard() {
        leader.getGroupMembers().forEach(node -> hubs.simulator.getHost(node).losePower());
        leader.getGroupMembers().forEach(hubs::startNode);

        assertFollowerHasEveryRecord();
    }

    @Test
    void damagedFileIsReplacedWithAPeers() throws IOException {
        String path = Replica.STATE_DIRECTORY + "/" + RecordFile.FILE_NAME;
        for (long offset = 0; offset < host.getDisk().getSizeBytes(path); offset += 100) {
            host.getDisk().flipBit(path, offset * Byte.SIZE);
        }

        assertThat(hubs.send(follower, "GET", STALE_FEED, "").body().get("entries"))
                .isEqualTo(expectedEntries);
        assertFollowerHasEveryRecord();
    }

    private void assertFollowerHasEveryRecord() {
        hubs.simulator.runFor(20_000);
        assertThat(hubs.adjustItem("milk", "key-0", BODY).headers()).containsKey("Idempotent-Replayed");
        hubs.simulator.getNetwork().isolate(node -> node.replica() == follower.replica());

        Response feed = hubs.send(follower, "GET", STALE_FEED, "");

        assertThat(feed.body().get("entries")).isEqualTo(expectedEntries);
    }
}
