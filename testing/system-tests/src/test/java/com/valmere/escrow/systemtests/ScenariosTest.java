package com.valmere.escrow.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.localcluster.LocalNetwork;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.ExecutableDocument;
import com.valmere.escrow.systemtests.harness.StartsChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ScenariosTest {
    @Test
    @StartsChain
    void theDocumentedCommandsPrintTheDocumentedOutput(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException {
        assumeTrue(
                CommandResult.runProcess(new ProcessBuilder("sh", "-c", "command -v curl && command -v jq"))
                                .exitCode()
                        == 0,
                "the scenarios need curl and jq");
        try (PortReservation ports = PortReservation.reservePorts(1 + LocalNetwork.countPorts(3, 1))) {
            new ExecutableDocument("docs/scenarios.md")
                    .assertOutputs(directory, Map.of("PORT", "" + ports.getBasePort()));
        } finally {
            try (Stream<Path> paths = Files.walk(directory, 2)) {
                for (Path cluster : paths.filter(LocalCluster::isLocalCluster).toList()) {
                    LocalCluster.open(cluster).killAll();
                }
            }
        }
    }
}
