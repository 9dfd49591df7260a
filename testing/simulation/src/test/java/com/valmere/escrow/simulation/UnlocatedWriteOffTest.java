package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Store 3 has 30 units of tea, which no other store may write off. */
class UnlocatedWriteOffTest extends CompensationFixture {
    @Test
    void twoStoresCannotWriteOffTheSameUnlocatedUnits() {
        createTeaAtStore3(10);

        var answers = Stream.of(1, 2)
                .map(store -> client.sendRequest(createWriteOff(store, 10)))
                .toList();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(answers).map(answer -> answer.join().status()).containsExactlyInAnyOrder(201, 409);
        assertThat(readTea("on_hand")).isEqualTo(30);
    }

    @Test
    void twoStoresCanShareTheUnlocatedUnits() {
        createTeaAtStore3(10);

        var answers = Stream.of(1, 2)
                .map(store -> client.sendRequest(createWriteOff(store, 5)))
                .toList();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(answers).map(answer -> answer.join().status()).containsExactly(201, 201);
    }

    @Test
    void theHoldOfARefusedWriteOffExpires() {
        createTeaAtStore3(10);
        List<?> lines = List.of(Map.of("sku", "tea", "quantity", 10), Map.of("sku", "apple", "quantity", 9_001));
        assertThat(client.awaitAnswer(createWrite(1, "/v1/write-offs", Map.of("lines", lines)))
                        .status())
                .isEqualTo(409);

        simulator.runFor(SETTLE_TIME_MS);

        assertThat(writeOffTea(2, 10)).isEqualTo(201);
    }

    @Test
    void aHoldOutlastsACutThatHidesItsWriteOff() {
        createTeaAtStore3(10);
        assertThat(writeOffTea(1, 10)).isEqualTo(201);

        SimulatedNetwork.Cut cut = cutOffStore(1);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(writeOffTea(2, 10)).isEqualTo(409);
        cut.heal();
    }

    @Test
    void aCutOffStoreCanSellItsMarginButNotWriteItOff() {
        createTeaAtStore3(0);
        postTea(1, "/v1/sales", 1);
        simulator.runFor(SETTLE_TIME_MS);
        cutOffStore(1);
        assertThat(readTeaSliceIfCut()).isPositive();

        assertThat(writeOffTea(1, 1)).isEqualTo(409);

        postTea(1, "/v1/sales", 1);
    }

    @Test
    void aCutOffStoreWritesOffItsShareOfUnlocatedStock() {
        createTeaAtStore3(300);
        cutOffStore(1);

        assertThat(writeOffTea(1, 20)).isEqualTo(201);
    }

    private void createTeaAtStore3(long unlocated) {
        importRow("products", Map.of("sku", "tea", "name", "Tea", "unit", "each", "stock", unlocated));
        simulator.runFor(UPLOAD_TIME_MS);
        postTea(3, "/v1/deliveries", 30);
        simulator.runFor(SETTLE_TIME_MS);
    }

    private int writeOffTea(int store, long quantity) {
        return client.awaitAnswer(createWriteOff(store, quantity)).status();
    }

    private Request createWriteOff(int store, long quantity) {
        return createWrite(
                store, "/v1/write-offs", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", quantity))));
    }
}
