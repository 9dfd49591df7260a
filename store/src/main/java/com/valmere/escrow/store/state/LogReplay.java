package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.StockReplay;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.LongPredicate;

/** Replays the operations that follow an import, but that the store logged before the import's rows arrived. */
final class LogReplay {
    private LogReplay() {}

    /**
     * Returns {@link StockReplay#createAfterImport} after the retained movements that follow {@code afterPosition}. Only the
     * records of the items that {@code isImported} accepts are complete. They have no count in that range.
     */
    static StockReplay replayMovements(StoreState state, long afterPosition, LongPredicate isImported) {
        StockReplay replay = StockReplay.createAfterImport();
        LogReader reader = state.getLog().createReader();
        try {
            reader.scanRecords(
                    Math.max(afterPosition, reader.getStartPosition()),
                    state.getLog().getPosition(),
                    record -> {
                        RequestCodec.decodeAccepted(record)
                                .filter(recorded -> !(recorded.request().operation() instanceof Operation.Count)
                                        && recorded.getLines().stream()
                                                .anyMatch(line -> isImported.test(line.itemKey())))
                                .ifPresent(replay::applyOperation);
                        return true;
                    });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return replay;
    }
}
