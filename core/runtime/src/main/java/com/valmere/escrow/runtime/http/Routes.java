package com.valmere.escrow.runtime.http;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The HTTP endpoints of a node. */
public interface Routes {
    /** The scope that an endpoint needs. docs/security.md lists the endpoints of each. */
    enum Access {
        PUBLIC,
        /** Any token that this node accepts. */
        ANY_TOKEN,
        READ,
        /** The writes of a checkout, at a store. */
        TILL,
        STOCK,
        /** Supplier charges, at a store with strict tills. */
        CHARGES,
        /** Either scope. {@link #STOCK} suffices without strict tills, and for the retry of a charge that has an outcome. */
        CHARGES_OR_STOCK,
        POINTS,
        GIFT_CARDS,
        /** With {@link #GIFT_CARDS}: a transfer from a card whose code the request lacks. */
        LOST_CARDS,
        CATALOG,
        /** The hubs' relay of sales and voids. */
        ORDERS,
        /** A store node's logs and certificate. */
        REPAIR,
        /** The hub writes that no other scope covers. */
        ADMIN,
        /** The log of administrative actions. */
        AUDIT;

        public static final Set<Access> STORE_SCOPES =
                Set.of(READ, TILL, STOCK, CHARGES, POINTS, GIFT_CARDS, LOST_CARDS, REPAIR, AUDIT);
        public static final Set<Access> HUB_SCOPES =
                Set.of(READ, STOCK, POINTS, GIFT_CARDS, CATALOG, ORDERS, ADMIN, AUDIT);

        public String getScopeName() {
            return (this == CHARGES_OR_STOCK ? CHARGES : this).name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * Runs on the node's event loop. A {@link Problem}, thrown or as the future's failure, becomes a problem document;
     * an {@link com.valmere.escrow.runtime.UnavailableException} becomes 503 {@code no_quorum}.
     */
    interface Handler {
        CompletableFuture<HttpResponse> handleRequest(HttpRequest request);

        /** Runs first, on any thread, so that parsing can stay off a busy loop. Returns the handler of the rest. */
        default Handler prepareHandler(HttpRequest request) {
            return this;
        }

        /** Returns the executor that runs this handler instead of the node's event loop, if it has its own. */
        default @Nullable Executor getExecutor() {
            return null;
        }
    }

    /**
     * Adds an endpoint. A segment of {@code pathTemplate} in braces is a parameter: {@code /v1/items/{sku}}.
     *
     * @param queryParameters the names that a request may have. Any other gets 400, unless {@code access} is public.
     */
    void add(String method, String pathTemplate, Access access, List<String> queryParameters, Handler handler);

    /** Adds an endpoint without query parameters. */
    default void add(String method, String pathTemplate, Access access, Handler handler) {
        add(method, pathTemplate, access, List.of(), handler);
    }
}
