package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.store.StoreFixture.Answer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store has received 20 eggs, and its slice also has 200 that lie at other stores. */
class WriteOffTest {
    private final StoreFixture store = new StoreFixture();
    private final long eggs = store.addItem("eggs", 200);

    @BeforeEach
    void deliverEggs() {
        store.hubs.openingBalances.put(eggs, 200L);
        store.postOperation("/v1/deliveries", StoreFixture.createBasket("eggs", 20));
    }

    @ParameterizedTest
    @CsvSource({"write_off, 21, held_elsewhere", "transfer, 220, held_elsewhere", "write_off, 221, exhausted"})
    void aWriteOffBeyondTheRecordIsRefused(String reason, long quantity, String cause) {
        Answer refusal = store.postOperation(
                "/v1/write-offs",
                Map.of("lines", List.of(StoreFixture.createLine("eggs", quantity)), "reason", reason));

        assertShortage(refusal, 20, cause);
        assertThat(store.hubs.getShardOfKey(eggs).borrows).isEmpty();
    }

    @Test
    void theLinesOfOneItemAddUp() {
        Map<String, Object> line = StoreFixture.createLine("eggs", 15);

        Answer refusal = store.postOperation("/v1/write-offs", Map.of("lines", List.of(line, line)));

        assertShortage(refusal, 20, "held_elsewhere");
    }

    @Test
    void unlocatedStockCoversTheExcessOnce() {
        store.hubs.unlocatedStocks.put(eggs, 10L);

        assertThat(postWriteOff(28).status()).isEqualTo(201);

        assertShortage(postWriteOff(3), 2, "held_elsewhere");
    }

    @Test
    void aCutOffStoreWritesOffOnlyItsRecord() {
        store.partitionStore();

        assertShortage(postWriteOff(21), 20, "partitioned");
        assertThat(postWriteOff(20).status()).isEqualTo(201);
        assertShortage(postWriteOff(1), 0, "partitioned");
    }

    @Test
    void aCutOffStoreWritesOffTheSliceOfAnItemThatItNeverCountedOrReceived() {
        store.addItem("tea", 5);
        store.cutLink();

        Answer receipt = store.postOperation("/v1/write-offs", StoreFixture.createBasket("tea", 5));

        assertThat(receipt.getSummary()).isEqualTo("201");
    }

    private Answer postWriteOff(long quantity) {
        return store.postOperation("/v1/write-offs", StoreFixture.createBasket("eggs", quantity));
    }

    private static void assertShortage(Answer refusal, long available, String cause) {
        assertThat(refusal.getSummary()).isEqualTo("insufficient_stock");
        assertThat(refusal.body().findValue("available").asLong()).isEqualTo(available);
        assertThat(refusal.body().required("cause").asString()).isEqualTo(cause);
    }

    @Test
    void aStoreOfVersion3RejectsAWasteReasonATransferLinkAndAnItemBlock() {
        StoreFixture oldStore = new StoreFixture(1, StoreSettings.SMALL, FormatVersion.V3);
        oldStore.addItem("milk", 5);
        Map<String, Object> body = oldStore.createBody(StoreFixture.createBasket("milk", 1));
        body.put("reason", "expired");

        assertThat(oldStore.post("/v1/write-offs", body).getSummary()).isEqualTo("upgrade_incomplete");
        assertThat(oldStore.postOperation("/v1/item-blocks", Map.of("skus", List.of("milk"), "blocked", true))
                        .getSummary())
                .isEqualTo("upgrade_incomplete");
        body.putAll(Map.of("reason", "transfer", "to_store", 2, "reference", "TR-1"));
        assertThat(oldStore.post("/v1/write-offs", body).getSummary()).isEqualTo("upgrade_incomplete");
    }
}
