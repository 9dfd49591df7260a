package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.api.ImportParser.Batch;
import com.valmere.escrow.hub.api.ImportParser.ShardCommand;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * Loads batches of products, accounts and demand. A batch is validated whole, but its commands commit one by one;
 * repeating a batch after a failure is safe, because the ledger skips the rows that it has.
 */
final class ImportEndpoints {
    static final int MAX_CONCURRENT_IMPORT_COUNT = 16;

    record ImportCounts(int appliedCount, int skippedCount) {}

    private final EventLoop loop;
    private final Shards shards;
    private int runningImportCount;

    ImportEndpoints(EventLoop loop, Shards shards) {
        this.loop = loop;
        this.shards = shards;
    }

    void registerRoutes(Routes routes) {
        addRoute(routes, "/v1/imports/products", ImportParser::parseProducts);
        addRoute(routes, "/v1/imports/accounts", ImportParser::parseAccounts);
        addRoute(routes, "/v1/imports/demand", ImportParser::parseDemand);
    }

    private void addRoute(Routes routes, String path, BiFunction<ImportParser, byte[], Batch> parse) {
        routes.add("POST", path, Routes.Access.ADMIN, request -> {
            if (runningImportCount == MAX_CONCURRENT_IMPORT_COUNT) {
                throw Problem.ofOverload("this node already runs " + runningImportCount + " import requests");
            }
            runningImportCount++;
            byte[] body = request.getBody();
            return loop.runInBackground(() -> parse.apply(new ImportParser(shards.count()), body))
                    .thenCompose(
                            batch -> checkHomeStores(batch).thenCompose(_ -> submitCommands(batch.commands(), request)))
                    .whenComplete((_, _) -> runningImportCount--);
        });
    }

    /** Every shard has a session for every store, so this asks one that the batch needs anyway. */
    private CompletableFuture<Void> checkHomeStores(Batch batch) {
        if (batch.firstRowByHomeStore().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListSessions(Page.newBuilder().setLimit(Limits.MAX_STORE_COUNT))
                .build();
        return shards.client()
                .query(batch.commands().getFirst().shard(), query, false)
                .thenAccept(result -> {
                    Set<Integer> stores = result.getSessionsList().stream()
                            .map(SessionView::getStore)
                            .collect(Collectors.toSet());
                    batch.firstRowByHomeStore().forEach((store, rowIndex) -> {
                        if (!stores.contains(store)) {
                            throw Problem.ofInvalidField(
                                    "rows[" + rowIndex + "].home_store", "is not a store of this chain");
                        }
                    });
                });
    }

    private CompletableFuture<HttpResponse> submitCommands(List<ShardCommand> commands, HttpRequest request) {
        return Futures.awaitAll(commands.stream().map(command -> submitCommand(command, request)))
                .thenApply(results -> HttpResponse.ofJson(
                        200,
                        new ImportCounts(
                                results.stream()
                                        .mapToInt(CommandResult::getAppliedCount)
                                        .sum(),
                                results.stream()
                                        .mapToInt(CommandResult::getSkippedCount)
                                        .sum())));
    }

    /** Only demand overwrites anything. */
    private CompletableFuture<CommandResult> submitCommand(ShardCommand command, HttpRequest request) {
        return command.command().hasImportDemand()
                ? shards.submitFenced(command.shard(), command.command(), request)
                : shards.submit(command.shard(), command.command());
    }
}
