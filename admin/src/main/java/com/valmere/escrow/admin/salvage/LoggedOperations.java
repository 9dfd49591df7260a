package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.store.salvage.SalvageEndpoints;
import com.valmere.escrow.store.salvage.SalvageSource;
import com.valmere.escrow.store.salvage.SurvivingLog;
import java.io.IOException;
import java.time.Instant;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;

/** Compares a history with a log by the identities and times of the operations, which a salvage keeps. */
final class LoggedOperations {
    private record OperationKey(Identity identity, long recordedAtMs) {}

    private LoggedOperations() {}

    /** Returns whether {@code log} has every operation that the history of {@code store} has after {@code afterPosition}. */
    static boolean containsHistory(SalvageClient client, int store, SalvageSource log, long afterPosition)
            throws IOException {
        return matchForeignOperations(client, store, readKeys(log, afterPosition), afterPosition, _ -> false);
    }

    /**
     * Returns whether an operation after {@code afterPosition} that the store's current {@code log} lacks may change the result of a
     * void. It does if it overrules or shares an outcome of {@code log}, or reverses an operation that {@code log} may have.
     */
    static boolean hasForeignConflict(SalvageClient client, int store, SalvageSource log, long afterPosition)
            throws IOException {
        Set<Identity> foreignIdentities = new LinkedHashSet<>();
        boolean hasOnlyForeignOriginals =
                matchForeignOperations(client, store, readKeys(log, afterPosition), afterPosition, operation -> {
                    foreignIdentities.add(parseIdentity(operation));
                    JsonNode original = operation.path("original");
                    return !original.isObject()
                            || original.path("store").asInt(store) != store
                            || foreignIdentities.contains(parseIdentity(original));
                });
        return !hasOnlyForeignOriginals
                || foreignIdentities.stream()
                        .gather(Gatherers.windowFixed(SalvageEndpoints.MAX_IDENTITY_COUNT))
                        .anyMatch(identities -> hasAnyOutcome(client, store, identities));
    }

    /** Returns whether {@code log} has an operation of the history's first page after that log's start, which no other chain's log has. */
    static boolean sharesOperation(SalvageClient client, SurvivingLog log) throws IOException {
        String firstPage = log.readPage(0, List.of()).page();
        if (firstPage == null || client.findStatus(log.getStore()).isEmpty()) {
            return false;
        }
        return client.readHistoryPage(log.getStore(), parseBlock(firstPage).getAfterPosition())
                .required("operations")
                .valueStream()
                .map(LoggedOperations::parseKey)
                .anyMatch(readKeys(log, 0)::contains);
    }

    private static boolean hasAnyOutcome(SalvageClient client, int store, List<Identity> identities) {
        return !client.callNodes(
                        SalvageClient.listStoreNodes(store),
                        "POST",
                        "/v1/recorded-identities",
                        new SalvageEndpoints.Identities(identities),
                        SalvageEndpoints.Identities.class)
                .identities()
                .isEmpty();
    }

    /** Returns whether the history is unpruned after {@code afterPosition}, and each operation there is logged or matches. */
    private static boolean matchForeignOperations(
            SalvageClient client,
            int store,
            Set<OperationKey> loggedKeys,
            long afterPosition,
            Predicate<JsonNode> predicate)
            throws IOException {
        long position = afterPosition;
        while (true) {
            JsonNode page = client.readHistoryPage(store, position);
            if (page.path("pruned_through").asLong(0) > position
                    || !page.required("operations")
                            .valueStream()
                            .filter(operation -> !loggedKeys.contains(parseKey(operation)))
                            .allMatch(predicate)) {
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
            Block block = parseBlock(page);
            new BlockDecoder(block)
                    .forEachRemaining(recorded ->
                            keys.add(new OperationKey(recorded.request().identity(), recorded.recordedAtMs())));
            page = log.readPage(block.getLastPosition(), List.of(afterPosition)).page();
        }
        return keys;
    }

    private static Block parseBlock(String page) throws IOException {
        return Block.parse(LogPage.parseFrom(Base64.getDecoder().decode(page)).getBlock());
    }

    private static OperationKey parseKey(JsonNode operation) {
        return new OperationKey(
                parseIdentity(operation),
                Instant.parse(operation.required("recorded_at").asString()).toEpochMilli());
    }

    private static Identity parseIdentity(JsonNode object) {
        return new Identity(
                object.required("till").asString(), object.required("sequence").asLong());
    }
}
