package com.valmere.escrow.bench.chain;

import tools.jackson.databind.JsonNode;

/** The ledger's counters of work, summed over its shards. */
public record HubWork(long mergedEntryCount, long borrowCount, long grantCount, long recallCount) {
    public static HubWork readCounters(HubApi hub) {
        JsonNode summary = hub.execute(Call.ofGet("/v1/summary"));
        return new HubWork(
                summary.required("merged_entry_count").longValue(),
                summary.required("borrow_count").longValue(),
                summary.required("grant_count").longValue(),
                summary.required("recall_count").longValue());
    }

    public HubWork minus(HubWork earlier) {
        return new HubWork(
                mergedEntryCount - earlier.mergedEntryCount,
                borrowCount - earlier.borrowCount,
                grantCount - earlier.grantCount,
                recallCount - earlier.recallCount);
    }

    public long getTotal() {
        return mergedEntryCount + borrowCount + grantCount + recallCount;
    }
}
