package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.OverloadedException;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.NodeHaltedException;
import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CommitTest {
    private final TestGroup group = TestGroup.start(1, RaftSettings.STORE);
    private final Member leader = group.awaitLeader();
    private final Member follower = group.getOthers(leader).getFirst();
    private final List<Integer> messageSizes = new ArrayList<>();

    CommitTest() {
        group.simulator.getNetwork().addFilter((_, _, channel, payload) -> {
            if (channel == Channel.RAFT) {
                messageSizes.add(payload.size());
            }
            return true;
        });
    }

    @Test
    void commitsABatchInOrderWithOneMessageEachWayAndOneFsyncPerNode() {
        group.commitCommands(100);
        group.simulator.runFor(30);
        messageSizes.clear();
        List<Long> syncCounts = group.members.stream()
                .map(member -> member.getDisk().getSyncCount() + 1)
                .toList();

        for (int i = 0; i < 10; i++) {
            int expectedPosition = 100 + i;
            group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES).thenAccept(position -> {
                if (position != expectedPosition || leader.stateMachine.ids.size() != position + 1) {
                    group.failLater("command " + expectedPosition + " completed out of order");
                }
            });
        }
        group.simulator.runFor(30);

        assertThat(group.getCommandCount()).isEqualTo(110);
        assertThat(messageSizes).hasSize(4);
        assertThat(group.members).map(member -> member.getDisk().getSyncCount()).isEqualTo(syncCounts);
    }

    @Test
    void commitsInOneRoundTripWhileEarlierEntriesAreInFlight() {
        group.simulator.getNetwork().setConditions(LinkConditions.LOCAL.withRoundTripMs(20));
        List<Long> latenciesMs = new ArrayList<>();

        for (int i = 0; i < 50; i++) {
            long startTimeMs = group.simulator.getTimeMs();
            group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES)
                    .thenRun(() -> latenciesMs.add(group.simulator.getTimeMs() - startTimeMs));
            group.simulator.runFor(6);
        }
        group.simulator.runFor(100);

        assertThat(latenciesMs).hasSize(50).allMatch(latencyMs -> latencyMs <= 21);
    }

    @Test
    void boundsTheEntriesInFlightAndResendsThemAfterALoss() {
        group.simulator.runFor(100);
        long syncCount = leader.getDisk().getSyncCount();
        group.simulator.getNetwork().isolate(leader.getId()::equals);

        for (int i = 0; i < 20; i++) {
            group.submitCommand(leader, 8);
            group.simulator.runFor(1);
        }
        assertThat(leader.getDisk().getSyncCount() - syncCount).isEqualTo(RaftSettings.STORE.maxInFlightEntryCount());

        group.simulator.getNetwork().healAll();
        group.simulator.runFor(RaftSettings.STORE.heartbeatIntervalMs() + 5);
        assertThat(group.getCommandCount()).isEqualTo(20);
    }

    @Test
    void refusesCommandsAtAFollower() {
        assertThatThrownBy(() -> group.submitCommand(follower, 8).join())
                .hasCauseInstanceOf(UnavailableException.class);
    }

    @Test
    void failsFastWhenTheQueueIsFullAndBoundsItsMessages() {
        List<CompletableFuture<Integer>> results = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            results.add(group.submitCommand(leader, 10_000));
        }

        assertThatThrownBy(results.getLast()::join).hasCauseInstanceOf(OverloadedException.class);
        group.simulator.runUntil(() -> results.stream().allMatch(CompletableFuture::isDone));
        assertThat(group.getCommandCount() * 10_000L).isBetween(4_000_000L, RaftSettings.STORE.maxPendingBytes());
        assertThat(messageSizes).allMatch(size -> size <= RaftSettings.STORE.maxBatchBytes());
    }

    @Test
    void commitsTheLargestCommandAndRefusesALargerOne() {
        group.commitCommands(1, RaftSettings.MAX_COMMAND_SIZE_BYTES);

        assertThatThrownBy(group.submitCommand(leader, RaftSettings.MAX_COMMAND_SIZE_BYTES + 1)::join)
                .hasCauseInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void rewindsAndRefillsALaggingFollowerFromTheDiskInFewRoundTrips() {
        follower.host.crash();
        group.commitCommands(10_000);
        group.simulator.await(leader.replica.transferLeadership());
        group.awaitLeader();
        messageSizes.clear();

        follower.start();
        group.awaitConvergence();

        assertThat(messageSizes).hasSizeLessThan(100);
        assertThat(follower.getDisk().listAllPaths()).noneMatch(path -> path.startsWith("snapshot"));
    }

    @Test
    void passesAFollowersReadBarrierWithoutWaitingForAHeartbeat() {
        group.commitCommands(1);
        long startTimeMs = group.simulator.getTimeMs();

        group.simulator.await(follower.replica.awaitReadBarrier());

        assertThat(follower.stateMachine.ids).hasSize(1);
        assertThat(group.simulator.getTimeMs() - startTimeMs).isLessThan(5);
    }

    @Test
    void haltsWhenTheStateMachineThrows() {
        CompletableFuture<Integer> result = leader.replica.submit(ByteString.copyFromUtf8("short"));

        assertThatThrownBy(() -> group.simulator.runFor(100))
                .isInstanceOf(NodeHaltedException.class)
                .hasCauseInstanceOf(BufferUnderflowException.class);
        assertThat(result).isNotDone();
    }
}
