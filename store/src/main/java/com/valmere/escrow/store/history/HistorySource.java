package com.valmere.escrow.store.history;

import com.valmere.escrow.protocol.RecordedOperation;
import java.io.IOException;
import java.util.function.Consumer;

/** The part of a store's event log that the archive uploader reads. Positions start at 1. */
public interface HistorySource {
    /** Returns the position of the last committed event. Called on the event loop. */
    long getLastPosition();

    /**
     * Returns the end of the gap that follows {@code position} in the history of a rebuilt store, or {@code position}
     * if there is none. Called on the event loop.
     */
    default long skipGap(long position) {
        return position;
    }

    /** Returns the hash of the log through {@code position}, or 0 if it has none there. May run on a background thread. */
    long readChainHash(long position) throws IOException;

    /**
     * Passes the accepted operations in {@code (afterPosition, lastPosition]} to {@code consumer}, in order. Positions
     * of other events are skipped. May run on a background thread.
     */
    void readOperations(long afterPosition, long lastPosition, Consumer<RecordedOperation> consumer) throws IOException;
}
