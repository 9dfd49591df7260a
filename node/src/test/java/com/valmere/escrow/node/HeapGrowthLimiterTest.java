package com.valmere.escrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapGrowthLimiterTest {
    @Test
    void aHubMarksItsHeapConcurrentlyLongBeforeItIsFull() throws IOException, InterruptedException {
        List<String> options = JvmOptions.getRoleOptions(NodeId.Role.HUB);

        assertThat(StoreCollectorTest.findFirstLine(options, PageReplacer.class, "-Xms3g", "Concurrent Start"))
                .contains("(Concurrent Start) (System.gc())");
    }

    /** Promotes about 800 MiB of pages, of which 256 MiB stay live. G1 itself would wait for 45% of the heap. */
    static final class PageReplacer {
        private static final int PAGE_SIZE_BYTES = 32 << 10;
        private static final byte[][] PAGES = new byte[8_192][];

        private PageReplacer() {}

        public static void main(String[] arguments) throws InterruptedException {
            HeapGrowthLimiter.start();
            for (int i = 0; i < 3.5 * PAGES.length; i++) {
                PAGES[i % PAGES.length] = new byte[PAGE_SIZE_BYTES];
            }
            Thread.sleep(30_000);
        }
    }
}
