package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulation.model.ChainModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** An operator who reads items and history at random hub nodes, and starts audits. */
final class HubReads {
    /** A hub's list of a store's operations, to be checked once every operation has an outcome. */
    private record ArchiveRead(int store, JsonNode page) {}

    private final SimulatedChain chain;
    private final ChainModel model;
    private final RandomGenerator random;
    private final List<ArchiveRead> archiveReads = new ArrayList<>();
    private int auditCount;

    HubReads(SimulatedChain chain, ChainModel model) {
        this.chain = chain;
        this.model = model;
        this.random = chain.simulator.createRandom();
    }

    void sendRandomRead() {
        switch (random.nextInt(9)) {
            case 0, 1 -> readArchive(random.nextInt(1, chain.plan.storeCount()));
            case 2 -> startAudit();
            default -> chain.operator.drawImportedSku().ifPresent(this::readItem);
        }
    }

    void checkArchiveReads() {
        archiveReads.forEach(read -> model.getHistory()
                .checkArchive(
                        read.store(),
                        read.page().required("operations").valueStream().toList(),
                        read.page().required("complete_through").asLong()));
    }

    private void readItem(String sku) {
        chain.client.sendExpectingSuccess(Request.ofGet(chain.hubNodes, "/v1/items/" + sku), model.beginItemRead(sku));
    }

    private void readArchive(int store) {
        chain.client.sendExpectingSuccess(
                Request.ofGet(chain.hubNodes, "/v1/stores/" + store + "/operations?limit=10000"),
                page -> archiveReads.add(new ArchiveRead(store, page)));
    }

    /** An audit under faults may fail to finish, but must never find a difference. */
    private void startAudit() {
        chain.client.sendExpectingSuccess(
                Request.ofWrite(chain.hubNodes, "PUT", "/v1/audits/under-faults-" + auditCount++, Map.of()),
                audit -> audit.required("hubs")
                        .forEach(hub ->
                                P1.check(hub.required("difference_count").asLong() == 0, "an audit finds %s", hub)));
    }
}
