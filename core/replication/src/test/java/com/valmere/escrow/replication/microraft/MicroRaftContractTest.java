package com.valmere.escrow.replication.microraft;

import static com.valmere.escrow.replication.microraft.ScriptedNode.Endpoint.SECOND;
import static com.valmere.escrow.replication.microraft.ScriptedNode.Endpoint.THIRD;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.microraft.RaftInternals.FollowerProgress;
import com.valmere.escrow.replication.microraft.RaftInternals.Leadership;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Pins the behaviour of MicroRaft that the {@code raft} package relies on and that its public API does not promise. */
class MicroRaftContractTest {
    private final ScriptedNode raft = new ScriptedNode();
    private final RaftInternals internals = raft.internals;

    @Test
    void startsPreVoteBeforeTheLeaderTimeoutWithoutRaisingTheTerm() {
        raft.receiveFirstEntry();
        assertThat(internals.getLeader()).isEqualTo(SECOND);
        assertThat(internals.canStartPreVote()).isTrue();
        raft.sentMessages.clear();

        internals.startPreVote();

        assertThat(raft.takeMessages(PreVoteRequest.class))
                .extracting(RaftMessage::getTerm)
                .containsExactly(2, 2);
        assertThat(internals.getTerm()).isEqualTo(1);
        assertThat(internals.getLeader()).isNull();
        assertThat(internals.canStartPreVote()).isFalse();
    }

    @Test
    void refusesVotesUntilItsClockPassesTheLeaderTimeout() {
        raft.receiveFirstEntry();
        raft.receiveCandidacy();
        raft.skipLeaderTimeout();
        raft.receiveCandidacy();

        assertThat(raft.sentMessages)
                .filteredOn(PreVoteResponse.class::isInstance)
                .extracting("granted")
                .containsExactly(false, true);
        assertThat(raft.takeMessages(VoteResponse.class))
                .extracting(VoteResponse::isGranted)
                .containsExactly(false, true);
    }

    @Test
    void adoptsTheTermOfARefusedPreVoteOnlyWhenRestarted() {
        raft.receivePreVoteResponse(5, false);
        assertThat(internals.getTerm()).isZero();
        raft.sentMessages.clear();

        internals.restartPreVote(5);

        assertThat(internals.getTerm()).isEqualTo(5);
        assertThat(raft.takeMessages(PreVoteRequest.class))
                .extracting(RaftMessage::getTerm)
                .containsExactly(6, 6);
    }

    @Test
    void repeatsAnElectionOnlyInTheElectionTimeoutTask() {
        raft.startElection();

        raft.runScheduledTasks(not(RaftInternals::isElectionTimeout));
        assertThat(internals.getTerm()).isEqualTo(1);

        raft.runScheduledTasks(RaftInternals::isElectionTimeout);
        assertThat(internals.getTerm()).isEqualTo(2);
    }

    @Test
    void requestsNonStickyVotesWhenTheLeaderTriggersAnElection() {
        raft.receiveFirstEntry();

        raft.receiveElectionTrigger();

        assertThat(raft.takeMessages(VoteRequest.class))
                .extracting(VoteRequest::isSticky)
                .containsExactly(false, false);
    }

    @Test
    void sendsOneAppendToEachFollowerUntilTheRetryTaskRuns() {
        Leadership leadership = raft.winElection();
        assertThat(raft.takeMessages(AppendEntriesRequest.class)).hasSize(2);

        leadership.advanceFlushedIndex(1);
        raft.receiveAcceptance(SECOND, 1, 0);
        raft.appendEntry();
        raft.receiveRejection(1);
        raft.runScheduledTasks(not(RaftInternals::isAppendRetry));
        assertThat(raft.sentMessages).isEmpty();

        for (int round = 0; round < 100; round++) {
            raft.runScheduledTasks(RaftInternals::isAppendRetry);
        }
        assertThat(raft.takeMessages(AppendEntriesRequest.class)).isNotEmpty();
    }

    @Test
    void flushesALeadersEntriesOnlyInTheSubmittedTask() {
        Leadership leadership = raft.winElection();
        raft.appendEntry();
        assertThat(raft.flushCount).isZero();
        assertThat(leadership.getFlushedIndex()).isZero();
        assertThat(raft.submittedTasks).hasSize(1);

        raft.submittedTasks.getFirst().run();

        assertThat(raft.flushCount).isEqualTo(1);
        assertThat(leadership.getFlushedIndex()).isEqualTo(2);
    }

    @Test
    void countsTheLeaderTowardAQuorumOnlyUpToItsFlushedIndex() {
        Leadership leadership = raft.winElection();
        raft.appendEntry();
        raft.receiveAcceptance(SECOND, 2, 0);
        assertThat(raft.appliedIndexes).isEmpty();

        leadership.advanceFlushedIndex(1);
        assertThat(raft.appliedIndexes).containsExactly(1L);

        raft.receiveAcceptance(THIRD, 2, 0);
        assertThat(raft.appliedIndexes).containsExactly(1L, 2L);
    }

    @Test
    void commitsAnEntryOfAnEarlierTermOnlyWithOneOfItsOwn() {
        raft.receiveFirstEntry();
        raft.winElection().advanceFlushedIndex(2);

        raft.receiveAcceptance(SECOND, 1, 0);
        assertThat(raft.appliedIndexes).isEmpty();

        raft.receiveAcceptance(SECOND, 2, 0);
        assertThat(raft.appliedIndexes).containsExactly(1L, 2L);
    }

    @Test
    void ignoresAFlushThatFinishesAfterItsTerm() {
        Leadership first = raft.winElection();
        assertThat(internals.getLeadership()).isSameAs(first);
        raft.receiveRejection(2);
        Leadership second = raft.winElection();
        raft.receiveAcceptance(SECOND, 2, 0);

        first.advanceFlushedIndex(2);

        assertThat(second.getFlushedIndex()).isEqualTo(1);
        assertThat(raft.appliedIndexes).isEmpty();
    }

    @Test
    void lowersAFollowersIndexesOnlyWhenRewound() {
        Leadership leadership = raft.winElection();
        assertThat(leadership.getFollowers())
                .extracting(FollowerProgress::getEndpoint)
                .containsExactly(SECOND, THIRD);
        FollowerProgress follower = leadership.getFollowers().getFirst();
        raft.appendEntry();
        raft.receiveAcceptance(SECOND, 2, 0);
        raft.receiveRejection(1);
        assertThat(follower.getMatchIndex()).isEqualTo(2);
        assertThat(follower.getNextIndex()).isEqualTo(3);

        follower.rewindTo(1);
        leadership.advanceFlushedIndex(2);

        assertThat(follower.getNextIndex()).isEqualTo(2);
        assertThat(raft.appliedIndexes).containsExactly(1L);
    }

    @Test
    void echoesSequenceNumbersAndDoesNotFlushARepeatedEntry() {
        raft.receiveFirstEntry();
        assertThat(raft.flushCount).isEqualTo(1);

        raft.receiveFirstEntry();

        assertThat(raft.flushCount).isEqualTo(1);
        assertThat(raft.takeMessages(AppendEntriesSuccessResponse.class))
                .hasSize(2)
                .allSatisfy(response -> {
                    assertThat(response.getLastLogIndex()).isEqualTo(1);
                    assertThat(response.getFlowControlSequenceNumber()).isEqualTo(ScriptedNode.FLOW_SEQUENCE);
                    assertThat(response.getQuerySequenceNumber()).isEqualTo(ScriptedNode.QUERY_SEQUENCE);
                });
    }

    @Test
    void confirmsLeadershipOnlyByAResponseToALaterAppend() {
        Leadership leadership = raft.winElection();
        assertThat(internals.confirmLeadership())
                .as("before the term's first commit")
                .isCompletedExceptionally();
        commitEntry(leadership, 1);
        long earlierSequence = leadership.getQuerySequence();

        CompletableFuture<?> confirmation = internals.confirmLeadership();
        raft.receiveAcceptance(SECOND, 1, earlierSequence);
        assertThat(confirmation).isNotDone();

        raft.receiveAcceptance(SECOND, 1, leadership.getQuerySequence());
        assertThat(confirmation).isCompleted();
        assertThat(raft.appliedIndexes).containsExactly(1L);
    }

    @Test
    void stepsDownAndFailsItsQueriesWithoutAQuorum() {
        commitEntry(raft.winElection(), 1);
        CompletableFuture<?> confirmation = internals.confirmLeadership();

        raft.skipLeaderTimeout();
        raft.runScheduledTasks(not(RaftInternals::isAppendRetry));

        assertThat(internals.getLeadership()).isNull();
        assertThat(confirmation).isCompletedExceptionally();
    }

    @Test
    void keepsCommittingAcrossEmptySnapshotsWhileAFollowerLags() {
        Leadership leadership = raft.winElection();
        raft.sentMessages.clear();
        int entryCount = 5 * ScriptedNode.SNAPSHOT_ENTRY_COUNT;

        for (long index = 1; index <= entryCount; index++) {
            commitEntry(leadership, index);
            raft.appendEntry();
        }
        raft.receiveAcceptance(THIRD, 1, 0);

        assertThat(raft.node.getReport().join().getResult().getLog().getTakeSnapshotCount())
                .isEqualTo(5);
        assertThat(raft.appliedIndexes).hasSize(entryCount).isSorted();
        assertThat(leadership.getFollowers().getLast().getMatchIndex()).isEqualTo(1);
        assertThat(raft.sentMessages).isEmpty();
    }

    private void commitEntry(Leadership leadership, long index) {
        leadership.advanceFlushedIndex(index);
        raft.receiveAcceptance(SECOND, index, 0);
    }
}
