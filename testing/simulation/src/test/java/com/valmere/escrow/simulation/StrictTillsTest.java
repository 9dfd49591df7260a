package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.store.StoreSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The writes that need more than the scope of their endpoint, at stores with {@code strict_tills}. */
class StrictTillsTest extends BalanceFixture {
    private static final String SECRET = "6f1c0a9e4b7d2385";

    @Override
    StoreSettings getStoreSettings() {
        return StoreSettings.DEFAULT.withStrictTills(true);
    }

    @Test
    void onlyAGeneratedCodeNeedsAClientSecret() {
        Answer answer = client.awaitAnswer(createWrite(1, "/v1/gift-cards", Map.of("amount", 500)));

        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.body().required("field").asString()).isEqualTo("client_secret");
        assertThat(submitWrite(1, "/v1/gift-cards", Map.of("amount", 500, "client_secret", SECRET)))
                .isEqualTo(ACCEPTED);
        assertThat(submitWrite(1, "/v1/gift-cards", Map.of("amount", 500, "code", "6035710000001234")))
                .isEqualTo(ACCEPTED);
        assertThat(countGiftCards()).isEqualTo(2);
    }

    @Test
    void aSupplierChargeNeedsTheScopeCharges() {
        assertThat(submitWithScope("stock", createCharge(5))
                        .body()
                        .path("missing_scope")
                        .asString())
                .isEqualTo("charges");
        assertThat(submitWithScope("charges", createCharge(5)).status()).isEqualTo(202);
    }

    @Test
    void theRetryOfARecordedChargeNeedsOnlyTheScopeStock() {
        Request charge = createCharge(5);
        assertThat(submitWithScope("charges", charge).status()).isEqualTo(202);

        assertThat(submitWithScope("stock", charge).status()).isEqualTo(202);
        assertThat(submitWithScope("till", charge).status()).isEqualTo(403);
    }

    @Test
    void onlyATransferByKeyNeedsTheScopeLostCards() {
        postOperation(1, "/v1/gift-cards", Map.of("amount", 500, "code", "LOST-CARD"));
        postOperation(1, "/v1/gift-cards", Map.of("empty", true, "code", "NEXT-CARD"));
        simulator.runFor(UPLOAD_TIME_MS);
        String key = callHub("GET", "/v1/stores/1/operations", null)
                .findValuesAsString("gift_card_key")
                .getFirst();
        String path = "/v1/gift-card-transfers";
        Request byKey = createWrite(1, path, Map.of("gift_card_key", key, "to_code", "NEXT-CARD", "amount", 100));
        Request byCode = createWrite(1, path, Map.of("code", "LOST-CARD", "to_code", "NEXT-CARD", "amount", 30));

        assertThat(submitWithScope("gift_cards", byKey)
                        .body()
                        .path("missing_scope")
                        .asString())
                .isEqualTo("lost_cards");
        assertThat(submitWithScope("gift_cards", byCode).status()).isEqualTo(201);
        assertThat(lookUpCard(1, "LOST-CARD").required("balance").asLong()).isEqualTo(470);

        assertThat(client.awaitAnswer(byKey).status()).isEqualTo(201);
        assertThat(submitWithScope("gift_cards", byKey).status()).isEqualTo(201);
        assertThat(lookUpCard(1, "LOST-CARD").required("balance").asLong()).isEqualTo(370);
    }

    private Answer submitWithScope(String scope, Request request) {
        return client.awaitAnswer(
                new Request(request.nodes(), "POST", request.target(), Map.of("Scope", scope), request.body()));
    }
}
