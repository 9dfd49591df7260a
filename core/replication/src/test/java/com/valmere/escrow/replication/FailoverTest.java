package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.wire.RaftEnvelope;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are virtual time. */
class FailoverTest {
    private static final int SEED_COUNT = 20;
    private static final long WARM_UP_TIME_MS = 10_000;

    @Test
    void replacesAKilledLeaderWithoutWaitingForTheTimeout() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            assertThat(measureGapMs(seed, member -> member.host.crash())).isLessThan(60);
        }
    }

    @Test
    void replacesAPausedLeaderWithinTheGoal() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            assertThat(measureGapMs(seed, member -> member.host.pause())).isLessThan(260);
        }
    }

    @Test
    void replacesALeaderThatStopsReceivingAndThenSendingWithinTheGoal() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestGroup group = TestGroup.start(seed, RaftSettings.STORE);
            group.simulator.runFor(WARM_UP_TIME_MS);
            Member leader = group.awaitLeader();

            group.simulator.getNetwork().cutOneWay((_, recipient) -> recipient.equals(leader.getId()));
            group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES);
            group.simulator.runFor(100);
            group.simulator.getNetwork().isolate(leader.getId()::equals);
            group.simulator.runFor(160);

            assertThat(group.getOthers(leader)).anyMatch(member -> member.replica.isLeader());
        }
    }

    @Test
    void keepsItsLeaderWhenEveryNodeIsOftenDescheduled() {
        TestGroup group = TestGroup.start(1, RaftSettings.STORE);
        Member leader = group.awaitLeader();
        List<Boolean> changes = recordLeadershipChanges(leader);
        RandomGenerator random = group.simulator.createRandom();

        for (int i = 0; i < 300; i++) {
            Member member = group.members.get(random.nextInt(3));
            member.host.pause();
            group.simulator.runFor(random.nextInt(100, 300));
            member.host.resume();
            group.simulator.runFor(random.nextInt(10, 100));
        }

        assertThat(changes).isEmpty();
    }

    @Test
    void keepsAShardLeaderThroughLongCommandsAndWideAreaDelays() {
        TestGroup group = TestGroup.start(1, RaftSettings.SHARD);
        group.simulator.getNetwork().setConditions(LinkConditions.LOCAL.withRoundTripMs(25));
        Member leader = group.awaitLeader();
        List<Boolean> changes = recordLeadershipChanges(leader);

        for (int applyTimeMs = 150; applyTimeMs <= 750; applyTimeMs += 10) {
            group.simulator.runFor(6 * WARM_UP_TIME_MS + applyTimeMs);
            for (Member member : group.members) {
                member.applyTimeMs = applyTimeMs;
            }
            group.commitCommands(1);
            group.simulator.runFor(6 * WARM_UP_TIME_MS + applyTimeMs);
            leader.host.pause();
            group.simulator.runFor(240);
            leader.host.resume();
        }

        assertThat(changes).isEmpty();
    }

    @Test
    void aShardCommitsDuringALongPauseOfItsLeaderAndLosesNothing() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestGroup group = TestGroup.start(seed, RaftSettings.SHARD);
            group.simulator.getNetwork().setConditions(LinkConditions.LOCAL.withRoundTripMs(25));
            group.simulator.runFor(6 * WARM_UP_TIME_MS);
            group.commitCommands(1);
            Member leader = group.awaitLeader();

            leader.host.pause();
            group.simulator.runFor(650);
            List<CompletableFuture<?>> commits = group.getOthers(leader).stream()
                    .filter(member -> member.replica.isLeader())
                    .<CompletableFuture<?>>map(member -> group.submitCommand(member, TestGroup.COMMAND_SIZE_BYTES))
                    .toList();
            group.simulator.runFor(100);

            assertThat(commits).singleElement().matches(commit -> commit.state() == Future.State.SUCCESS);
            leader.host.resume();
            group.awaitConvergence();
        }
    }

    @Test
    void ignoresAFollowerThatRestartsOrIsCutOff() {
        TestGroup group = TestGroup.start(1, RaftSettings.STORE);
        Member leader = group.awaitLeader();
        Member follower = group.getOthers(leader).getFirst();
        List<Boolean> changes = recordLeadershipChanges(leader);

        group.simulator
                .getNetwork()
                .cutOneWay((from, to) -> from.equals(leader.getId()) && to.equals(follower.getId()));
        group.simulator.runFor(WARM_UP_TIME_MS);
        group.simulator.getNetwork().healAll();
        follower.host.crash();
        follower.start();
        group.awaitConvergence();

        assertThat(changes).isEmpty();
    }

    @Test
    void stepsDownWithoutAQuorumAndFailsItsCommands() {
        TestGroup group = TestGroup.start(1, RaftSettings.STORE);
        Member leader = group.awaitLeader();
        List<Boolean> changes = recordLeadershipChanges(leader);
        group.simulator.getNetwork().isolate(leader.getId()::equals);

        CompletableFuture<Integer> result = group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES);
        CompletableFuture<Void> barrier = leader.replica.awaitReadBarrier();
        group.simulator.runFor(3_500);

        assertThat(changes).containsExactly(false);
        assertThat(result).isCompletedExceptionally();
        assertThat(barrier).isCompletedExceptionally();
    }

    @Test
    void electsTheLongerLogAlthoughTheOtherNodeHasAHigherTerm() throws IOException {
        TestGroup group = TestGroup.start(1, RaftSettings.STORE);
        Member leader = group.awaitLeader();
        Member lagging = group.getOthers(leader).getFirst();
        lagging.host.crash();
        group.commitCommands(3);
        group.members.forEach(member -> member.host.crash());
        try (RaftLog log = RaftLog.open(lagging.getDisk(), 0)) {
            log.setTermAndVote(log.getTerm() + 5, lagging.getId().replica());
            log.flush();
        }

        lagging.start();
        leader.start();

        assertThat(group.awaitLeader()).isEqualTo(leader);
    }

    @Test
    void storesAVoteBeforeItIsSent() throws IOException {
        TestGroup group = TestGroup.start(1, RaftSettings.STORE);
        Member leader = group.awaitLeader();
        Map<SimulatedDisk, Integer> termsByDiskCopy = new LinkedHashMap<>();
        group.simulator.getNetwork().addFilter((sender, _, _, payload) -> {
            RaftEnvelope envelope = assertDoesNotThrow(() -> RaftEnvelope.parseFrom(payload));
            if (envelope.hasVoteRequest() || envelope.getVoteGranted()) {
                termsByDiskCopy.put(group.simulator.getHost(sender).getDisk().copy(), envelope.getTerm());
            }
            return true;
        });

        leader.host.crash();
        Member successor = group.awaitLeader();

        assertThat(termsByDiskCopy).hasSize(3);
        for (Map.Entry<SimulatedDisk, Integer> vote : termsByDiskCopy.entrySet()) {
            RaftLog log = RaftLog.open(vote.getKey(), 0);
            assertThat(log.getTerm()).isEqualTo(vote.getValue());
            assertThat(log.getVotedFor()).isEqualTo(successor.getId().replica());
        }
    }

    @Test
    void transfersLeadershipToTheRunningFollower() {
        TestGroup group = TestGroup.start(1, RaftSettings.STORE);
        Member leader = group.awaitLeader();
        List<Member> followers = group.getOthers(leader);
        followers.getFirst().host.crash();
        CompletableFuture<Integer> result = group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES);
        group.simulator.runFor(0);

        group.simulator.await(leader.replica.transferLeadership());

        assertThat(result).isCompletedWithValue(0);
        assertThat(leader.replica.getLeader()).isEqualTo(followers.getLast().getId());
    }

    @Test
    void resumesWhenNoFollowerTakesOver() {
        TestGroup group = TestGroup.start(1, RaftSettings.STORE);
        Member leader = group.awaitLeader();
        var cut = group.simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.RAFT);
        CompletableFuture<Void> transfer = leader.replica.transferLeadership();
        group.simulator.runFor(1);
        cut.heal();

        group.simulator.await(transfer);

        assertThat(group.simulator.await(group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES)))
                .isZero();
    }

    @Test
    void handsLeadershipOverWhenOnlyTheLeadersDiskIsSlow() {
        TestGroup group = TestGroup.start(1, RaftSettings.STORE);
        Member leader = group.awaitLeader();
        leader.host.setSyncTimeMs(40);

        for (int i = 0; i < 20 && leader.replica.isLeader(); i++) {
            group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES);
            group.simulator.runFor(50);
        }

        assertThat(group.awaitLeader()).isNotEqualTo(leader);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void handsLeadershipOverOnlyIfNoOtherDiskIsThrottledToo(boolean areAllThrottled) {
        TestGroup group = TestGroup.start(1, RaftSettings.STORE);
        Member leader = group.awaitLeader();
        List<Boolean> changes = recordLeadershipChanges(leader);

        for (int i = 0; i < 100 && changes.isEmpty(); i++) {
            for (Member member : areAllThrottled ? group.members : List.of(leader)) {
                member.host.setSyncTimeMs(i % 3 == 0 ? 60 : 1);
            }
            group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES);
            group.simulator.runFor(100);
        }

        assertThat(changes.isEmpty()).isEqualTo(areAllThrottled);
    }

    @Test
    void keepsItsLeaderWhenTheOtherDisksHaveStalledSlightlyLessOften() {
        TestGroup group = TestGroup.start(1, RaftSettings.STORE);
        Member leader = group.awaitLeader();
        List<Boolean> changes = recordLeadershipChanges(leader);

        for (int i = 0; i < 60; i++) {
            for (Member member : group.members) {
                int stallCount = member.equals(leader) ? 9 : 6;
                member.host.setSyncTimeMs(i % 3 == 0 && i / 3 < stallCount ? 60 : 1);
            }
            group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES);
            group.simulator.runFor(100);
        }

        assertThat(changes).isEmpty();
    }

    @Test
    void electsAndKeepsALeaderWhenEveryDiskIsVerySlow() {
        TestGroup group = new TestGroup(1, RaftSettings.STORE);
        group.members.forEach(Member::start);
        group.members.forEach(member -> member.host.setSyncTimeMs(500));

        Member leader = group.awaitLeader();
        List<Boolean> changes = recordLeadershipChanges(leader);

        group.commitCommands(20);

        assertThat(changes).isEmpty();
    }

    private static List<Boolean> recordLeadershipChanges(Member member) {
        List<Boolean> changes = new ArrayList<>();
        member.replica.addLeadershipListener(() -> changes.add(member.replica.isLeader()));
        return changes;
    }

    /** Injects the fault while a command is in flight, so that the followers' logs may differ. */
    private static long measureGapMs(long seed, Consumer<Member> fault) {
        TestGroup group = TestGroup.start(seed, RaftSettings.STORE);
        group.simulator.runFor(WARM_UP_TIME_MS);
        Member leader = group.awaitLeader();
        List<Member> followers = group.getOthers(leader);
        Member unreached = followers.get((int) (seed % 2));
        var loss =
                group.simulator.getNetwork().addFilter((_, to, _, _) -> seed % 3 == 0 || !to.equals(unreached.getId()));
        group.commitCommands(1);
        loss.heal();
        long startTimeMs = group.simulator.getTimeMs();

        fault.accept(leader);
        group.simulator.runUntil(() -> followers.stream().anyMatch(member -> member.replica.isLeader()));

        return group.simulator.getTimeMs() - startTimeMs;
    }
}
