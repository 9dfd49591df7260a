package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import com.valmere.escrow.protocol.block.RangeDigest;
import com.valmere.escrow.store.salvage.LogSummary;
import com.valmere.escrow.store.salvage.SalvageSource;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Finds positions that a store's log has expired or never had, and that restored hubs and the other logs lack too. */
final class MissingRanges {
    record Range(long afterPosition, long lastPosition) {}

    private MissingRanges() {}

    /** Returns the ranges from the end of what {@code hubs} have to the start of the store's log, which {@code summary} describes. */
    static List<Range> findMissingRanges(SalvageStatus hubs, LogSummary summary) {
        long lastPosition = summary.minArchivedPosition();
        boolean isLogged = Generations.isSalvagePosition(lastPosition) && !Boolean.FALSE.equals(summary.isSoleBranch());
        long hubPosition = Math.max(hubs.archivedPosition(), getMinCursor(hubs));
        return Stream.concat(
                        summary.lastOperationPositions().stream()
                                .filter(position -> position < Generations.getHalfStart(lastPosition)),
                        isLogged ? Stream.empty() : Stream.of(lastPosition))
                .map(position -> new Range(Math.max(Generations.getHalfStart(position), hubPosition), position))
                .filter(range -> range.afterPosition() < range.lastPosition())
                .toList();
    }

    static long getMinCursor(SalvageStatus hubs) {
        return hubs.sessions().stream()
                .mapToLong(SalvageStatus.ShardSession::cursor)
                .min()
                .orElseThrow();
    }

    /** Returns the position through which {@code logs} together have every event after {@code afterPosition}. */
    static long skipCoveredPositions(List<SalvageSource> logs, long afterPosition, long lastPosition) {
        long position = afterPosition;
        while (position < lastPosition) {
            long coveredPosition = findCoveredPosition(logs, position, lastPosition);
            if (coveredPosition == position) {
                break;
            }
            position = coveredPosition;
        }
        return position;
    }

    /** Returns a position through which one of {@code logs} has every event after {@code afterPosition}. */
    private static long findCoveredPosition(List<SalvageSource> logs, long afterPosition, long lastPosition) {
        try {
            for (SalvageSource log : logs) {
                RangeDigest range = log.readDigest(afterPosition, lastPosition);
                if (range.afterPosition() == afterPosition && range.lastPosition() > afterPosition) {
                    return range.lastPosition();
                }
            }
            return afterPosition;
        } catch (IOException e) {
            throw new CommandException("cannot read a log after position " + afterPosition + ": " + e.getMessage(), e);
        }
    }
}
