package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The hubs are lost while the repository is down, and the stores return the compensations that it lacks. */
class ReturnedCompensationTest extends CompensationFixture {
    @Override
    Receiver getCompensationWebhook() {
        return new Receiver(URI.create("http://webhook.test"), 0);
    }

    @ParameterizedTest
    @CsvSource({"0, 6", "4, 2", "10, 0"})
    void compensationKeepsItsContentAndIsNotifiedOnce(long delivered, long expectedDebt) throws IOException {
        List<JsonNode> listed = oversellTea();
        if (delivered > 0) {
            postTea(1, "/v1/deliveries", delivered);
        }

        loseHubs();
        restoreRepositoryAndHubs();
        assertThat(listCompensations()).isEqualTo(listed);
        restoreHubs();

        assertThat(listCompensations()).isEqualTo(listed);
        assertThat(readTea("debt")).isEqualTo(expectedDebt);
        assertThat(readTea("compensated")).isEqualTo(6);
        assertThat(supplierRequestCount).as("notices").isOne();
        assertCleanAudit();
    }

    @Test
    void repaidCompensationHidesNoNewOverrun() throws IOException {
        oversellTea();
        postTea(1, "/v1/deliveries", 24);
        simulator.runFor(COMPACTION_TIME_MS);
        long overrun = readTeaSliceIfCut() - 18;
        assertThat(overrun).isPositive();
        loseHubs();
        postTea(1, "/v1/sales", 18 + overrun);

        restoreRepositoryAndHubs();

        assertThat(listQuantities()).containsExactly(6L, overrun);
    }

    @Test
    void saleOfADeliveryInTheOutageIsNoNewOverrun() throws IOException {
        List<JsonNode> listed = oversellTea();
        loseHubs();
        postTea(1, "/v1/deliveries", 5);
        postTea(1, "/v1/sales", 5);

        restoreRepositoryAndHubs();

        assertThat(listCompensations()).isEqualTo(listed);
        assertThat(readTea("debt")).isEqualTo(6);
    }

    @Test
    void cursorReturnsEachCompensationOnce() throws IOException {
        oversellTea();
        String cursor = readPage("0").get("cursor").asString();
        loseHubs();
        SimulatedNetwork.Cut cut = cutStore();
        restoreRepositoryAndHubs();
        // The cursor moves past the lost ids before store 1 returns its compensation.
        overdrawAccount();
        JsonNode page = readPage(cursor);
        assertThat(page.findValuesAsString("quantity")).containsExactly("10");

        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(readPage(page.get("cursor").asString()).get("compensations")).isEmpty();
        assertThat(listQuantities()).containsExactlyInAnyOrder(6L, 10L);
    }

    @Test
    void repaidOverdraftKeepsItsCompensation() throws IOException {
        repository.setDown(true);
        overdrawAccount();
        List<JsonNode> listed = listCompensations();
        postOperation(2, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "earn_points", 50));

        loseHubs();
        restoreRepositoryAndHubs();

        assertThat(listCompensations()).hasSize(1).isEqualTo(listed);
    }

    @Test
    void compensationThatOnlyTheHubsHaveIsListedAfterADelay() {
        createTeaAndStopRepository();
        sellTeaInCut().heal();
        simulator
                .getNetwork()
                .addFilter((_, recipient, channel, payload) -> !isStore(recipient, 1)
                        || !hasReply(
                                channel,
                                payload,
                                reply -> reply.getDirectivesList().stream().anyMatch(Directive::hasCompensations)));
        for (int attempt = 0; attempt < 100 && readTea("compensated") == 0; attempt++) {
            simulator.runFor(100);
        }
        assertThat(readTea("compensated")).isEqualTo(6);

        assertThat(listCompensations()).isEmpty();
        simulator.runFor(20_000);
        assertThat(listQuantities()).containsExactly(6L);
    }

    /** Store 2 sells its unit and one of store 1 in a cut. After the heal, store 1 counts 0, which the restored hubs merge first. */
    @Test
    void saleOfAnEarlierCutThatWasCoveredIsNotCompensated() throws IOException {
        createTea();
        postTea(2, "/v1/deliveries", 1);
        postTea(1, "/v1/deliveries", 40);
        simulator.runFor(COMPACTION_TIME_MS);
        repository.setDown(true);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        simulator.runFor(SETTLE_TIME_MS);
        postTea(2, "/v1/sales", 2);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        postTea(1, "/v1/counts", 0);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(readTea("shortfall")).isZero();

        loseHubs();
        cut = simulator.getNetwork().isolate(node -> isStore(node, 2));
        restoreRepositoryAndHubs();
        cut.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(listCompensations()).isEmpty();
        assertThat(readTea("shortfall")).isZero();
    }

    @Test
    void connectedSaleOfASalvageIsNotCompensated() throws IOException {
        createTea();
        postTea(2, "/v1/deliveries", 10);
        simulator.runFor(COMPACTION_TIME_MS);
        repository.setDown(true);
        postTea(1, "/v1/sales", 7);
        simulator.runFor(SETTLE_TIME_MS);
        postTea(2, "/v1/counts", 0);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(readTea("shortfall")).isZero();
        loseHubs();
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);

        restoreRepositoryAndHubs();
        rebuildStore(logs);

        assertThat(listCompensations()).isEmpty();
        assertThat(readTea("shortfall")).isZero();
    }
}
