package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.http.ApiValues;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.RecountView;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import java.util.concurrent.CompletableFuture;

/** Lists the stock records that are known to be wrong. */
record RecountEndpoint(Pages pages) {
    private static final int ALL_STORES = 0;
    private static final Pages.StoreQueryKind RECOUNTS = LedgerQuery.Builder::setListRecounts;

    record Recount(int store, String sku, String name, String unit, long stock, long found, long shortfall) {
        static Recount of(RecountView view) {
            String unit = ApiValues.formatEnum(view.getUnit(), "UNIT_");
            return new Recount(
                    view.getStore(),
                    view.getSku(),
                    view.getName(),
                    unit,
                    view.getStock(),
                    view.getFound(),
                    view.getShortfall());
        }
    }

    void registerRoutes(Routes routes) {
        routes.add(
                "GET", "/v1/recounts", Routes.Access.READ, QueryParameters.ofFilteredPage("store"), this::listRecounts);
    }

    private CompletableFuture<HttpResponse> listRecounts(HttpRequest request) {
        int store = (int) request.getIntegerParameter("store", 1, Limits.MAX_STORE_COUNT, ALL_STORES);
        return pages.readKeys(request, RECOUNTS.bindStore(store), QueryResult::getRecountsList)
                .thenApply(page -> page.toResponse("recounts", Recount::of));
    }
}
