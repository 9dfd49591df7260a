package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.link.HubLink;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.UnlocatedStock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads at the shards the unlocated stock of the items of one write-off, and has them hold its part of that. */
final class UnlocatedReader {
    private static final int MAX_CONCURRENT_READ_COUNT = 128;

    private final HubLink link;
    private final List<Line> lines;
    private final Map<Long, UnlocatedStock> stockByKey = new LinkedHashMap<>();
    private final CompletableFuture<List<UnlocatedStock>> result = new CompletableFuture<>();
    private int startedCount;
    private int finishedCount;

    private UnlocatedReader(HubLink link, List<Line> lines) {
        this.link = link;
        this.lines = lines;
        lines.forEach(line -> stockByKey.put(
                line.itemKey(),
                UnlocatedStock.newBuilder().setKey(line.itemKey()).build()));
    }

    /** Returns one element for each of {@code lines}, without a balance if its shard has not answered when a {@link ReadTimer} expires. */
    static CompletableFuture<List<UnlocatedStock>> readStocks(
            NodeContext context, StoreState state, HubLink link, List<Line> lines, long deadlineMs) {
        UnlocatedReader reader = new UnlocatedReader(link, lines);
        EventLoop.Timer timeout =
                new ReadTimer(context, state, link, deadlineMs, reader::listUnreadKeys, reader::finishReads);
        for (int i = 0; i < MAX_CONCURRENT_READ_COUNT; i++) {
            reader.startRead();
        }
        return reader.result.whenComplete((_, _) -> timeout.cancel());
    }

    private void startRead() {
        if (startedCount == lines.size() || result.isDone()) {
            return;
        }
        Line line = lines.get(startedCount++);
        long key = line.itemKey();
        link.getBalances().holdUnlocated(key, line.quantity()).whenComplete((response, failure) -> {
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
            if (++finishedCount == lines.size()) {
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
