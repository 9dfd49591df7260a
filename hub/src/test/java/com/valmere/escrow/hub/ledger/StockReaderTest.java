package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.ledger.LedgerStockReader.ItemStock;
import com.valmere.escrow.hub.ledger.LedgerStockReader.StoreState;
import com.valmere.escrow.hub.ledger.common.SequenceLock;
import com.valmere.escrow.hub.wire.LedgerCommand;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StockReaderTest {
    private static final int STORE_COUNT = 40;
    private static final int ITEM_COUNT = 300;

    private final ModelChain chain = new ModelChain(STORE_COUNT);
    private final LedgerStockReader reader = chain.ledger.getStockReader();
    private final List<StoreState> stores = reader.tryReadStores(List.of(), STORE_COUNT);

    /** The deliveries grow the item's hash table of cells, and the open snapshot makes the ledger clone pages. */
    @Test
    void aConcurrentReaderSeesOnlyStatesBetweenCommands() throws IOException {
        AtomicInteger currentItem = new AtomicInteger();
        CompletableFuture<Void> reads = CompletableFuture.runAsync(() -> {
            for (int index = 0; index < ITEM_COUNT; index = currentItem.get()) {
                List<Optional<ItemStock>> items = reader.tryReadItems(List.of("item-" + index), stores);
                if (items != null) {
                    items.getFirst()
                            .ifPresent(stock -> assertThat(sumStocks(stock)).isEqualTo(stock.balance()));
                }
            }
        });
        try {
            for (; currentItem.get() < ITEM_COUNT; currentItem.incrementAndGet()) {
                try (LedgerView _ = chain.ledger.captureLedger()) {
                    chain.addDeliveredItem(
                            LongStream.rangeClosed(1, STORE_COUNT).toArray());
                }
            }
        } finally {
            currentItem.set(ITEM_COUNT);
        }

        reads.join();
        assertThat(readFirstItem(reader).stocks())
                .containsExactly(LongStream.rangeClosed(1, STORE_COUNT).toArray());
    }

    @Test
    void aCommandThatFailsHidesTheStateUntilASnapshotReplacesIt() throws IOException {
        chain.addDeliveredItem(4);
        byte[] snapshot = ModelChain.serialize(chain.ledger.captureSnapshot());

        assertThatThrownBy(() -> chain.apply(LedgerCommand.newBuilder())).isInstanceOf(IllegalStateException.class);
        assertThat(reader.tryReadItems(List.of("item-0"), stores)).isNull();

        chain.ledger.restoreSnapshot(new ByteArrayInputStream(snapshot));
        assertThat(reader.isValid()).isFalse();
        assertThat(readFirstItem(chain.ledger.getStockReader()).balance()).isEqualTo(4);
    }

    @Test
    void aReadThatOverlapsAWriteHasNeitherAResultNorAnException() {
        SequenceLock lock = new SequenceLock();
        Runnable write = () -> {
            lock.beginWrite();
            lock.endWrite();
        };

        assertThat(lock.<String>tryRead(() -> {
                    write.run();
                    return "torn";
                }))
                .isNull();
        assertThat(lock.<String>tryRead(() -> {
                    write.run();
                    throw new IndexOutOfBoundsException();
                }))
                .isNull();
        assertThatThrownBy(() -> lock.tryRead(() -> List.of().get(0))).isInstanceOf(IndexOutOfBoundsException.class);
    }

    private ItemStock readFirstItem(LedgerStockReader source) {
        return source.tryReadItems(List.of("item-0"), stores).getFirst().orElseThrow();
    }

    private static long sumStocks(ItemStock item) {
        return LongStream.of(item.stocks())
                .filter(stock -> stock != LedgerStockReader.NOT_CARRIED)
                .sum();
    }
}
