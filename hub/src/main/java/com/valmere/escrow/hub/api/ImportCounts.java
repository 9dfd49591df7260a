package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.wire.CommandResult;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The result of an import, as the API writes it and its clients read it.
 *
 * @param skippedCount the rows that the ledger had, and demand of an unknown item or store
 * @param updatedCount the existing products that were renamed
 * @param differingCount the skipped or renamed products that differ from their row
 * @param skippedStores the stores whose rows of stock are in no count, because they are retired, being rebuilt or not upgraded
 */
public record ImportCounts(
        long appliedCount, long skippedCount, long updatedCount, long differingCount, List<Integer> skippedStores) {
    public static final ImportCounts ZERO = new ImportCounts(0, 0, 0, 0, List.of());

    static ImportCounts ofResult(CommandResult result) {
        return new ImportCounts(
                result.getAppliedCount(),
                result.getSkippedCount(),
                result.getUpdatedCount(),
                result.getDifferingCount(),
                result.getSkippedStoresList());
    }

    public static ImportCounts ofJson(JsonNode json) {
        return new ImportCounts(
                json.required("applied_count").asLong(),
                json.required("skipped_count").asLong(),
                json.path("updated_count").asLong(0),
                json.path("differing_count").asLong(0),
                json.path("skipped_stores").valueStream().map(JsonNode::asInt).toList());
    }

    public ImportCounts addCounts(ImportCounts other) {
        return new ImportCounts(
                appliedCount + other.appliedCount,
                skippedCount + other.skippedCount,
                updatedCount + other.updatedCount,
                differingCount + other.differingCount,
                Stream.concat(skippedStores.stream(), other.skippedStores.stream())
                        .distinct()
                        .sorted()
                        .toList());
    }
}
