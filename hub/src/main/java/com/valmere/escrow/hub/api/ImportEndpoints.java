package com.valmere.escrow.hub.api;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.api.ImportParser.Batch;
import com.valmere.escrow.hub.api.ImportParser.ShardCommand;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.protocol.Identifiers;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Loads batches of products, stock, accounts and demand. A batch is validated whole, but its commands commit one by one;
 * repeating a batch after a failure is safe, because the ledger skips the rows that it has. With an {@code
 * Idempotency-Key}, the repetition also gets the first attempt's counts.
 */
final class ImportEndpoints {
    static final int MAX_CONCURRENT_IMPORT_COUNT = 16;

    private final EventLoop loop;
    private final Shards shards;
    private final Propagation propagation;
    /** A store is never removed from the ledger. */
    private final Set<Integer> knownStores = new HashSet<>();

    private int runningImportCount;

    ImportEndpoints(EventLoop loop, Shards shards, Propagation propagation) {
        this.propagation = propagation;
        this.loop = loop;
        this.shards = shards;
    }

    void registerRoutes(Routes routes) {
        routes.add("POST", "/v1/imports/products", Routes.Access.CATALOG, List.of("update"), request -> {
            boolean updatesNames = request.getBooleanParameter("update");
            return importBatch(request, (parser, body) -> parser.parseProducts(body, updatesNames));
        });
        routes.add("POST", "/v1/imports/stock", Routes.Access.STOCK, List.of("exported"), request -> {
            boolean isExported = request.getBooleanParameter("exported");
            return importBatch(request, (parser, body) -> parser.parseStock(body, isExported));
        });
        routes.add(
                "POST",
                "/v1/imports/accounts",
                Routes.Access.POINTS,
                request -> importBatch(request, ImportParser::parseAccounts));
        routes.add(
                "POST",
                "/v1/imports/gift-cards",
                Routes.Access.GIFT_CARDS,
                request -> importBatch(request, ImportParser::parseGiftCards));
        routes.add(
                "POST",
                "/v1/imports/demand",
                Routes.Access.CATALOG,
                request -> importBatch(request, ImportParser::parseDemand));
    }

    private CompletableFuture<HttpResponse> importBatch(
            HttpRequest request, BiFunction<ImportParser, byte[], Batch> parse) {
        if (runningImportCount == MAX_CONCURRENT_IMPORT_COUNT) {
            throw Problem.ofOverload("this node already runs " + runningImportCount + " import requests");
        }
        String key = request.getHeader("Idempotency-Key") == null ? null : QueryParameters.getIdempotencyKey(request);
        runningImportCount++;
        byte[] body = request.getBody();
        return prepareBatch(resolvedSkus -> parse.apply(new ImportParser(shards.count(), resolvedSkus), body))
                .thenCompose(batch -> key == null
                        ? CompletableFuture.completedFuture(batch)
                        : loop.runInBackground(() -> addRequestIds(batch, key)))
                .thenCompose(batch -> submitCommands(batch.commands(), request))
                .whenComplete((_, _) -> runningImportCount--);
    }

    /** The event loop also runs a shard, so nothing that takes time for each row runs on it. */
    private CompletableFuture<Batch> prepareBatch(Function<Map<String, String>, Batch> parse) {
        return loop.runInBackground(() -> parse.apply(Map.of()))
                .thenCompose(batch -> checkStores(batch)
                        .thenCombine(batch.skuLookup().queryShards(shards), (_, knownSkus) -> knownSkus)
                        .thenCompose(knownSkus -> addClaimedSkus(batch, knownSkus))
                        .thenCompose(knownSkus -> loop.runInBackground(() -> resolveBatch(batch, knownSkus, parse))));
    }

    /** An id covers the command's rows, so a key that is reused for other rows cannot make the ledger ignore them. */
    private static Batch addRequestIds(Batch batch, String idempotencyKey) {
        for (int index = 0; index < batch.commands().size(); index++) {
            LedgerCommand.Builder command = batch.commands().get(index).command();
            ByteString content = ByteString.copyFromUtf8(idempotencyKey + '\n' + index + '\n')
                    .concat(command.build().toByteString());
            command.setRequestId(UUID.nameUUIDFromBytes(content.toByteArray()).getLeastSignificantBits());
        }
        return batch;
    }

    /** Claims the new UPCs of a product batch. The form that wins then counts as known. */
    private CompletableFuture<List<List<String>>> addClaimedSkus(Batch batch, List<List<String>> knownSkusByShard) {
        if (batch.commands().stream().noneMatch(command -> command.command().hasImportItems())) {
            return CompletableFuture.completedFuture(knownSkusByShard);
        }
        return loop.runInBackground(
                        () -> new SkuClaims(batch.skuLookup().streamUnknownSkus(knownSkusByShard), shards.count()))
                .thenCompose(claims -> claims.submitClaims(shards))
                .thenApply(claimedSkus -> Stream.concat(
                                knownSkusByShard.stream(),
                                Stream.of(claimedSkus.stream()
                                        .map(Skus::canonicalize)
                                        .toList()))
                        .toList());
    }

    /** Parses the body again if the ledger knows one of its skus in another form, which may be another shard's. */
    private static Batch resolveBatch(
            Batch batch, List<List<String>> knownSkusByShard, Function<Map<String, String>, Batch> parse) {
        Map<String, String> resolvedSkus = batch.skuLookup().resolveSkus(knownSkusByShard);
        batch.fieldsBySku().forEach((sku, field) -> {
            if (!resolvedSkus.containsKey(sku)) {
                throw batch.commands().getFirst().command().hasImportItems()
                        ? SkuLookup.createAlteredSkuProblem(field, sku, "\"verbatim\": true to the row")
                        : Problem.ofInvalidField(
                                field, "is not an item of this chain: " + Identifiers.describeIdentifier(sku));
            }
        });
        boolean isUnchanged = resolvedSkus.entrySet().stream()
                .allMatch(entry -> entry.getKey().equals(entry.getValue()));
        return isUnchanged ? batch : parse.apply(resolvedSkus);
    }

    /** Every shard has a session for every store, so this queries a shard to which the batch is sent anyway. */
    private CompletableFuture<Void> checkStores(Batch batch) {
        if (knownStores.containsAll(batch.fieldsByStore().keySet())) {
            return CompletableFuture.completedFuture(null);
        }
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListSessions(Page.newBuilder().setLimit(Limits.MAX_STORE_COUNT))
                .build();
        return shards.client()
                .query(batch.commands().getFirst().shard(), query, false)
                .thenAccept(result -> {
                    result.getSessionsList().forEach(session -> knownStores.add(session.getStore()));
                    batch.fieldsByStore().forEach((store, field) -> {
                        if (!knownStores.contains(store)) {
                            throw Problem.ofInvalidField(field, "is not a store of this chain");
                        }
                    });
                });
    }

    private CompletableFuture<HttpResponse> submitCommands(List<ShardCommand> commands, HttpRequest request) {
        return Futures.awaitAll(commands.stream().map(command -> submitCommand(command, request)))
                .thenApply(results -> HttpResponse.ofJson(
                        200,
                        results.stream()
                                .map(ImportCounts::ofResult)
                                .reduce(ImportCounts.ZERO, ImportCounts::addCounts)));
    }

    /** Only imports of demand and of names overwrite existing values. */
    private CompletableFuture<CommandResult> submitCommand(ShardCommand command, HttpRequest request) {
        if (command.command().hasImportStock()) {
            // A store applies its rows, and the balances change when the shard merges its next report.
            return shards.submit(command.shard(), command.command())
                    .thenCompose(result -> propagation.awaitStockRows(command.shard(), result));
        }
        return command.command().hasImportDemand()
                        || command.command().getImportItems().getUpdatesNames()
                ? shards.submitFenced(command.shard(), command.command(), request)
                : shards.submit(command.shard(), command.command());
    }
}
