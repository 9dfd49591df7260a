package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.store.StoreFixture.Answer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The cause of a refused write-off follows the balance, including the store's own sales. */
class WriteOffCauseTest {
    private final StoreFixture store = new StoreFixture();

    @Test
    void aWriteOffBeyondTheBalanceAfterAnUnmergedSaleIsExhausted() {
        long eggs = store.addItem("eggs", 200);
        store.hubs.openingBalances.put(eggs, 200L);
        store.postOperation("/v1/deliveries", StoreFixture.createBasket("eggs", 20));
        store.simulator.runFor(5_000);
        store.postOperation("/v1/sales", StoreFixture.createBasket("eggs", 5));

        Answer refusal = store.postOperation("/v1/write-offs", StoreFixture.createBasket("eggs", 216));

        assertThat(refusal.body().required("cause").asString()).isEqualTo("exhausted");
    }

    @Test
    void aSaleDuringTheReadOfTheBalanceLeavesNothingElsewhere() {
        long eggs = store.addItem("eggs", 20);
        store.hubs.openingBalances.put(eggs, 20L);
        store.hubs.unlocatedStocks.put(eggs, 20L);
        store.simulator.runFor(5_000);

        CompletableFuture<HttpResponse> writeOff = store.sendPost(
                store.getRunningNode(), "/v1/write-offs", store.createBody(StoreFixture.createBasket("eggs", 20)));
        assertThat(store.sellItem("eggs", 1).status()).isEqualTo(201);

        assertThat(store.await(writeOff).body().required("cause").asString()).isEqualTo("exhausted");
    }
}
