package com.valmere.escrow.admin.audit;

import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.hub.audit.HubAudit;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import java.util.ArrayList;
import java.util.List;

/**
 * What the salvages and rebuilds of a chain have left open, as lines for the operator.
 *
 * @param unconfirmedOperations the requests that are not booked until the operator confirms them
 * @param uncertainItems the items whose stock record at a store depends on an order that no log shows
 * @param gapSums by key, the operations that the balances include and the history lacks
 */
public record SalvageResidue(List<String> unconfirmedOperations, List<String> uncertainItems, List<String> gapSums) {
    static final SalvageResidue NONE = new SalvageResidue(List.of(), List.of(), List.of());

    static SalvageResidue readResidue(HubClient hubs, List<HubAudit> audits) {
        SalvageResidue residue = new SalvageResidue(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        audits.stream()
                .flatMap(audit -> audit.salvagedStores().stream())
                .distinct()
                .sorted()
                .forEach(store -> residue.addStatus("store " + store + ", ", SalvageChecks.readStatus(hubs, store)));
        return residue;
    }

    private void addStatus(String prefix, SalvageStatus status) {
        status.unconfirmedOperations().forEach(operation -> unconfirmedOperations.add(prefix + operation.describe()));
        status.uncertainSkus().forEach(sku -> uncertainItems.add(prefix + "item " + sku));
        status.gapSums().forEach(sum -> gapSums.add(prefix + sum.name() + ": " + sum.balanceChange()));
    }
}
