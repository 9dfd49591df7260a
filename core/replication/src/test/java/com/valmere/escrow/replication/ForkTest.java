package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.replication.io.MessageFiles;
import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.replication.log.TruncatedEntries;
import com.valmere.escrow.replication.replica.StoppedReplica;
import com.valmere.escrow.replication.wire.LogRecord;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.Seeds;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Commands commit on {@code intact} and {@code reverted} while {@code lagging} is down. Then {@code intact} is cut off,
 * {@code reverted} returns to a snapshot of its machine, and it commits other commands with {@code lagging}.
 */
class ForkTest {
    private static final int SNAPSHOT_INTERVAL = 30;
    /** Schedules that have left the group without a leader, or a member on the other branch. */
    private static final long[] REGRESSION_SEEDS = {54, 207, 869};

    private TestGroup group;
    private Member intact;
    private Member reverted;
    private Member lagging;
    private List<Long> oldBranchIds;

    static List<Arguments> listForks() {
        List<Arguments> forks = new ArrayList<>();
        for (int oldElectionCount : new int[] {0, 1, 3}) {
            for (int oldCommandCount : new int[] {1, 10, 100}) {
                for (int newCommandCount : new int[] {0, 1, 10, 200}) {
                    forks.add(Arguments.of(oldElectionCount, oldCommandCount, newCommandCount, false));
                    forks.add(Arguments.of(oldElectionCount, oldCommandCount, newCommandCount, true));
                }
            }
        }
        return forks;
    }

    static LongStream getSeeds() {
        Long endSeed = Long.getLong("seeds");
        return endSeed == null
                ? LongStream.concat(LongStream.of(REGRESSION_SEEDS), Seeds.selectSeeds(0, 40))
                : LongStream.range(0, endSeed);
    }

    /** The old branch ends in a lower, the same or a higher term, and either branch may be compacted. */
    @ParameterizedTest
    @MethodSource("listForks")
    void preservesTheOldBranchAndContinuesTheNewOne(
            int oldElectionCount, int oldCommandCount, int newCommandCount, boolean isRestarted) throws IOException {
        createFork(1, oldElectionCount, oldCommandCount, newCommandCount);
        List<Long> newBranchIds = List.copyOf(group.awaitLeader().stateMachine.ids);

        reconnectIntactMember(isRestarted);
        group.awaitConvergence();

        assertThat(intact.stateMachine.ids).isEqualTo(newBranchIds);
        assertThat(intact.readPreservedIds()).isEqualTo(oldBranchIds);
        assertThat(reverted.readPreservedIds()).isEmpty();
        assertThat(lagging.readPreservedIds()).isEmpty();
        reverted.host.crash();
        group.commitCommands(1);
    }

    /** The power fails before the next heartbeat, and long before an idle node records its commit index. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void preservesTheOnlyCommitOfABranchThatEndsInAPowerLoss(boolean isIntactLeader, boolean isDisconnectVisible)
            throws IOException {
        startGroup(1);
        group.allowForks();
        if (!isIntactLeader) {
            Member leader = intact;
            intact = reverted;
            reverted = leader;
        }
        SimulatedDisk machineSnapshot = reverted.getDisk().copyBlockDevice();
        if (isDisconnectVisible) {
            lagging.host.crash();
        } else {
            lagging.host.losePower();
        }
        group.commitCommands(1);
        oldBranchIds = List.copyOf(group.acknowledgedIds);
        group.simulator.runFor(5 + (isDisconnectVisible ? 0 : RaftSettings.STORE.slowResponseMs()));
        intact.host.losePower();
        reverted.host.losePower();
        reverted.host.replaceDisk(machineSnapshot);
        reverted.start();
        lagging.start();
        group.commitCommands(1);

        intact.start();
        group.awaitConvergence();

        assertThat(intact.readPreservedIds()).isEqualTo(oldBranchIds);
    }

    /** With the larger {@code newCommandCount}, a snapshot replaces the entry. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5 * SNAPSHOT_INTERVAL})
    void savesAnEntryThatAnElectionTruncatesWithoutReportingAFork(int newCommandCount) throws IOException {
        startGroup(1);
        group.simulator.getNetwork().isolate(intact.getId()::equals);
        group.submitCommand(intact, TestGroup.COMMAND_SIZE_BYTES);
        group.simulator.runFor(50);
        intact.host.losePower();
        group.commitCommands(newCommandCount);

        group.simulator.getNetwork().healAll();
        intact.start();
        group.awaitConvergence();

        assertThat(intact.readPreservedIds()).isEmpty();
        assertThat(intact.stateMachine.ids).isEqualTo(group.acknowledgedIds);
        Disk directory = intact.getDisk().openDirectory(TruncatedEntries.DIRECTORY);
        assertThat(directory.listFiles()).hasSize(1);
        LogRecord record =
                MessageFiles.readMessage(directory, directory.listFiles().getFirst(), LogRecord.parser());
        assertThat(record.getEntries(0).getCommandsList())
                .containsExactly(JournalStateMachine.createCommand(4, TestGroup.COMMAND_SIZE_BYTES));
    }

    @Test
    void resolvesAForkWithoutTheThirdNode() throws IOException {
        createFork(1, 3, 10, 10);
        reverted.host.crash();

        reconnectIntactMember(true);
        group.awaitConvergence();

        assertThat(intact.readPreservedIds()).isEqualTo(oldBranchIds);
        group.commitCommands(1);
    }

    @Test
    void survivesAPowerLossAtEveryStepOfThePreservation() throws IOException {
        boolean wasInterrupted = true;
        for (int operationCount = 1; wasInterrupted; operationCount++) {
            createFork(operationCount, 0, 40, 10);
            reconnectIntactMember(true);
            intact.host.losePowerAtDiskOperation(operationCount);
            group.simulator.runUntil(() -> intact.isReady() || !intact.host.isRunning());
            wasInterrupted = !intact.isReady();
            intact.host.losePower();

            intact.start();
            group.awaitConvergence();

            assertThat(intact.readPreservedIds()).isEqualTo(oldBranchIds);
        }
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void keepsEveryAcknowledgedCommandWithWrongClocksAndLostMessages(long seed) throws IOException {
        createFork(seed, (int) (seed % 3), 1 + (int) (seed % 5) * 15, (int) (seed % 7) * 15);
        RandomGenerator random = group.simulator.createRandom();
        group.members.forEach(member -> member.host.shiftWallClock(random.nextLong(-60_000, 60_000)));
        group.simulator.await(group.awaitLeader().replica.transferLeadership());
        group.simulator.runFor(1_000);
        group.simulator.getNetwork().setConditions(LinkConditions.LOCAL.withFaults(0.05, 300));

        reconnectIntactMember(random.nextBoolean());
        for (int i = 0; i < 6; i++) {
            group.simulator.runFor(random.nextInt(800));
            group.findLeader().ifPresent(leader -> group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES));
            Member member = group.members.get(random.nextInt(3));
            member.host.losePower();
            member.start();
        }
        group.simulator.getNetwork().setConditions(LinkConditions.LOCAL);
        group.awaitConvergence();

        List<Long> survivingIds = new ArrayList<>(intact.stateMachine.ids);
        for (Member member : group.members) {
            survivingIds.addAll(member.readPreservedIds());
        }
        assertThat(survivingIds).containsAll(group.acknowledgedIds);
    }

    @Test
    void detectsAForkThatOnlyTheSnapshotReveals() throws IOException {
        createFork(1, 0, 10, 20);
        runElections(2);
        group.commitCommands(5 * SNAPSHOT_INTERVAL);

        reconnectIntactMember(true);
        group.awaitConvergence();

        assertThat(intact.readPreservedIds()).isEqualTo(oldBranchIds);
    }

    @Test
    void beginsANewRangeWithinATermAfterALostConnection() throws IOException {
        startGroup(1);
        lagging.host.crash();
        group.simulator.runFor(100);
        group.commitCommands(3);
        intact.host.crash();

        try (StoppedReplica replica = new StoppedReplica(intact.getDisk())) {
            assertThat(replica.getLog().getLineage().getRangesFrom(1))
                    .filteredOn(range -> range.getTerm() == replica.getLog().getTerm())
                    .hasSize(2);
        }
    }

    @Test
    void preservesAHistoryThatIsTooOldToCompare() throws IOException {
        startGroup(1);
        lagging.host.crash();
        runElections(Lineage.RETAINED_RANGE_COUNT);
        group.commitCommands(3 * SNAPSHOT_INTERVAL);

        lagging.start();
        group.awaitConvergence();

        assertThat(lagging.readPreservedIds()).containsExactly(1L, 2L, 3L);
        assertThat(new PreservedDirectories(lagging.getDisk()).listNames()).noneMatch(PreservedDirectories::isFork);
    }

    @Test
    void aDeposedLeaderDoesNotSaveAnEntryThatItKnowsToBeUnanswered() throws IOException {
        startGroup(1);
        group.simulator.getNetwork().isolate(intact.getId()::equals);
        group.submitCommand(intact, TestGroup.COMMAND_SIZE_BYTES);
        group.simulator.runFor(5_000);
        group.commitCommands(1);

        group.simulator.getNetwork().healAll();
        group.awaitConvergence();

        assertThat(intact.stateMachine.ids).containsExactly(1L, 2L, 3L, 5L);
        assertThat(new TruncatedEntries(intact.getDisk()).listNames()).isEmpty();
    }

    @Test
    void replaysAPreservedDirectoryRepeatedlyUntilItIsDeleted() throws IOException {
        createFork(1, 0, 100, 1);
        reconnectIntactMember(true);
        group.awaitConvergence();
        assertThat(intact.readPreservedIds()).isEqualTo(oldBranchIds).isEqualTo(intact.readPreservedIds());

        PreservedDirectories directories = new PreservedDirectories(intact.getDisk());
        directories.deleteDirectory(directories.listNames().getFirst());
        intact.host.losePower();

        assertThat(intact.getDisk().listAllPaths()).noneMatch(path -> path.startsWith(PreservedDirectories.DIRECTORY));
    }

    private void startGroup(long seed) {
        group = TestGroup.start(seed, RaftSettings.STORE.withSnapshotInterval(SNAPSHOT_INTERVAL));
        intact = group.awaitLeader();
        reverted = group.getOthers(intact).getFirst();
        lagging = group.getOthers(intact).getLast();
        group.commitCommands(3);
        group.simulator.runFor(1_000);
    }

    private void createFork(long seed, int oldElectionCount, int oldCommandCount, int newCommandCount) {
        startGroup(seed);
        group.allowForks();
        SimulatedDisk machineSnapshot = reverted.getDisk().copyBlockDevice();
        lagging.host.crash();
        runElections(oldElectionCount);
        group.commitCommands(oldCommandCount);
        oldBranchIds = List.copyOf(group.acknowledgedIds);
        group.simulator.runFor(500);
        group.simulator.getNetwork().isolate(intact.getId()::equals);
        intact.host.pause();
        // While paused, it would still be found as the leader.
        group.members.remove(intact);
        reverted.host.crash();
        // A heartbeat that is still in flight would reveal the rollback to the lagging member, and prevent the fork.
        group.simulator.runFor(10);
        reverted.host.replaceDisk(machineSnapshot);
        reverted.start();
        lagging.start();
        group.awaitLeader();
        group.commitCommands(newCommandCount);
        group.simulator.runFor(500);
    }

    private void runElections(int electionCount) {
        for (int i = 0; i < electionCount; i++) {
            group.simulator.runFor(10);
            group.simulator.await(group.awaitLeader().replica.transferLeadership());
        }
    }

    private void reconnectIntactMember(boolean isRestarted) {
        if (isRestarted) {
            intact.host.crash();
            intact.start();
        }
        intact.host.resume();
        group.members.add(intact);
        group.simulator.getNetwork().healAll();
    }
}
