package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.store.salvage.SalvageEndpoints;
import com.valmere.escrow.store.salvage.SalvageSource;
import com.valmere.escrow.store.salvage.SurvivingLog;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;

/** Compares a history with a log by the identities and times of the operations, which a salvage keeps. */
final class LoggedOperations {
    /** Their hashes must fit the body of one request. */
    private static final int MAX_CONFLICT_COUNT = 20_000;

    private record OperationKey(Identity identity, long recordedAtMs) {}

    private LoggedOperations() {}

    /** Returns whether {@code log} has every operation that the history of {@code store} has after {@code afterPosition}. */
    static boolean containsHistory(SalvageClient client, int store, SalvageSource log, long afterPosition)
            throws IOException {
        return matchForeignOperations(client, store, readKeys(log, afterPosition), afterPosition, _ -> false);
    }

    /**
     * Returns the identities of the outcomes in the store's current {@code log} that an operation after {@code afterPosition}, which that
     * log lacks, shares or reverses. Returns nothing if they are too many, or the history is pruned there.
     */
    static Optional<List<Identity>> findConflicts(
            SalvageClient client, int store, SalvageSource log, long afterPosition) throws IOException {
        Set<Identity> foreignIdentities = new LinkedHashSet<>();
        boolean isUnpruned =
                matchForeignOperations(client, store, readKeys(log, afterPosition), afterPosition, operation -> {
                    foreignIdentities.add(parseIdentity(operation));
                    JsonNode original = operation.path("original");
                    if (original.isObject() && original.path("store").asInt(store) == store) {
                        foreignIdentities.add(parseIdentity(original));
                    }
                    return true;
                });
        if (!isUnpruned) {
            return Optional.empty();
        }
        List<Identity> conflicts = new ArrayList<>();
        for (List<Identity> identities : foreignIdentities.stream()
                .gather(Gatherers.windowFixed(SalvageEndpoints.MAX_IDENTITY_COUNT))
                .toList()) {
            conflicts.addAll(selectRecordedIdentities(client, store, identities));
            if (conflicts.size() > MAX_CONFLICT_COUNT) {
                return Optional.empty();
            }
        }
        return Optional.of(conflicts);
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

    private static List<Identity> selectRecordedIdentities(SalvageClient client, int store, List<Identity> identities) {
        return client.caller()
                .callNodes(
                        SalvageClient.listStoreNodes(store),
                        "POST",
                        "/internal/recorded-identities",
                        new SalvageEndpoints.Identities(identities),
                        SalvageEndpoints.Identities.class)
                .identities();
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
        return Block.parse(LogSalvager.parsePage(page).getBlock());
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
