package com.valmere.escrow.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapCompactorTest {
    private static final long LIVE_SIZE_MIB = 30;

    private final List<Long> collectedSizesMib = new ArrayList<>();
    private long sizeMib = LIVE_SIZE_MIB;
    private final HeapCompactor compactor = new HeapCompactor(() -> sizeMib << 20, () -> {
        collectedSizesMib.add(sizeMib);
        sizeMib = LIVE_SIZE_MIB;
    });

    @Test
    void collectsOnceAfterTheStartAndThenOnlyAfterGrowth() {
        runChecks(10, 0);
        runChecks(10, 1);

        assertThat(collectedSizesMib).containsExactly(30L, 37L);
    }

    @Test
    void waitsUntilAHighLoadHasEnded() {
        runChecks(10, 20);
        assertThat(collectedSizesMib).isEmpty();

        runChecks(1, 0);
        assertThat(collectedSizesMib).containsExactly(230L);
    }

    @Test
    void collectsUnderALastingLoadBeforeTheHeapIsLarge() {
        runChecks(20, 20);

        assertThat(collectedSizesMib).containsExactly(270L);
    }

    private void runChecks(int checkCount, long growthPerCheckMib) {
        for (int check = 0; check < checkCount; check++) {
            sizeMib += growthPerCheckMib;
            compactor.run();
        }
    }
}
