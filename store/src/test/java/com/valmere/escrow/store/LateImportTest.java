package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.StockRows;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.state.StoreState;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Import rows that precede a long backlog, which no single command may read. */
class LateImportTest {
    private static final int SALE_COUNT = 600;
    private static final int LINE_COUNT = 20;
    private static final long SOLD_QUANTITY = SALE_COUNT * LINE_COUNT;
    private static final long ROW_QUANTITY = 50_000;

    private final StoreFixture store = new StoreFixture();
    private final List<String> skus = List.of("milk", "tea", "rice", "salt");
    private final List<Long> keys =
            skus.stream().map(sku -> store.addItem(sku, 1_000_000)).toList();

    @BeforeEach
    void sellBacklog() {
        var lines = Collections.nCopies(LINE_COUNT, skus).stream()
                .flatMap(List::stream)
                .map(sku -> StoreFixture.createLine(sku, 1))
                .toList();
        for (int i = 0; i < SALE_COUNT; i++) {
            assertThat(store.postOperation("/v1/sales", Map.of("lines", lines)).status())
                    .isEqualTo(201);
        }
    }

    @Test
    void theBacklogIsReadBeforeTheCommandThatAppliesTheRows() {
        long key = keys.getFirst();
        StoreState leader = store.getState(store.getLeader());
        long position = leader.getLog().getPosition();
        assertThat(needsAdvance(leader, key)).isTrue();

        pushRow(key);
        store.simulator.runUntil(() -> !needsAdvance(leader, key));

        assertThat(leader.getLog().getPosition()).isEqualTo(position);
        store.waitForDirectives();
        assertThat(getStock("milk")).isEqualTo(ROW_QUANTITY - SOLD_QUANTITY);
        assertThat(keys)
                .filteredOn(other -> getShard(other) == getShard(key))
                .hasSizeGreaterThan(1)
                .noneMatch(other -> needsAdvance(leader, other));
    }

    @Test
    void aNodeThatRestartsBetweenRowsLogsTheSameEvents() throws IOException {
        pushRow(keys.getFirst());
        store.waitForDirectives();
        NodeId follower = store.getFollowers().getFirst();
        store.getHost(follower).crash();
        store.sellItem("salt", 7);
        store.startNode(follower);

        keys.stream().skip(1).forEach(this::pushRow);
        store.waitForDirectives();

        long stock = ROW_QUANTITY - SOLD_QUANTITY;
        assertThat(skus.stream().map(this::getStock)).containsExactly(stock, stock, stock, stock - 7);
        StoreState leader = store.getState(store.getLeader());
        store.simulator.runUntil(() -> store.getState(follower).getLog().getPosition()
                == leader.getLog().getPosition());
        assertThat(readLogId(store.getState(follower))).isEqualTo(readLogId(leader));
    }

    private static String readLogId(StoreState state) throws IOException {
        return state.getLog().createReader().readLogId();
    }

    private boolean needsAdvance(StoreState state, long key) {
        return state.getImportReplays().needsAdvance(getShard(key), createRows(key));
    }

    private static int getShard(long key) {
        return Keys.getShard(key, 2);
    }

    private void pushRow(long key) {
        store.hubs.pushDirectives(
                store.hubs.getShardOfKey(key), Directive.newBuilder().setStockRows(createRows(key)));
    }

    private static StockRows createRows(long key) {
        return StockRows.newBuilder()
                .setStampMs(1_000)
                .addKeys(key)
                .addQuantities(ROW_QUANTITY)
                .addBooks(0)
                .build();
    }

    private long getStock(String sku) {
        return store.get("/v1/items/" + sku).body().required("stock").asLong();
    }
}
