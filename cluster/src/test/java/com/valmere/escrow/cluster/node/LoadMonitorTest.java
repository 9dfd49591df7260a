package com.valmere.escrow.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.cluster.node.LoadMonitor.Level;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadMonitorTest {
    private final List<Level> changes = new ArrayList<>();
    private long position = 1_000_000;
    private long backlogEventCount;
    private boolean isLeader = true;
    private final LoadMonitor monitor =
            new LoadMonitor(() -> position, () -> backlogEventCount, () -> isLeader, changes::add);

    @Test
    void aJumpOfThePositionIsNotAHighLoad() {
        addSamples(1, 500_000);
        addSamples(5, 33);
        addSamples(1, 20_000);

        assertThat(changes).isEmpty();
    }

    @Test
    void aHighLoadOutlastsAShortStall() {
        addSamples(2, 30_000);
        addSamples(3, 0);
        addSamples(1, 30_000);
        addSamples(119, 33);
        assertThat(changes).containsExactly(Level.HIGH);

        addSamples(1, 33);
        assertThat(changes).containsExactly(Level.HIGH, Level.NORMAL);
    }

    @Test
    void aLongBacklogIsAnElevatedLoadUntilItIsArchived() {
        backlogEventCount = 720_000;
        addSamples(100, 33);
        assertThat(changes).containsExactly(Level.ELEVATED);

        backlogEventCount = 1_000;
        addSamples(120, 33);
        assertThat(changes).containsExactly(Level.ELEVATED, Level.NORMAL);
    }

    @Test
    void onlyTheLeaderOfABusyStoreHasAHighLoad() {
        isLeader = false;
        addSamples(5, 30_000);
        isLeader = true;
        addSamples(2, 30_000);

        assertThat(changes).containsExactly(Level.ELEVATED, Level.HIGH);
    }

    private void addSamples(int sampleCount, long eventsPerSample) {
        for (int i = 0; i < sampleCount; i++) {
            position += eventsPerSample;
            monitor.run();
        }
    }
}
