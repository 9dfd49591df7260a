package com.valmere.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.node.config.ChainSettings;
import java.net.URI;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ChainOptionsTest {
    private final ChainSettings settings = parseOptions(
                    "--supplier-url=https://erp.example/v1",
                    "--deduplication-hours=0",
                    "--supplier-credential-file=/token")
            .createSettings();

    @Test
    void aNewPathKeepsTheDeduplicationWindowAndTheCredential() {
        assertThat(parseOptions("--supplier-url=https://erp.example/v2")
                        .applyReceivers(settings)
                        .supplier())
                .isEqualTo(new Receiver(URI.create("https://erp.example/v2"), 0, "/token"));
    }

    @Test
    void anotherServerKeepsOnlyTheDeduplicationWindow() {
        assertThat(parseOptions("--supplier-url=https://other.example")
                        .applyReceivers(settings)
                        .supplier())
                .isEqualTo(new Receiver(URI.create("https://other.example"), 0));
    }

    @Test
    void anAddedReceiverGetsTheDeduplicationWindowOfTheOther() {
        assertThat(parseOptions("--webhook-url=https://crm.example")
                        .applyReceivers(settings)
                        .webhook())
                .isEqualTo(new Receiver(URI.create("https://crm.example"), 0));
    }

    @Test
    void rejectsADeduplicationWindowWithoutAReceiver() {
        assertThatThrownBy(() -> parseOptions("--deduplication-hours=0").createSettings())
                .hasMessageContaining("needs --supplier-url");
    }

    private static ChainOptions parseOptions(String... arguments) {
        return CommandLine.populateCommand(new ChainOptions(Long.MAX_VALUE), arguments);
    }
}
