package com.valmere.escrow.store.leader;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.link.HubLink;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.UnlocatedStock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads at the shards the unlocated stock of the items of one write-off. */
final class UnlocatedReader {
    private static final int MAX_CONCURRENT_READ_COUNT = 128;

    private final HubLink link;
    private final List<Long> keys;
    private final Map<Long, UnlocatedStock> stockByKey = new LinkedHashMap<>();
    private final CompletableFuture<List<UnlocatedStock>> result = new CompletableFuture<>();
    private int startedCount;
    private int finishedCount;

    private UnlocatedReader(HubLink link, List<Long> keys) {
        this.link = link;
        this.keys = keys;
        keys.forEach(key ->
                stockByKey.put(key, UnlocatedStock.newBuilder().setKey(key).build()));
    }

    /** Returns one element for each of {@code keys}, without a balance if its shard has not answered when a {@link ReadTimer} expires. */
    static CompletableFuture<List<UnlocatedStock>> readStocks(
            NodeContext context, StoreState state, HubLink link, List<Long> keys, long deadlineMs) {
        UnlocatedReader reader = new UnlocatedReader(link, keys);
        EventLoop.Timer timeout =
                new ReadTimer(context, state, link, deadlineMs, reader::listUnreadKeys, reader::finishReads);
        for (int i = 0; i < MAX_CONCURRENT_READ_COUNT; i++) {
            reader.startRead();
        }
        return reader.result.whenComplete((_, _) -> timeout.cancel());
    }

    private void startRead() {
        if (startedCount == keys.size() || result.isDone()) {
            return;
        }
        long key = keys.get(startedCount++);
        link.getBalances().readBalance(key).whenComplete((response, failure) -> {
            if (failure == null) {
                stockByKey.put(
                        key,
                        UnlocatedStock.newBuilder()
                                .setKey(key)
                                .setBalance(response.getBalance())
                                .setStock(response.getStock())
                                .setUnlocated(response.getUnlocated())
                                .build());
            }
            if (++finishedCount == keys.size()) {
                finishReads();
            }
            startRead();
        });
    }

    private List<Long> listUnreadKeys() {
        return stockByKey.values().stream()
                .filter(stock -> !stock.hasBalance())
                .map(UnlocatedStock::getKey)
                .toList();
    }

    private void finishReads() {
        result.complete(List.copyOf(stockByKey.values()));
    }
}
