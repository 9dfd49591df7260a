package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that has lost two of its three disks. */
class SurvivingDiskTest {
    private static final long OBSERVATION_TIME_MS = 20_000;

    private TestGroup group;
    private Member survivor;
    private List<Member> peers;

    static List<RaftSettings> listSettings() {
        return List.of(RaftSettings.STORE, RaftSettings.STORE.withSnapshotInterval(10), RaftSettings.SHARD);
    }

    @ParameterizedTest
    @MethodSource("listSettings")
    void refillsTwoEmptyNodesOnlyAfterThePromotion(RaftSettings settings) throws IOException {
        startGroup(settings);
        peers.forEach(SurvivingDiskTest::restartEmpty);
        group.simulator.runFor(OBSERVATION_TIME_MS);
        assertThat(group.findLeader()).isEmpty();

        promoteSurvivor();
        group.awaitConvergence();

        survivor.host.crash();
        group.commitCommands(1);
        assertThat(group.awaitLeader().stateMachine.ids).isEqualTo(group.acknowledgedIds);
    }

    @Test
    void commitsWithOneEmptyNodeAndThenStopsBeingTheSource() throws IOException {
        startGroup(RaftSettings.STORE);
        peers.getLast().host.crash();
        restartEmpty(peers.getFirst());
        promoteSurvivor();
        group.awaitConvergence();
        group.commitCommands(1);

        restartEmpty(peers.getFirst());
        survivor.host.losePower();
        survivor.start();
        group.simulator.runFor(OBSERVATION_TIME_MS);

        assertThat(group.findLeader()).isEmpty();
    }

    @Test
    void preservesTheCommandsOfADiskThatReturnsAfterThePromotion() throws IOException {
        startGroup(RaftSettings.STORE);
        group.allowForks();
        survivor.host.crash();
        group.commitCommands(5);
        group.simulator.runFor(1_000);
        peers.getLast().host.crash();
        restartEmpty(peers.getFirst());
        group.simulator.runFor(1_000);
        promoteSurvivor();
        group.awaitConvergence();

        peers.getLast().start();
        group.awaitConvergence();

        assertThat(peers.getLast().readPreservedIds()).isEqualTo(group.acknowledgedIds);
    }

    @Test
    void twoOfThreeDisksRestoreEveryCommandAfterAPowerLossAtTheLastAnswer() throws IOException {
        int completeDiskCount = 0;
        for (int survivorIndex = 0; survivorIndex < 3; survivorIndex++) {
            group = TestGroup.start(1, RaftSettings.STORE);
            group.awaitLeader();
            group.commitCommands(50);
            group.members.forEach(member -> member.host.losePower());
            group.allowForks();
            survivor = group.members.get(survivorIndex);
            group.getOthers(survivor).forEach(SurvivingDiskTest::restartEmpty);
            survivor.host.replaceDisk(survivor.getDisk().copyBlockDevice());

            promoteSurvivor();
            group.simulator.runFor(OBSERVATION_TIME_MS);

            List<Long> ids = group.awaitLeader().stateMachine.ids;
            assertThat(ids).isEqualTo(List.copyOf(group.acknowledgedIds).subList(0, ids.size()));
            completeDiskCount += ids.size() == 50 ? 1 : 0;
        }
        assertThat(completeDiskCount).isGreaterThanOrEqualTo(2);
    }

    @Test
    void electsALeaderAfterTheSourceLosesTheFirstEntryOfItsTerm() throws IOException {
        for (int seed = 1; seed <= 10; seed++) {
            startGroup(seed, RaftSettings.STORE);
            peers.forEach(SurvivingDiskTest::restartEmpty);
            promoteSurvivor();
            // The peers then commit that entry before the source's own disk has it.
            survivor.host.setSyncTimeMs(20);
            group.simulator.runUntil(survivor.replica::isLeader);

            survivor.host.losePower();
            survivor.start();

            group.awaitConvergence();
            assertThat(group.awaitLeader().stateMachine.ids).isEqualTo(group.acknowledgedIds);
        }
    }

    @Test
    void electsALeaderAfterAPowerLossOfTheSourceAndTheRefillingNode() throws IOException {
        for (int seed = 1; seed <= 10; seed++) {
            startGroup(seed, RaftSettings.STORE);
            Member refilling = peers.getFirst();
            peers.getLast().host.crash();
            restartEmpty(refilling);
            promoteSurvivor();
            survivor.host.setSyncTimeMs(20);
            group.simulator.runUntil(() -> refilling.stateMachine.ids.size() == group.acknowledgedIds.size());

            survivor.host.losePower();
            refilling.host.losePower();
            survivor.start();
            refilling.start();

            group.awaitConvergence();
            assertThat(group.awaitLeader().stateMachine.ids).isEqualTo(group.acknowledgedIds);
        }
    }

    @Test
    void refusesToPromoteAnEmptyDisk() {
        startGroup(RaftSettings.STORE);
        restartEmpty(survivor);

        assertThatThrownBy(this::promoteSurvivor).hasMessageContaining("has no entry");
    }

    @ParameterizedTest
    @CsvSource({"snapshot, .zst", "snapshot, manifest", "state, journal"})
    void refusesToPromoteADamagedOrMissingSnapshotFile(String directory, String suffix) throws IOException {
        startGroup(RaftSettings.STORE.withSnapshotInterval(10));
        group.simulator.runFor(1_000);
        survivor.host.crash();
        String path = survivor.findFile(directory, suffix);

        survivor.getDisk().flipBit(path, 100);
        assertThatThrownBy(this::promoteSurvivor).hasMessageContaining("store rebuild");

        survivor.getDisk().openDirectory(directory).delete(path.substring(path.lastIndexOf('/') + 1));
        assertThatThrownBy(this::promoteSurvivor).hasMessageContaining("store rebuild");
    }

    @Test
    void promotesASurvivorThatHasQuarantinedDamageAfterItsSnapshot() throws IOException {
        startGroup(RaftSettings.STORE.withSnapshotInterval(40));
        group.simulator.runFor(1_000);
        peers.forEach(SurvivingDiskTest::restartEmpty);
        long lastBitIndex = (long) survivor.stateMachine.readFile().length * Byte.SIZE - 1;
        survivor.getDisk().flipBit(JournalStateMachine.FILE_PATH, lastBitIndex);
        survivor.replica.reportCorruption(new CorruptStateException("the journal fails its checksum"));
        group.simulator.runFor(1_000);

        promoteSurvivor();

        group.awaitConvergence();
        assertThat(group.awaitLeader().stateMachine.ids).isEqualTo(group.acknowledgedIds);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void reportsNoQuorumUntilAPeerReturns(int memberIndex) {
        startGroup(RaftSettings.STORE);
        Member member = group.members.get(memberIndex);
        assertThat(member.replica.hasQuorum()).isTrue();

        group.getOthers(member).forEach(peer -> peer.host.losePower());
        group.simulator.runFor(OBSERVATION_TIME_MS);
        assertThat(member.replica.hasQuorum()).isFalse();

        group.getOthers(member).getFirst().start();
        group.simulator.runUntil(member.replica::hasQuorum);
    }

    private void startGroup(RaftSettings settings) {
        startGroup(1, settings);
    }

    private void startGroup(long seed, RaftSettings settings) {
        group = TestGroup.start(seed, settings);
        survivor = group.awaitLeader();
        peers = group.getOthers(survivor);
        group.commitCommands(50);
        // The followers alone are a quorum, so the last answer may precede the write of the survivor.
        group.simulator.runFor(10);
    }

    private void promoteSurvivor() throws IOException {
        survivor.host.crash();
        RaftReplicaFactory.promoteDisk(survivor.getDisk(), survivor.getId());
        survivor.start();
    }

    private static void restartEmpty(Member member) {
        member.host.crash();
        member.host.wipeDisk();
        member.start();
    }
}
