package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.Problem;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The ledger as the endpoints see it: one shard or all, with a refused command turned into a {@link Problem}. */
record Shards(LedgerClient client, int count) {
    CompletableFuture<QueryResult> query(int shard, LedgerQuery.Builder query, HttpRequest request) {
        return client.query(shard, query.build(), QueryParameters.allowsStale(request));
    }

    /** Returns the results in shard order. */
    CompletableFuture<List<QueryResult>> queryAll(LedgerQuery.Builder query, boolean allowStale) {
        return callAll(shard -> client.query(shard, query.build(), allowStale));
    }

    CompletableFuture<CommandResult> submit(int shard, LedgerCommand.Builder command) {
        return client.submit(shard, command.build()).thenApply(result -> checkStatus(command, result));
    }

    /**
     * Submits a write that cannot overwrite a later one, however long it is delayed. It first commits a fencing token.
     * A request that the client sends after this one has failed, or after abandoning it, gets a higher token.
     */
    CompletableFuture<CommandResult> submitFenced(int shard, LedgerCommand.Builder command, HttpRequest request) {
        return submit(shard, LedgerCommand.newBuilder().setIssueFencingToken(Tick.getDefaultInstance()))
                .thenCompose(token ->
                        submitIfAwaited(shard, command.clone().setFencingToken(token.getLedgerIndex()), request));
    }

    /** Submits a conditional write, unless the client has disconnected and may have sent a later one since. */
    CompletableFuture<CommandResult> submitIfAwaited(int shard, LedgerCommand.Builder command, HttpRequest request) {
        return request.isAbandoned()
                ? CompletableFuture.failedFuture(
                        new Problem(503, "outcome_unknown", "the client closed the connection"))
                : submit(shard, command);
    }

    /** The shards commit independently, so after a failure the caller must repeat {@code command}. */
    CompletableFuture<List<CommandResult>> submitAll(LedgerCommand.Builder command) {
        return callAll(shard -> submit(shard, command));
    }

    <T> CompletableFuture<List<T>> callAll(IntFunction<CompletableFuture<T>> call) {
        return Futures.awaitAll(IntStream.rangeClosed(1, count).mapToObj(call));
    }

    private static CommandResult checkStatus(LedgerCommand.Builder command, CommandResult result) {
        return switch (result.getStatus()) {
            case STATUS_OK, STATUS_CREATED, STATUS_PENDING -> result;
            case STATUS_NOT_FOUND -> throw createNotFoundProblem(command);
            case STATUS_INSUFFICIENT_STOCK ->
                throw createProblem(409, "insufficient_stock", result, "quantity would remove more than on_hand");
            case STATUS_IDEMPOTENCY_CONFLICT ->
                throw createProblem(
                        422,
                        "idempotency_conflict",
                        result,
                        "Idempotency-Key was already used with another request for this item");
            case STATUS_TOKEN_EXPIRED ->
                throw new Problem(503, "outcome_unknown", "later imports overtook this one; send it again");
            case STATUS_UNAVAILABLE -> throw new Problem(503, "no_quorum", result.getDetail());
            case STATUS_VERSION_MISMATCH -> throw createVersionProblem();
            case STATUS_CONFLICT, UNRECOGNIZED ->
                throw createProblem(409, "conflict", result, "the request does not fit the current state");
        };
    }

    static Problem createVersionProblem() {
        return new Problem(412, "version_mismatch", "If-Match is not the current ETag; read the resource again");
    }

    private static Problem createNotFoundProblem(LedgerCommand.Builder command) {
        String subject = switch (command.getKindCase()) {
            case ADJUST_ITEM -> "item";
            case UPDATE_ACTION -> "action";
            default -> "store";
        };
        return new Problem(404, "unknown_" + subject, "the ledger has no such " + subject);
    }

    private static Problem createProblem(int status, String code, CommandResult result, String defaultDetail) {
        return new Problem(status, code, result.getDetail().isEmpty() ? defaultDetail : result.getDetail());
    }
}
