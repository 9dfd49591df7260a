package com.valmere.escrow.replication.raft;

import static com.valmere.escrow.replication.microraft.RaftInternals.MODELS;

import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.wire.Append;
import com.valmere.escrow.replication.wire.AppendResult;
import com.valmere.escrow.replication.wire.Candidacy;
import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.replication.wire.RaftEnvelope;
import com.valmere.escrow.runtime.NodeId;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.List;

/** Converts between MicroRaft's messages and {@link RaftEnvelope}s. {@link AppendSender} encodes append requests. */
final class MessageCodec {
    static final int VERSION = 1;
    static final String GROUP_ID = "escrow";

    private MessageCodec() {}

    /** A rejection carries the commit index, up to which the follower's log is sure to match. */
    static RaftEnvelope.Builder encodeMessage(RaftMessage message, RaftLog log) {
        RaftEnvelope.Builder envelope = RaftEnvelope.newBuilder().setTerm(message.getTerm());
        return switch (message) {
            case AppendEntriesSuccessResponse response ->
                envelope.setAppendAccepted(AppendResult.newBuilder()
                        .setMatchIndex(response.getLastLogIndex())
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber()));
            case AppendEntriesFailureResponse response ->
                envelope.setAppendRejected(AppendResult.newBuilder()
                        .setMatchIndex(log.getCommitIndex())
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber()));
            case PreVoteRequest request ->
                envelope.setPreVoteRequest(createCandidacy(log)
                        .setLastIndex(request.getLastLogIndex())
                        .setLastTerm(request.getLastLogTerm()));
            case VoteRequest request ->
                envelope.setVoteRequest(createCandidacy(log)
                        .setLastIndex(request.getLastLogIndex())
                        .setLastTerm(request.getLastLogTerm())
                        .setIsSticky(request.isSticky()));
            case PreVoteResponse response -> envelope.setPreVoteGranted(response.isGranted());
            case VoteResponse response -> envelope.setVoteGranted(response.isGranted());
            default -> throw new IllegalArgumentException("no encoding exists for " + message);
        };
    }

    static RaftMessage decodeMessage(NodeId senderId, RaftEnvelope envelope) throws InvalidProtocolBufferException {
        Member sender = new Member(senderId);
        int term = envelope.getTerm();
        return switch (envelope.getKindCase()) {
            case APPEND -> decodeAppend(sender, term, envelope.getAppend());
            // Without a flow control number MicroRaft leaves the next append to AppendSender.
            case APPEND_ACCEPTED ->
                MODELS.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(envelope.getAppendAccepted().getMatchIndex())
                        .setQuerySequenceNumber(envelope.getAppendAccepted().getQuerySequence())
                        .build();
            // Without an expected index MicroRaft leaves the follower's next index to AppendSender.
            case APPEND_REJECTED ->
                MODELS.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setQuerySequenceNumber(envelope.getAppendRejected().getQuerySequence())
                        .build();
            case PRE_VOTE_REQUEST ->
                MODELS.createPreVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(envelope.getPreVoteRequest().getLastIndex())
                        .setLastLogTerm(envelope.getPreVoteRequest().getLastTerm())
                        .build();
            case PRE_VOTE_GRANTED ->
                MODELS.createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(envelope.getPreVoteGranted())
                        .build();
            case VOTE_REQUEST ->
                MODELS.createVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(envelope.getVoteRequest().getLastIndex())
                        .setLastLogTerm(envelope.getVoteRequest().getLastTerm())
                        .setSticky(envelope.getVoteRequest().getIsSticky())
                        .build();
            case VOTE_GRANTED ->
                MODELS.createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(envelope.getVoteGranted())
                        .build();
            case ELECTION_TRIGGER ->
                MODELS.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(envelope.getElectionTrigger().getLastIndex())
                        .setLastLogTerm(envelope.getElectionTrigger().getLastTerm())
                        .build();
            case KIND_NOT_SET -> throw new InvalidProtocolBufferException("the Raft message has no kind");
        };
    }

    private static Candidacy.Builder createCandidacy(RaftLog log) {
        return Candidacy.newBuilder()
                .setCommitIndex(log.getCommitIndex())
                .addAllLineage(log.getLineage().getRangesThrough(log.getLastIndex()));
    }

    private static RaftMessage decodeAppend(Member sender, int term, Append append) {
        List<LogEntry> entries = new ArrayList<>(append.getEntriesCount());
        for (Entry entry : append.getEntriesList()) {
            entries.add(MODELS.createLogEntryBuilder()
                    .setIndex(append.getPreviousIndex() + entries.size() + 1)
                    .setTerm(entry.getTerm())
                    .setOperation(new LogAdapter.Operation(entry))
                    .build());
        }
        return MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(term)
                .setPreviousLogIndex(append.getPreviousIndex())
                .setPreviousLogTerm(append.getPreviousTerm())
                .setCommitIndex(append.getCommitIndex())
                .setQuerySequenceNumber(append.getQuerySequence())
                .setFlowControlSequenceNumber(append.getFlowSequence())
                .setLogEntries(entries)
                .build();
    }
}
