package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.PreviousRelease;
import com.valmere.escrow.systemtests.harness.StartsChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the scenarios of docs/known-issues.md. Each asserts the right outcome on real processes, and is expected to fail. One
 * that races for a window has the line {@value #INTERMITTENT_MARKER}, and may pass. The scenarios in {@code regressions} are
 * those of fixed bugs, and must pass.
 */
@Execution(ExecutionMode.CONCURRENT)
class KnownIssuesTest {
    private static final Path DIRECTORY = Path.of("src/test/python").toAbsolutePath();
    private static final String INTERMITTENT_MARKER = "May pass by chance.";
    private static final Map<String, PreviousRelease> RELEASE_BY_VARIABLE = Map.of(
            "RELEASE_1_ESCROW",
            PreviousRelease.VERSION_1,
            "RELEASE_ESCROW",
            PreviousRelease.VERSION_2,
            "RELEASE_3_ESCROW",
            PreviousRelease.VERSION_3);
    private static final int PORT_COUNT = 128;

    @BeforeAll
    @Timeout(value = PreviousRelease.BUILD_TIMEOUT_MINUTES, unit = TimeUnit.MINUTES)
    static void prepareBuilds() throws IOException {
        if (Boolean.getBoolean("extended")) {
            PreviousRelease.buildAll();
        }
    }

    static List<String> listScenarios() throws IOException {
        return listFileNames("known_issues");
    }

    static List<String> listFixedScenarios() throws IOException {
        return listFileNames("regressions");
    }

    private static List<String> listFileNames(String directory) throws IOException {
        try (Stream<Path> files = Files.list(DIRECTORY.resolve(directory))) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    @Test
    void theKnownIssuesNameEachScenario() throws IOException {
        assertThat(Files.readString(Distribution.PROJECT_DIRECTORY.resolve("docs/known-issues.md")))
                .contains(listScenarios());
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listScenarios")
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    @StartsChain
    void scenarioStillFails(String name) throws IOException {
        Path scenario = DIRECTORY.resolve("known_issues").resolve(name);
        CommandResult result = runScenario(scenario);

        String verdict = getVerdict(result);
        assumeFalse(verdict.startsWith("ERROR SetupError"), "the scenario missed its trigger: " + verdict);
        assumeFalse(
                verdict.startsWith("PASS") && Files.readString(scenario).contains(INTERMITTENT_MARKER),
                "the scenario missed its window");
        assertThat(verdict)
                .as(
                        "the verdict; if the bug is fixed, replace the scenario with a regression test%n%s",
                        result.errorOutput())
                .startsWith("FAIL");
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listFixedScenarios")
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    @StartsChain
    void fixedScenarioPasses(String name) throws IOException {
        CommandResult result = runScenario(DIRECTORY.resolve("regressions").resolve(name));

        assertThat(getVerdict(result))
                .as("the verdict%n%s", result.errorOutput())
                .startsWith("PASS");
    }

    private static String getVerdict(CommandResult result) {
        return result.output().strip().lines().reduce("", (_, last) -> last);
    }

    private static CommandResult runScenario(Path scenario) throws IOException {
        for (Map.Entry<String, PreviousRelease> entry : RELEASE_BY_VARIABLE.entrySet()) {
            if (Files.readString(scenario).contains(entry.getKey())) {
                entry.getValue().buildIfAbsent();
            }
        }
        try (PortReservation ports = PortReservation.reservePorts(PORT_COUNT)) {
            ProcessBuilder process = new ProcessBuilder("python3", "-B", scenario.toString())
                    .directory(Distribution.PROJECT_DIRECTORY.toFile());
            process.environment().put("PYTHONPATH", DIRECTORY.toString());
            process.environment()
                    .put("ESCROW", Distribution.getHome().resolve("bin/escrow").toString());
            RELEASE_BY_VARIABLE.forEach((variable, release) ->
                    process.environment().put(variable, release.getLauncher().toString()));
            if (Files.readString(scenario).contains("RELEASE_")) {
                process.environment()
                        .put(
                                "OLD_LIB",
                                PreviousRelease.VERSION_3.findLibraryDirectory().toString());
            }
            process.environment().put("BASE_PORT", Integer.toString(ports.getBasePort()));

            return CommandResult.runProcess(process);
        }
    }
}
