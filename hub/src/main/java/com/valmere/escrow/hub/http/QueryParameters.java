package com.valmere.escrow.hub.http;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.Problem;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the parameters in a request's URL and headers. A bad one is a {@link Problem} that names it. */
public final class QueryParameters {
    public static final int DEFAULT_LIMIT = 1_000;
    public static final int MAX_LIMIT = 10_000;

    /** The query parameters of every read. */
    public static final List<String> READ = List.of("consistency");

    /** The query parameters of every list. */
    public static final List<String> PAGE = List.of("after", "limit", "consistency");

    private QueryParameters() {}

    /** Returns the query parameters of a list with {@code filters}. */
    public static List<String> ofFilteredPage(String... filters) {
        return Stream.concat(Stream.of(filters), PAGE.stream()).toList();
    }

    public static boolean allowsStale(HttpRequest request) {
        String consistency = request.getQueryParameter("consistency");
        if (consistency != null && !consistency.equals("stale")) {
            throw Problem.ofInvalidField("consistency", "must be \"stale\" or absent");
        }
        return consistency != null;
    }

    public static int getLimit(HttpRequest request) {
        return (int) request.getIntegerParameter("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
    }

    public static int getStore(HttpRequest request) {
        return (int) HttpRequest.parseInteger("store", request.getPathParameter("store"), 1, Limits.MAX_STORE_COUNT);
    }

    /** Checks that the body is empty, or an object without members. */
    public static void checkEmptyBody(HttpRequest request) {
        new ObjectReader().readBody(request.getBody());
    }

    /** Returns {@code after} for a list that is ordered by store, or 0 for its first page. */
    public static int getStoreCursor(HttpRequest request) {
        return (int) request.getIntegerParameter("after", 0, Limits.MAX_STORE_COUNT, 0);
    }

    public static String getSku(HttpRequest request) {
        return checkText("sku", request.getPathParameter("sku"), Skus.MAX_LENGTH);
    }

    public static long getAccountKey(HttpRequest request) {
        String account = request.getPathParameter("account");
        if (!Keys.isValidAccount(account)) {
            throw Problem.ofInvalidField("account", "must be 1 to " + Keys.MAX_ACCOUNT_LENGTH + " digits");
        }
        return Keys.ofAccount(account);
    }

    public static String getIdempotencyKey(HttpRequest request) {
        return checkText("Idempotency-Key", request.getHeader("Idempotency-Key"), Limits.MAX_TEXT_LENGTH);
    }

    private static String checkText(String name, @Nullable String text, int maxLength) {
        if (text == null
                || text.isEmpty()
                || text.length() > maxLength
                || text.chars().anyMatch(Character::isISOControl)) {
            throw Problem.ofInvalidField(name, "must be 1 to " + maxLength + " characters, with no control character");
        }
        return text;
    }
}
