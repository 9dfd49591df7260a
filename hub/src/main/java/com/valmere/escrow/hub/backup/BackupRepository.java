package com.valmere.escrow.hub.backup;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store of immutable objects, whose keys are paths with {@code /} as the separator. Blocking and thread-safe. */
public interface BackupRepository {
    /** Reads and decodes what {@code name} identifies. Must be thread-safe. */
    interface ObjectReader<N, V> {
        V readObject(N name) throws IOException;
    }

    /** The results of {@link #readAll}, in the order of its names. One thread at a time. */
    interface Results<V> {
        V takeNext() throws IOException;
    }

    /** An implementation may run {@code reader} concurrently, and ahead of {@link Results#takeNext}. */
    default <N, V> Results<V> readAll(List<N> names, ObjectReader<N, V> reader) {
        Iterator<N> remainingNames = names.iterator();
        return () -> reader.readObject(remainingNames.next());
    }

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
