package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.HistoryEnd;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.StoreCommand;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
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

    private final StoreState state;
    private final Committer committer;

    /** The hash of each shard's last verified cursor. */
    private final Int2LongOpenHashMap hashByShard = new Int2LongOpenHashMap();

    private boolean isDivergenceRecorded;

    CursorVerifier(StoreState state, Committer committer) {

        this.state = state;
        this.committer = committer;
    }

    /** Returns false if no report may start at the cursor of {@code reply}. A mismatch also supersedes the store. */
    boolean verifyCursor(Reply reply) {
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

    /** Returns whether the store may append to the archived history. A mismatch also supersedes the store. */
    boolean verifyHistoryEnd(HistoryEnd end) {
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
        return state.getDivergence().getLastPosition() == 0;
    }

    /** An expired event counts as equal, because it was merged before any copy of this state was made. */
    private boolean hasCursorEvent(Reply reply) throws IOException {
        long expected = reply.getCursorHash() != 0
                ? reply.getCursorHash()
                : Integer.toUnsignedLong(reply.getCursorFingerprint());
        if (expected == 0 || expected == hashByShard.get(reply.getShard())) {
            return true;
        }
        long actual = state.getLog().readHash(reply.getCursor());
        if (actual != 0 && actual != expected) {
            return false;
        }
        hashByShard.put(reply.getShard(), expected);
        return true;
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
