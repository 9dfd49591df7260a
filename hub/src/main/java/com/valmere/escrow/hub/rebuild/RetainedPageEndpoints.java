package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.RetainedPages.PageKey;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.protocol.wire.RetainedPage;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Serves the pages that this node itself retains. */
public record RetainedPageEndpoints(EventLoop loop, PageRetainer retainer) {
    private static final String PATH = "/internal/stores/{store}/retained-pages";

    public void registerRoutes(Routes routes) {
        routes.add(
                "GET",
                PATH,
                Routes.Access.READ,
                request -> retainer.listPages(QueryParameters.getStore(request))
                        .thenApply(pages -> HttpResponse.ofJson(200, pages)));
        routes.add("GET", PATH + "/{page}", Routes.Access.ADMIN, this::getPage);
        routes.add("DELETE", PATH + "/{page}", Routes.Access.ADMIN, this::deletePage);
    }

    private CompletableFuture<HttpResponse> getPage(HttpRequest request) {
        PageKey key = parseKey(request);
        return loop.runInBackground(() -> retainer.getPages().readPage(key)).thenApply(result -> {
            RetainedPage page = result.orElseThrow(
                    () -> new Problem(404, "not_found", "this node has no intact page " + key.formatName()));
            return HttpResponse.ofJson(
                    200, new RetainedPageList.Content(Base64.getEncoder().encodeToString(page.toByteArray())));
        });
    }

    private CompletableFuture<HttpResponse> deletePage(HttpRequest request) {
        PageKey key = parseKey(request);
        return retainer.getPages()
                .deletePages(List.of(key))
                .thenApply(_ -> HttpResponse.ofJson(200, Map.of("store", key.store())));
    }

    private static PageKey parseKey(HttpRequest request) {
        int store = QueryParameters.getStore(request);
        return PageKey.parseName(request.getPathParameter("page"))
                .filter(key -> key.store() == store)
                .orElseThrow(() -> Problem.ofInvalidField("page", "must be the name of a page of store " + store));
    }
}
