package com.valmere.escrow.protocol;

import java.util.List;

/**
 * The effects of a store's operations on which an import's result has depended, as the APIs exchange them. Restored hubs need them
 * before the import is repeated, because they merge those operations only afterwards.
 *
 * @param signupKeys the accounts that the store has signed up, whose rows an import skips
 */
public record ImportDependencies(List<Long> signupKeys, List<ReplacedRecord> replacedRecords) {
    /** An import row has replaced the store's record of {@code stock} at its merged {@code position}. */
    public record ReplacedRecord(long itemKey, long stock, long position) {}
}
