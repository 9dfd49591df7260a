package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Store 1 has 10 units of tea, and store 2 sells some of them. */
class SoldGoodsTransferTest extends CompensationFixture {
    @ParameterizedTest
    @ValueSource(longs = {6, 10})
    void aStoreTransfersTheGoodsThatAnotherHasSold(long quantity) {
        sellTeaOfStore1(quantity);

        Answer transfer = postTeaLine(1, "write-offs", quantity, "transfer");
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(transfer.body().at("/uncovered_lines/0/quantity").asLong(0)).isEqualTo(2 * quantity - 10);
        assertThat(readTea("shortfall")).isEqualTo(2 * quantity - 10);
        postTeaLine(2, "deliveries", quantity, "transfer");
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(List.of(readTea("on_hand"), readTea("shortfall"), readTea("compensated")))
                .containsExactly(10 - quantity, 0L, 0L);
        assertCleanAudit();
    }

    /** Store 3 stays cut off, so the restore is not settled, and store 1 is still in its first epoch after it. */
    @Test
    void suchATransferIsNotCompensatedWhileARestoreAwaitsAnotherStore() throws IOException {
        sellTeaOfStore1(6);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 3));
        simulator.runFor(2 * SETTLE_TIME_MS);
        restoreHubs();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(postTeaLine(1, "write-offs", 6, "transfer").status()).isEqualTo(201);
        simulator.runFor(SETTLE_TIME_MS);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(List.of(readTea("shortfall"), readTea("compensated"))).containsExactly(2L, 0L);
        assertCleanAudit();
    }

    @Test
    void theVoidOfSuchATransferRestoresTheBalance() {
        sellTeaOfStore1(6);
        assertThat(postTeaLine(1, "write-offs", 6, "transfer").status()).isEqualTo(201);

        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(List.of(readTea("on_hand"), readTea("shortfall"))).containsExactly(4L, 0L);
        assertThat(client.awaitAnswer(createWrite(
                                1, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 5)))))
                        .status())
                .isEqualTo(409);
        assertCleanAudit();
    }

    @Test
    void aTransferBeyondTheRecordAndOtherWriteOffsBeyondTheBalanceAreRefused() {
        sellTeaOfStore1(6);

        assertThat(postTeaLine(1, "write-offs", 11, "transfer").status()).isEqualTo(409);
        assertThat(postTeaLine(1, "write-offs", 6, "damaged").status()).isEqualTo(409);
    }

    private void sellTeaOfStore1(long quantity) {
        createTea();
        postTea(1, "/v1/deliveries", 10);
        simulator.runFor(SETTLE_TIME_MS);
        postTea(2, "/v1/sales", quantity);
        simulator.runFor(SETTLE_TIME_MS);
    }

    private Answer postTeaLine(int store, String collection, long quantity, String reason) {
        return client.awaitAnswer(createWrite(
                store,
                "/v1/" + collection,
                Map.of("lines", List.of(Map.of("sku", "tea", "quantity", quantity)), "reason", reason)));
    }
}
