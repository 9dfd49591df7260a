package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.protocol.block.RangeDigest;
import com.valmere.escrow.store.salvage.SalvageSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The ranges in which a log's operations differ from the archived history's. A history that was joined from two branches
 * ends like the log, so only its content shows what it lacks.
 *
 * @param ranges ascending
 */
record LogDifferences(List<RangeDigest> ranges) {
    /** Compares the positions after {@code afterPosition} that one hub has archived and not pruned. */
    static LogDifferences compareLog(SalvageClient client, int store, SalvageSource log, long afterPosition) {
        List<RangeDigest> ranges = new ArrayList<>();
        long lastPosition = client.getStatus(store).archivedPosition();
        try {
            RangeDigest logged = log.readDigest(afterPosition, lastPosition);
            while (logged.afterPosition() < logged.lastPosition()) {
                RangeDigest archived = client.readHistoryDigest(store, logged.afterPosition(), logged.lastPosition());
                long nextPosition = archived.afterPosition();
                if (archived.lastPosition() < logged.lastPosition()) {
                    lastPosition = archived.lastPosition();
                } else if (archived.afterPosition() == logged.afterPosition()) {
                    nextPosition = logged.lastPosition();
                    if (!archived.equals(logged)) {
                        ranges.add(logged);
                    }
                }
                logged = log.readDigest(nextPosition, lastPosition);
            }
        } catch (IOException e) {
            throw new CommandException("cannot read a log of store " + store + ": " + e.getMessage(), e);
        }
        return new LogDifferences(ranges);
    }

    /** Returns how far a salvage may skip after the page that ends at {@code pagePosition}, at most {@code offeredPosition}. */
    long limitSkip(long pagePosition, long offeredPosition) {
        return ranges.stream()
                .filter(range -> range.lastPosition() > pagePosition)
                .mapToLong(range -> Math.max(pagePosition, range.afterPosition()))
                .reduce(offeredPosition, Math::min);
    }
}
