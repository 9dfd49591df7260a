package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** On real processes, {@code OperationModesTest} needs a longer borrow timeout, because a busy machine adds to the link's delay. */
class DistantBorrowTest extends ChainFixture {
    @Test
    void theDefaultTimeoutSufficesForABorrowOverALinkOf800Ms() {
        setHubRoundTrip(node -> isStore(node, 1), 800);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(client.await(ApiClient.Request.ofGet(ApiClient.getStoreNodes(1), "/v1/accounts/" + ACCOUNT))
                        .required("mode")
                        .asString())
                .isEqualTo("connected");
        String code = issueCard(2, 500);

        assertThat(payByCard(1, code, 300)).isEqualTo(201);
    }
}
