package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.LinkConditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A group under a steady load, whose leader runs but is faulty. All durations are virtual time. */
class SlowLeaderTest {
    private static final int SEED_COUNT = 10;
    private static final long COMMAND_INTERVAL_MS = 30;
    private static final long WARM_UP_TIME_MS = 20_000;

    /** TCP turns a lost packet into a delay: about one probe interval by fast retransmit, or else its timeout. */
    enum Fault {
        DELAY(2_000),
        LOSS_WITH_FAST_RETRANSMIT(6_000),
        LOSS_WITH_RETRANSMIT_TIMEOUT(6_000),
        FREQUENT_PAUSES(2_000),
        NO_RECEPTION(300),
        HUNG_BACKGROUND_SYNC(2_000);

        final long maxFailoverMs;

        Fault(long maxFailoverMs) {
            this.maxFailoverMs = maxFailoverMs;
        }
    }

    @ParameterizedTest
    @EnumSource
    void replacesAFaultyLeaderOnce(Fault fault) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestGroup group = startLoad(TestGroup.start(seed, RaftSettings.STORE));
            Member leader = group.awaitLeader();
            List<Member> successors = recordNewLeaders(group);
            long startTimeMs = group.simulator.getTimeMs();

            injectFault(group, leader, fault);
            group.simulator.runUntil(() -> !successors.isEmpty());
            assertThat(group.simulator.getTimeMs() - startTimeMs).isLessThan(fault.maxFailoverMs);

            group.simulator.runFor(20_000);
            assertThat(successors).hasSize(1).doesNotContain(leader);
        }
    }

    @Test
    void replacesASlowLeaderAlthoughAFollowerRunsAnEarlierRelease() {
        TestGroup group = startLoad(TestGroup.start(1, RaftSettings.STORE));
        Member leader = group.awaitLeader();
        NodeId oldNode = group.getOthers(leader).getFirst().getId();
        group.simulator
                .getNetwork()
                .addFilter((_, recipient, channel, _) -> channel != Channel.PEER_LATENCY || !recipient.equals(oldNode));
        List<Member> successors = recordNewLeaders(group);

        injectFault(group, leader, Fault.DELAY);
        group.simulator.runFor(10_000);

        assertThat(successors).hasSize(1).doesNotContain(leader);
    }

    @Test
    void replacesAnOftenPausedLeaderOnABusyMachine() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestGroup group = startLoad(TestGroup.start(seed, RaftSettings.STORE));
            RandomGenerator random = group.simulator.createRandom();
            group.simulator
                    .getNetwork()
                    .setConditions((_, _) -> LinkConditions.LOCAL.withRoundTripMs(random.nextDouble() < 0.03 ? 50 : 0));
            group.simulator.runFor(60_000);
            List<Member> successors = recordNewLeaders(group);

            injectFault(group, group.awaitLeader(), Fault.FREQUENT_PAUSES);

            assertThat(group.simulator.tryRunUntil(() -> !successors.isEmpty(), 8_000))
                    .isTrue();
        }
    }

    @Test
    void aBusyMachineSendsFewProbesAndStillReplacesADelayedLeader() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestGroup group = startLoad(TestGroup.start(seed, RaftSettings.STORE));
            Member leader = group.awaitLeader();
            delayMessagesLogNormally(group, leader, 0);
            group.simulator.runFor(60_000);
            List<Channel> channels = new ArrayList<>();
            group.simulator.getNetwork().addFilter((_, _, channel, _) -> channels.add(channel));
            List<Member> successors = recordNewLeaders(group);

            group.simulator.runFor(180_000);
            assertThat(successors).isEmpty();
            assertThat(Collections.frequency(channels, Channel.REJOIN))
                    .isLessThan(Collections.frequency(channels, Channel.RAFT) / 3);

            delayMessagesLogNormally(group, leader, 30);
            assertThat(group.simulator.tryRunUntil(() -> !successors.isEmpty(), 8_000))
                    .isTrue();
        }
    }

    @Test
    void aSlowFollowerCausesFewProbesAndHidesNoSlowerLeader() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestGroup group = startLoad(TestGroup.start(seed, RaftSettings.STORE));
            Member leader = group.awaitLeader();
            NodeId slowFollower = group.getOthers(leader).getFirst().getId();
            delayMessages(group, group.getOthers(leader).getFirst(), 1, 25);
            group.simulator.runFor(60_000);
            List<Channel> channels = new ArrayList<>();
            group.simulator.getNetwork().addFilter((_, _, channel, _) -> channels.add(channel));
            List<Member> successors = recordNewLeaders(group);

            group.simulator.runFor(60_000);
            assertThat(successors).isEmpty();
            assertThat(Collections.frequency(channels, Channel.REJOIN))
                    .isLessThan(Collections.frequency(channels, Channel.RAFT) / 10);

            group.simulator.getNetwork().setConditions((sender, recipient) -> {
                List<NodeId> ends = List.of(sender, recipient);
                return LinkConditions.LOCAL.withRoundTripMs(
                        (ends.contains(slowFollower) ? 50 : 0) + (ends.contains(leader.getId()) ? 100 : 0));
            });
            assertThat(group.simulator.tryRunUntil(() -> !successors.isEmpty(), 8_000))
                    .isTrue();
        }
    }

    @Test
    void aSaturationOfAllHostsStartsFewRounds() {
        int probeMessageCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestGroup group = startLoad(TestGroup.start(seed, RaftSettings.STORE));
            List<Channel> channels = new ArrayList<>();
            group.simulator.getNetwork().addFilter((_, _, channel, _) -> channels.add(channel));

            delayMessagesLogNormally(group, group.awaitLeader(), 0);
            group.simulator.runFor(5_000);

            probeMessageCount += Collections.frequency(channels, Channel.REJOIN);
        }
        // A round has 320 of these messages.
        assertThat(probeMessageCount).isLessThan(SEED_COUNT * 3 * 320);
    }

    @Test
    void usuallyReplacesALeaderThatLosesATenthOfItsTimeWithFewerProbesThanRaftMessages() {
        int replacedCount = 0;
        List<Channel> channels = new ArrayList<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestGroup group = startOnSharedHosts(seed);
            Member leader = group.awaitLeader();
            group.simulator.getNetwork().addFilter((_, _, channel, _) -> channels.add(channel));

            pauseRandomly(group, leader, 10, 90);

            replacedCount += group.simulator.tryRunUntil(() -> !leader.replica.isLeader(), 180_000) ? 1 : 0;
        }
        assertThat(replacedCount).isGreaterThan(SEED_COUNT / 2);
        assertThat(Collections.frequency(channels, Channel.REJOIN))
                .isLessThan(Collections.frequency(channels, Channel.RAFT));
    }

    @Test
    void keepsItsLeaderWhenEveryNodeLosesATenthOfItsTime() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestGroup group = startOnSharedHosts(seed);
            List<Member> successors = recordNewLeaders(group);

            group.members.forEach(member -> pauseRandomly(group, member, 10, 90));
            group.simulator.runFor(180_000);

            assertThat(successors).isEmpty();
        }
    }

    @Test
    void replacesAPausedShardLeaderWithinHalfOfABorrowsTimeout() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestGroup group = TestGroup.start(seed, RaftSettings.SHARD);
            group.simulator.getNetwork().setConditions(LinkConditions.LOCAL.withRoundTripMs(25));
            List<Member> successors = recordNewLeaders(startLoad(group));

            group.awaitLeader().host.pause();
            group.simulator.runFor(450);

            assertThat(successors).hasSize(1);
        }
    }

    @Test
    void aDemotedNodeIsNoHealthySuccessorUntilItsFaultEnds() {
        TestGroup group = startLoad(TestGroup.start(1, RaftSettings.SHARD));
        Member demoted = group.awaitLeader();
        delayMessages(group, demoted, 1, 50);
        group.simulator.runFor(5_000);
        Member successor = group.awaitLeader();
        assertThat(successor).isNotEqualTo(demoted);
        BooleanSupplier isHealthy = () -> successor.replica.isHealthySuccessor(demoted.getId());

        assertThat(group.simulator.tryRunUntil(isHealthy, 120_000)).isFalse();
        group.simulator.getNetwork().setConditions(LinkConditions.LOCAL);
        assertThat(group.simulator.tryRunUntil(isHealthy, 60_000)).isTrue();
    }

    @Test
    void keepsItsLeaderWhenEveryLinkIsSlowAndLossy() {
        TestGroup group = startLoad(TestGroup.start(1, RaftSettings.STORE));
        List<Member> successors = recordNewLeaders(group);
        RandomGenerator random = group.simulator.createRandom();

        group.simulator
                .getNetwork()
                .setConditions((_, _) -> LinkConditions.LOCAL.withRoundTripMs(random.nextDouble() < 0.03 ? 100 : 60));
        group.simulator.runFor(600_000);

        assertThat(successors).isEmpty();
    }

    @Test
    void keepsItsLeaderWhenEveryNodePausesIndependently() {
        TestGroup group = startLoad(TestGroup.start(1, RaftSettings.STORE));
        List<Member> successors = recordNewLeaders(group);
        RandomGenerator random = group.simulator.createRandom();

        for (int i = 0; i < 6_000; i++) {
            Member member = group.members.get(random.nextInt(3));
            member.host.pause();
            group.simulator.schedule(random.nextInt(5, 60), member.host::resume);
            group.simulator.runFor(random.nextInt(200));
        }

        assertThat(successors).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"40, 100", "120, 400", "200, 210", "600, 700", "1400, 30000"})
    void keepsAShardLeaderThatComputesMoreThanItsFollowers(long taskDurationMs, long periodMs) {
        TestGroup group = startShardWithNetworkLoops();
        List<Member> successors = recordNewLeaders(group);
        computeRepeatedly(group.awaitLeader(), taskDurationMs, periodMs);

        group.simulator.runFor(120_000);

        assertThat(successors).isEmpty();
    }

    @Test
    void keepsAShardLeaderThatCollectsMoreGarbageThanItsFollowers() {
        TestGroup group = startShardWithNetworkLoops();
        List<Member> successors = recordNewLeaders(group);

        for (int i = 0; i < 400; i++) {
            group.awaitLeader().host.collectGarbage(120);
            group.simulator.runFor(300);
        }

        assertThat(successors).isEmpty();
    }

    @Test
    void keepsANewLeaderThatIsSlowOnlyAtFirst() {
        TestGroup group = startShardWithNetworkLoops();
        group.awaitLeader().replica.transferLeadership();
        group.simulator.runFor(500);
        List<Member> successors = recordNewLeaders(group);
        EventLoop.Timer pauses = group.awaitLeader().host.pauseRepeatedly(100, 120);

        group.simulator.runFor(10_000);
        pauses.cancel();
        group.simulator.runFor(30_000);

        assertThat(successors).isEmpty();
    }

    @Test
    void keepsAStoreLeaderThatComputesMoreThanItsFollowers() {
        TestGroup group = startLoad(TestGroup.start(1, RaftSettings.STORE));
        List<Member> successors = recordNewLeaders(group);
        computeRepeatedly(group.awaitLeader(), 30, 80);

        group.simulator.runFor(120_000);

        assertThat(successors).isEmpty();
    }

    @Test
    void replacesABusyLeaderWhoseDelayExceedsItsComputations() {
        TestGroup group = startShardWithNetworkLoops();
        Member leader = group.awaitLeader();
        computeRepeatedly(leader, 20, 100);
        delayMessages(group, leader, 1, 50);

        group.simulator.runFor(3_000);

        assertThat(group.awaitLeader()).isNotEqualTo(leader);
    }

    @Test
    void replacesAShardLeaderThatIsBlockedWithoutComputing() {
        TestGroup group = startShardWithNetworkLoops();
        Member leader = group.awaitLeader();
        List<Member> successors = recordNewLeaders(group);
        leader.loop.execute(() -> leader.host.blockTask(60_000));

        group.simulator.runFor(450);

        assertThat(successors).hasSize(1);
    }

    @Test
    void replacesAShardLeaderWhoseComputationDoesNotEnd() {
        TestGroup group = startShardWithNetworkLoops();
        Member leader = group.awaitLeader();
        List<Member> successors = recordNewLeaders(group);
        leader.loop.execute(() -> leader.host.consumeCpu(60_000));

        group.simulator.runFor(2_000);

        assertThat(successors).hasSize(1);
    }

    @Test
    void aFollowerThatReceivesOnlyHeartbeatsHasNoQuorum() {
        TestGroup group = startLoad(TestGroup.start(1, RaftSettings.STORE));
        Member follower = group.getOthers(group.awaitLeader()).getFirst();
        List<Member> successors = recordNewLeaders(group);

        group.simulator.getNetwork().cutOneWay((sender, _) -> sender.equals(follower.getId()));
        group.simulator.runFor(3_000);
        assertThat(group.simulator.tryRunUntil(follower.replica::hasQuorum, 10_000))
                .isFalse();

        group.simulator.getNetwork().healAll();
        group.simulator.runUntil(follower.replica::hasQuorum);
        assertThat(successors).isEmpty();
    }

    private static void injectFault(TestGroup group, Member member, Fault fault) {
        switch (fault) {
            case DELAY -> delayMessages(group, member, 1, 30);
            case LOSS_WITH_FAST_RETRANSMIT -> delayMessages(group, member, 0.03, 11);
            case LOSS_WITH_RETRANSMIT_TIMEOUT -> delayMessages(group, member, 0.03, 200);
            case FREQUENT_PAUSES -> member.host.pauseRepeatedly(100, 120);
            case NO_RECEPTION ->
                group.simulator.getNetwork().cutOneWay((_, recipient) -> recipient.equals(member.getId()));
            case HUNG_BACKGROUND_SYNC -> {
                member.host.setSyncTimeMs(3_600_000);
                group.submitCommand(member, 10_000);
            }
        }
    }

    private static void delayMessages(TestGroup group, Member member, double probability, long delayMs) {
        RandomGenerator random = group.simulator.createRandom();
        group.simulator
                .getNetwork()
                .setConditions((sender, recipient) ->
                        List.of(sender, recipient).contains(member.getId()) && random.nextDouble() < probability
                                ? LinkConditions.LOCAL.withRoundTripMs(2 * delayMs)
                                : LinkConditions.LOCAL);
    }

    /** Each message takes 5 ms at the median and 36 ms at p99, and {@code delayMs} more to or from {@code member}. */
    private static void delayMessagesLogNormally(TestGroup group, Member member, long delayMs) {
        RandomGenerator random = group.simulator.createRandom();
        group.simulator
                .getNetwork()
                .setConditions((sender, recipient) ->
                        LinkConditions.LOCAL.withRoundTripMs(Math.round(10 * Math.exp(0.85 * random.nextGaussian()))
                                + (List.of(sender, recipient).contains(member.getId()) ? 2 * delayMs : 0)));
    }

    /** Each node is paused for 1.5% of the time, and a round trip takes 2.4 ms at the median. */
    private static TestGroup startOnSharedHosts(int seed) {
        TestGroup group = startLoad(TestGroup.start(seed, RaftSettings.STORE));
        RandomGenerator random = group.simulator.createRandom();
        group.simulator
                .getNetwork()
                .setConditions((_, _) ->
                        LinkConditions.LOCAL.withRoundTripMs(Math.round(2.4 * Math.exp(0.6 * random.nextGaussian()))));
        group.members.forEach(member -> pauseRandomly(group, member, 8, 525));
        group.simulator.runFor(60_000);
        return group;
    }

    private static void pauseRandomly(TestGroup group, Member member, long meanPauseMs, long meanGapMs) {
        RandomGenerator random = group.simulator.createRandom();
        long pauseMs = 1 + (long) (meanPauseMs * random.nextExponential());
        member.host.pause();
        group.simulator.schedule(pauseMs, member.host::resume);
        group.simulator.schedule(
                pauseMs + 1 + (long) (meanGapMs * random.nextExponential()),
                () -> pauseRandomly(group, member, meanPauseMs, meanGapMs));
    }

    private static TestGroup startShardWithNetworkLoops() {
        TestGroup group = new TestGroup(1, RaftSettings.SHARD);
        group.simulator.getNetwork().setConditions(LinkConditions.LOCAL.withRoundTripMs(25));
        for (Member member : group.members) {
            member.hasNetworkLoop = true;
            member.start();
        }
        return startLoad(group);
    }

    private static void computeRepeatedly(Member member, long taskDurationMs, long periodMs) {
        member.loop.scheduleRepeatedly(periodMs - taskDurationMs, () -> member.host.consumeCpu(taskDurationMs));
    }

    private static TestGroup startLoad(TestGroup group) {
        submitRepeatedly(group);
        group.simulator.runFor(WARM_UP_TIME_MS);
        return group;
    }

    private static void submitRepeatedly(TestGroup group) {
        group.members.stream()
                .filter(member -> member.replica.isLeader())
                .forEach(leader -> group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES));
        group.simulator.schedule(COMMAND_INTERVAL_MS, () -> submitRepeatedly(group));
    }

    private static List<Member> recordNewLeaders(TestGroup group) {
        List<Member> leaders = new ArrayList<>();
        for (Member member : group.members) {
            member.replica.addLeadershipListener(() -> {
                if (member.replica.isLeader()) {
                    leaders.add(member);
                }
            });
        }
        return leaders;
    }
}
