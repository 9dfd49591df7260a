package com.valmere.escrow.store.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.junit.jupiter.api.Test;

class FrequentItemsTest {
    @Test
    void frequentKeyOutlastsALongTailInBoundedMemory() {
        FrequentItems items = new FrequentItems();
        long streamLength = 100_000;
        for (long i = 0; i < streamLength; i++) {
            items.addKey(i % 20 == 0 ? 0 : i);
        }
        Long2LongOpenHashMap counts = new Long2LongOpenHashMap();

        items.addCountsTo(counts);

        assertThat(counts.size()).isLessThanOrEqualTo(FrequentItems.CAPACITY);
        assertThat(counts.get(0)).isBetween(5_000 - streamLength / FrequentItems.CAPACITY, 5_000L);
    }
}
