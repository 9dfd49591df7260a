package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.replication.io.Directories;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RejoinGateTest {
    private static final long OBSERVATION_TIME_MS = 20_000;

    enum Damage {
        EMPTY_DIRECTORY,
        OLD_COPY,
        OLD_COPY_OVER_EXISTING_FILES,
        /** As by {@code cp -a}, which leaves the marker file its change stamp. */
        OLD_COPY_WITH_ORIGINAL_TIMES,
        FLIPPED_BIT_IN_LOG,
        DELETED_LOG
    }

    private final TestGroup group = TestGroup.start(1, RaftSettings.STORE);
    private final Member a = group.awaitLeader();
    private final Member b = group.getOthers(a).getFirst();
    private final Member c = group.getOthers(a).getLast();

    @ParameterizedTest
    @EnumSource
    void waitsForTheOnlyNodeThatHasAnAcknowledgedCommand(Damage damage) throws IOException {
        group.commitCommands(3);
        SimulatedDisk oldCopy = b.getDisk().copy();
        c.host.crash();
        group.commitCommands(3);
        a.host.crash();
        b.host.crash();
        damageDisk(b, damage, oldCopy);

        b.start();
        c.start();

        assertNoLeaderIsElected();
        assertThat(b.isReady()).isFalse();
        assertThatThrownBy(() -> group.simulator.await(b.replica.awaitReadBarrier()))
                .hasCauseInstanceOf(UnavailableException.class);
        a.start();
        group.awaitConvergence();
        assertThat(b.stateMachine.ids).hasSize(6);
    }

    @ParameterizedTest
    @EnumSource
    void catchesUpUnderTheSameLeaderAndThenVotes(Damage damage) throws IOException {
        SimulatedDisk oldCopy = b.getDisk().copy();
        group.commitCommands(5);
        b.host.crash();
        damageDisk(b, damage, oldCopy);

        b.start();
        group.awaitConvergence();

        assertThat(a.replica.isLeader()).isTrue();
        a.host.crash();
        group.commitCommands(1);
        group.awaitConvergence();
    }

    @Test
    void doesNotAcknowledgeForADeposedLeader() {
        group.simulator.getNetwork().isolate(a.getId()::equals);
        a.host.pause();
        group.simulator.runUntil(() -> b.replica.isLeader() || c.replica.isLeader());
        Member successor = b.replica.isLeader() ? b : c;
        Member voter = b.replica.isLeader() ? c : b;
        group.simulator.await(group.submitCommand(successor, TestGroup.COMMAND_SIZE_BYTES));
        successor.host.crash();
        voter.host.crash();
        voter.host.wipeDisk();
        group.simulator.getNetwork().healAll();

        voter.start();
        var staleResult = group.submitCommand(a, TestGroup.COMMAND_SIZE_BYTES);
        a.host.resume();
        group.simulator.runFor(OBSERVATION_TIME_MS);

        assertThat(staleResult).isCompletedExceptionally();
        successor.start();
        group.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void resumesWithTwoIntactNodesAfterAPowerLossInTheMiddleOfAWrite(int absentIndex) {
        group.commitCommands(3);
        group.members.forEach(member -> member.host.losePowerAtDiskOperation(2));
        group.submitCommand(a, 3_000);
        group.simulator.runFor(100);
        group.members.forEach(member -> member.host.losePower());

        group.getOthers(group.members.get(absentIndex)).forEach(Member::start);

        group.commitCommands(1);
        group.awaitConvergence();
    }

    /**
     * A sealed old copy is what the rollback of a virtual machine looks like. The third node is stopped during the
     * commits, so that the other two must sync them and witness each other.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detectsARollbackThatOnlyAPeerHasWitnessed(boolean isLeaderRolledBack) throws IOException {
        Member victim = isLeaderRolledBack ? a : b;
        SimulatedDisk rolledBack = victim.getDisk().copy();
        RaftReplicaFactory.trustDisk(rolledBack, victim.getId());
        c.host.crash();
        group.commitCommands(5);
        group.members.forEach(member -> member.host.losePower());
        victim.host.replaceDisk(rolledBack);

        a.start();
        b.start();

        assertNoLeaderIsElected();
        assertThat(victim.isReady()).isFalse();
        c.start();
        group.awaitConvergence();
        assertThat(victim.stateMachine.ids).hasSize(5);
    }

    @Test
    void neverFormsANewGroupFromEmptyDirectories() {
        group.commitCommands(1);
        for (Member member : group.members) {
            member.host.crash();
            member.host.wipeDisk();
            member.start();
        }

        assertNoLeaderIsElected();
    }

    @Test
    void startsFromCopiesOfDirectoriesThatNeverRan() {
        TestGroup newGroup = new TestGroup(2, RaftSettings.STORE);
        for (Member member : newGroup.members) {
            member.host.replaceDisk(member.getDisk().copy());
            member.start();
        }

        newGroup.commitCommands(1);
        newGroup.awaitConvergence();
    }

    @Test
    void resumesFromCopiesOfAllDirectoriesOnlyWhenTheyAreTrusted() throws IOException {
        group.commitCommands(3);
        group.members.forEach(member -> member.host.crash());
        for (Member member : group.members) {
            member.host.replaceDisk(member.getDisk().copy());
            member.start();
        }
        assertNoLeaderIsElected();

        group.members.forEach(member -> member.host.crash());
        for (Member member : group.members) {
            RaftReplicaFactory.trustDisk(member.getDisk(), member.getId());
            member.start();
        }

        group.awaitConvergence();
    }

    @Test
    void aFormattedReplacementDoesNotVoteForALaggingNode() throws IOException {
        // A new disk holds no record number of the other follower.
        c.host.crash();
        c.host.wipeDisk();
        c.start();
        group.awaitConvergence();
        group.simulator.runFor(1_000);
        c.host.crash();
        group.commitCommands(3);
        a.host.crash();
        b.host.crash();
        b.host.wipeDisk();
        RaftReplicaFactory.formatDisk(b.getDisk(), b.getId());

        b.start();
        c.start();

        assertNoLeaderIsElected();
        a.start();
        group.awaitConvergence();
        assertThat(b.stateMachine.ids).hasSize(3);
    }

    @Test
    void aFormattedReplacementDoesNotVoteForANodeThatNeverRan() throws IOException {
        c.host.crash();
        c.host.wipeDisk();
        RaftReplicaFactory.formatDisk(c.getDisk(), c.getId());
        group.commitCommands(3);
        a.host.crash();
        b.host.crash();
        b.host.wipeDisk();
        RaftReplicaFactory.formatUnverifiedDisk(b.getDisk(), b.getId());

        b.start();
        c.start();

        assertNoLeaderIsElected();
    }

    @Test
    void aFormattedReplacementCatchesUpFromItsPeers() throws IOException {
        group.commitCommands(3);
        b.host.crash();
        b.host.wipeDisk();
        RaftReplicaFactory.formatUnverifiedDisk(b.getDisk(), b.getId());

        b.start();

        group.awaitConvergence();
        assertThat(b.stateMachine.ids).hasSize(3);
    }

    @Test
    void separatelyFormattedNodesFormAGroupOnceAllThreeRun() throws IOException {
        TestGroup newGroup = new TestGroup(2, RaftSettings.STORE);
        for (Member member : newGroup.members) {
            member.host.wipeDisk();
            RaftReplicaFactory.formatUnverifiedDisk(member.getDisk(), member.getId());
            assertThat(newGroup.simulator.tryRunUntil(
                            () -> newGroup.findLeader().isPresent(), OBSERVATION_TIME_MS))
                    .isFalse();
            member.start();
        }

        newGroup.commitCommands(1);
        newGroup.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void newGroupStartsOnlyIfAMajorityIsFormatted(int formattedCount) throws IOException {
        TestGroup newGroup = new TestGroup(2, RaftSettings.STORE);
        for (Member member : newGroup.members) {
            member.host.wipeDisk();
            if (newGroup.members.indexOf(member) < formattedCount) {
                RaftReplicaFactory.formatUnverifiedDisk(member.getDisk(), member.getId());
            }
            member.start();
        }

        assertThat(newGroup.simulator.tryRunUntil(() -> newGroup.findLeader().isPresent(), OBSERVATION_TIME_MS))
                .isEqualTo(formattedCount == 2);
        if (formattedCount == 2) {
            newGroup.commitCommands(1);
            newGroup.awaitConvergence();
        }
    }

    @Test
    void formattedReplacementsStartNoGroupBesideANodeWithADamagedLog() throws IOException {
        group.commitCommands(3);
        group.members.forEach(member -> member.host.crash());
        damageDisk(a, Damage.FLIPPED_BIT_IN_LOG, a.getDisk().copy());
        for (Member member : List.of(b, c)) {
            member.host.wipeDisk();
            RaftReplicaFactory.formatUnverifiedDisk(member.getDisk(), member.getId());
        }

        group.members.forEach(Member::start);

        assertNoLeaderIsElected();
    }

    @Test
    void refusesAnotherNodesDirectoryAndASecondFormat() {
        b.host.crash();
        b.host.replaceDisk(c.getDisk().copy());

        assertThatThrownBy(b::start)
                .hasRootCauseMessage("the data directory belongs to %s, not to %s", c.getId(), b.getId());
        assertThatThrownBy(() -> RaftReplicaFactory.formatDisk(c.getDisk(), c.getId()))
                .hasMessageContaining("already formatted");
    }

    private void assertNoLeaderIsElected() {
        assertThat(group.simulator.tryRunUntil(() -> group.findLeader().isPresent(), OBSERVATION_TIME_MS))
                .isFalse();
    }

    private static void damageDisk(Member member, Damage damage, SimulatedDisk oldCopy) throws IOException {
        SimulatedDisk disk = member.getDisk();
        switch (damage) {
            case EMPTY_DIRECTORY -> member.host.wipeDisk();
            case OLD_COPY -> member.host.replaceDisk(oldCopy);
            case OLD_COPY_OVER_EXISTING_FILES -> {
                overwriteFiles(oldCopy, disk);
                overwriteSubdirectories(oldCopy, disk);
            }
            case OLD_COPY_WITH_ORIGINAL_TIMES -> overwriteSubdirectories(oldCopy, disk);
            case FLIPPED_BIT_IN_LOG -> disk.flipBit(member.findFile("raft-log", ".log"), 200 * Byte.SIZE);
            case DELETED_LOG -> Directories.deleteFiles(disk.openDirectory("raft-log"), _ -> true);
        }
    }

    private static void overwriteSubdirectories(Disk source, Disk target) throws IOException {
        for (String name : List.of("raft-log", "raft-progress", "snapshot", Replica.STATE_DIRECTORY)) {
            overwriteFiles(source.openDirectory(name), target.openDirectory(name));
        }
    }

    private static void overwriteFiles(Disk source, Disk target) throws IOException {
        for (String name : source.listFiles()) {
            DiskFile file = target.openFile(name);
            file.truncate(0);
            file.write(0, ByteBuffer.wrap(DiskFiles.readAllBytes(source.openFile(name))));
        }
    }
}
