package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.HistoryEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the hubs have of one store's log, as the API returns it.
 *
 * @param lastOperationPosition the position of the last archived operation, or 0
 * @param sessions in shard order
 * @param stampPositions the positions at which a log's events tell which branch it is on
 * @param pendingSkus the skus of the history's pending delivery lines; empty unless the store is retired
 * @param salvagedLogIds the entries of the store's restart points that every shard has
 */
public record SalvageStatus(
        long archivedPosition,
        long lastOperationPosition,
        long lastOperationTimeMs,

        List<ShardSession> sessions,
        List<Long> stampPositions,
        List<String> pendingSkus,
        List<String> salvagedLogIds) {
    /** The response of release 0.2.0 lacks the last two lists. */
    public SalvageStatus {
        salvagedLogIds = Objects.requireNonNullElse(salvagedLogIds, List.of());
        pendingSkus = Objects.requireNonNullElse(pendingSkus, List.of());
    }

    /** {@code cursorFingerprint} is 0 if the shard does not know its event at {@code cursor}. */
    public record ShardSession(
            long epoch,
            long cursor,
            int cursorFingerprint,
            long appliedDirective,
            long lastDirective,
            boolean isRetiring) {
        static ShardSession of(MergedBranches shard) {
            SessionView session = shard.getSession();
            return new ShardSession(
                    session.getEpoch(),
                    session.getCursor(),
                    shard.getCursorEvent().getFingerprint(),
                    session.getAppliedDirective(),
                    session.getLastDirective(),
                    session.getIsRetiring());
        }
    }

    static SalvageStatus of(List<MergedBranches> shards, HistoryEnd end, List<String> pendingSkus) {
        EventStamp lastOperation = end.getLastOperation();
        Set<Long> positions = new TreeSet<>(List.of(lastOperation.getPosition()));
        for (MergedBranches shard : shards) {
            positions.add(shard.getCursorEvent().getPosition());
            for (MergedRange range : MergedRanges.listRanges(shard)) {
                positions.addAll(List.of(
                        range.getLastPosition(),
                        range.getArchivedPosition(),
                        range.getLastOperation().getPosition()));
            }
        }
        Set<String> logIds = new TreeSet<>(listSalvagedLogIds(shards.getFirst()));
        shards.forEach(shard -> logIds.retainAll(listSalvagedLogIds(shard)));
        return new SalvageStatus(
                end.getPosition(),
                lastOperation.getPosition(),
                lastOperation.getRecordedAtMs(),
                shards.stream().map(ShardSession::of).toList(),
                List.copyOf(positions),
                pendingSkus,
                List.copyOf(logIds));
    }

    /** Omits the logs of a salvage if a later merge found a shorter history, because the archive has then lost their operations. */
    private static List<String> listSalvagedLogIds(MergedBranches shard) {
        List<String> logIds = new ArrayList<>();
        long minLaterPosition = Long.MAX_VALUE;
        for (StoreRebuild rebuild : shard.getRebuildsList().reversed()) {
            if (rebuild.getRestartPoint().getArchivedPosition() <= minLaterPosition) {
                minLaterPosition = rebuild.getRestartPoint().getArchivedPosition();
                logIds.addAll(rebuild.getRestartPoint().getSalvagedLogIdsList());
            }
        }
        return logIds;
    }
}
