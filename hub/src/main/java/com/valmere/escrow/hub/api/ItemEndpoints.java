package com.valmere.escrow.hub.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.valmere.escrow.hub.http.ApiValues;
import com.valmere.escrow.hub.http.ObjectReader;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ItemSearch;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.SliceView;
import com.valmere.escrow.hub.wire.Unit;
import com.valmere.escrow.protocol.Identifiers;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.json.Field;
import com.valmere.escrow.protocol.json.StrictJsonReader;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.http.Routes.Access;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads, creates, blocks and adjusts items. */
final class ItemEndpoints {
    private static final long DEFAULT_OVERSELL_LIMIT = -1;
    private static final long ADJUSTMENT_POLL_INTERVAL_MS = 50;

    record Slice(
            int store, long held, long exclusive, @Nullable Long stock, String mode, boolean hasAppliedDirectives) {
        static Slice of(SliceView view) {
            return new Slice(
                    view.getStore(),
                    view.getHeld(),
                    view.getExclusive(),
                    view.hasStock() ? view.getStock() : null,
                    ModeCodec.decodeMode(view.getMode()).getApiName(),
                    view.getHasAppliedDirectives());
        }
    }

    record ItemSlices(
            String sku, List<Slice> slices, @Nullable Integer next) {}

    record OvercommittedItem(@JsonUnwrapped ItemDocument item, long atRisk) {
        static OvercommittedItem of(ItemView view) {
            return new OvercommittedItem(ItemDocument.of(view), view.getAtRisk());
        }
    }

    record AdjustmentReceipt(String sku, long quantity, String reason) {}

    private final NodeContext context;
    private final Shards shards;
    private final Pages pages;
    private final Propagation propagation;

    ItemEndpoints(NodeContext context, Shards shards, Propagation propagation) {
        this.context = context;
        this.shards = shards;
        this.pages = new Pages(shards);
        this.propagation = propagation;
    }

    void registerRoutes(Routes routes) {
        routes.add(
                "GET",
                "/v1/items",
                Access.READ,
                QueryParameters.PAGE,
                request -> listItems(request, LedgerQuery.Builder::setListItems, ItemDocument::of));
        routes.add(
                "GET",
                "/v1/item-search",
                Access.READ,
                QueryParameters.ofFilteredPage("name"),
                request -> listItems(request, createSearchQuery(request), ItemDocument::of));
        routes.add(
                "GET",
                "/v1/overcommitted-items",
                Access.READ,
                QueryParameters.PAGE,
                request -> listItems(request, LedgerQuery.Builder::setListOvercommittedItems, OvercommittedItem::of));
        routes.add(
                "GET",
                "/v1/items/{sku}",
                Access.READ,
                QueryParameters.READ,
                request -> resolveSku(request).thenCompose(sku -> readItem(request, sku, 200)));
        routes.add("PUT", "/v1/items/{sku}", Access.CATALOG, List.of("verbatim"), this::putItem);
        routes.add(
                "GET",
                "/v1/items/{sku}/slices",
                Access.READ,
                QueryParameters.PAGE,
                request -> resolveSku(request).thenCompose(sku -> listSlices(request, sku)));
        routes.add("POST", "/v1/items/{sku}/adjustments", Access.STOCK, this::adjustItem);
    }

    static Unit readUnit(StrictJsonReader json) {
        return ApiValues.parseEnum(Unit.class, "UNIT_", json.readChoice("each", "gram"));
    }

    private static Pages.QueryKind createSearchQuery(HttpRequest request) {
        String name = request.getQueryParameter("name");
        if (name == null || name.isBlank() || name.length() > Limits.MAX_TEXT_LENGTH) {
            throw Problem.ofInvalidField("name", "must be text of 1 to " + Limits.MAX_TEXT_LENGTH + " characters");
        }
        return (query, page) ->
                query.setSearchItems(ItemSearch.newBuilder().setText(name).setPage(page));
    }

    private CompletableFuture<HttpResponse> listItems(
            HttpRequest request, Pages.QueryKind queryKind, Function<ItemView, Object> toDocument) {
        return pages.readKeys(request, queryKind, QueryResult::getItemsList)
                .thenApply(page -> page.toResponse("items", toDocument));
    }

    private CompletableFuture<String> resolveSku(HttpRequest request) {
        String sku = QueryParameters.getSku(request);
        return request.getBooleanParameter("verbatim")
                ? CompletableFuture.completedFuture(sku)
                : SkuLookup.resolveSku(shards, sku, QueryParameters.allowsStale(request));
    }

    private CompletableFuture<HttpResponse> readItem(HttpRequest request, String sku, int status) {
        return shards.query(getShard(sku), LedgerQuery.newBuilder().setGetItem(sku), request)
                .thenApply(result -> getOnlyItem(result, sku))
                .thenApply(item ->
                        EntityTags.addTag(HttpResponse.ofJson(status, ItemDocument.of(item)), item.getVersion()));
    }

    /** Without {@code limit}, lists every store, so that one read gives slices that add up to the item's {@code held}. */
    private CompletableFuture<HttpResponse> listSlices(HttpRequest request, String sku) {
        return shards.query(getShard(sku), LedgerQuery.newBuilder().setGetItemSlices(sku), request)
                .thenApply(result -> {
                    StoreListPage<Slice> page = StoreListPage.selectPage(
                            request, result.getSlicesList().stream().map(Slice::of), Slice::store);
                    return HttpResponse.ofJson(
                            200, new ItemSlices(getOnlyItem(result, sku).getSku(), page.elements(), page.next()));
                });
    }

    private CompletableFuture<HttpResponse> putItem(HttpRequest request) {
        PutItem.Builder put = PutItem.newBuilder();
        new ObjectReader()
                .allowField(Field.NAME, json -> put.setName(json.readText(0, Limits.MAX_TEXT_LENGTH)))
                .allowField(Field.UNIT, json -> put.setUnit(readUnit(json)))
                .allowField(
                        Field.OVERSELL_LIMIT,
                        json -> put.setOversellLimit(
                                json.isAtNull() ? DEFAULT_OVERSELL_LIMIT : json.readInteger(0, Limits.MAX_BALANCE)))
                .allowField(Field.RESET_OVERSELL_LIMIT, json -> {
                    if (json.readBoolean() && !put.hasOversellLimit()) {
                        put.setOversellLimit(DEFAULT_OVERSELL_LIMIT);
                    }
                })
                .allowField(Field.BLOCKED, json -> put.setBlocked(json.readBoolean()))
                .readBody(request.getBody());
        EntityTags.getExpectedVersion(request).ifPresent(put::setExpectedVersion);

        boolean mayCreateOtherForm =
                put.hasName() && !put.hasExpectedVersion() && !request.getBooleanParameter("verbatim");
        return (mayCreateOtherForm
                        ? SkuLookup.resolveOrClaimSku(shards, QueryParameters.getSku(request))
                        : resolveSku(request))
                .thenCompose(sku -> checkCreation(put.setSku(sku), request)
                        .thenCompose(_ -> shards.submitFenced(
                                getShard(sku), LedgerCommand.newBuilder().setPutItem(put), request))
                        .thenCompose(result -> propagation.awaitCommand(getShard(sku), result))
                        .thenCompose(result -> readItem(request, sku, getStatus(result))));
    }

    /**
     * Fails if {@code put} would create an item by mistake. Items are never removed, so the check cannot race with a
     * removal.
     */
    private CompletableFuture<Void> checkCreation(PutItem.Builder put, HttpRequest request) {
        String sku = put.getSku();
        boolean isValidNewSku = request.getBooleanParameter("verbatim")
                || Identifiers.findDefect(sku).isEmpty();
        if ((put.hasName() && isValidNewSku) || put.hasExpectedVersion()) {
            return CompletableFuture.completedFuture(null);
        }
        return shards.query(getShard(sku), LedgerQuery.newBuilder().setGetItem(sku), request)
                .thenAccept(result -> {
                    if (result.getItemsCount() == 0) {
                        throw put.hasName()
                                ? SkuLookup.createAlteredSkuProblem("sku", sku, "?verbatim=true")
                                : createUnknownItemProblem(sku, "; only a body with name creates an item");
                    }
                });
    }

    static int getStatus(CommandResult result) {
        return result.getStatus() == CommandResult.Status.STATUS_CREATED ? 201 : 200;
    }

    private CompletableFuture<HttpResponse> adjustItem(HttpRequest request) {
        Adjustment adjustment = parseAdjustment(request);
        // Within the session timeout, every store has either released its units or been partitioned.
        long deadlineMs =
                context.loop().getMonotonicTimeMs() + 2 * context.timeouts().sessionTimeoutMs();
        HttpResponse receipt = HttpResponse.ofJson(
                201, new AdjustmentReceipt(adjustment.getSku(), adjustment.getQuantity(), adjustment.getReason()));
        return resolveSku(request)
                .thenCompose(sku -> submitUntilDecided(
                                getShard(sku),
                                adjustment.toBuilder().setSku(sku).build(),
                                deadlineMs)
                        .thenCompose(result -> propagation.awaitCommand(getShard(sku), result)))
                .thenApply(
                        result -> result.getIsReplayed() ? receipt.withHeader("Idempotent-Replayed", "true") : receipt);
    }

    private static Adjustment parseAdjustment(HttpRequest request) {
        Adjustment.Builder adjustment = Adjustment.newBuilder()
                .setSku(QueryParameters.getSku(request))
                .setIdempotencyKey(QueryParameters.getIdempotencyKey(request));
        new ObjectReader()
                .requireField(
                        Field.QUANTITY,
                        json -> adjustment.setQuantity(json.readInteger(-Limits.MAX_BALANCE, Limits.MAX_BALANCE)))
                .requireField(Field.REASON, json -> adjustment.setReason(json.readText(1, Limits.MAX_TEXT_LENGTH)))
                .allowField(
                        Field.ALLOCATION,
                        json -> adjustment.setIsEvenAllocation(
                                json.readChoice("even", "policy").equals("even")))
                .allowField(Field.REVERSES, json -> adjustment.setReverses(json.readText(1, Limits.MAX_TEXT_LENGTH)))
                .allowField(
                        Field.EFFECTIVE_AT,
                        json -> adjustment.setEffectiveAtMs(
                                ApiValues.parseTimeMs("effective_at", json.readText(1, Limits.MAX_TEXT_LENGTH))))
                .readBody(request.getBody());
        if (!adjustment.getReverses().isEmpty() && adjustment.getEffectiveAtMs() != 0) {
            throw Problem.ofInvalidField(
                    "effective_at", "must be absent from a reversal, which takes that of its original");
        }
        if (adjustment.getQuantity() == 0) {
            throw Problem.ofInvalidField("quantity", "must not be 0");
        }
        if (adjustment.getIsEvenAllocation() && adjustment.getQuantity() < 0) {
            throw Problem.ofInvalidField("allocation", "may be \"even\" only with a positive quantity");
        }
        return adjustment.build();
    }

    private CompletableFuture<CommandResult> submitUntilDecided(int shard, Adjustment adjustment, long deadlineMs) {
        return shards.submit(shard, LedgerCommand.newBuilder().setAdjustItem(adjustment))
                .thenCompose(result -> {
                    if (result.getStatus() != CommandResult.Status.STATUS_PENDING) {
                        return CompletableFuture.completedFuture(result);
                    }
                    if (context.loop().getMonotonicTimeMs() >= deadlineMs) {
                        throw new Problem(
                                503,
                                "outcome_unknown",
                                "the adjustment still waits for stores to release units; send the same request again");
                    }
                    // Only the first result tells whether an earlier HTTP request used the key.
                    return Futures.createTimer(context.loop(), ADJUSTMENT_POLL_INTERVAL_MS)
                            .thenCompose(_ -> submitUntilDecided(shard, adjustment, deadlineMs))
                            .thenApply(decided -> decided.toBuilder()
                                    .setIsReplayed(result.getIsReplayed())
                                    .build());
                });
    }

    private int getShard(String sku) {
        return Skus.getShard(sku, shards.count());
    }

    private static ItemView getOnlyItem(QueryResult result, String sku) {
        if (result.getItemsCount() == 0) {
            throw createUnknownItemProblem(sku, "");
        }
        return result.getItems(0);
    }

    private static Problem createUnknownItemProblem(String sku, String advice) {
        return new Problem(
                404, "unknown_item", "the ledger has no item with sku " + Identifiers.describeIdentifier(sku) + advice);
    }
}
