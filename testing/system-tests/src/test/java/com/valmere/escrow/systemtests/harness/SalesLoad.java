package com.valmere.escrow.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.ApiResponse;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Tills that each sell single units of one well-stocked item in the background, and record the acknowledgements. */
public final class SalesLoad implements AutoCloseable {
    private static final Duration SALE_INTERVAL = Duration.ofMillis(40);
    private static final int PROGRESS_SALE_COUNT = 5;

    private final Queue<Receipt> acknowledgements = new ConcurrentLinkedQueue<>();
    private final List<Till> tills;
    private final List<CompletableFuture<Void>> tillTasks;
    private volatile boolean isStopped;
    private volatile long maxSaleCount = Long.MAX_VALUE;

    public SalesLoad(List<Till> tills, String sku) {
        this.tills = tills;
        tillTasks = tills.stream()
                .map(till -> CompletableFuture.runAsync(
                        () -> sellUntilStopped(till, sku), Thread.ofPlatform().daemon()::start))
                .toList();
    }

    /** Waits until each till has had several more sales acknowledged. */
    public void waitForProgress() {
        for (Till till : tills) {
            long expectedCount = countSales(till) + PROGRESS_SALE_COUNT;
            Waits.waitUntilAsserted(() -> {
                tillTasks.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
                assertThat(countSales(till)).as("sales of %s", till.getName()).isGreaterThanOrEqualTo(expectedCount);
            });
        }
    }

    public int getSaleCount() {
        return acknowledgements.size();
    }

    /** The tills pause while they have {@code count} acknowledged sales or more. */
    public void setMaxSaleCount(long count) {
        maxSaleCount = count;
    }

    /** Lets each till finish its sale, and returns the receipts. Fails if any sale was refused. */
    public List<Receipt> stopTills() {
        close();
        tillTasks.forEach(CompletableFuture::join);
        return List.copyOf(acknowledgements);
    }

    private long countSales(Till till) {
        return acknowledgements.stream()
                .filter(sale -> sale.till().equals(till.getName()))
                .count();
    }

    /** The shipped client accepts 202 as well as 201, so every second sale bypasses it and asserts the status. */
    private void sellUntilStopped(Till till, String sku) {
        for (long saleIndex = 0; !isStopped; saleIndex++) {
            if (saleIndex % 2 == 0) {
                acknowledgements.add(till.sellItem(sku, 1));
            } else {
                ApiResponse response = till.postSale(sku, 1);
                assertThat(response.status()).as("%s", response).isEqualTo(201);
                acknowledgements.add(Receipt.parse(response.parseJson()));
            }
            do {
                Polling.sleep(SALE_INTERVAL);
            } while (!isStopped && maxSaleCount != Long.MAX_VALUE && getSaleCount() >= maxSaleCount);
        }
    }

    @Override
    public void close() {
        isStopped = true;
    }
}
