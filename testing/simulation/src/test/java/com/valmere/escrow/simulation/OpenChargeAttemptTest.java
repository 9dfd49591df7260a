package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A charge with an unknown outcome, which must be retried before the supplier forgets its idempotency key. */
class OpenChargeAttemptTest extends SalvageFixture {
    @Override
    long getDeduplicationWindowMs() {
        return Duration.ofHours(1).toMillis();
    }

    @Test
    void chargeIsRetriedWhileItsStoreRecovers() {
        supplierStatus = 503;
        client.await(createCharge(10));
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(supplierRequestCount).isPositive();

        var cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 1);
        simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.ARCHIVE);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        int failedRequestCount = supplierRequestCount;
        supplierStatus = 200;
        simulator.runFor(4 * SETTLE_TIME_MS);
        assertThat(sellItems(1, 1).required("mode").asString()).isEqualTo("recovery");
        assertThat(supplierRequestCount).isEqualTo(failedRequestCount + 1);
    }
}
