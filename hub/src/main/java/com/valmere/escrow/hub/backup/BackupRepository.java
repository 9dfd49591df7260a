package com.valmere.escrow.hub.backup;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store of immutable objects, whose keys are paths with {@code /} as the separator. Blocking and thread-safe. */
public interface BackupRepository {
    /**
     * Atomically and durably creates the object, or returns false if it exists. After an exception it may exist or not, but
     * never in part.
     */
    boolean createIfAbsent(String key, byte[] content) throws IOException;

    /** Returns null if the object is absent. */
    byte @Nullable [] read(String key) throws IOException;

    /** Returns, in order, the keys that start with {@code prefix}, which ends with a slash, and sort after {@code startAfter}. */
    List<String> list(String prefix, String startAfter) throws IOException;

    default List<String> list(String prefix) throws IOException {
        return list(prefix, "");
    }

    /** Deletes the object if it exists. */
    void delete(String key) throws IOException;
}
