package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.runtime.Channel;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and fsyncs that fail with EIO. */
class DeviceErrorTest {
    private final TestGroup group = TestGroup.start(1, RaftSettings.STORE.withSnapshotInterval(20));
    private final Member leader = group.awaitLeader();
    private final Member follower = group.getOthers(leader).getFirst();
    private boolean hasRequestedSnapshot;

    DeviceErrorTest() {
        group.commitCommands(70);
        group.simulator.runFor(1_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"raft-log/.*log", "raft-seal", "raft-marker", "snapshot/manifest", "snapshot/.*zst", "state/.*"})
    void replacesAFileWithAnUnreadableSector(String pathPattern) throws IOException {
        follower.host.crash();
        String path = follower.getDisk().listAllPaths().stream()
                .filter(candidate -> candidate.matches(pathPattern))
                .findFirst()
                .orElseThrow();
        follower.getDisk().makeUnreadable(path, follower.getDisk().getSizeBytes(path) / 2);

        follower.start();
        group.simulator.runFor(1_000);
        group.awaitConvergence();

        leader.host.crash();
        group.commitCommands(1);
        group.awaitConvergence();
        assertThat(follower.stateMachine.ids).isEqualTo(group.acknowledgedIds);
    }

    @Test
    void keepsADamagedLogAfterTheRefill() throws IOException {
        follower.host.crash();
        follower.getDisk().makeUnreadable(follower.findFile("raft-log", ".log"), 0);

        follower.start();
        group.awaitConvergence();

        assertThat(follower.getDisk().listAllPaths())
                .anyMatch(path -> path.matches("preserved/\\d+-damaged/raft-log-corrupt/.*"));
    }

    /** What a power loss drops is random, so the fault is repeated. */
    @Test
    void keepsARecordThatItReadAfterAFailedFsync() throws IOException {
        group.simulator.setHaltListener(halt -> assertThat(halt).hasRootCauseMessage("Input/output error"));
        for (int i = 0; i < 10; i++) {
            follower.getDisk().failNextSync();
            group.commitCommands(1);
            group.simulator.runUntil(() -> !follower.host.isRunning());
            long lastIndex = readLastIndex();

            follower.host.losePower();

            assertThat(readLastIndex()).isEqualTo(lastIndex);
            follower.start();
            group.simulator.runFor(1_000);
        }
    }

    @Test
    void keepsASnapshotThatItDownloadedAcrossAFailedFsync() throws IOException {
        group.simulator.setHaltListener(halt -> assertThat(halt).hasRootCauseMessage("Input/output error"));
        group.simulator.getNetwork().addFilter((_, _, channel, _) -> {
            hasRequestedSnapshot |= channel == Channel.SNAPSHOT;
            return true;
        });
        for (int i = 0; i < 10; i++) {
            follower.host.crash();
            follower.host.wipeDisk();
            hasRequestedSnapshot = false;
            follower.start();
            group.simulator.runUntil(() -> hasRequestedSnapshot);
            follower.getDisk().failNextSync();
            group.simulator.runUntil(() -> !follower.host.isRunning());
            follower.start();
            group.awaitConvergence();

            follower.host.losePower();

            assertThat(TestGroup.replayIds(follower.getDisk())).isEqualTo(group.acknowledgedIds);
        }
    }

    private long readLastIndex() throws IOException {
        try (RaftLog log = RaftLog.open(follower.getDisk(), 0)) {
            return log.getLastIndex();
        }
    }
}
