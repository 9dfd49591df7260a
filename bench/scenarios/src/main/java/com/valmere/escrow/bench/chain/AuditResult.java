package com.valmere.escrow.bench.chain;

import com.valmere.escrow.hub.audit.HubAudit;
import java.util.List;
import java.util.stream.Stream;

/**
 * The outcome of an audit.
 *
 * @param findings each difference, and whatever could not be verified
 * @param operationCounts the operations in each hub's archive
 */
public record AuditResult(List<String> findings, List<Long> operationCounts) {
    static AuditResult of(Stream<String> findings, List<HubAudit> hubs) {
        return new AuditResult(
                findings.toList(), hubs.stream().map(HubAudit::operationCount).toList());
    }
}
