package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.CommandResult.runEscrow;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.StartsChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs one store node of a deployment that is not a local cluster, where no command can read the node's directory. */
@StartsChain
class PreservedLogGuardTest {
    private static final String HOST = "127.0.0.1";
    private static final NodeId NODE = NodeId.ofStore(1, 1);

    @AutoClose
    private final PortReservation ports = PortReservation.reservePorts(12);

    @Test
    void rebuildRefusesToAbandonTheLogThatAnEmptyNodePreserves(@TempDir Path directory) throws IOException {
        DeploymentDirectory chain = new DeploymentDirectory(directory.resolve("chain"));
        runEscrow(
                        "init",
                        "--dir",
                        chain.root(),
                        "--stores=1",
                        "--shards=1",
                        "--hub-hosts=" + HOST,
                        "--store-hosts=" + HOST,
                        "--base-port=" + ports.getBasePort())
                .requireSuccess();
        NodePlacement node = chain.readDeployment().getNode(NODE);
        Path markerFile = chain.getDataDirectory(node).resolve("preserved/1.complete");
        runOnNode(chain, "format");
        Files.createDirectories(markerFile.getParent());
        Files.createFile(markerFile);

        try (DeploymentClient client = new DeploymentClient(chain)) {
            runOnNode(chain, "start");
            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(1),
                            () -> client.probeNode(node, "/internal/logs").isPresent()))
                    .isTrue();

            assertThat(runEscrow("store", "rebuild", "--store", 1, "--dir", chain.root())
                            .requireFailure(1))
                    .contains(NODE + " preserves a log", "--from");
            assertThat(markerFile).exists();
        } finally {
            runOnNode(chain, "stop");
        }
    }

    private static void runOnNode(DeploymentDirectory chain, String command) {
        runEscrow("host", command, "--dir", chain.root(), "--host", HOST, "--node", NODE)
                .requireSuccess();
    }
}
