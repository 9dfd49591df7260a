package com.valmere.escrow.localcluster.supplier;

import com.valmere.escrow.runtime.http.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The requests that the stub supplier has run: one JSON object a line, fsynced. Not thread-safe. */
public final class ChargeRecord implements Closeable {
    public record Charge(String idempotencyKey, JsonNode body) {}

    private final FileChannel file;
    private final List<Charge> charges = new ArrayList<>();
    private final Map<String, Charge> chargesByKey = new HashMap<>();

    /** Opens or creates {@code path}, and drops a last line that a crash left incomplete. */
    ChargeRecord(Path path) throws IOException {
        byte[] content = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
        int completeSizeBytes = content.length;
        while (completeSizeBytes > 0 && content[completeSizeBytes - 1] != '\n') {
            completeSizeBytes--;
        }
        new String(content, 0, completeSizeBytes, StandardCharsets.UTF_8)
                .lines()
                .forEach(line -> indexCharge(Json.MAPPER.readValue(line, Charge.class)));
        file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        file.truncate(completeSizeBytes).position(completeSizeBytes);
    }

    void appendCharge(Charge charge) throws IOException {
        ByteBuffer line = StandardCharsets.UTF_8.encode(Json.MAPPER.writeValueAsString(charge) + "\n");
        while (line.hasRemaining()) {
            file.write(line);
        }
        file.force(true);
        indexCharge(charge);
    }

    @Nullable
    Charge findCharge(String idempotencyKey) {
        return chargesByKey.get(idempotencyKey);
    }

    List<Charge> listCharges() {
        return List.copyOf(charges);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void indexCharge(Charge charge) {
        charges.add(charge);
        chargesByKey.put(charge.idempotencyKey(), charge);
    }
}
