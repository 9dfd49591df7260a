package com.valmere.escrow.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.cluster.api.ApiResponse;
import com.valmere.escrow.cluster.api.Till;
import com.valmere.escrow.runtime.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/** Keeps a test independent of the borrow timeout, after which a store rightly refuses a sale on a slow machine. */
public final class Borrows {
    /** The store's clock counts whole milliseconds, so its timeout may end one early. */
    private static final Duration MIN_TIMEOUT = Duration.ofMillis(Timeouts.DEFAULT.borrowTimeoutMs() - 1);

    private Borrows() {}

    /** Prefetches until the store of {@code till} holds {@code stock}, which is all that the chain has of the item. */
    public static void borrowWholeStock(Till till, String sku, long stock) {
        Waits.waitUntilAsserted(() -> {
            till.getApi().sendRequest("POST", "/v1/prefetch", Map.of("lines", List.of(Till.createLine(sku, stock))));
            assertThat(till.getSlice(sku)).isEqualTo(stock);
        });
    }

    /** Posts a sale with {@code fields}, and a new one only after a refusal that took the whole borrow timeout. */
    public static ApiResponse sellWithBorrow(Till till, Map<String, ?> fields) {
        AtomicReference<ApiResponse> response = new AtomicReference<>();
        Waits.waitUntilAsserted(() -> {
            long startNs = System.nanoTime();
            response.set(till.postOperation("/v1/sales", fields));
            if (response.get().status() == 409) {
                assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                        .as("duration of %s", response)
                        .isLessThan(MIN_TIMEOUT);
            }
        });
        return response.get();
    }
}
