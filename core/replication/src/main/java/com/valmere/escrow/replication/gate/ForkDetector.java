package com.valmere.escrow.replication.gate;

import static com.valmere.escrow.replication.log.Lineage.UNKNOWN_ID;

import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.wire.Append;
import com.valmere.escrow.replication.wire.Candidacy;
import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.replication.wire.RaftEnvelope;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compares a peer's {@link Lineage} with the log's, before Raft or a snapshot can change the log. The two have forked if
 * they differ in a way that Raft rules out, which takes a rollback that the {@link RejoinGate} did not detect. Both
 * branches may then hold acknowledged commands. Confined to the event loop.
 *
 * <p>The branch whose last range began later wins, because clients have used it more recently. Any two nodes reach the
 * same decision without the third. A wrong clock changes which branch is preserved, but loses neither.
 */
public final class ForkDetector {
    public enum Result {
        NO_FORK,
        /** This node must ignore the message. */
        LOCAL_BRANCH_WINS,
        /** This node must preserve its data, and refill. */
        PEER_BRANCH_WINS
    }

    private final RaftLog log;

    /** The last range of a leader whose log has forked. Its heartbeats alone need not reveal the fork. */
    private @Nullable EntryRange forkedLeaderRange;

    public ForkDetector(RaftLog log) {
        this.log = log;
    }

    /** @param mayCampaign if false, the node cannot make the leader adopt its branch, so the leader's wins */
    public Result checkEnvelope(RaftEnvelope envelope, boolean mayCampaign) {
        return switch (envelope.getKindCase()) {
            case APPEND -> checkAppend(envelope.getTerm(), envelope.getAppend(), mayCampaign);
            case PRE_VOTE_REQUEST -> checkCandidacy(envelope.getPreVoteRequest());
            case VOTE_REQUEST -> checkCandidacy(envelope.getVoteRequest());
            default -> Result.NO_FORK;
        };
    }

    /** Returns whether the snapshot contradicts a committed entry. */
    public boolean isForked(SnapshotManifest manifest) {
        List<EntryRange> ranges = manifest.getLineageList();
        return isForked(
                ranges.isEmpty() ? List.of(createRange(manifest.getIndex(), manifest.getTerm())) : ranges,
                manifest.getIndex(),
                manifest.getIndex());
    }

    /** Returns whether the snapshot no longer records the range to compare the last committed entry with. */
    public boolean isUnverifiable(SnapshotManifest manifest) {
        List<EntryRange> ranges = manifest.getLineageList();
        long index = Math.min(log.getCommitIndex(), manifest.getIndex());
        return index > 0 && ranges.size() >= Lineage.RETAINED_RANGE_COUNT && Lineage.findRange(ranges, index) == null;
    }

    /** Call it after the log has been emptied. */
    public void forgetFork() {
        forkedLeaderRange = null;
    }

    private Result checkAppend(int term, Append append, boolean mayCampaign) {
        if (term < Math.max(log.getTerm(), log.getEntryTerm(log.getCommitIndex()))) {
            // A deposed leader may lack committed entries. Raft rejects its request.
            return Result.NO_FORK;
        }
        List<EntryRange> ranges = append.getLineageCount() > 0 ? append.getLineageList() : inferRanges(append);
        long lastIndex = Math.max(
                append.getPreviousIndex() + append.getEntriesCount(),
                ranges.getLast().getFirstIndex());
        // A leader holds every committed entry, also beyond its own commit index.
        if (!isForked(ranges, lastIndex, lastIndex) && !Objects.equals(ranges.getLast(), forkedLeaderRange)) {
            return Result.NO_FORK;
        }
        forkedLeaderRange = ranges.getLast();
        return mayCampaign && forkedLeaderRange.getId() != UNKNOWN_ID ? selectWinner(ranges) : Result.PEER_BRANCH_WINS;
    }

    private Result checkCandidacy(Candidacy candidacy) {
        List<EntryRange> ranges = candidacy.getLineageList();
        return !ranges.isEmpty() && isForked(ranges, candidacy.getCommitIndex(), candidacy.getLastIndex())
                ? selectWinner(ranges)
                : Result.NO_FORK;
    }

    /** If an earlier release wrote both branches, Raft elects a leader, whose new range then wins. */
    private Result selectWinner(List<EntryRange> peerRanges) {
        long localId = log.getLineage().getLastRange().getId();
        long peerId = peerRanges.getLast().getId();
        if (localId == peerId) {
            return Result.NO_FORK;
        }
        return localId > peerId ? Result.LOCAL_BRANCH_WINS : Result.PEER_BRANCH_WINS;
    }

    private boolean isForked(List<EntryRange> peerRanges, long peerCommitIndex, long peerLastIndex) {
        return differsAt(peerRanges, Math.min(log.getCommitIndex(), peerCommitIndex))
                || differsWithinTerm(peerRanges, Math.min(log.getLastIndex(), peerLastIndex));
    }

    private boolean differsAt(List<EntryRange> peerRanges, long index) {
        EntryRange local = log.getLineage().findRange(index);
        if (local == null) {
            return false;
        }
        EntryRange peer = Lineage.findRange(peerRanges, index);
        if (peer == null) {
            // Terms never decrease along one log.
            return local.getTerm() > peerRanges.getFirst().getTerm();
        }
        return local.getTerm() != peer.getTerm() || isTermReused(local, peer);
    }

    /**
     * Raft treats entries with the same index and term as equal, so even uncommitted ones that differ must not reach
     * it.
     */
    private boolean differsWithinTerm(List<EntryRange> peerRanges, long lastIndex) {
        Lineage lineage = log.getLineage();
        long endIndex = lastIndex;
        for (EntryRange peer : peerRanges.reversed()) {
            if (peer.getFirstIndex() <= endIndex) {
                if (isTermReused(lineage.findRange(peer.getFirstIndex()), peer)
                        || isTermReused(lineage.findRange(endIndex), peer)) {
                    return true;
                }
                endIndex = peer.getFirstIndex() - 1;
            }
        }
        return false;
    }

    private static boolean isTermReused(@Nullable EntryRange local, EntryRange peer) {
        return local != null
                && local.getTerm() == peer.getTerm()
                && local.getId() != peer.getId()
                && local.getId() != UNKNOWN_ID
                && peer.getId() != UNKNOWN_ID;
    }

    /** A leader of an earlier release sends only terms. */
    private static List<EntryRange> inferRanges(Append append) {
        List<EntryRange> ranges = new ArrayList<>();
        ranges.add(createRange(append.getPreviousIndex(), append.getPreviousTerm()));
        for (int i = 0; i < append.getEntriesCount(); i++) {
            ranges.add(createRange(
                    append.getPreviousIndex() + i + 1, append.getEntries(i).getTerm()));
        }
        return ranges;
    }

    private static EntryRange createRange(long firstIndex, int term) {
        return EntryRange.newBuilder().setFirstIndex(firstIndex).setTerm(term).build();
    }
}
