package com.valmere.escrow.protocol;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The effects of a store's operations on which an import's result has depended, as the APIs exchange them. Restored hubs need them
 * before the import is repeated, because they merge those operations only afterwards.
 *
 * @param signupKeys the accounts that the store has signed up, whose rows an import skips
 * @param firstQuantityKeys the items that got their first quantity from the store, whose product rows an import skips
 * @param mergedRecords empty unless they were requested
 * @param lastVersion1Position of the store's last operation that changed no stock record, or 0; null if further parts follow
 * @param lastVersion1TimeMs the time of that operation, or 0
 */
public record ImportDependencies(
        List<Long> signupKeys,
        List<ReplacedRecord> replacedRecords,
        List<Long> firstQuantityKeys,
        List<MergedRecord> mergedRecords,
        @Nullable Long lastVersion1Position,
        Long lastVersion1TimeMs) {
    public ImportDependencies {
        firstQuantityKeys = Objects.requireNonNullElse(firstQuantityKeys, List.of());
        mergedRecords = Objects.requireNonNullElse(mergedRecords, List.of());
        lastVersion1TimeMs = Objects.requireNonNullElse(lastVersion1TimeMs, 0L);
    }

    /**
     * The store's record was {@code stock} at {@code position}, the last one that it knows to be merged. Its operations from the backup
     * until then have made {@code change}.
     *
     * @param mayBackupPrecedeUpgrade whether the store may have received a row since the backup below format version 3
     */
    public record MergedRecord(long itemKey, long stock, long change, long position, boolean mayBackupPrecedeUpgrade) {}

    /** An import row has replaced the store's record of {@code stock} at its merged {@code position}. */
    public record ReplacedRecord(long itemKey, long stock, long position) {}
}
