package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.simulator.LinkConditions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The commit path of a shard. */
class WideAreaCommitTest {
    private static final int ROUND_TRIP_MS = 40;

    private final TestGroup group = TestGroup.start(1, RaftSettings.SHARD);
    private final Member leader = group.awaitLeader();
    private final Member follower = group.getOthers(leader).getFirst();

    WideAreaCommitTest() {
        group.simulator.getNetwork().setConditions(LinkConditions.LOCAL.withRoundTripMs(ROUND_TRIP_MS));
        group.simulator.runFor(1_000);
    }

    @Test
    void commitsEveryCommandInOneRoundTrip() {
        List<Long> latenciesMs = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            long startTimeMs = group.simulator.getTimeMs();
            submitCommand().thenRun(() -> latenciesMs.add(group.simulator.getTimeMs() - startTimeMs));
            group.simulator.runFor(3);
        }
        group.simulator.runFor(2 * ROUND_TRIP_MS);

        assertThat(latenciesMs).hasSize(100).allMatch(latencyMs -> latencyMs <= ROUND_TRIP_MS + 1);
    }

    @Test
    void commitsDeferrableCommandsInOneEntryPerRoundTrip() {
        Set<Long> commitTimesMs = new HashSet<>();
        for (int id = 1; id <= 10 * ROUND_TRIP_MS; id++) {
            leader.replica
                    .submitDeferrable(JournalStateMachine.createCommand(id, TestGroup.COMMAND_SIZE_BYTES))
                    .thenRun(() -> commitTimesMs.add(group.simulator.getTimeMs()));
            group.simulator.runFor(1);
        }
        group.simulator.runFor(2 * ROUND_TRIP_MS);

        assertThat(leader.stateMachine.ids).hasSize(10 * ROUND_TRIP_MS).isSorted();
        assertThat(commitTimesMs).hasSize(11);
    }

    @Test
    void aFollowerAppliesAnEntryBeforeTheLeader() {
        submitCommand();
        group.simulator.runFor(ROUND_TRIP_MS / 2 + 3);

        assertThat(follower.stateMachine.ids).hasSize(1);
        assertThat(leader.stateMachine.ids).isEmpty();
    }

    @Test
    void aFollowerWaitsForTheLeadersFsync() {
        leader.host.setSyncTimeMs(ROUND_TRIP_MS);
        submitCommand();
        group.simulator.runFor(ROUND_TRIP_MS);

        assertThat(follower.stateMachine.ids).isEmpty();
    }

    @Test
    void theLeadersReadBarrierIncludesWhatOnlyAFollowerHasApplied() {
        group.simulator.getNetwork().isolate(group.getOthers(leader).getLast().getId()::equals);
        submitCommand();
        group.simulator.runUntil(() -> !follower.stateMachine.ids.isEmpty());
        group.simulator.getNetwork().healAll();
        // The other follower confirms the leadership by rejecting an append, before it has the entry.
        group.simulator.getNetwork().isolate(follower.getId()::equals);

        CompletableFuture<Integer> appliedCount =
                leader.replica.awaitReadBarrier().thenApply(_ -> leader.stateMachine.ids.size());

        assertThat(group.simulator.await(appliedCount)).isEqualTo(1);
    }

    @Test
    void boundsTheBytesInFlightToAFollower() {
        AtomicLong sentBytes = new AtomicLong();
        group.simulator.getNetwork().addFilter((_, recipient, _, payload) -> {
            sentBytes.addAndGet(recipient.equals(follower.getId()) ? payload.size() : 0);
            return true;
        });
        follower.host.pause();

        group.commitCommands(8, 1 << 20);

        assertThat(sentBytes.get()).isBetween(2L << 20, 3L << 20);
    }

    private CompletableFuture<Integer> submitCommand() {
        return group.submitCommand(leader, TestGroup.COMMAND_SIZE_BYTES);
    }
}
