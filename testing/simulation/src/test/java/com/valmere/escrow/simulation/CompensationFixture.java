package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** The overruns and the reads of the tests in which a restore loses compensations. */
abstract class CompensationFixture extends RestoreFixture {
    /** Store 1 sells 24 of 18 units. */
    List<JsonNode> oversellTea() {
        createTeaAndStopRepository();
        sellTeaInCut().heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listQuantities()).containsExactly(6L);
        return listCompensations();
    }

    void createTeaAndStopRepository() {
        createTea();
        postTea(1, "/v1/deliveries", 18);
        simulator.runFor(COMPACTION_TIME_MS);
        repository.setDown(true);
    }

    SimulatedNetwork.Cut sellTeaInCut() {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postTea(1, "/v1/sales", 24);
        return cut;
    }

    /** Redeems 1,010 of the 1,000 points at stores 2 and 3. */
    void overdrawAccount() {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(2, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "redeem_points", 10));
        postOperation(3, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "redeem_points", 1_000));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
    }

    /** Returns once the store and the hubs have detected the cut. */
    SimulatedNetwork.Cut cutOffStore(int store) {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, store));
        simulator.runFor(SETTLE_TIME_MS);
        return cut;
    }

    static boolean hasReply(Channel channel, ByteString payload, Predicate<Reply> filter) {
        try {
            return (channel == Channel.SESSION || channel == Channel.SESSION_BULK)
                    && HubMessage.parseFrom(payload).getRepliesList().stream().anyMatch(filter);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    void loseHubs() {
        listHubNodes().forEach(node -> simulator.getHost(node).losePower());
        simulator.runFor(SETTLE_TIME_MS);
    }

    void restoreRepositoryAndHubs() throws IOException {
        repository.setDown(false);
        restoreHubs();
    }

    /** The repository gets nothing from the restored hubs. */
    void restoreHubsAndStopRepository() throws IOException {
        repository.setDown(false);
        HostSteps.destroyAndRestoreHubs(simulator, cluster);
        repository.setDown(true);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }

    /** The first restored hubs are lost while they defer their claims, because {@code missingStore} is cut off. */
    void restoreTwice(int missingStore) throws IOException {
        SimulatedNetwork.Cut cut = cutOffStore(missingStore);
        restoreHubsAndStopRepository();
        loseHubs();
        cut.heal();
        restoreRepositoryAndHubs();
    }

    long readTea(String field) {
        return callHub("GET", "/v1/items/tea", null).required(field).asLong();
    }

    long readTeaSliceIfCut() {
        return client.await(ApiClient.Request.ofGet(STORE_NODES, "/v1/items/tea"))
                .required("slice_if_cut")
                .asLong();
    }

    JsonNode readPage(String cursor) {
        return callHub("GET", "/v1/compensations?after=" + cursor, null);
    }

    List<JsonNode> listCompensations() {
        return readPage("0").required("compensations").valueStream().toList();
    }

    List<Long> listQuantities() {
        return listCompensations().stream()
                .map(compensation -> compensation.required("quantity").asLong())
                .toList();
    }
}
