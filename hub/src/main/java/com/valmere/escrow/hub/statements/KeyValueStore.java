package com.valmere.escrow.hub.statements;

import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The storage engine of the statement index: byte arrays, sorted by unsigned key. A crash may lose the last batches, but
 * never a part of one, or one that precedes a surviving one. Blocking and thread-safe; it opens its files at the first call.
 */
public interface KeyValueStore {
    /** The store is damaged or cannot be written, and is unusable until {@link #clear}. */
    final class EngineException extends IOException {
        private static final long serialVersionUID = 1;

        public EngineException(String message, Throwable cause) {
            super(message, cause);
        }
    }

    /** A null {@code value} deletes the key. */
    @SuppressWarnings("ArrayRecordComponent")
    record Write(byte[] key, byte @Nullable [] value) {}

    byte @Nullable [] readValue(byte[] key) throws EngineException;

    /** Passes the keys in {@code [firstKey, endKey)} and their values to {@code visitor}, until it returns false. */
    void scanRange(byte[] firstKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) throws EngineException;

    void writeBatch(List<Write> writes) throws EngineException;

    /** Deletes every key, even if the store is damaged. */
    void clear() throws EngineException;
}
