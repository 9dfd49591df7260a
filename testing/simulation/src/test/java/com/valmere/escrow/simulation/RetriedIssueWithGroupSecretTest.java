package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

/** The same retries at a store that derives the lost branch's code again. */
class RetriedIssueWithGroupSecretTest extends RetriedIssueTest {
    RetriedIssueWithGroupSecretTest() {
        simulator.enableGroupSecrets();
    }

    @Override
    void assertRetryFundsOneCard(ApiClient.Answer answer) {
        assertThat(answer.status()).isEqualTo(201);
        String code = answer.body().required("code").asString();
        assertRecovered(0);
        assertThat(countGiftCards()).isOne();
        assertThat(payByCard(2, code, 501)).isEqualTo(409);
        assertThat(payByCard(2, code, 500)).isEqualTo(201);
        assertThat(payByCard(1, code, 1)).isEqualTo(409);
    }
}
