package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a store's log, as the API returns it for a comparison with the hubs.
 *
 * @param startPosition a report can start here or later
 * @param minArchivedPosition the store can continue an archived history that ends here or later
 * @param isDiverged whether the store has found that the hubs have events which its log lacks
 * @param formatVersion null from a release before format version 4
 * @param isSoleBranch whether the history before the last restart had only operations of this log
 * @param lastOperationPositions those of the last restart point
 * @param sessions in shard order
 * @param stamps the log's events at the requested positions, without those from before a restart
 */
public record LogSummary(
        long position,
        long startPosition,
        long minArchivedPosition,
        boolean hasConnected,
        boolean isSuperseded,
        boolean isSealed,
        boolean isDiverged,
        @Nullable Integer formatVersion,
        boolean isSoleBranch,
        List<Long> lastOperationPositions,
        List<SessionSummary> sessions,
        List<Stamp> stamps) {
    public record SessionSummary(long epoch, long appliedDirective, long appliedDirectiveEpoch) {
        static SessionSummary of(Session session) {
            return new SessionSummary(
                    session.getEpoch(), session.getAppliedDirective(), session.getAppliedDirectiveEpoch());
        }
    }

    /** {@code chainHash} is null from a release before format version 4. */
    public record Stamp(
            long position, int fingerprint, @Nullable Long chainHash, long recordedAtMs) {}

    static LogSummary of(StoreState state, List<EventStamp> stamps) {
        long startPosition = state.getLog().createReader().getStartPosition();
        RestartPoint restartPoint = state.getRestartPoint();
        return new LogSummary(
                state.getLog().getPosition(),
                startPosition,
                startPosition == restartPoint.getPosition() ? restartPoint.getArchivedPosition() : startPosition,
                state.hasConnected(),
                state.isSuperseded(),
                state.isLogFinal(),
                state.getDivergence().getLastPosition() > 0,
                state.getFormatVersion(),
                RestartPoints.isSoleBranch(restartPoint),
                restartPoint.getLastOperationPositionsList(),
                IntStream.rangeClosed(1, state.getShardCount())
                        .mapToObj(shard -> SessionSummary.of(state.getSession(shard)))
                        .toList(),
                stamps.stream()
                        .filter(stamp -> stamp.getPosition() > startPosition)
                        .map(stamp -> new Stamp(
                                stamp.getPosition(),
                                stamp.getFingerprint(),
                                stamp.getChainHash(),
                                stamp.getRecordedAtMs()))
                        .toList());
    }

    public Optional<Stamp> findStamp(long stampPosition) {
        return stamps.stream()
                .filter(stamp -> stamp.position() == stampPosition)
                .findAny();
    }
}
