package com.valmere.escrow.replication.microraft;

import static com.valmere.escrow.replication.microraft.RaftInternals.MODELS;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.microraft.RaftInternals.Leadership;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One MicroRaft node of a group of three. The test supplies its messages and its time, and runs its timers. */
final class ScriptedNode {
    static final int SNAPSHOT_ENTRY_COUNT = 20;
    static final long FLOW_SEQUENCE = 7;
    static final long QUERY_SEQUENCE = 9;
    private static final int LEADER_TIMEOUT_SECONDS = 3;
    private static final String GROUP_ID = "group";

    enum Endpoint implements RaftEndpoint {
        LOCAL,
        SECOND,
        THIRD;

        @Override
        public Object getId() {
            return name();
        }
    }

    final List<RaftMessage> sentMessages = new ArrayList<>();
    final List<Runnable> scheduledTasks = new ArrayList<>();
    final List<Runnable> submittedTasks = new ArrayList<>();
    final List<Long> appliedIndexes = new ArrayList<>();
    final RaftNode node;
    final RaftInternals internals;
    int flushCount;
    private long timeMs;

    ScriptedNode() {
        InstantSource time = () -> Instant.ofEpochMilli(timeMs);
        Environment environment = new Environment();
        node = RaftNode.newBuilder()
                .setGroupId(GROUP_ID)
                .setLocalEndpoint(Endpoint.LOCAL)
                .setInitialGroupMembers(List.of(Endpoint.values()))
                .setConfig(RaftConfig.newBuilder()
                        .setLeaderHeartbeatPeriodSecs(1)
                        .setLeaderHeartbeatTimeoutSecs(LEADER_TIMEOUT_SECONDS)
                        .setCommitCountToTakeSnapshot(SNAPSHOT_ENTRY_COUNT)
                        .build())
                .setStore(environment)
                .setStateMachine(environment)
                .setTransport(environment)
                .setExecutor(environment)
                .setClock(time.withZone(ZoneOffset.UTC))
                .build();
        internals = new RaftInternals(node);
        node.start().join();
    }

    /** Wins the next term with the vote of {@link Endpoint#SECOND}. */
    Leadership winElection() {
        startElection();
        node.handle(MODELS.createVoteResponseBuilder()
                .setGroupId(GROUP_ID)
                .setSender(Endpoint.SECOND)
                .setTerm(internals.getTerm())
                .setGranted(true)
                .build());
        return Objects.requireNonNull(internals.getLeadership());
    }

    void startElection() {
        internals.startPreVote();
        receivePreVoteResponse(internals.getTerm() + 1, true);
    }

    void skipLeaderTimeout() {
        timeMs += LEADER_TIMEOUT_SECONDS * 1000L;
    }

    /** Runs each of the scheduled tasks that match {@code filter} once, whatever its delay. */
    void runScheduledTasks(Predicate<Runnable> filter) {
        List<Runnable> tasks = scheduledTasks.stream().filter(filter).toList();
        scheduledTasks.removeAll(tasks);
        tasks.forEach(Runnable::run);
    }

    /** Returns the messages of {@code type} that were sent since the last call. */
    <T> List<T> takeMessages(Class<T> type) {
        List<T> messages =
                sentMessages.stream().filter(type::isInstance).map(type::cast).toList();
        sentMessages.clear();
        return messages;
    }

    void appendEntry() {
        assertThat(node.replicate("command")).isNotDone();
    }

    void receivePreVoteResponse(int term, boolean isGranted) {
        node.handle(MODELS.createPreVoteResponseBuilder()
                .setGroupId(GROUP_ID)
                .setSender(Endpoint.SECOND)
                .setTerm(term)
                .setGranted(isGranted)
                .build());
    }

    /** Receives a pre-vote request and a vote request for term 2 from a candidate that holds the first entry. */
    void receiveCandidacy() {
        node.handle(MODELS.createPreVoteRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(Endpoint.THIRD)
                .setTerm(2)
                .setLastLogIndex(1)
                .setLastLogTerm(1)
                .build());
        node.handle(MODELS.createVoteRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(Endpoint.THIRD)
                .setTerm(2)
                .setLastLogIndex(1)
                .setLastLogTerm(1)
                .setSticky(true)
                .build());
    }

    /** Receives the entry with index 1 from the leader of term 1, which has not committed it. */
    void receiveFirstEntry() {
        node.handle(MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(Endpoint.SECOND)
                .setTerm(1)
                .setFlowControlSequenceNumber(FLOW_SEQUENCE)
                .setQuerySequenceNumber(QUERY_SEQUENCE)
                .setLogEntries(List.of(MODELS.createLogEntryBuilder()
                        .setIndex(1)
                        .setTerm(1)
                        .setOperation("command")
                        .build()))
                .build());
    }

    void receiveElectionTrigger() {
        node.handle(MODELS.createTriggerLeaderElectionRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(Endpoint.SECOND)
                .setTerm(1)
                .setLastLogIndex(1)
                .setLastLogTerm(1)
                .build());
    }

    /** Omits the flow control number, as {@code MessageCodec} does. */
    void receiveAcceptance(Endpoint sender, long matchIndex, long querySequence) {
        node.handle(MODELS.createAppendEntriesSuccessResponseBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(internals.getTerm())
                .setLastLogIndex(matchIndex)
                .setQuerySequenceNumber(querySequence)
                .build());
    }

    /** Omits the flow control number and the expected index, as {@code MessageCodec} does. */
    void receiveRejection(int term) {
        node.handle(MODELS.createAppendEntriesFailureResponseBuilder()
                .setGroupId(GROUP_ID)
                .setSender(Endpoint.SECOND)
                .setTerm(term)
                .build());
    }

    /** Records what MicroRaft asks of its store, state machine, transport and executor. */
    private final class Environment implements RaftStore, StateMachine, Transport, RaftNodeExecutor {
        @Override
        public void flush() {
            flushCount++;
        }

        @Override
        public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

        @Override
        public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

        @Override
        public void persistAndFlushTerm(RaftTermPersistentState state) {}

        @Override
        public void persistLogEntries(List<LogEntry> entries) {}

        @Override
        public void persistSnapshotChunk(SnapshotChunk chunk) {}

        @Override
        public void truncateLogEntriesFrom(long index) {}

        @Override
        public void truncateLogEntriesUntil(long index) {}

        @Override
        public void deleteSnapshotChunks(long index, int chunkCount) {}

        @Override
        public Object runOperation(long commitIndex, Object operation) {
            appliedIndexes.add(commitIndex);
            return operation;
        }

        @Override
        public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {}

        @Override
        public void installSnapshot(long commitIndex, List<Object> chunks) {}

        @Override
        public Object getNewTermOperation() {
            return "new term";
        }

        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            sentMessages.add(message);
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public void submit(Runnable task) {
            submittedTasks.add(task);
        }

        @Override
        public void schedule(Runnable task, long delay, TimeUnit unit) {
            scheduledTasks.add(task);
        }
    }
}
