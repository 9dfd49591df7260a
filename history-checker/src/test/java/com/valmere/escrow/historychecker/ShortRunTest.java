package com.valmere.escrow.historychecker;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.historychecker.checker.Report;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One round of faults on real processes. A failed run's history and logs stay in target/. */
class ShortRunTest {
    /** Its first round has a cut until reclaim, a killed shard leader, and a rolled-back majority in a store. */
    private static final long SEED = 1237;

    private static final int PORT_COUNT = 60;

    @Test
    void chainKeepsItsPromisesThroughOneRoundOfFaults() throws Exception {
        var run = new LocalRun(Path.of("../bin/escrow").toAbsolutePath(), 2, 1, findBasePort(), 2, 50, Duration.ZERO);

        Report report = run.recordAndCheck(SEED, Files.createTempDirectory(Path.of("target"), "short-run-"));

        System.out.println(report.formatReport());
        assertThat(report.getViolatedRules()).as(report.formatReport()).isEmpty();
    }

    private static int findBasePort() {
        return new Random()
                .ints(100, 29_000, 30_000 - PORT_COUNT)
                .filter(basePort ->
                        IntStream.range(basePort, basePort + PORT_COUNT).allMatch(ShortRunTest::isPortFree))
                .findFirst()
                .orElseThrow();
    }

    private static boolean isPortFree(int port) {
        try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException _) {
            return false;
        }
    }
}
