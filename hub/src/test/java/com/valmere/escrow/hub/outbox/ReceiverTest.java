package com.valmere.escrow.hub.outbox;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.URI;
import org.junit.jupiter.api.Test;

class ReceiverTest {
    @Test
    void refusesCredentialsThatTheHttpClientWouldNotSend() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Receiver.ofDeduplicating(URI.create("https://escrow:secret@erp.example/charges")))
                .withMessageContaining("user:password@")
                .withMessageNotContaining("secret");
    }
}
