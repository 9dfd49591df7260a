package com.valmere.escrow.admin.api;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.runtime.http.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The hub API for commands and tests. Calls block, retry as {@link ApiClient} does, and throw on a refusal. */
public record HubClient(ApiClient api) {
    private static final int PAGE_SIZE = 1_000;
    private static final Duration PROPAGATION_TIMEOUT = Duration.ofMinutes(10);

    /** An allocation pass, its recalls, the pass after their releases, and its grants. */
    public static final int REALLOCATION_STEP_COUNT = 4;

    public record Account(String account, long balance, long debt) {}

    public record Store(
            int store,
            String mode,
            long mergedPosition,
            long highestMergedPosition,
            long archivedPosition,
            @Nullable Long backedUpPosition,
            @Nullable Long pendingDirectiveCount,
            boolean isRetiring,
            boolean isRetired,
            @Nullable Boolean awaitsFinalReport) {
        /** Returns whether the answering hub and the repository have all the history that any shard has merged. */
        public boolean isArchived() {
            return Math.min(archivedPosition, Objects.requireNonNullElse(backedUpPosition, archivedPosition))
                    >= highestMergedPosition;
        }

        /** A hub of release 0.2.0 omits the count. */
        public boolean hasPendingDirectives() {
            return pendingDirectiveCount != null && pendingDirectiveCount > 0;
        }
    }

    public record Compensation(
            String id,
            String kind,
            @Nullable String sku,
            @Nullable String account,
            int store,
            long epoch,
            long quantity,
            String action) {}

    public ItemDocument getItem(String sku) {
        return Json.MAPPER.treeToValue(api.getJson(getItemPath(sku)), ItemDocument.class);
    }

    public Account getAccount(String account) {
        return Json.MAPPER.treeToValue(api.getJson("/v1/accounts/" + account), Account.class);
    }

    public Store getStore(int store) {
        return Json.MAPPER.treeToValue(api.getJson("/v1/stores/" + store), Store.class);
    }

    public List<Store> listStores() {
        return listAll("/v1/stores", "stores", Store.class);
    }

    public List<Compensation> listCompensations() {
        return listAll("/v1/compensations", "compensations", Compensation.class);
    }

    /** Returns the accepted operations of {@code store} that the answering hub has archived, in position order. */
    public Stream<JsonNode> streamOperations(int store) {
        return streamList("/v1/stores/" + store + "/operations", "operations");
    }

    /** Returns the elements of the paged list {@code listName} at {@code path}, which may have a query already. */
    public Stream<JsonNode> streamList(String path, String listName) {
        return streamList(path, listName, PAGE_SIZE);
    }

    public Stream<JsonNode> streamList(String path, String listName, int pageSize) {
        String firstPagePath = path + (path.contains("?") ? "&" : "?") + "limit=" + pageSize;
        return Stream.iterate(api.getJson(firstPagePath), Objects::nonNull, page -> getNextPage(firstPagePath, page))
                .flatMap(page -> page.required(listName).valueStream());
    }

    /** Changes the {@code fields} of the item with exactly this {@code sku}, or creates it if they include a name. */
    public void putItem(String sku, Map<String, ?> fields) {
        api.sendRequest("PUT", getItemPath(sku) + "?verbatim=true", fields).requireSuccess();
    }

    /** Posts an adjustment with the given {@code fields}: quantity, reason and optionally allocation. */
    public void adjustItem(String sku, Map<String, ?> fields, String idempotencyKey) {
        api.sendRequest("POST", getItemPath(sku) + "/adjustments", fields, Map.of("Idempotency-Key", idempotencyKey))
                .requireSuccess();
    }

    /** Returns once every connected store has applied all that the hubs issued before this call. */
    public void waitForPropagation() {
        if (!Polling.waitUntil(PROPAGATION_TIMEOUT, () -> countLaggingStores() == 0)) {
            throw new CommandException("the change is saved, but " + countLaggingStores()
                    + " connected stores have not applied it after " + PROPAGATION_TIMEOUT.toMinutes()
                    + " minutes. Check their links and logs.");
        }
    }

    /** Returns once the connected stores hold the slices that follow from a change of their stock records. */
    public void waitForReallocation() {
        for (int step = 0; step < REALLOCATION_STEP_COUNT; step++) {
            waitForPropagation();
        }
    }

    public void openStore(int store) {
        api.sendRequest("PUT", "/v1/stores/" + store, Map.of()).requireSuccess();
    }

    /** Starts or continues the retirement of {@code store}, and returns whether it is complete. */
    public boolean retireStore(int store, boolean isForced) {
        return api.sendRequest("POST", "/v1/stores/" + store + "/retire", Map.of("force", isForced))
                .requireSuccess()
                .path("is_retired")
                .asBoolean();
    }

    /** Stops the store, which keeps its slices. */
    public void fenceStore(int store) {
        api.sendRequest("POST", "/internal/stores/" + store + "/fence", null).requireSuccess();
    }

    private int countLaggingStores() {
        return api.getJson("/v1/propagation?timeout_ms=10000")
                .required("lagging_store_count")
                .asInt();
    }

    private <T> List<T> listAll(String path, String listName, Class<T> type) {
        return streamList(path, listName)
                .map(element -> Json.MAPPER.treeToValue(element, type))
                .toList();
    }

    private @Nullable JsonNode getNextPage(String firstPagePath, JsonNode page) {
        return page.hasNonNull("next")
                ? api.getJson(firstPagePath + "&after="
                        + ApiClient.encodePathSegment(page.path("next").asString()))
                : null;
    }

    private static String getItemPath(String sku) {
        return "/v1/items/" + ApiClient.encodePathSegment(sku);
    }
}
