package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.store.salvage.SalvageSource;
import java.io.IOException;
import java.time.Instant;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Compares a history with a log by the identities and times of the operations, which a salvage keeps. */
final class LoggedOperations {
    private record OperationKey(Identity identity, long recordedAtMs) {}

    private LoggedOperations() {}

    /** Returns whether {@code log} has every operation that the history of {@code store} has after {@code afterPosition}. */
    static boolean containsHistory(SalvageClient client, int store, SalvageSource log, long afterPosition)
            throws IOException {
        Set<OperationKey> loggedKeys = readKeys(log, afterPosition);
        long position = afterPosition;
        while (true) {
            JsonNode page = client.readHistoryPage(store, position);
            if (page.path("pruned_through").asLong(0) > position
                    || !page.required("operations")
                            .valueStream()
                            .map(LoggedOperations::parseKey)
                            .allMatch(loggedKeys::contains)) {
                return false;
            }
            if (!page.hasNonNull("next")) {
                return true;
            }
            position = page.required("next").asLong();
        }
    }

    private static Set<OperationKey> readKeys(SalvageSource log, long afterPosition) throws IOException {
        Set<OperationKey> keys = new HashSet<>();
        String page = log.readPage(afterPosition, List.of(afterPosition)).page();
        while (page != null) {
            Block block = Block.parse(
                    LogPage.parseFrom(Base64.getDecoder().decode(page)).getBlock());
            new BlockDecoder(block)
                    .forEachRemaining(recorded ->
                            keys.add(new OperationKey(recorded.request().identity(), recorded.recordedAtMs())));
            page = log.readPage(block.getLastPosition(), List.of(afterPosition)).page();
        }
        return keys;
    }

    private static OperationKey parseKey(JsonNode operation) {
        return new OperationKey(
                new Identity(
                        operation.required("till").asString(),
                        operation.required("sequence").asLong()),
                Instant.parse(operation.required("recorded_at").asString()).toEpochMilli());
    }
}
