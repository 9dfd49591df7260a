package com.valmere.escrow.replication;

import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.replication.wire.LogSlice;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A replica's committed entries and its snapshot, for copying them elsewhere. Confined to the event loop. */
public interface CommittedLog {
    /** Returns the index before the first entry that compaction has left. */
    long getBaseIndex();

    long getCommitIndex();

    /** Returns the range that holds the committed entry {@code index}, or null if the log no longer records it. */
    @Nullable
    EntryRange findRange(long index);

    /** Reads the entries after {@code previousIndex} until they reach {@code maxSizeBytes}, at least one. */
    LogSlice readSlice(long previousIndex, int maxSizeBytes);

    /** Asks compaction to keep the entries after {@code index}. It does so within a bound on the disk space. */
    void retainEntriesAfter(long index);

    /** Returns the durable snapshot's index, or 0. */
    long getSnapshotIndex();

    /** Completes once the durable snapshot includes every entry that was applied before the call, or cannot be written. */
    CompletableFuture<Void> takeSnapshot();

    /** Opens the durable snapshot, whose index must be positive. */
    SnapshotReader openSnapshot();
}
