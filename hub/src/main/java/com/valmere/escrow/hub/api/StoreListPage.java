package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.runtime.http.HttpRequest;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A page of a list with one element for each store. Without {@code limit} it is the whole list. */
record StoreListPage<T>(List<T> elements, @Nullable Integer next) {
    static <T> StoreListPage<T> selectPage(HttpRequest request, Stream<T> elements, ToIntFunction<T> getStore) {
        int after = QueryParameters.getStoreCursor(request);
        long limit = request.getIntegerParameter("limit", 1, QueryParameters.MAX_LIMIT, Limits.MAX_STORE_COUNT);
        List<T> remaining = elements.filter(element -> getStore.applyAsInt(element) > after)
                .sorted(Comparator.comparingInt(getStore))
                .toList();
        List<T> page = remaining.stream().limit(limit).toList();
        return new StoreListPage<>(page, remaining.size() > limit ? getStore.applyAsInt(page.getLast()) : null);
    }
}
