package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.http.ApiValues;
import com.valmere.escrow.hub.http.ObjectReader;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.LedgerSummary;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.ReclaimPolicy;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.json.Field;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.http.Routes.Access;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** The settings and the counters of the whole ledger. */
final class ChainEndpoints {
    private static final String POLICY_PREFIX = "RECLAIM_POLICY_";
    private static final long MIN_MEMORY_LIMIT_BYTES = 1 << 20;

    private record Counter(String name, ToLongFunction<LedgerSummary> value) {}

    private static final List<Counter> COUNTERS = List.of(
            new Counter("item_count", LedgerSummary::getItemCount),
            new Counter("account_count", LedgerSummary::getAccountCount),
            new Counter("compensation_count", LedgerSummary::getCompensationCount),
            new Counter("overcommitted_key_count", LedgerSummary::getOvercommittedKeyCount),
            new Counter("pending_action_count", LedgerSummary::getPendingActionCount),
            new Counter("in_doubt_action_count", LedgerSummary::getInDoubtActionCount),
            new Counter("failed_action_count", LedgerSummary::getFailedActionCount),
            new Counter("merged_entry_count", LedgerSummary::getMergedEntryCount),
            new Counter("borrow_count", LedgerSummary::getBorrowCount),
            new Counter("grant_count", LedgerSummary::getGrantCount),
            new Counter("recall_count", LedgerSummary::getRecallCount),
            new Counter("state_size_bytes", LedgerSummary::getStateSizeBytes));

    /** {@code isUniform} is false after an update that failed at some shards, and must be repeated. */
    record Settings(
            long roamingAllowanceCap,
            String reclaimPolicy,
            long storeMemoryLimitBytes,
            long shardMemoryLimitBytes,
            long foundLimit,
            boolean isUniform) {}

    private final Shards shards;

    ChainEndpoints(Shards shards) {
        this.shards = shards;
    }

    void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/settings", Access.READ, QueryParameters.READ, this::readSettings);
        routes.add("PUT", "/v1/settings", Access.ADMIN, this::updateSettings);
        routes.add("GET", "/v1/summary", Access.READ, QueryParameters.READ, this::readSummary);
    }

    private CompletableFuture<HttpResponse> readSettings(HttpRequest request) {
        return readSummaries(request).thenApply(summaries -> {
            List<LedgerSettings> variants = summaries.stream()
                    .map(LedgerSummary::getSettings)
                    .distinct()
                    .toList();
            // If the shards differ, the highest cap is the one that bounds what a member can overdraw.
            LedgerSettings settings = variants.stream()
                    .max(Comparator.comparingLong(LedgerSettings::getRoamingAllowanceCap))
                    .orElseThrow();
            String policy = ApiValues.formatEnum(settings.getReclaimPolicy(), POLICY_PREFIX);
            return HttpResponse.ofJson(
                    200,
                    new Settings(
                            settings.getRoamingAllowanceCap(),
                            policy,
                            settings.getStoreMemoryLimitBytes(),
                            settings.getShardMemoryLimitBytes(),
                            settings.getFoundLimit(),
                            variants.size() == 1));
        });
    }

    private CompletableFuture<HttpResponse> updateSettings(HttpRequest request) {
        LedgerSettings.Builder settings = LedgerSettings.newBuilder();
        new ObjectReader()
                .allowField(
                        Field.ROAMING_ALLOWANCE_CAP,
                        json -> settings.setRoamingAllowanceCap(json.readInteger(0, Limits.MAX_QUANTITY)))
                .allowField(
                        Field.STORE_MEMORY_LIMIT_BYTES,
                        json -> settings.setStoreMemoryLimitBytes(
                                json.readInteger(MIN_MEMORY_LIMIT_BYTES, Limits.MAX_QUANTITY)))
                .allowField(
                        Field.SHARD_MEMORY_LIMIT_BYTES,
                        json -> settings.setShardMemoryLimitBytes(
                                json.readInteger(MIN_MEMORY_LIMIT_BYTES, Limits.MAX_QUANTITY)))
                .allowField(
                        Field.RECLAIM_POLICY,
                        json -> settings.setReclaimPolicy(ApiValues.parseEnum(
                                ReclaimPolicy.class, POLICY_PREFIX, json.readChoice("full", "none", "forecast"))))
                .allowField(Field.FOUND_LIMIT, json -> settings.setFoundLimit(json.readInteger(0, Limits.MAX_QUANTITY)))
                // Read-only, but a client may send back the body that it has read.
                .allowField(Field.IS_UNIFORM, json -> json.readBoolean())
                .readBody(request.getBody());
        return shards.callAll(shard ->
                        shards.submitFenced(shard, LedgerCommand.newBuilder().setUpdateSettings(settings), request))
                .thenCompose(_ -> readSettings(request));
    }

    private CompletableFuture<HttpResponse> readSummary(HttpRequest request) {
        return readSummaries(request).thenApply(summaries -> {
            Map<String, Object> fields = sumCounters(summaries);
            fields.put(
                    "shards",
                    summaries.stream()
                            .map(List::of)
                            .map(ChainEndpoints::sumCounters)
                            .toList());
            return HttpResponse.ofJson(200, fields);
        });
    }

    private CompletableFuture<List<LedgerSummary>> readSummaries(HttpRequest request) {
        LedgerQuery.Builder query = LedgerQuery.newBuilder().setGetSummary(Tick.getDefaultInstance());
        return shards.queryAll(query, QueryParameters.allowsStale(request))
                .thenApply(
                        results -> results.stream().map(QueryResult::getSummary).toList());
    }

    private static Map<String, Object> sumCounters(List<LedgerSummary> summaries) {
        Map<String, Object> sums = new LinkedHashMap<>();
        for (Counter counter : COUNTERS) {
            sums.put(
                    counter.name(),
                    summaries.stream().mapToLong(counter.value()).sum());
        }
        return sums;
    }
}
