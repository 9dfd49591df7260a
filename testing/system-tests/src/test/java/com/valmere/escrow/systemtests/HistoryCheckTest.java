package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.historychecker.LocalRun;
import com.valmere.escrow.historychecker.checker.Report;
import com.valmere.escrow.localcluster.LocalNetwork;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.StartsChain;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One round of the history checker's faults on real processes. A failed run's history and logs stay in target/. */
class HistoryCheckTest {
    /** Its first round has a cut until reclaim, a killed shard leader, and a rolled-back majority in a store. */
    private static final long SEED = 1237;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @StartsChain
    void chainKeepsItsPromisesThroughOneRoundOfFaults(boolean hasMoves) throws Exception {
        try (PortReservation ports = PortReservation.reservePorts(1 + LocalNetwork.countPorts(2, 1))) {
            Path launcher = Distribution.getHome().resolve("bin", "escrow");
            var run = new LocalRun(launcher, 2, 1, ports.getBasePort(), 2, 50, Duration.ZERO, 0, hasMoves);

            Report report = run.recordAndCheck(SEED, Files.createTempDirectory(Path.of("target"), "history-check-"));

            assertThat(report.getViolatedRules()).as(report.formatReport()).isEmpty();
        }
    }
}
