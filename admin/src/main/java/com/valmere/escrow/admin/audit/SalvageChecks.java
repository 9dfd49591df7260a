package com.valmere.escrow.admin.audit;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.salvage.DeploymentAccess;
import com.valmere.escrow.admin.salvage.Diagnosis;
import com.valmere.escrow.admin.salvage.RetiredStores;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.hub.audit.HubAudit;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import com.valmere.escrow.runtime.http.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Finds the acknowledged operations that no hub will get without a salvage. The sums cannot show them. */
final class SalvageChecks {
    private static final String ADVICE = "; see 'escrow store salvage'";

    private SalvageChecks() {}

    /** Compares every store's logs with the hubs. It also sees a store that is cut off from them. */
    static List<Diagnosis> diagnoseStores(DeploymentClient deployment, Duration timeout) {
        return new Salvage(new DeploymentAccess(deployment), timeout, _ -> {})
                .diagnoseStores(deployment.getDeployment().getStores());
    }

    static List<String> describeFindings(Diagnosis diagnosis) {
        return diagnosis.describeFindings().map(finding -> finding + ADVICE).toList();
    }

    static List<String> describeForks(List<HubAudit> hubAudits) {
        return hubAudits.stream()
                .flatMap(audit -> audit.forkedStores().stream())
                .map(
                        store -> "store " + store
                                + " has different branches in the hubs' archives; refill two hubs from the third, and run 'escrow store salvage'")
                .toList();
    }

    /** Returns a line for each retired store whose history has pending delivery lines. */
    static List<String> describePendingLines(HubClient hubs) {
        return hubs.streamList("/v1/stores?consistency=stale", "stores")
                .filter(store -> store.required("is_retired").asBoolean())
                .map(store -> store.required("store").asInt())
                .flatMap(store -> RetiredStores.describePendingLines(store, readStatus(hubs, store)).stream())
                .toList();
    }

    /** These kinds precede all other discrepancies, in this order. */
    private static Stream<JsonNode> streamRecoveryEntries(HubClient hubs) {
        return hubs.streamList("/v1/discrepancies?consistency=stale", "discrepancies")
                .takeWhile(entry -> Set.of("unmerged_operations", "history_gap")
                        .contains(entry.required("kind").asString()));
    }

    /** Returns what old copies have reported to the hubs, unless a later rebuild has declared their disks lost. */
    static List<String> checkHubs(HubClient hubs) {
        Map<Integer, Instant> reportTimeByStore = new TreeMap<>();
        streamRecoveryEntries(hubs).forEach(entry -> {
            int store = entry.required("store").asInt();
            Instant time = Instant.parse(entry.required("recorded_at").asString());
            if (entry.required("kind").asString().equals("unmerged_operations")) {
                reportTimeByStore.put(store, time);
            } else if (time.isAfter(reportTimeByStore.getOrDefault(store, time))) {
                reportTimeByStore.remove(store);
            }
        });
        return reportTimeByStore.keySet().stream()
                .map(store -> "store " + store + " has reported operations that the hubs cannot merge" + ADVICE)
                .toList();
    }

    static SalvageStatus readStatus(HubClient hubs, int store) {
        return Json.MAPPER.treeToValue(
                hubs.api().getJson("/internal/stores/" + store + "/salvage"), SalvageStatus.class);
    }
}
