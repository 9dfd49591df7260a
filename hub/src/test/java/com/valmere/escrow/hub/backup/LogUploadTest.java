package com.valmere.escrow.hub.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every acknowledged command survives the loss of all hubs, whatever the repository and the leaders did before. */
class LogUploadTest extends BackupFixture {
    @Test
    void aRestoreReplaysTheWholeLogAndCanBeRepeated() throws IOException {
        startHubs(new SimulatedHubs(1, 1));
        adjustItem(5);

        assertRestoreKeepsAdjustments();
        long firstIncarnation = readShardStatus().get("incarnation").asLong();
        assertRestoreKeepsAdjustments();

        assertThat(repository.verifyShard(shard).snapshotIndex()).isZero();
        assertThat(readShardStatus().get("incarnation").asLong()).isGreaterThan(firstIncarnation);
    }

    @Test
    void anIdleShardUploadsNothing() throws IOException {
        startHubs(new SimulatedHubs(1, 1));
        // The last command is that of the leaders' move to their preferred hubs.
        simulator.runFor(120_000);
        List<String> keys = listKeys("log");

        simulator.runFor(30_000);

        assertThat(listKeys("log")).isEqualTo(keys);
        assertThat(readLeaderGauge("escrow_backup_lag_seconds")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"down", "full", "slow"})
    void anAnswerWaitsForAFaultyRepository(String fault) throws IOException {
        startHubs(new SimulatedHubs(1, 1));
        repository.setDown(fault.equals("down"));
        repository.setFull(fault.equals("full"));
        repository.setDelayMs(fault.equals("slow") ? 20_000 : 2);

        assertThat(tryAdjustItem()).isEqualTo(503);
        simulator.runFor(5_000);
        assertThat(readLeaderGauge("escrow_backup_lag_seconds")).isGreaterThan(5);
        assertThat(readBalance())
                .as("the balance before the backup of the adjustment")
                .isZero();

        repository.setDown(false);
        repository.setFull(false);
        repository.setDelayMs(2);
        simulator.runFor(20_000);
        adjustItem(1);
        assertThat(readShardStatus().get("error").isNull()).isTrue();
        assertRestoreKeepsAdjustments();
    }

    /** A later stamp would order the adjustment after the counts that have located its units. */
    @Test
    void aStagedAdjustmentKeepsTheTimeOfItsRequest() throws IOException {
        startHubs(new SimulatedHubs(1, 1));
        long requestTimeMs = simulator.getHost(hubs.awaitLeader(shard)).getWallTimeMs();
        repository.setDown(true);
        assertThat(tryAdjustItem()).isEqualTo(503);
        simulator.runFor(60_000);
        repository.setDown(false);
        simulator.runFor(20_000);

        assertThat(hubs.get("/v1/feed").body().findValuesAsString("effective_at"))
                .singleElement()
                .satisfies(time ->
                        assertThat(Instant.parse(time).toEpochMilli()).isBetween(requestTimeMs, requestTimeMs + 1_000));
    }

    @Test
    void aWriteWhoseResponseIsLostSupersedesNothing() throws IOException {
        startHubs(new SimulatedHubs(1, 1));
        repository.setLosesResponses(true);
        adjustItem(3);
        repository.setLosesResponses(false);

        assertRestoreKeepsAdjustments();
    }

    @Test
    void aSnapshotBridgesEntriesThatWereCompactedDuringAnOutage() throws IOException {
        startHubs(SimulatedHubs.createWithSnapshotInterval(4));
        adjustItem(3);
        repository.setDown(true);
        for (int i = 0; i < 150; i++) {
            assertThat(hubs.send("PUT", "/v1/items/" + SKU, "{'name':'name " + i + "'}")
                            .status())
                    .isEqualTo(503);
        }
        repository.setDown(false);
        simulator.runFor(2_000);
        adjustItem(1);

        assertThat(repository.verifyShard(shard).snapshotIndex()).isGreaterThan(150);
        assertRestoreKeepsAdjustments();
        assertThat(hubs.get("/v1/items/" + SKU).body().get("name").asString()).isEqualTo("name 149");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Integer.MAX_VALUE})
    void aLeaderRepairsARepositoryThatLostSegments(int lostCount) throws IOException {
        startHubs(new SimulatedHubs(1, 1));
        adjustItem(5);
        simulator.runFor(10_000);
        listKeys("log").stream().skip(2).limit(lostCount).forEach(repository.getObjects()::remove);

        simulator.runFor(15_000);

        assertRestoreKeepsAdjustments();
    }

    @Test
    void retentionDeletesOnlyWhatTheLastWeekDoesNotNeed() throws IOException {
        startHubs(new SimulatedHubs(1, 1));
        for (int day = 0; day < 12; day++) {
            adjustItem(2);
            NODES.forEach(node ->
                    simulator.getHost(node).shiftWallClock(Duration.ofDays(1).toMillis()));
            simulator.runFor(3_000);
        }

        assertThat(listKeys("snapshots")).hasSizeBetween(8, 9);
        assertThat(listKeys("chunks")).hasSize(2 * listKeys("snapshots").size());
        assertThat(listKeys("log").getFirst()).doesNotEndWith("/0001");
        // The oldest snapshot that is left still has its log.
        listKeys("snapshots").stream().skip(1).forEach(repository.getObjects()::remove);
        assertRestoreKeepsAdjustments();
    }

    @Test
    void aCleanStopWritesASnapshot() {
        startHubs(new SimulatedHubs(1, 1));
        adjustItem(3);
        simulator.runFor(10_000);
        NodeId node = hubs.awaitLeader(shard);
        double appliedIndex = readLeaderGauge("escrow_raft_applied_index");

        hubs.stopNodeGracefully(node);
        simulator.runUntil(() -> !simulator.getHost(node).isRunning());
        hubs.startNode(node);

        assertThat(simulator.getHost(node).readGauge("escrow_raft_snapshot_index"))
                .isGreaterThanOrEqualTo(appliedIndex);
    }

    /** A paused leader resumes with an upload in flight, and a crashed one's upload arrives late. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void leaderFaultsNeitherLoseAnAnswerNorSupersedeTheShard(long seed) throws IOException {
        startHubs(SimulatedHubs.createWithSnapshotInterval(8));
        Random random = new Random(seed);
        List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
        for (int round = 0; round < 25; round++) {
            repository.setDelayMs(random.nextInt(1_500));
            NodeId leader = hubs.awaitLeader(shard);
            for (NodeId node : leader.getGroupMembers()) {
                responses.add(sendAdjustment(node, "random-" + responses.size()));
                simulator.runFor(random.nextInt(400));
            }
            if (random.nextBoolean()) {
                simulator.getHost(leader).pause();
                simulator.runFor(random.nextInt(8_000));
                simulator.getHost(leader).resume();
            } else {
                simulator.getHost(leader).losePower();
                simulator.runFor(random.nextInt(3_000));
                hubs.startNode(leader);
            }
            simulator.runFor(random.nextInt(2_000));
        }
        assertThat(readLeaderGauge("escrow_backup_superseded")).isZero();
        repository.setDelayMs(2);
        hubs.destroyAndRestore();
        long balance = readBalance();

        int acknowledgedCount = 0;
        for (int i = 0; i < responses.size(); i++) {
            CompletableFuture<HttpResponse> response = responses.get(i);
            if (response.state() == Future.State.SUCCESS && response.join().status() == 201) {
                acknowledgedCount++;
                assertThat(simulator
                                .await(sendAdjustment(hubs.getAnyNode(), "random-" + i))
                                .status())
                        .isBetween(200, 201);
            }
        }
        assertThat(acknowledgedCount).isGreaterThan(responses.size() / 2);
        assertThat(readBalance())
                .as("the balance after each acknowledged adjustment was repeated")
                .isEqualTo(balance);

        for (int i = 0; i < responses.size(); i++) {
            assertThat(simulator
                            .await(sendAdjustment(hubs.getAnyNode(), "random-" + i))
                            .status())
                    .isEqualTo(201);
        }
        assertThat(readBalance())
                .as("the balance after every adjustment was repeated")
                .isEqualTo(responses.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAdjustmentIsAnsweredAlthoughItsLeaderFailsDuringTheUpload(boolean isPaused) {
        startHubs(new SimulatedHubs(1, 1));
        repository.setDelayMs(400);
        NodeId leader = hubs.awaitLeader(shard);
        CompletableFuture<HttpResponse> response =
                sendAdjustment(NodeId.ofHub(leader.replica() % NodeId.REPLICA_COUNT + 1, shard), "shipment");
        simulator.runFor(200);
        if (isPaused) {
            simulator.getHost(leader).pause();
            simulator.schedule(8_000, simulator.getHost(leader)::resume);
        } else {
            simulator.getHost(leader).losePower();
        }

        assertThat(simulator.await(response).status()).isEqualTo(201);
        simulator.runFor(10_000);
        assertThat(readBalance()).isEqualTo(1);
    }

    private CompletableFuture<HttpResponse> sendAdjustment(NodeId node, String key) {
        return hubs.sendAsync(
                node,
                "POST",
                "/v1/items/" + SKU + "/adjustments",
                "{'quantity':1,'reason':'count'}",
                "Idempotency-Key",
                key);
    }
}
