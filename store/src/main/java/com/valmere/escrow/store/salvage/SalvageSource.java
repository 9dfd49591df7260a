package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.wire.LogPage;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One log of a store as a salvage reads it, from a directory or from a running node. Blocking. */
public interface SalvageSource {
    /**
     * A page as the API returns it.
     *
     * @param logId names the log in {@code RestartPoint.salvaged_log_ids}
     * @param page a {@link LogPage} in Base64, or null after the log's end
     */
    record Page(String logId, @Nullable String page) {}

    /** Returns the first page after {@code afterPosition}, with the log's events at {@code stampPositions}. */
    Page readPage(long afterPosition, List<Long> stampPositions) throws IOException;

    /** Returns the next few skus of the log's catalog of {@code shard}, from {@code firstIndex} on. */
    List<String> readSkus(int shard, int firstIndex) throws IOException;

    Doubts readDoubts() throws IOException;

    /** Returns those of {@code requests} that an outcome in this log settles. */
    List<RequestKey> findSettledRequests(List<RequestKey> requests) throws IOException;
}
