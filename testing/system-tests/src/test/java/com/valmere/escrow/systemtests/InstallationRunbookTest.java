package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.RunbookHosts.OPERATOR_HOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.valmere.escrow.systemtests.harness.CodeBlocks;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.RunbookHosts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the files that the runbooks install in {@code /opt/escrow} and {@code /etc/systemd}. Starts no node. */
class InstallationRunbookTest {
    private static final Path SYSTEMCTL = Path.of("/usr/bin/systemctl");

    private RunbookHosts hosts;
    private Path systemRoot;

    @BeforeEach
    void installProgram(@TempDir Path directory) throws IOException {
        hosts = new RunbookHosts(directory, URI.create("http://supplier.invalid/"));
        systemRoot = hosts.getSystemRoot(OPERATOR_HOST);
        hosts.installProgram(List.of(OPERATOR_HOST));
    }

    @AfterEach
    void closeHosts() throws IOException {
        hosts.close();
    }

    @Test
    void anUpgradeRemovesOldLibrariesAndLeavesARunnableProgram() throws IOException {
        Path oldLibrary = Files.createFile(systemRoot.resolve("opt/escrow/lib/old.jar"));

        hosts.runAsOperator(
                RunbookHosts.splitCommands(RunbookFixture.readRunbook("Upgrade").getFirst())
                        .get(1));

        assertThat(oldLibrary).doesNotExist();
        String launcher = systemRoot.resolve("opt/escrow/bin/escrow").toString();
        assertThat(CommandResult.runProcess(new ProcessBuilder(launcher, "--help"))
                        .requireSuccess())
                .contains("Usage");
    }

    @Test
    void theNodeUnitsCanBeEnabled() {
        enableUnitOffline("systemctl enable escrow-node@store-1-1 escrow.target");

        assertThat(systemRoot.resolve("etc/systemd/system/escrow.target.wants/escrow-node@store-1-1.service"))
                .isSymbolicLink();
        assertThat(systemRoot.resolve("etc/systemd/system/multi-user.target.wants/escrow.target"))
                .isSymbolicLink();
    }

    @Test
    void theCertificateTimerCanBeEnabled() {
        List<String> commands = RunbookHosts.splitCommands(
                CodeBlocks.readSection("docs/security.md", "Node certificates").getLast());

        hosts.runAsOperator(commands.getFirst());
        assertThat(systemRoot.resolve("etc/systemd/system/escrow-certificates.service"))
                .isRegularFile();
        enableUnitOffline(commands.getLast());

        assertThat(systemRoot.resolve("etc/systemd/system/timers.target.wants/escrow-certificates.timer"))
                .isSymbolicLink();
    }

    /** With {@code --root}, systemctl only creates links in {@code systemRoot}, and contacts no service manager. */
    private void enableUnitOffline(String command) {
        assumeTrue(Files.isExecutable(SYSTEMCTL), "needs " + SYSTEMCTL);
        assertThat(command).startsWith("systemctl enable ");
        ProcessBuilder builder =
                new ProcessBuilder(command.replace(" --now", "").split(" "));
        builder.command().add("--root=" + systemRoot);
        CommandResult.runProcess(builder).requireSuccess();
    }
}
