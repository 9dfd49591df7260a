package com.valmere.escrow.admin.audit;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.audit.AuditReport.Verdict;
import com.valmere.escrow.admin.salvage.Diagnosis;
import com.valmere.escrow.admin.salvage.RetiredSalvages;
import com.valmere.escrow.admin.salvage.RetiredStores;
import com.valmere.escrow.hub.audit.HubAudit;
import com.valmere.escrow.runtime.http.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Has each hub recompute its balances from its archive, and compares the stores' slices with the hubs' record. */
public final class Audit {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(15);

    /** Longer than a report and an upload take, so that a repeated attempt finds recent operations settled. */
    private static final int RETRY_DELAY_MS = 1_500;

    private final ApiClient hubs;
    private final @Nullable DeploymentClient deployment;
    private final @Nullable SliceComparison slices;

    private Audit(HubClient hubs, @Nullable DeploymentClient deployment) {
        this.hubs = hubs.api();
        this.deployment = deployment;
        this.slices = deployment == null ? null : new SliceComparison(deployment);
    }

    /** Audits hubs and stores. No new attempt at what is unsettled starts after {@code timeout}. */
    public static AuditReport auditChain(DeploymentClient deployment, Duration timeout) {
        return new Audit(deployment.createHubClient(), deployment).runAttempts(timeout);
    }

    public static AuditReport auditHubs(HubClient hubs, Duration timeout) {
        return new Audit(hubs, null).runAttempts(timeout);
    }

    /**
     * Has the ledger record what the lost operations of a sealed gap did, which is whatever the history does not explain, and the gift
     * cards whose issue is lost. It changes no balance. Returns nothing unless a hub could be audited.
     */
    public static Optional<SalvageResidue> recordGapAdjustments(HubClient hubs) {
        List<HubAudit> audits = new Audit(hubs, null).requestHubAudits("book_gaps=1&delay_ms=" + RETRY_DELAY_MS);
        return audits.stream().anyMatch(audit -> audit.error() == null)
                ? Optional.of(SalvageResidue.readResidue(hubs, audits))
                : Optional.empty();
    }

    /** Audits the hubs, and then replaces older history with a checkpoint. Returns how many operations that drops. */
    public static long pruneHistory(HubClient hubs, int retentionDays, @Nullable Integer deletionDelayDays) {
        // A salvage cannot compare an operation with pruned history, and would omit one under a reused identity.
        List<String> findings = SalvageChecks.checkHubs(hubs);
        if (!findings.isEmpty()) {
            throw new CommandException("nothing was pruned, because " + String.join(", and ", findings) + ".");
        }
        String delayParameter = deletionDelayDays == null ? "" : "&deletion_delay_days=" + deletionDelayDays;
        return runJob(hubs.api(), "checkpoints", "retention_days=" + retentionDays + delayParameter)
                .required("pruned_operation_count")
                .asLong();
    }

    private AuditReport runAttempts(Duration timeout) {
        long startNanos = System.nanoTime();
        for (int attempt = 0; ; attempt++) {
            AuditReport report = createReport(requestHubAudits("delay_ms=" + (attempt == 0 ? 0 : RETRY_DELAY_MS)));
            // A store whose position still changes at the third attempt is selling, so further attempts cannot compare
            // it either.
            boolean awaitsStores = slices != null && slices.hasUnsettledNodes() && attempt < 2;
            boolean isFinal =
                    report.verdict() == Verdict.DIFFERENT || (report.verdict() != Verdict.INCOMPLETE && !awaitsStores);
            if (isFinal || System.nanoTime() - startNanos >= timeout.toNanos()) {
                return report;
            }
            Polling.sleep(Duration.ofMillis(RETRY_DELAY_MS / 2));
        }
    }

    private List<HubAudit> requestHubAudits(String query) {
        return List.of(Json.MAPPER.treeToValue(runJob(hubs, "audits", query).required("hubs"), HubAudit[].class));
    }

    private static JsonNode runJob(ApiClient hubs, String kind, String query) {
        String path = "/v1/" + kind + "/" + UUID.randomUUID() + "?" + query;
        JsonNode state;
        do {
            state = hubs.sendRequest("PUT", path, null).requireSuccess();
        } while (state.required("is_running").asBoolean());
        return state;
    }

    private AuditReport createReport(List<HubAudit> hubAudits) {
        List<String> differences = new ArrayList<>();
        List<String> unverified = new ArrayList<>();
        for (HubAudit audit : hubAudits) {
            String prefix = "hub " + audit.hub() + ": ";
            audit.differences().forEach(difference -> differences.add(prefix + describeDifference(difference)));
            long unlistedCount = audit.differenceCount()
                    - audit.differences().size()
                    - audit.forkedStores().size();
            if (unlistedCount > 0) {
                differences.add(prefix + unlistedCount + " more differences");
            }
            if (!audit.unbookedStores().isEmpty() && audit.differenceCount() + audit.pendingGiftCardCount() > 0) {
                unverified.add(prefix + "the history gaps of rebuilt stores " + audit.unbookedStores()
                        + " may explain this; book them with 'escrow audit --book-gaps'");
            }
            audit.unreportedStores().forEach(store -> unverified.add(RetiredStores.describeForcedRetirement(store)));

            if (audit.error() != null) {
                unverified.add(prefix + audit.error());
            }
            if (audit.pendingGiftCardCount() > 0) {
                unverified.add(
                        prefix + "the issue of " + audit.pendingGiftCardCount() + " gift cards is not archived yet");
            }
        }
        differences.addAll(SalvageChecks.describeForks(hubAudits));
        if (slices != null) {
            differences.addAll(slices.compareStores(hubAudits));
        }
        List<String> unexaminedNodes = new ArrayList<>();
        SalvageResidue residue = SalvageResidue.NONE;
        try {
            residue = SalvageResidue.readResidue(new HubClient(hubs), hubAudits);
            differences.addAll(SalvageChecks.checkHubs(new HubClient(hubs)));
            unverified.addAll(SalvageChecks.describePendingLines(new HubClient(hubs)));
            if (deployment != null) {
                differences.addAll(RetiredStores.describeLostRetirements(deployment));
                differences.addAll(new RetiredSalvages(deployment).describeLostSalvages(List.of()));
                for (Diagnosis diagnosis : SalvageChecks.diagnoseStores(deployment, DEFAULT_TIMEOUT)) {
                    differences.addAll(SalvageChecks.describeFindings(diagnosis));
                    diagnosis.silentNodes().forEach(node -> unexaminedNodes.add(node.toString()));
                }
            }

        } catch (CommandException e) {
            unverified.add("the stores' logs: " + e.getMessage());
        }
        return new AuditReport(
                selectVerdict(
                        differences,
                        unverified,
                        unexaminedNodes,
                        Stream.concat(residue.unconfirmedOperations().stream(), residue.uncertainItems().stream())
                                .toList()),
                hubAudits.stream().map(HubAudit::withoutSlices).toList(),
                slices == null ? 0 : slices.getComparedStoreCount(),
                differences.stream().distinct().toList(),
                unverified.stream().distinct().toList(),
                slices == null ? List.of() : slices.describeSkippedNodes(),
                unexaminedNodes,
                residue.unconfirmedOperations(),
                residue.uncertainItems(),
                residue.gapSums());
    }

    static Verdict selectVerdict(
            List<String> differences,
            List<String> unverified,
            List<String> unexaminedNodes,
            List<String> uncertainOperations) {
        if (!differences.isEmpty()) {
            return Verdict.DIFFERENT;
        }
        if (!unverified.isEmpty() || !unexaminedNodes.isEmpty()) {
            return Verdict.INCOMPLETE;
        }
        return uncertainOperations.isEmpty() ? Verdict.PASSED : Verdict.UNCERTAIN;
    }

    private static String describeDifference(HubAudit.Difference difference) {
        return "%s %s: %s is %s in the ledger, and %d by the history"
                .formatted(
                        difference.kind(),
                        difference.name(),
                        difference.field(),
                        difference.ledgerValue() == null ? "absent" : difference.ledgerValue(),
                        difference.historyValue());
    }
}
