package com.valmere.escrow.admin.audit;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.valmere.escrow.hub.audit.HubAudit;
import java.util.List;

/**
 * The outcome of an audit.
 *
 * @param hubs each hub's counts, without slice digests
 * @param comparedStoreCount the stores whose slices were compared at one of their nodes or more
 * @param differences every disagreement that was found
 * @param unverified what kept a hub's balances from being compared
 * @param skippedStores the stores and store nodes that were not compared, and why
 * @param unexaminedNodes the store nodes whose logs could not be compared with the hubs, because they did not answer
 * @param uncertainOperations as {@link SalvageResidue#unconfirmedOperations}
 * @param uncertainItems as in {@link SalvageResidue}
 * @param gapSums as in {@link SalvageResidue}. They do not keep an audit from passing.
 */
public record AuditReport(
        Verdict verdict,
        List<HubAudit> hubs,
        int comparedStoreCount,
        List<String> differences,
        List<String> unverified,
        List<String> skippedStores,
        List<String> unexaminedNodes,
        List<String> uncertainOperations,
        List<String> uncertainItems,
        List<String> gapSums) {

    /** A store that is selling or cut off has slices that cannot be compared, but does not keep an audit from passing. */
    public enum Verdict {
        @JsonProperty("passed")
        PASSED,
        @JsonProperty("different")
        DIFFERENT,
        @JsonProperty("incomplete")
        INCOMPLETE,
        /** Only the uncertain operations and items are unverified, which no further attempt changes. */
        @JsonProperty("uncertain")
        UNCERTAIN
    }

    public boolean isPassed() {
        return verdict == Verdict.PASSED;
    }
}
