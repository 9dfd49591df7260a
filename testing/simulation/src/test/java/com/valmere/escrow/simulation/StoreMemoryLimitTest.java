package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A store beyond its memory limit at a shard keeps selling, and loses nothing. */
class StoreMemoryLimitTest extends ChainFixture {
    private static final int CHARGE_COUNT = 300;

    @Test
    void giftCardsAreRefusedBeforeTheyCutTheStoreOff() {
        callHub("PUT", "/v1/settings", Map.of("store_memory_limit_bytes", 1 << 20));
        // Each shard has room for 8,192 cards.
        for (int round = 0; round < 90 && client.getOpenRequests().isEmpty(); round++) {
            for (int i = 0; i < 200; i++) {
                client.send(
                        createWrite(1, "/v1/gift-cards", Map.of("amount", 5)),
                        answer -> assertThat(answer.status()).isEqualTo(201));
            }
            simulator.tryRunUntil(() -> client.getOpenRequests().isEmpty(), 5_000);
        }
        sellItems(1, 5);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(client.getOpenRequests()).isNotEmpty();
        assertThat(callHub("GET", "/v1/stores/1", null).get("mode").asString()).isEqualTo("connected");
        assertThat(callHub("GET", "/v1/items/apple", null).get("sold").asInt()).isEqualTo(5);

        callHub("PUT", "/v1/settings", Map.of("store_memory_limit_bytes", 2 << 20));
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(client.getOpenRequests()).isEmpty();
    }

    @Test
    void aRefusedBacklogIsMergedOnceTheLimitIsRaised() {
        callHub("PUT", "/v1/settings", Map.of("store_memory_limit_bytes", 1 << 20));
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        simulator.runFor(SETTLE_TIME_MS);
        String text = "€".repeat(Limits.MAX_TEXT_LENGTH);
        for (int i = 0; i < CHARGE_COUNT; i++) {
            postOperation(1, "/v1/supplier-charges", Map.of("supplier", text, "reference", text, "amount", 1));
        }
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 5);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(supplierRequestCount).isZero();
        assertThat(callHub("GET", "/v1/stores/1", null).get("mode").asString()).isEqualTo("partitioned");

        callHub("PUT", "/v1/settings", Map.of("store_memory_limit_bytes", 2 << 20));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isEqualTo(CHARGE_COUNT);
        assertThat(callHub("GET", "/v1/items/apple", null).get("sold").asInt()).isEqualTo(5);
        assertCleanAudit();
    }
}
