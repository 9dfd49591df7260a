package com.valmere.escrow.hub.api;

import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.http.ResyncStatus;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.AddImportDependencies;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.MissingRange;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.protocol.CountDecisionPages;
import com.valmere.escrow.protocol.ImportDependencies;
import com.valmere.escrow.protocol.wire.CountDecision;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.http.Routes.Access;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import tools.jackson.core.JacksonException;

/** Reads and records the findings of a resync, which must outlast the command that runs it. */
record ResyncEndpoints(Shards shards) {
    private static final long MAX_VALUE = 1L << 53;

    void registerRoutes(Routes routes) {
        routes.add("POST", "/v1/stores/{store}/import-dependencies", Access.ADMIN, this::addImportDependencies);
        routes.add("POST", "/v1/stores/{store}/count-decisions", Access.ADMIN, this::addCountDecisions);
        routes.add("GET", "/v1/resync", Access.READ, _ -> readStatus());
        routes.add(
                "PUT",
                "/v1/resync/hub-change-count",
                Access.ADMIN,
                List.of("shard", "count"),
                this::raiseHubChangeCount);
        routes.add(
                "PUT",
                "/v1/stores/{store}/missing-range",
                Access.ADMIN,
                List.of("after", "last"),
                this::putMissingRange);
    }

    private CompletableFuture<HttpResponse> raiseHubChangeCount(HttpRequest request) {
        QueryParameters.checkEmptyBody(request);
        int shard = (int) getRequiredParameter(request, "shard", 1, shards.count());
        long count = getRequiredParameter(request, "count", 0, MAX_VALUE);
        return shards.submit(shard, LedgerCommand.newBuilder().setRaiseHubChangeCount(count))
                .thenCompose(_ -> readStatus());
    }

    private CompletableFuture<HttpResponse> putMissingRange(HttpRequest request) {
        QueryParameters.checkEmptyBody(request);
        long lastPosition = getRequiredParameter(request, "last", 0, MAX_VALUE);
        MissingRange.Builder range = MissingRange.newBuilder()
                .setStore(QueryParameters.getStore(request))
                .setAfterPosition(getRequiredParameter(request, "after", 0, lastPosition))
                .setLastPosition(lastPosition);
        return shards.submitAll(LedgerCommand.newBuilder().setPutMissingRange(range))
                .thenCompose(_ -> readStatus());
    }

    private CompletableFuture<HttpResponse> addImportDependencies(HttpRequest request) {
        ImportDependencies dependencies = parseDependencies(request.getBody());
        AddImportDependencies.Builder command = AddImportDependencies.newBuilder()
                .setStore(QueryParameters.getStore(request))
                .addAllSignupKeys(dependencies.signupKeys())
                .setLastVersion1TimeMs(dependencies.lastVersion1TimeMs())
                .addAllFirstQuantityKeys(dependencies.firstQuantityKeys());
        Optional.ofNullable(dependencies.lastVersion1Position()).ifPresent(command::setLastVersion1Position);
        dependencies
                .replacedRecords()
                .forEach(row -> command.addReplacedRecordsBuilder()
                        .setPosition(row.position())
                        .addKeys(row.itemKey())
                        .addStocks(row.stock()));
        dependencies
                .mergedRecords()
                .forEach(record -> command.addMergedRecordsBuilder()
                        .setKey(record.itemKey())
                        .setStock(record.stock())
                        .setChange(record.change())
                        .setPosition(record.position())
                        .setMayBackupPrecedeUpgrade(record.mayBackupPrecedeUpgrade()));
        return shards.submitAll(LedgerCommand.newBuilder().setAddImportDependencies(command))
                .thenCompose(_ -> readStatus());
    }

    private static ImportDependencies parseDependencies(byte[] body) {
        Problem problem =
                Problem.ofInvalidField("body", "must be a part of a store's response to GET /v1/import-dependencies");
        try {
            ImportDependencies parsed = Json.MAPPER.readValue(body, ImportDependencies.class);
            boolean isValid = parsed != null
                    && parsed.signupKeys() != null
                    && parsed.replacedRecords() != null
                    && parsed.signupKeys().stream().allMatch(Objects::nonNull)
                    && parsed.firstQuantityKeys().stream().allMatch(key -> key != null && key >= 0)
                    && parsed.replacedRecords().stream()
                            .allMatch(row -> row != null && row.itemKey() >= 0 && isValidQuantity(row.stock()))
                    && parsed.mergedRecords().stream()
                            .allMatch(record -> record != null
                                    && record.itemKey() >= 0
                                    && isValidQuantity(record.stock())
                                    && isValidQuantity(record.change()));
            if (isValid) {
                return parsed;
            }
            throw problem;
        } catch (JacksonException _) {
            throw problem;
        }
    }

    private CompletableFuture<HttpResponse> addCountDecisions(HttpRequest request) {
        AddImportDependencies.Builder command = AddImportDependencies.newBuilder()
                .setStore(QueryParameters.getStore(request))
                .addAllCountDecisions(parseCountDecisions(request.getBody()));
        return shards.submitAll(LedgerCommand.newBuilder().setAddImportDependencies(command))
                .thenCompose(_ -> readStatus());
    }

    private static List<CountDecision> parseCountDecisions(byte[] body) {
        Problem problem =
                Problem.ofInvalidField("pages", "must be a part of a store's response to GET /v1/count-decisions");
        try {
            CountDecisionPages parsed = Json.MAPPER.readValue(body, CountDecisionPages.class);
            if (parsed == null
                    || parsed.pages() == null
                    || !parsed.pages().stream().allMatch(Objects::nonNull)) {
                throw problem;
            }
            List<CountDecision> decisions = parsed.decodeDecisions();
            if (decisions.stream()
                    .flatMapToLong(decision -> LongStream.of(
                            decision.getUnlocatedChange(),
                            decision.getPriorBalance(),
                            decision.getPriorUnlocated(),
                            decision.getRecordChange(),
                            decision.getLaterCountsChange()))
                    .anyMatch(quantity -> !isValidQuantity(quantity))) {
                throw problem;
            }
            return decisions;
        } catch (JacksonException | InvalidProtocolBufferException | IllegalArgumentException _) {
            throw problem;
        }
    }

    private static boolean isValidQuantity(long quantity) {
        return quantity >= -Quantities.LIMIT && quantity <= Quantities.LIMIT;
    }

    private static long getRequiredParameter(HttpRequest request, String name, long min, long max) {
        if (request.getQueryParameter(name) == null) {
            throw Problem.ofInvalidField(name, "is required");
        }
        return request.getIntegerParameter(name, min, max, min);
    }

    private CompletableFuture<HttpResponse> readStatus() {
        return shards.queryAll(LedgerQuery.newBuilder().setGetResync(true), false)
                .thenApply(
                        results -> results.stream().map(QueryResult::getResync).toList())
                .thenApply(views -> HttpResponse.ofJson(200, ResyncStatus.of(views)));
    }
}
