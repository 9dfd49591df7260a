package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.store.salvage.LogSummary;
import com.valmere.escrow.store.salvage.SalvageSource;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Finds positions that a store's log has expired or never had, and that hubs which were restored without a repository lack too. */
final class MissingRanges {
    record Range(long afterPosition, long lastPosition) {}

    private MissingRanges() {}

    /** Returns the ranges from the end of what {@code hubs} have to the start of the store's log, which {@code summary} describes. */
    static List<Range> findMissingRanges(SalvageStatus hubs, LogSummary summary) {
        long lastPosition = summary.minArchivedPosition();
        boolean isLogged = Generations.isSalvagePosition(lastPosition) && summary.isSoleBranch();
        long hubPosition = Math.max(hubs.archivedPosition(), getMinCursor(hubs));
        return Stream.concat(
                        summary.lastOperationPositions().stream()
                                .filter(position -> position < Generations.getHalfStart(lastPosition)),
                        isLogged ? Stream.empty() : Stream.of(lastPosition))
                .map(position -> new Range(Math.max(Generations.getHalfStart(position), hubPosition), position))
                .filter(range -> range.afterPosition() < range.lastPosition())
                .toList();
    }

    private static long getMinCursor(SalvageStatus hubs) {
        return hubs.sessions().stream()
                .mapToLong(SalvageStatus.ShardSession::cursor)
                .min()
                .orElseThrow();
    }

    /** Returns whether one of {@code logs} may have the operations of {@code range}. No log has a salvaged one at its position. */
    static boolean isCovered(Range range, List<SalvageSource> logs) throws IOException {
        if (Generations.isSalvagePosition(range.lastPosition())) {
            return logs.size() > 1;
        }
        long position = range.afterPosition();
        for (long previousPosition = -1; previousPosition < position && position < range.lastPosition(); ) {
            previousPosition = position;
            for (SalvageSource log : logs) {
                position = skipConsecutivePages(log, position, range.lastPosition());
            }
        }
        return position >= range.lastPosition();
    }

    private static long skipConsecutivePages(SalvageSource log, long afterPosition, long lastPosition)
            throws IOException {
        long position = afterPosition;
        while (position < lastPosition) {
            String page = log.readPage(position, List.of(position)).page();
            Block block = page == null
                    ? null
                    : Block.parse(LogSalvager.parsePage(page).getBlock());
            if (block == null || block.getAfterPosition() > position) {
                break;
            }
            position = block.getLastPosition();
        }
        return position;
    }
}
