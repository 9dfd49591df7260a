package com.valmere.escrow.hub.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.actions.SegmentFiles;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes continue while one node lacks the repository or that is slow, and resume after any outage. */
class RepositoryFaultTest extends BackupFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderWithoutTheRepositoryHandsOverForGood(boolean hangs) throws IOException {
        startHubs(new SimulatedHubs(1, 1));
        simulator.runFor(120_000);
        NodeId preferredNode = hubs.awaitLeader(shard);
        hubs.disconnectRepository(preferredNode, hangs);
        assertThat(tryAdjustItem()).isIn(201, 503);
        simulator.runFor(10_000);

        for (int i = 0; i < 300; i++) {
            assertThat(hubs.awaitLeader(shard)).isNotEqualTo(preferredNode);
            adjustItem(1);
            simulator.runFor(1_000);
        }
        assertRestoreKeepsAdjustments();
    }

    @Test
    void aRepositoryThatFailsSomeRequestsOfEveryNodeMovesNoLeader() {
        startHubs(new SimulatedHubs(1, 1));
        simulator.runFor(120_000);
        NodeId leader = hubs.awaitLeader(shard);
        repository.setFailureProbability(0.4);

        for (int i = 0; i < 60; i++) {
            assertThat(tryAdjustItem()).isIn(201, 503);
            simulator.runFor(500);
            assertThat(hubs.awaitLeader(shard)).isEqualTo(leader);
        }
    }

    @Test
    void anOutageOfTheRepositoryMovesNoLeader() {
        startHubs(new SimulatedHubs(1, 1));
        NodeId leader = hubs.awaitLeader(shard);
        repository.setDown(true);
        assertThat(tryAdjustItem()).isEqualTo(503);

        for (int i = 0; i < 30; i++) {
            simulator.runFor(1_000);
            assertThat(hubs.awaitLeader(shard)).isEqualTo(leader);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void peersUploadTheActionsOfANodeWithoutTheRepository(boolean hangs) throws IOException {
        startHubs(new SimulatedHubs(1, 1));
        hubs.restartWithActionLog();
        NodeId follower = findFollower();
        hubs.disconnectRepository(follower, hangs);

        for (int i = 0; i < 2 * ActionMirror.MAX_RANGE_COUNT; i++) {
            assertThat(adjustAt(follower)).isEqualTo(201);
        }

        SimulatedDisk restoredDisk = new SimulatedDisk(1);
        new ActionObjects(
                        VerifiedRepository.open(repository, SimulatedRepository.CHAIN_ID, SimulatedHubs.SHARD_COUNT),
                        follower)
                .restoreLog(restoredDisk);
        assertThat(new SegmentFiles(restoredDisk, follower).loadSizes())
                .isNotEmpty()
                .isEqualTo(
                        new SegmentFiles(simulator.getHost(follower).getDisk().copy(), follower).loadSizes());
    }

    @ParameterizedTest
    @ValueSource(longs = {3_200, 6_000})
    void writesSucceedWithASlowRepository(long delayMs) throws IOException {
        startHubs(new SimulatedHubs(1, 1));
        hubs.restartWithActionLog();
        NodeId follower = findFollower();
        repository.setDelayMs(delayMs);
        assertThat(adjustAt(follower))
                .as("the write that finds the repository slow")
                .isEqualTo(503);
        simulator.runFor(4 * delayMs);

        for (int i = 0; i < 5; i++) {
            assertThat(adjustAt(follower)).isEqualTo(201);
        }
        repository.setDelayMs(2);
        assertRestoreKeepsAdjustments();
    }

    @Test
    void theStatusNamesAFirstRepositoryThatCannotFence() {
        SimulatedHubs newHubs = new SimulatedHubs(1, 1);
        newHubs.repository.setOverwritesProbes(true);
        startHubs(newHubs);
        simulator.runFor(3_000);

        assertThat(readShardStatus().get("error").asString()).contains("no atomic create-if-absent");
    }

    @Test
    void theBackupResumesAfterMoreElectionsThanASnapshotRecords() throws IOException {
        startHubs(SimulatedHubs.createWithSnapshotInterval(4));
        adjustItem(3);

        runElectionsDuringOutage();

        adjustItem(1);
        assertRestoreKeepsAdjustments();
    }

    @Test
    void anOldCopyUploadsNothingAfterAsManyElections() throws IOException {
        startHubs(SimulatedHubs.createWithSnapshotInterval(4));
        Map<NodeId, SimulatedDisk> oldDisks = copyDisks();
        adjustItem(1);
        repository.setDown(true);
        startFromCopies(oldDisks, false);

        runElectionsDuringOutage();

        assertThat(tryAdjustItem()).isEqualTo(503);
        assertThat(readShardStatus().get("backed_up_index").asLong()).isLessThan(Lineage.RETAINED_RANGE_COUNT);
    }

    private void runElectionsDuringOutage() {
        repository.setDown(true);
        for (int i = 0; i < Lineage.RETAINED_RANGE_COUNT + 50; i++) {
            NodeId leader = hubs.awaitLeader(shard);
            simulator.runFor(i == 1 ? 10_000 : 500);
            simulator.getHost(leader).crash();
            hubs.awaitLeader(shard);
            hubs.startNode(leader);
        }
        repository.setDown(false);
        simulator.runFor(15_000);
    }

    private NodeId findFollower() {
        simulator.runFor(120_000);
        NodeId leader = hubs.awaitLeader(shard);
        List<NodeId> members = leader.getGroupMembers();
        return members.get((members.indexOf(leader) + 1) % members.size());
    }

    private int adjustAt(NodeId node) {
        return hubs.send(
                        node,
                        "POST",
                        "/v1/items/" + SKU + "/adjustments",
                        "{'quantity':1,'reason':'count'}",
                        "Idempotency-Key",
                        "key-" + ++adjustmentCount)
                .status();
    }
}
