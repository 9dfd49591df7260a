package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.replication.io.Directories;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.NodeHaltedException;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotTest {
    private static final int SNAPSHOT_INTERVAL = 20;
    private static final int LARGE_COMMAND_BYTES = 50_000;
    private static final int POWER_LOSS_ROUND_COUNT = 2;

    /** Until then, the leader keeps its log for a follower that has fetched a snapshot, which then needs no other. */
    private static final long LOG_RETENTION_TIMEOUT_MS = 61_000;

    private final TestGroup group = TestGroup.start(1, RaftSettings.STORE.withSnapshotInterval(SNAPSHOT_INTERVAL));
    private final Member leader = group.awaitLeader();
    private final Member follower = group.getOthers(leader).getFirst();
    private long transferredBytes;

    SnapshotTest() {
        group.simulator.getNetwork().addFilter((_, _, channel, payload) -> {
            transferredBytes += channel == Channel.SNAPSHOT ? payload.size() : 0;
            return true;
        });
    }

    @Test
    void boundsTheLogAndRestartsFromTheSnapshot() {
        commitSlowly(30 * SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);

        assertThat(leader.getDisk().listAllPaths()).hasSizeLessThan(15);
        group.members.forEach(member -> member.host.losePower());
        leader.start();
        assertThat(leader.stateMachine.ids.size()).isGreaterThanOrEqualTo(group.getCommandCount() - 1);
    }

    @Test
    void aBusyStateMachineDefersItsSnapshotByAtMostOneInterval() {
        leader.stateMachine.isBusy = true;
        commitSlowly(SNAPSHOT_INTERVAL + 1, TestGroup.COMMAND_SIZE_BYTES);
        assertThat(leader.stateMachine.snapshotCount).isZero();
        assertThat(follower.stateMachine.snapshotCount).isOne();

        commitSlowly(SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);
        assertThat(leader.stateMachine.snapshotCount).isOne();
    }

    @Test
    void aDeferredSnapshotDoesNotFollowTheEndOfTheBurstAtOnce() {
        leader.stateMachine.isBusy = true;
        commitSlowly(SNAPSHOT_INTERVAL + 1, TestGroup.COMMAND_SIZE_BYTES);
        leader.stateMachine.isBusy = false;

        commitSlowly(SNAPSHOT_INTERVAL / 5, TestGroup.COMMAND_SIZE_BYTES);
        assertThat(leader.stateMachine.snapshotCount).isZero();
        commitSlowly(SNAPSHOT_INTERVAL / 2, TestGroup.COMMAND_SIZE_BYTES);
        assertThat(leader.stateMachine.snapshotCount).isOne();
    }

    @Test
    void transfersOnlyTheBlocksThatALaggingFollowerLacks() {
        commitSlowly(100, LARGE_COMMAND_BYTES);
        follower.host.crash();
        group.simulator.runFor(5_000);
        commitSlowly(4 * SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);

        follower.start();
        group.awaitConvergence();

        assertThat(transferredBytes).isBetween(1L, 10L * LARGE_COMMAND_BYTES);
    }

    @Test
    void lostBlocksDoNotDelayTheTransferAfterTheHeal() {
        commitSlowly(3 * SNAPSHOT_INTERVAL, LARGE_COMMAND_BYTES);
        follower.host.crash();
        follower.host.wipeDisk();
        var blockLoss = group.simulator
                .getNetwork()
                .addFilter((_, _, channel, payload) ->
                        channel != Channel.SNAPSHOT || payload.size() < LARGE_COMMAND_BYTES);
        follower.start();
        group.simulator.runFor(400_000);
        assertThat(follower.isReady()).isFalse();

        blockLoss.heal();

        assertThat(group.simulator.tryRunUntil(follower::isReady, 15_000)).isTrue();
    }

    @Test
    void finishesASlowTransferAlthoughNewerSnapshotsAreTaken() {
        commitSlowly(200, LARGE_COMMAND_BYTES);
        follower.host.crash();
        follower.host.wipeDisk();
        LinkConditions slowLink = LinkConditions.LOCAL.withBytesPerSecond(1_000_000);
        group.simulator
                .getNetwork()
                .setConditions((_, recipient) -> recipient.equals(follower.getId()) ? slowLink : LinkConditions.LOCAL);
        int initialCount = group.getCommandCount();

        follower.start();
        while (!follower.isReady() && group.getCommandCount() < 1_000) {
            group.commitCommands(1);
            group.simulator.runFor(50);
        }

        assertThat(follower.isReady()).isTrue();
        assertThat(group.getCommandCount() - initialCount).isGreaterThan(5 * SNAPSHOT_INTERVAL);
        assertThat(transferredBytes).isLessThan(210L * LARGE_COMMAND_BYTES);
        group.awaitConvergence();
    }

    /** What a power loss drops is random, so every step is interrupted several times. */
    @Test
    void survivesAPowerLossAtEveryStepOfAnInstall() throws IOException {
        commitSlowly(5, TestGroup.COMMAND_SIZE_BYTES);
        int durableCount = 1;
        for (int round = 0; round < POWER_LOSS_ROUND_COUNT; round++) {
            boolean wasInterrupted = true;
            for (int operationCount = 1; wasInterrupted; operationCount++) {
                int appliedCount = follower.stateMachine.ids.size();
                wasInterrupted = interruptInstall(operationCount);
                assertRestartsWithoutAPeer(wasInterrupted ? durableCount : appliedCount + SNAPSHOT_INTERVAL);
                durableCount = follower.stateMachine.ids.size();
                group.awaitConvergence();
                assertThat(transferredBytes)
                        .as("the bytes of the snapshot transfer")
                        .isPositive();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"snapshot, .zst", "snapshot, manifest", "state, journal"})
    void repairsAFlippedBitFromTheOnlyRunningPeer(String directory, String suffix) throws IOException {
        commitSlowly(3 * SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);
        follower.host.crash();
        leader.host.crash();
        follower.getDisk().flipBit(follower.findFile(directory, suffix), 100);

        follower.start();
        group.simulator.runFor(1_000);

        group.commitCommands(1);
        group.awaitConvergence();
        assertThat(transferredBytes).isPositive();
    }

    @Test
    void doesNotSpreadTheLeadersDamagedFile() throws IOException {
        commitSlowly(3 * SNAPSHOT_INTERVAL, LARGE_COMMAND_BYTES);
        leader.getDisk().flipBit(JournalStateMachine.FILE_PATH, 100);
        follower.host.crash();
        follower.host.wipeDisk();

        follower.start();

        group.awaitConvergence();
    }

    @Test
    void repairsABitThatFlippedBeforeTheSnapshotWasWritten() throws IOException {
        leader.stateMachine.verifiesFile = true;
        commitSlowly(3, TestGroup.COMMAND_SIZE_BYTES);
        leader.getDisk().flipBit(JournalStateMachine.FILE_PATH, 100);

        while (leader.stateMachine.snapshotCount == 0) {
            commitSlowly(1, TestGroup.COMMAND_SIZE_BYTES);
        }
        group.simulator.runFor(1_000);

        group.awaitConvergence();
    }

    /** The leader behaves like an earlier release, whose manifest has the checksum of the damaged block. */
    @Test
    void fetchesTheOtherPeersSnapshotIfTheLeadersHidesDamage() throws IOException {
        commitSlowly(3, TestGroup.COMMAND_SIZE_BYTES);
        leader.getDisk().flipBit(JournalStateMachine.FILE_PATH, 100);
        follower.host.crash();
        group.simulator.runFor(5_000);
        commitSlowly(4 * SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);

        follower.start();
        follower.stateMachine.verifiesFile = true;
        group.simulator.runUntil(follower::isReady);

        assertThat(follower.stateMachine.readFile())
                .isEqualTo(group.getOthers(leader).getLast().stateMachine.readFile())
                .isNotEqualTo(leader.stateMachine.readFile());
    }

    @Test
    void acceptsDamageThatBothPeersHaveIfTheNodeHasNoCopy() throws IOException {
        damageBothPeersSnapshots();
        follower.host.wipeDisk();

        follower.start();
        follower.stateMachine.verifiesFile = true;
        group.simulator.runFor(20_000);

        assertThat(follower.isReady()).isTrue();
        assertThat(follower.stateMachine.readFile()).isEqualTo(leader.stateMachine.readFile());
    }

    @Test
    void combinesTwoSnapshotsThatAreDamagedInDifferentPages() throws IOException {
        commitSlowly(1, 4 * DiskFiles.PAGE_SIZE_BYTES);
        byte[] intactPrefix = leader.stateMachine.readFile();
        leader.getDisk().flipBit(JournalStateMachine.FILE_PATH, 100);
        group.getOthers(leader)
                .getLast()
                .getDisk()
                .flipBit(JournalStateMachine.FILE_PATH, 16L * DiskFiles.PAGE_SIZE_BYTES + 100);
        follower.host.crash();
        follower.host.wipeDisk();
        group.simulator.runFor(5_000);
        commitSlowly(4 * SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);

        follower.start();
        follower.stateMachine.verifiesFile = true;

        assertThat(group.simulator.tryRunUntil(follower::isReady, 100_000)).isTrue();
        assertThat(follower.stateMachine.readFile()).startsWith(intactPrefix);
    }

    @Test
    void rejoinsAlthoughTheOnlyRunningPeerHasADamagedSnapshot() throws IOException {
        damageBothPeersSnapshots();
        group.getOthers(leader).getLast().host.crash();
        Directories.deleteFiles(follower.getDisk().openDirectory(Replica.STATE_DIRECTORY), _ -> true);
        follower.start();
        follower.stateMachine.verifiesFile = true;

        assertThat(group.simulator.tryRunUntil(follower::isReady, 100_000)).isTrue();
    }

    /** The stopped peer may have the only intact copy, and the group must not move on without it. */
    @Test
    void waitsForThePeerWithTheOnlyIntactCopy() throws IOException {
        follower.host.crash();
        commitSlowly(3, TestGroup.COMMAND_SIZE_BYTES);
        leader.getDisk().flipBit(JournalStateMachine.FILE_PATH, 100);
        group.simulator.runFor(5_000);
        commitSlowly(4 * SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);
        Member stoppedPeer = group.getOthers(leader).getLast();
        stoppedPeer.host.crash();

        follower.start();
        follower.stateMachine.verifiesFile = true;

        assertThat(group.simulator.tryRunUntil(follower::isReady, 100_000)).isFalse();
        stoppedPeer.start();
        assertThat(group.simulator.tryRunUntil(follower::isReady, 100_000)).isTrue();
    }

    @Test
    void acceptsTheDamageOfAPromotedSurvivor() throws IOException {
        damageBothPeersSnapshots();
        group.getOthers(follower).forEach(member -> member.host.crash());
        RaftReplicaFactory.promoteDisk(leader.getDisk(), leader.getId());
        leader.start();

        for (Member replacement : group.getOthers(leader)) {
            replacement.host.wipeDisk();
            replacement.start();
            replacement.stateMachine.verifiesFile = true;
        }
        group.simulator.runFor(100_000);

        assertThat(group.members).allMatch(Member::isReady);
        assertThat(follower.stateMachine.readFile()).isEqualTo(leader.stateMachine.readFile());
    }

    @Test
    void keepsAnIntactCopyAlthoughBothPeersHaveTheSameDamage() throws IOException {
        damageBothPeersSnapshots();

        follower.start();
        follower.stateMachine.verifiesFile = true;
        group.simulator.runFor(100_000);

        assertThat(transferredBytes).isPositive();
        assertThat(follower.stateMachine.readFile())
                .startsWith(JournalStateMachine.createCommand(
                                leader.stateMachine.ids.getFirst(), TestGroup.COMMAND_SIZE_BYTES)
                        .toByteArray());
    }

    @Test
    void replacesAFileWithAnUnreadableSectorAfterTheSnapshot() throws IOException {
        while (group.members.stream().anyMatch(member -> member.stateMachine.snapshotCount == 0)) {
            commitSlowly(1, TestGroup.COMMAND_SIZE_BYTES);
        }
        commitSlowly(3, TestGroup.COMMAND_SIZE_BYTES);
        group.awaitConvergence();
        follower.getDisk().makeUnreadable(JournalStateMachine.FILE_PATH, follower.stateMachine.readFile().length - 1);

        follower.replica.reportCorruption(new CorruptStateException("the journal is unreadable"));
        group.simulator.runFor(5_000);

        assertThat(follower.stateMachine.readFile()).isEqualTo(leader.stateMachine.readFile());
    }

    @Test
    void doesNotCopyAFileThatTheNodeHasInFull() throws IOException {
        commitSlowly(3 * SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);
        follower.host.crash();
        follower.getDisk().flipBit(follower.findFile("snapshot", ".zst"), 100);
        String identity = follower.getDisk().getFileIdentity(JournalStateMachine.FILE_PATH);

        follower.start();
        group.awaitConvergence();

        assertThat(transferredBytes).isPositive();
        assertThat(follower.getDisk().getFileIdentity(JournalStateMachine.FILE_PATH))
                .isEqualTo(identity);
    }

    @Test
    void finishesATransferWhoseBlocksEachTakeLongerThanTheInitialTimeout() {
        commitSlowly(3 * SNAPSHOT_INTERVAL, LARGE_COMMAND_BYTES / 2);
        commitSlowly(2 * SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);
        follower.host.crash();
        follower.host.wipeDisk();
        LinkConditions slowLink = LinkConditions.LOCAL.withBytesPerSecond(20_000);
        group.simulator
                .getNetwork()
                .setConditions((_, recipient) -> recipient.equals(follower.getId()) ? slowLink : LinkConditions.LOCAL);

        follower.start();
        group.simulator.runFor(300_000);

        assertThat(follower.isReady()).isTrue();
        group.awaitConvergence();
    }

    @Test
    void replacesTheStateThatAStateMachineReportsAsCorrupt() throws IOException {
        group.commitCommands(3);
        leader.getDisk().flipBit(JournalStateMachine.FILE_PATH, 100);

        leader.replica.reportCorruption(new CorruptStateException("the journal fails its checksum"));
        group.simulator.runUntil(() -> !leader.isReady());

        assertThat(leader.replica.isLeader()).isFalse();
        group.awaitConvergence();
    }

    @Test
    void sendsASnapshotInsteadOfADamagedLogEntry() throws IOException {
        TestGroup longLogGroup = TestGroup.start(2, RaftSettings.STORE);
        Member source = longLogGroup.awaitLeader();
        Member lagging = longLogGroup.getOthers(source).getFirst();
        lagging.host.crash();
        longLogGroup.commitCommands(30, LARGE_COMMAND_BYTES);
        source.getDisk().flipBit(source.findFile("raft-log", ".log"), 10_000 * Byte.SIZE);

        lagging.start();

        longLogGroup.awaitConvergence();
        assertThat(lagging.findFile("snapshot", ".zst")).isNotEmpty();
    }

    @Test
    void haltsOnAFullDiskAndResumesWhenThereIsSpace() {
        List<NodeHaltedException> halts = new ArrayList<>();
        group.simulator.setHaltListener(halts::add);
        follower.getDisk().setFull(true);

        commitSlowly(2 * SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);

        assertThat(halts)
                .singleElement()
                .satisfies(halt -> assertThat(halt)
                        .hasCauseInstanceOf(UncheckedIOException.class)
                        .hasRootCauseMessage("No space left on device"));
        follower.getDisk().setFull(false);
        follower.start();
        group.awaitConvergence();
    }

    /** Stops the follower, whose copy is intact. Its peers then write manifests over one flipped bit. */
    private void damageBothPeersSnapshots() throws IOException {
        commitSlowly(3, TestGroup.COMMAND_SIZE_BYTES);
        for (Member peer : group.getOthers(follower)) {
            peer.getDisk().flipBit(JournalStateMachine.FILE_PATH, 100);
        }
        group.simulator.runFor(1_000);
        follower.host.crash();
        group.simulator.runFor(5_000);
        commitSlowly(4 * SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);
    }

    /** Makes the follower need a snapshot, and cuts its power. Returns false if it had caught up by then. */
    private boolean interruptInstall(int operationCount) {
        follower.host.crash();
        group.simulator.runFor(LOG_RETENTION_TIMEOUT_MS);
        commitSlowly(3 * SNAPSHOT_INTERVAL, TestGroup.COMMAND_SIZE_BYTES);
        transferredBytes = 0;
        follower.start();
        follower.host.losePowerAtDiskOperation(operationCount);
        group.simulator.runUntil(() -> follower.isReady() || !follower.host.isRunning());
        boolean wasInterrupted = !follower.isReady();
        follower.host.losePower();
        return wasInterrupted;
    }

    /** A peer would repair the damage, and so hide it. */
    private void assertRestartsWithoutAPeer(int minCommandCount) throws IOException {
        SimulatedNetwork.Cut cut = group.simulator.getNetwork().isolate(follower.getId()::equals);
        follower.start();
        // The state files are verified in the background.
        group.simulator.runFor(50);
        assertThat(follower.stateMachine.ids).hasSizeGreaterThanOrEqualTo(minCommandCount);
        assertThat(leader.stateMachine.readFile()).startsWith(follower.stateMachine.readFile());
        cut.heal();
    }

    /** Leaves time for the background writes. */
    private void commitSlowly(int count, int sizeBytes) {
        for (int i = 0; i < count; i++) {
            group.commitCommands(1, sizeBytes);
            group.simulator.runFor(5);
        }
    }
}
