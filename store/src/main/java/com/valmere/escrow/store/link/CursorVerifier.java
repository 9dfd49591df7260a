package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.HistoryEnd;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.StoreCommand;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects an old copy of the store: a shard or the archive has an event that its log lacks, or a shard has the
 * acknowledgement of a directive that it has not applied. Soft state, for one term of leadership, confined to the event loop.
 */
public final class CursorVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(CursorVerifier.class);

    private final NodeContext context;
    private final StoreState state;
    private final Committer committer;

    /** The last fingerprint that matched, of each shard whose cursor has been verified. */
    private final Int2IntOpenHashMap fingerprintByShard = new Int2IntOpenHashMap();

    private long uploadDeadlineMs = Long.MAX_VALUE;
    private boolean isDivergenceRecorded;

    CursorVerifier(NodeContext context, StoreState state, Committer committer) {
        this.context = context;
        this.state = state;
        this.committer = committer;
    }

    /**
     * Returns false if no report may start at the cursor of {@code reply}. A mismatch also supersedes the store.
     *
     * @param isLeased whether the session has a lease, under which only this store can have moved a verified cursor
     */
    boolean verifyCursor(Reply reply, boolean isLeased) {
        if (isLeased && fingerprintByShard.containsKey(reply.getShard())) {
            return true;
        }
        Session session = state.getSession(reply.getShard());
        if (reply.getCursor() < state.getRestartPoint().getPosition()) {
            // The shard was restored from a backup that precedes the restart point. Only its fence is valid.
            return reply.getEpoch() > session.getEpoch();
        }
        if (reply.getCursor() > state.getLog().getPosition()) {
            // New nodes have recorded nothing, and the restart point for a superseded store follows its whole log.
            if (!state.hasConnected() || (state.isSuperseded() && reply.hasRestartPoint())) {
                return true;
            }
        } else if (reply.getAppliedDirective() <= session.getAppliedDirective() || !state.hasConnected()) {
            try {
                if (hasCursorEvent(reply)) {
                    fingerprintByShard.put(reply.getShard(), reply.getCursorFingerprint());
                    return true;
                }
            } catch (IOException | CorruptStateException e) {
                LOGGER.error("cannot read the event at cursor {} of shard {}", reply.getCursor(), reply.getShard(), e);
                return false;
            }
        }
        recordDivergence("shard " + reply.getShard(), reply.getCursor());
        return false;
    }

    /**
     * Returns whether the store may append to the archived history. A mismatch also supersedes the store. A shard may know
     * of later events than the archive, so this also waits for every shard's cursor, but for at most one lease.
     */
    public boolean verifyHistoryEnd(HistoryEnd end) {
        try {
            if (end.getPosition() > state.getLog().getPosition()
                    || !hasOperation(end.getLastOperation())
                    || hasUnarchivedOperation(end)) {
                if (state.hasConnected() && !state.isSuperseded()) {
                    recordDivergence("the archive", end.getPosition());
                }
                return false;
            }
        } catch (IOException | CorruptStateException e) {
            LOGGER.error("cannot read the event at the archive's end, position {}", end.getPosition(), e);
            return false;
        }
        long nowMs = context.loop().getMonotonicTimeMs();
        uploadDeadlineMs = Math.min(uploadDeadlineMs, nowMs + context.timeouts().leaseMs());
        return state.getDivergence().getLastPosition() == 0
                && (fingerprintByShard.size() == state.getShardCount() || nowMs >= uploadDeadlineMs);
    }

    /** An expired event counts as equal, because it was merged before any copy of this state was made. */
    private boolean hasCursorEvent(Reply reply) throws IOException {
        int expected = reply.getCursorFingerprint();
        return expected == 0
                || expected == fingerprintByShard.get(reply.getShard())
                || readStamp(reply.getCursor()).stream().allMatch(stamp -> stamp.getFingerprint() == expected);
    }

    private boolean hasOperation(EventStamp expected) throws IOException {
        return readStamp(expected.getPosition()).stream()
                .allMatch(stamp -> stamp.getRecordedAtMs() == expected.getRecordedAtMs());
    }

    /**
     * Returns whether the log has an operation at a position where the history ends without one. Those positions were
     * refusals or releases on another branch, and an upload would skip the operation.
     */
    private boolean hasUnarchivedOperation(HistoryEnd end) throws IOException {
        LogReader reader = state.getLog().createReader();
        // The hubs have confirmed this branch through the archived position, and a salvage everything before the
        // restart point.
        long afterPosition = LongStream.of(
                        state.getArchivedPosition(), state.getRestartPoint().getPosition(), reader.getStartPosition())
                .reduce(end.getEmptyAfterPosition(), Math::max);
        return !reader.readOperations(afterPosition, end.getPosition(), 1).isEmpty();
    }

    private Optional<EventStamp> readStamp(long position) throws IOException {
        return state.getLog().createReader().readStamp(position);
    }

    /** A deposed leader also finds a cursor beyond its log, but cannot commit, so the error is logged after the commit. */
    private void recordDivergence(String source, long position) {
        if (isDivergenceRecorded) {
            return;
        }
        committer
                .submitCommand(StoreCommand.newBuilder().setSupersede(Long.MAX_VALUE))
                .thenRun(() -> {
                    if (!isDivergenceRecorded) {
                        isDivergenceRecorded = true;
                        LOGGER.error(
                                "{} has a state of this store, at position {}, that its log lacks; run 'escrow store salvage'",
                                source,
                                position);
                    }
                });
    }
}
