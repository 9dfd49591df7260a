package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes of connected store 1 that need a read at a shard, when that read is slow or lost. */
class SlowBalanceCheckTest extends BalanceFixture {
    private static final int SALE_INTERVAL_MS = 200;
    private static final int SALE_COUNT = 200;

    @ParameterizedTest
    @ValueSource(ints = {300, 600, 900})
    void aCardIsLoadedBlockedAndReplaced(int roundTripMs) {
        String lostCode = issueCard(2, 500);
        simulator.runFor(UPLOAD_TIME_MS);
        String key = callHub("GET", "/v1/stores/2/operations", null)
                .findValuesAsString("gift_card_key")
                .getFirst();
        String newCode = issueCard(2, 1);
        sellOverSlowLink(roundTripMs);

        assertThat(submitOnce(1, "/v1/gift-card-loads", Map.of("code", newCode, "amount", 100)))
                .isEqualTo(ACCEPTED);
        assertThat(submitWrite(1, "/v1/gift-card-blocks", Map.of("gift_card_key", key)))
                .isEqualTo(ACCEPTED);
        assertThat(submitOnce(
                        1, "/v1/gift-card-transfers", Map.of("gift_card_key", key, "to_code", newCode, "amount", 500)))
                .isEqualTo(ACCEPTED);

        assertThat(spendCard(2, lostCode, 1)).isEqualTo("gift_card_blocked");
        assertThat(lookUpCard(1, newCode).get("balance").asLong()).isEqualTo(601);
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 1_200})
    void anUnknownOrBlockedKeyIsRefused(int roundTripMs) {
        signUpAccount();
        submitWrite(2, "/v1/account-blocks", Map.of("account", NEW_ACCOUNT));
        sellOverSlowLink(roundTripMs);

        assertThat(submitOnce(1, "/v1/gift-card-blocks", Map.of("code", "NO-SUCH-CARD")))
                .isEqualTo("unknown_gift_card");
        assertThat(adjustPoints(1, NEW_ACCOUNT, 5, "goodwill")).isEqualTo("account_blocked");
    }

    @Test
    void unlocatedStockIsWrittenOff() {
        sellOverSlowLink(600);

        assertThat(submitOnce(
                        1,
                        "/v1/write-offs",
                        Map.of("reason", "damaged", "lines", List.of(Map.of("sku", "apple", "quantity", 5_000)))))
                .isEqualTo(ACCEPTED);
    }

    @Test
    void aConnectedStoreAcceptsNoUncheckedWriteButReplaysAnOutcome() {
        Map<String, ?> goodwill = Map.of("account", ACCOUNT, "points", 5, "reason", "goodwill");
        assertThat(submitOnce(1, "/v1/point-adjustments", goodwill)).isEqualTo(ACCEPTED);
        SimulatedNetwork.Cut filter =
                simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.BALANCE);

        lastSequence--;
        assertThat(submitOnce(1, "/v1/point-adjustments", goodwill)).isEqualTo(ACCEPTED);
        assertThat(submitOnce(1, "/v1/account-blocks", Map.of("account", NEW_ACCOUNT)))
                .isEqualTo("hub_unavailable");

        filter.heal();
        lastSequence--;
        assertThat(submitOnce(1, "/v1/account-blocks", Map.of("account", NEW_ACCOUNT)))
                .isEqualTo("unknown_account");
    }

    @Test
    void aBlockDetectsACutAndIsAccepted() {
        simulator.getNetwork().isolate(node -> isStore(node, 1));
        long startTimeMs = simulator.getTimeMs();

        assertThat(submitOnce(1, "/v1/account-blocks", Map.of("account", ACCOUNT)))
                .isEqualTo(ACCEPTED);

        assertThat(simulator.getTimeMs() - startTimeMs)
                .as("the borrow timeout and two commits")
                .isLessThan(1_200);
    }

    private void sellOverSlowLink(int roundTripMs) {
        setHubRoundTrip(node -> isStore(node, 1), roundTripMs);
        for (int index = 1; index <= SALE_COUNT; index++) {
            Map<String, ?> sale = Map.of("till", "other", "sequence", index, "lines", createLines(1));
            simulator.schedule(
                    (long) index * SALE_INTERVAL_MS,
                    () -> client.send(
                            ApiClient.Request.ofWrite(ApiClient.getStoreNodes(1), "POST", "/v1/sales", sale), _ -> {}));
        }
        simulator.runFor(5_000);
    }
}
