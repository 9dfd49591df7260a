package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PointAdjustmentTest extends BalanceFixture {
    @Test
    void eachReasonMovesItsPointsOnce() {
        signUpAccount();
        assertThat(adjustPoints(2, ACCOUNT, 50, "goodwill")).isEqualTo(ACCEPTED);
        assertThat(adjustPoints(3, ACCOUNT, 150, "expiry")).isEqualTo(ACCEPTED);
        assertThat(transferPoints(2, NEW_ACCOUNT, 600)).isEqualTo(ACCEPTED);
        lastSequence--;
        assertThat(transferPoints(2, NEW_ACCOUNT, 600)).isEqualTo(ACCEPTED);
        lastSequence--;
        assertThat(adjustPoints(2, ACCOUNT, 600, "expiry")).isEqualTo("idempotency_conflict");
        assertThat(adjustPoints(1, ACCOUNT, 301, "expiry")).isEqualTo("insufficient_points");
        assertThat(readAccount(ACCOUNT).get("balance").asLong()).isEqualTo(300);

        assertThat(adjustPoints(1, ACCOUNT, 300, "closure")).isEqualTo(ACCEPTED);

        assertThat(readAccount(ACCOUNT).get("balance").asLong()).isZero();
        assertThat(readAccount(ACCOUNT).get("blocked").asBoolean()).isTrue();
        assertThat(readAccount(NEW_ACCOUNT).get("balance").asLong()).isEqualTo(600);
        assertThat(adjustPoints(3, ACCOUNT, 1, "goodwill")).isEqualTo("account_blocked");
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(callHub("GET", "/v1/feed", null).findValuesAsString("reason"))
                .containsExactlyInAnyOrder("goodwill", "expiry", "transfer", "closure");
        assertCleanAudit();
    }

    @Test
    void aConnectedStoreCreditsNoUnknownAccount() {
        assertThat(adjustPoints(1, NEW_ACCOUNT, 5, "goodwill")).isEqualTo("unknown_account");
        assertThat(transferPoints(1, NEW_ACCOUNT, 5)).isEqualTo("unknown_account");
        assertThat(readAccount(ACCOUNT).get("balance").asLong()).isEqualTo(1_000);
    }

    @Test
    void aCutOffStoreCreditsButNeverDebits() {
        SimulatedNetwork.Cut cut = cutOffStore(1);

        assertThat(adjustPoints(1, ACCOUNT, 5, "goodwill")).isEqualTo(ACCEPTED);
        assertThat(adjustPoints(1, ACCOUNT, 1, "expiry")).isEqualTo("blocked_while_partitioned");

        healCut(cut);
        assertThat(readAccount(ACCOUNT).get("balance").asLong()).isEqualTo(1_005);
        assertCleanAudit();
    }

    @Test
    void anAdjustmentCannotBeVoided() {
        adjustPoints(1, ACCOUNT, 5, "expiry");

        assertThat(submitWrite(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence))))
                .isEqualTo("not_a_sale");
    }
}
