package com.valmere.escrow.localcluster.supplier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.hub.outbox.HttpSender.Answered;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.localcluster.supplier.ChargeRecord.Charge;
import com.valmere.escrow.localcluster.supplier.StubSupplier.Behavior;
import com.valmere.escrow.node.outbox.ApacheHttpSender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the supplier together with the outbox's real HTTP sender. */
class StubSupplierTest {
    private final HttpSender sender = new ApacheHttpSender();

    @TempDir
    private Path directory;

    @Test
    void deduplicatesAcrossARestartWithATornRecord() throws IOException {
        try (StubSupplier supplier = startSupplier(true)) {
            assertThat(postCharge(supplier, "a", 5)).isEqualTo(new Answered(201));
        }
        Files.writeString(directory.resolve("record"), "{\"idempotency_k", StandardOpenOption.APPEND);
        try (StubSupplier supplier = startSupplier(true)) {
            assertThat(postCharge(supplier, "a", 5)).isEqualTo(new Answered(200));
            assertThat(postCharge(supplier, "a", 6)).isEqualTo(new Answered(422));
            assertThat(postCharge(supplier, "b", 5)).isEqualTo(new Answered(201));
        }
        try (StubSupplier supplier = startSupplier(true)) {
            assertThat(supplier.listCharges())
                    .extracting(Charge::idempotencyKey)
                    .containsExactly("a", "b");
        }
    }

    @Test
    void senderNeverRepeatsARequestWhoseReplyWasLostOnAReusedConnection() throws IOException {
        try (StubSupplier supplier = startSupplier(false)) {
            postCharge(supplier, "a", 5);
            supplier.setBehavior(_ -> Behavior.LOSE_REPLY);

            assertThat(postCharge(supplier, "b", 5)).isInstanceOf(HttpSender.Unanswered.class);
            assertThat(supplier.listCharges())
                    .extracting(Charge::idempotencyKey)
                    .containsExactly("a", "b");
        }
    }

    @Test
    void senderReportsARefusedConnectionAsNotSent() throws IOException {
        StubSupplier supplier = startSupplier(true);
        supplier.close();

        assertThat(postCharge(supplier, "a", 5)).isInstanceOf(HttpSender.NotSent.class);
    }

    private StubSupplier startSupplier(boolean deduplicates) throws IOException {
        return StubSupplier.start(0, directory.resolve("record"), deduplicates);
    }

    private HttpSender.Result postCharge(StubSupplier supplier, String key, int amount) {
        return sender.post(
                        new Receiver(supplier.getUrl(), 0),
                        key,
                        ("{\"amount\":" + amount + "}").getBytes(UTF_8),
                        () -> true)
                .join();
    }
}
